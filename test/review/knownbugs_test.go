package review

import (
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

func TestKnownBugsOfTheAccounting(t *testing.T) {
	reviewtest.RequirePrograms(t, "helm", "kustomize")
	const template = `{apiVersion: v1, kind: ConfigMap, metadata: {name: web}, data: {a: {{ .Files.Get (printf "%s.ini" .Chart.Name) | quote }} }}`
	for name, test := range map[string]struct {
		directory string
		// Its expected is the wrong result.
		commitCase
	}{
		"leaf below base": {".", commitCase{files{"base/eu/kustomization.yaml": "resources: [web.yaml]", "base/eu/web.yaml": formatWeb("6", ""),
			"preview/kustomization.yaml": "{resources: [../base/eu], replicas: [{name: web, count: 1}]}"}, files{"base/eu/web.yaml": formatWeb("2", "")}, ""}},
		"import in Java": {".", commitCase{files{"Sizes.java": "int COUNT = 6;",
			"Up.java": `new ProcessBuilder("helm", "upgrade", "web", "--set", "count=" + Sizes.COUNT);`}, files{"Sizes.java": "int COUNT = 1;"}, ""}},
		"values by variable": {"charts/web", commitCase{
			mergeFiles(chartFiles, files{"up.sh": "helm upgrade web charts/web -f env/$ENV.yaml", "env/eu.yaml": "count: 6"}), files{"env/eu.yaml": "count: 1"}, ""}},
		"computed file name": {".", commitCase{
			mergeFiles(chartFiles, files{"charts/web/templates/config.yaml": template, "charts/web/web.ini": "a = 6"}),
			files{"charts/web/web.ini": "a = 1"}, "changed: ConfigMap web; approval: charts/web/web.ini"}},
		"path of a generator": {".", commitCase{mergeFiles(chartFiles, files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "ApplicationSet", "tools",
			"spec: {generators: [{git: {directories: [{path: 'tools/*'}]}}], template: {metadata: {name: a}, spec: {source: {path: '{{path}}', helm: {valuesObject: {a: 1}}}}}}")}),
			chartCut, changedWeb + "; approval: charts/web"}},
		"test in a pipeline": {"charts", commitCase{
			mergeFiles(chartFiles, files{".github/workflows/test.yaml": "run: kind create cluster && helm install web charts/web --set a=1"}), chartCut, changedWeb + "; approval: web"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := reviewtest.NewRepository(t)
			commitFiles(t, r, test.base)
			commitFiles(t, r, test.head)
			actual := describeLastCommit(t, filepath.Join(r.Directory, test.directory))
			t.Logf("the result is %q", actual)
			if test.expected == "" {
				knownbug.Expect(t, "review-misses-indirect-deployment", actual == "", "no setting differs after a cut")
			} else {
				knownbug.Expect(t, "review-asks-needless-approval", actual == test.expected, "a rendered edit needs an approval")
			}
		})
	}
}
