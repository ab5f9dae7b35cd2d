package review

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/render"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

// files maps paths to contents. An empty content deletes the file, and one that starts with linkPrefix makes it a link.
type files map[string]string

const linkPrefix = "-> "

func mergeFiles(sets ...files) files {
	merged := files{}
	for _, set := range sets {
		maps.Copy(merged, set)
	}
	return merged
}

func commitFiles(t *testing.T, r *reviewtest.Repository, set files) {
	for path, content := range set {
		located := filepath.Join(r.Directory, path)
		r.Write(path, content)
		target, isLink := strings.CutPrefix(content, linkPrefix)
		if content == "" || isLink {
			testsupport.RequireNoError(t, os.Remove(located))
		}
		if isLink {
			testsupport.RequireNoError(t, os.Symlink(target, located))
		}
	}
	r.Commit()
}

// describeLastCommit lists all that a review of a directory would rehearse, refuse or ask an approval for. It is empty if nothing differs.
func describeLastCommit(t *testing.T, directory string) string {
	comparison, err := render.CompareRevisions(t.Context(), directory, "HEAD^", "HEAD", t.TempDir())
	var selection manifest.Selection
	if err == nil {
		selection, err = manifest.SelectObjects(comparison.Base, comparison.Head)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	var parts []string
	for _, description := range selection.ChangedObjects {
		parts = append(parts, "changed: "+description)
	}
	for _, file := range comparison.Files {
		parts = append(parts, "file: "+file.Path)
	}
	for _, omission := range append(comparison.Omissions, selection.Omissions...) {
		parts = append(parts, "approval: "+omission.Name)
	}
	return strings.Join(parts, "; ")
}

func formatWeb(replicas, podFields string) string {
	return "apiVersion: apps/v1\nkind: Deployment\nmetadata: {name: web, namespace: shop}\nspec:\n  replicas: " + replicas +
		"\n  selector: {matchLabels: {app: web}}\n  template:\n    metadata: {labels: {app: web}}\n    spec:\n      containers: [{name: web, image: 'web:1'}]\n      " + podFields + "\n"
}

func formatObject(apiVersion, kind, name, members string) string {
	return fmt.Sprintf("{apiVersion: %s, kind: %s, metadata: {name: %s}, %s}\n", apiVersion, kind, name, members)
}

func newChart(directory, replicas string) files {
	return files{
		directory + "/Chart.yaml":         "{apiVersion: v2, name: " + filepath.Base(directory) + ", version: 1.0.0}",
		directory + "/values.yaml":        "count: 6",
		directory + "/templates/web.yaml": formatWeb(replicas, ""),
	}
}

type commitCase struct {
	base, head files
	// expected is the result of describeLastCommit, or the start of an error.
	expected string
}

func checkCommits(t *testing.T, cases map[string]commitCase) { checkCommitsIn(t, ".", cases) }

// checkCommitsIn reviews directory, which is relative to the repository.
func checkCommitsIn(t *testing.T, directory string, cases map[string]commitCase) {
	reviewtest.RequirePrograms(t, "helm", "kustomize")
	for _, name := range []string{"CACHE", "CONFIG", "DATA"} {
		t.Setenv("HELM_"+name+"_HOME", t.TempDir())
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			r := reviewtest.NewRepository(t)
			commitFiles(t, r, test.base)
			commitFiles(t, r, test.head)
			if actual := describeLastCommit(t, filepath.Join(r.Directory, directory)); actual != test.expected && (!strings.HasPrefix(test.expected, "error") || !strings.HasPrefix(actual, test.expected)) {
				t.Errorf("got %q; expected %q", actual, test.expected)
			}
		})
	}
}

const changedWeb = "changed: Deployment shop/web"

var (
	chartFiles = newChart("charts/web", "{{ .Values.count }}")
	chartCut   = files{"charts/web/values.yaml": "count: 1"}
	baseFiles  = files{"base/kustomization.yaml": "resources: [web.yaml]", "base/web.yaml": formatWeb("6", "")}
)

func formatOverlay(count int) string {
	return fmt.Sprintf("{resources: [../base], replicas: [{name: web, count: %d}]}", count)
}

func TestEveryChangedFileIsAccountedFor(t *testing.T) {
	formatComponent := func(count int) string {
		return fmt.Sprintf("{apiVersion: kustomize.config.k8s.io/v1alpha1, kind: Component, replicas: [{name: web, count: %d}]}", count)
	}
	formatFlux := func(fields string) string {
		return formatObject("kustomize.toolkit.fluxcd.io/v1", "Kustomization", "web", "spec: {path: ./base, "+fields+"}")
	}
	formatArgo := func(fields string) files {
		return files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "Application", "web", "spec: {source: {path: charts/web, helm: {"+fields+"}}}")}
	}
	statedValues := mergeFiles(chartFiles, files{"charts/web/eu.yaml": "a: 1", "twin-review.yaml": "sources: [{path: charts/web, values: [charts/web/eu.yaml]}]"})
	const dependencies = "dependencies: [{name: %s, version: 1.0.0, repository: 'file://../%[1]s'}]"
	checkCommits(t, map[string]commitCase{
		"inert files":      {chartFiles, files{"charts/web/README.md": "a", "main.go": "package main", ".github/workflows/ci.yaml": "on: push", "package.json": "{}"}, ""},
		"unknown types":    {nil, files{"a.jsonnet": "{}", "b.yaml.gotmpl": "a: 1", ".env": "A=1"}, "approval: .env; approval: a.jsonnet; approval: b.yaml.gotmpl"},
		"plain text":       {files{"a.jsonnet": "importstr 'tag.txt'"}, files{"tag.txt": "2", "notes.txt": "a"}, "approval: tag.txt"},
		"hidden directory": {nil, files{".deploy/web.yaml": formatWeb("1", "")}, "approval: .deploy/web.yaml"},
		"deploying script": {files{"up.sh": "n=6\nhelm upgrade web --set count=$n"}, files{"up.sh": "n=1\nhelm upgrade web --set count=$n"}, "approval: up.sh"},
		"comments":         {files{"up.sh": "helm upgrade web\n", "a.yaml": "a: 1"}, files{"up.sh": "# Deploys.\nhelm upgrade web\n", "a.yaml": "a: 1 # one"}, ""},
		"ignored":          {files{"twin-review.yaml": "ignore: [tools]"}, files{"tools/a.jsonnet": "{}"}, ""},
		"prose in a generator": {files{"kustomization.yaml": "configMapGenerator: [{name: a, files: [key=a.md], options: {disableNameSuffixHash: true}}]", "a.md": "a"},
			files{"a.md": "b"}, "changed: ConfigMap a"},
		"link that leaves the repository": {nil, files{"web.yaml": linkPrefix + "/nonexistent"}, "approval: web.yaml"},
		"linked manifest":                 {files{"web.yaml": linkPrefix + "text", "text": formatWeb("6", "")}, files{"text": formatWeb("1", "")}, changedWeb},
		"component of Flux": {mergeFiles(baseFiles, files{"flux.yaml": formatFlux("components: [../size]"), "size/kustomization.yaml": formatComponent(6)}),
			files{"size/kustomization.yaml": formatComponent(1)}, "approval: size; approval: size/kustomization.yaml"},
		"patches of Flux":                {mergeFiles(baseFiles, files{"flux.yaml": formatFlux("patches: [{patch: a}]")}), files{"base/web.yaml": formatWeb("7", "")}, changedWeb + "; approval: base"},
		"plain Flux":                     {mergeFiles(baseFiles, files{"flux.yaml": formatFlux("postBuild: {substitute: {a: b}}, patches: [{patch: a, target: {kind: Service}}]")}), files{"base/web.yaml": formatWeb("7", "")}, changedWeb},
		"values of Argo CD":              {mergeFiles(chartFiles, formatArgo("values: 'a: 1'")), chartCut, changedWeb + "; approval: charts/web"},
		"parameter beside stated values": {mergeFiles(statedValues, formatArgo("valueFiles: [eu.yaml], parameters: [{name: a, value: '2'}]")), chartCut, changedWeb + "; approval: charts/web"},
		"all values stated":              {mergeFiles(statedValues, formatArgo("valueFiles: [values.yaml, eu.yaml], parameters: [{name: a, value: '1'}]")), chartCut, changedWeb},
		"values with objects":            {nil, files{"a.yaml": "extra: [{apiVersion: v1, metadata: {}}]"}, "file: a.yaml"},
		"values of a remote chart": {files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "Application", "web", "spec: {sources: [{chart: web, helm: {valueFiles: [$own/web.yaml]}}]}")},
			files{"web.yaml": "a: 1"}, "approval: web.yaml"},
		"values that Helmfile names": {files{"helmfile.yaml": "releases: [{chart: a/web, values: [web.yaml]}]"}, files{"web.yaml": "a: 1"}, "approval: web.yaml"},
		"values of Helmfile":         {mergeFiles(chartFiles, files{"helmfile.yaml": "releases: [{chart: ./charts/web, values: [{a: 1}]}]"}), chartCut, changedWeb + "; approval: charts/web"},
		"unread values":              {mergeFiles(chartFiles, files{"charts/web/eu.yaml": "a: 1"}), chartCut, changedWeb + "; approval: charts/web"},
		"values of a test":           {mergeFiles(chartFiles, files{"charts/web/ci/values.yaml": "count: 1"}), chartCut, changedWeb},
		"namespace like a path":      {mergeFiles(chartFiles, files{"kustomization.yaml": "{namespace: web, resources: []}"}), chartCut, changedWeb},
		"kustomization beside a chart": {mergeFiles(chartFiles, files{"charts/web/kustomization.yaml": "resources: []", "eu.yaml": "count: 6",
			"twin-review.yaml": "sources: [{path: charts/web, values: [eu.yaml]}]"}), files{"eu.yaml": "count: 1"}, changedWeb},
		"dependency of a dependency": {mergeFiles(chartFiles, files{
			"charts/top/Chart.yaml": "{apiVersion: v1, name: top, version: 1.0.0}", "charts/top/requirements.yaml": fmt.Sprintf(dependencies, "middle"),
			"charts/middle/Chart.yaml": "{apiVersion: v2, name: middle, version: 1.0.0, " + fmt.Sprintf(dependencies, "web") + "}"}), chartCut, changedWeb},
		"extended overlay": {mergeFiles(baseFiles, files{"eu/kustomization.yaml": formatOverlay(6), "preview/kustomization.yaml": "{resources: [../eu], replicas: [{name: web, count: 1}]}"}),
			files{"eu/kustomization.yaml": formatOverlay(2)}, "approval: eu"},
		"extended plain manifest": {files{"eu/web.yaml": formatWeb("6", ""), "preview/kustomization.yaml": "{resources: [../eu/web.yaml], replicas: [{name: web, count: 1}]}"},
			files{"eu/web.yaml": formatWeb("2", "")}, "approval: eu/web.yaml"},
		"intermediate overlay": {mergeFiles(baseFiles, files{"eu/kustomization.yaml": formatOverlay(6), "paris/kustomization.yaml": "resources: [../eu]"}),
			files{"eu/kustomization.yaml": formatOverlay(2)}, changedWeb},
		"field of an upgrade": {newChart("charts/web", "{{ if .Release.IsInstall }}1{{ else }}{{ .Values.count }}{{ end }}"), chartCut, "approval: charts/web"},
		"field after lookup":  {newChart("charts/web", `{{ if lookup "v1" "Secret" "a" "b" }}{{ .Values.count }}{{ else }}1{{ end }}`), chartCut, "approval: charts/web/templates/web.yaml"},
		"computed API": {mergeFiles(newChart("charts/web", "6"), files{"charts/web/templates/scaler.yaml": `{{ $api := "keda.sh/v1alpha1" }}{{ if .Capabilities.APIVersions.Has $api }}---` + "\n" +
			formatObject("keda.sh/v1alpha1", "ScaledObject", "web", "spec: {max: {{ .Values.count }} }") + "{{ end }}"}), chartCut, "changed: ScaledObject web"},
		"oversized file": {files{"all.yaml": strings.Repeat("\n", 33<<20) + formatWeb("6", "")}, files{"all.yaml": strings.Repeat("\n", 33<<20) + formatWeb("1", "")}, "approval: all.yaml"},
	})
}

func TestInertEditsAreJudgedByContent(t *testing.T) {
	const release, command = `resource "helm_release" "web" { values = [var.size] }`, "helm upgrade web --set count=$COUNT"
	formatPipeline := func(version, count string) files {
		return files{".github/workflows/up.yaml": "uses: actions/cache@" + version + "\nCOUNT: " + count + "\nrun: |\n  cat <<EOF >a\n  apiVersion: v1\n  replicas: $COUNT\n  EOF"}
	}
	checkCommits(t, map[string]commitCase{
		"manifest with a tool's name": {files{"swagger.yaml": formatWeb("6", "")}, files{"swagger.yaml": formatWeb("1", "")}, changedWeb},
		"broken one":                  {files{"mkdocs.yaml": formatWeb("6", "")}, files{"mkdocs.yaml": formatWeb("[", "")}, "error: mkdocs.yaml does not render"},
		"tools' own files": {nil, files{"catalog-info.yaml": "apiVersion: backstage.io/v1alpha1\nkind: Component\nmetadata: {name: a}",
			"openapi.yaml": "{openapi: 3.0.0, properties: {apiVersion: {}, metadata: {}}}"}, ""},
		"reordered mapping": {files{"web.yaml": "routes: {a: 1, b: 2}"}, files{"web.yaml": "routes: {b: 2, a: 1}"}, "file: web.yaml"},
		"indented JSON":     {files{"web.json": `{"b":1,"a":2}`}, files{"web.json": "{\n\t\"b\": 1,\n\t\"a\": 2\n}"}, ""},
		"moved file":        {files{"config/web.yaml": "a: 1"}, files{"config/web.yaml": "", "apps/web.yml": "a: 2"}, "file: apps/web.yml"},
		"variable of Terraform": {files{"main.tf": release, "size.tf": "default = 6", "dns/main.tf": "ttl = 6"},
			files{"size.tf": "default = 1", "dns/main.tf": "ttl = 1"}, "approval: size.tf"},
		"argument of a module": {files{"web/main.tf": release, "eu/main.tf": "source = \"../web\"\nsize = 6"}, files{"eu/main.tf": "source = \"../web\"\nsize = 1"}, "approval: eu/main.tf"},
		"sourced variable": {files{"up.sh": ". ./env.sh\n" + command, "env.sh": "COUNT=6", "test.sh": "COUNT=6"},
			files{"env.sh": "COUNT=1", "test.sh": "COUNT=1"}, "approval: env.sh"},
		"unused variable":   {files{"up.sh": command, "Makefile": "COLOR=6\nup:\n\t./up.sh"}, files{"Makefile": "COLOR=1\nup:\n\t./up.sh"}, ""},
		"indirect variable": {files{"up.sh": "n=6\nCOUNT=$n\n" + command}, files{"up.sh": "n=1\nCOUNT=$n\n" + command}, "approval: up.sh"},
		"here-document":     {formatPipeline("v1", "6"), formatPipeline("v1", "1"), "approval: .github/workflows/up.yaml"},
		"action beside it":  {formatPipeline("v1", "6"), formatPipeline("v2", "6"), ""},
		"deploying action": {files{".github/workflows/up.yaml": "uses: Azure/k8s-deploy@v5\nwith: {images: web:1}"},
			files{".github/workflows/up.yaml": "uses: Azure/k8s-deploy@v5\nwith: {images: web:2}"}, "approval: .github/workflows/up.yaml"},
		"version of a provider": {files{"main.tf": release, "a.tf": "required_providers { a = { version = 1 } }"}, files{"a.tf": "required_providers { a = { version = 2 } }"}, ""},
		"argument of a script":  {files{"up.sh": "COUNT=$1\n" + command, "Makefile": "up:\n\t./up.sh 6"}, files{"Makefile": "up:\n\t./up.sh 1"}, "approval: Makefile"},
	})
}

func TestEachLineOfADeployingScriptCounts(t *testing.T) {
	const apply, upgrade = "kubectl apply -f - <<EOF\napiVersion: v1\nreplicas: $1\nEOF\n", "helm upgrade web -f /tmp/values.yaml"
	cases := map[string]commitCase{"comment": {files{"up.sh": "# 6\n" + upgrade}, files{"up.sh": "# 1\n" + upgrade}, ""}}
	for name, row := range map[string]struct {
		script string
		others files
	}{
		"argument of a function": {"up() {\n" + apply + "}\nup 6", nil},
		"written values":         {"cat >/tmp/values.yaml <<EOF\ncount: 6\nEOF\n" + upgrade, nil},
		"edited values":          {"sed -i s/COUNT/6/ /tmp/values.yaml\n" + upgrade, nil},
		"sourced export":         {"export COUNT=6", files{"main.sh": ". ./up.sh\nenvsubst <web.tmpl | kubectl apply -f -"}},
		"piped script":           {"echo count: 6", files{"main.sh": "./up.sh | helm upgrade web -f -"}},
		"case of a caller":       {"case $1 in\neu) COUNT=6 ;;\nesac\n./main.sh $COUNT", files{"main.sh": apply}},
	} {
		cases[name] = commitCase{mergeFiles(row.others, files{"up.sh": row.script}), files{"up.sh": strings.Replace(row.script, "6", "1", 1)}, "approval: up.sh"}
	}
	checkCommits(t, cases)
}

func TestEditThatTheRenderingHidesNeedsAnApproval(t *testing.T) {
	formatSet := func(fields string) files {
		return files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "ApplicationSet", "all", "spec: {template: {metadata: {name: '{{name}}'}, spec: {"+fields+"}}}")}
	}
	formatChart := func(condition string) files {
		return newChart("charts/web", "{{ if "+condition+" }}{{ .Values.count }}{{ else }}6{{ end }}")
	}
	byNamespace := mergeFiles(formatChart(`eq .Release.Namespace "shop"`), formatSet("source: {path: charts/web}, destination: {namespace: shop}"))
	checkCommits(t, map[string]commitCase{
		"templated path":   {mergeFiles(formatChart(".Values.a"), formatSet("source: {path: '{{path}}', helm: {valuesObject: {a: true}}}")), chartCut, "approval: charts/web"},
		"other directory":  {mergeFiles(chartFiles, formatSet("source: {path: 'tools/{{name}}', helm: {valuesObject: {a: true}}}")), chartCut, changedWeb},
		"no values":        {mergeFiles(chartFiles, formatSet("source: {path: '{{path}}'}, destination: {namespace: shop}")), chartCut, changedWeb},
		"namespace":        {byNamespace, chartCut, "approval: charts/web"},
		"stated namespace": {mergeFiles(byNamespace, files{"twin-review.yaml": "sources: [{path: charts/web, namespace: shop}]"}), chartCut, changedWeb},
		"release":          {mergeFiles(formatChart(`eq .Release.Name "eu"`), formatSet("source: {path: charts/web, helm: {releaseName: eu}}")), chartCut, "approval: charts/web"},
		"overlay below a base's name": {files{"base/eu/kustomization.yaml": "resources: [web.yaml]", "base/eu/web.yaml": formatWeb("6", ""),
			"base/preview/kustomization.yaml": "{resources: [../eu], replicas: [{name: web, count: 1}]}"}, files{"base/eu/web.yaml": formatWeb("2", "")}, "approval: base/eu"},
	})
}

var previewUmbrella = mergeFiles(chartFiles, files{"preview/values.yaml": "web: {count: 2}",
	"preview/Chart.yaml": "{apiVersion: v2, name: preview, version: 1.0.0, dependencies: [{name: web, version: 1.0.0, repository: 'file://../charts/web'}]}"})

func TestIncluderHidesNoEditOfASourceThatMayBeDeployedAlone(t *testing.T) {
	formatPreview := func(included string, count int) files {
		return files{"preview/kustomization.yaml": fmt.Sprintf("{resources: [../%s], replicas: [{name: web, count: %d}]}", included, count)}
	}
	formatLeaf := func(directory, count string) files {
		return files{directory + "/kustomization.yaml": "resources: [web.yaml]", directory + "/web.yaml": formatWeb(count, "")}
	}
	formatExtension := func(count int) files {
		return files{"base/eu/kustomization.yaml": strings.Replace(formatOverlay(count), "../base", "../web", 1)}
	}
	argo := files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "Application", "web", "spec: {source: {path: charts/web, helm: {values: 'a: true'}}}")}
	checkCommits(t, map[string]commitCase{
		"umbrella":           {previewUmbrella, chartCut, "approval: charts/web"},
		"ignored dependency": {mergeFiles(previewUmbrella, files{"twin-review.yaml": "ignore: [charts/web]"}), chartCut, ""},
		"shown edit":         {mergeFiles(previewUmbrella, files{"preview/values.yaml": "a: 1"}), chartCut, changedWeb},
		"edit of both":       {previewUmbrella, mergeFiles(chartCut, files{"preview/values.yaml": "web: {count: 3}"}), changedWeb + "; approval: charts/web"},
		"values of a dependency's deployer": {mergeFiles(previewUmbrella, argo, newChart("charts/web", "{{ if .Values.a }}{{ .Values.count }}{{ else }}6{{ end }}")),
			chartCut, "approval: charts/web"},
		"overlay named shared": {mergeFiles(formatLeaf("shared", "6"), formatPreview("shared", 1)), formatLeaf("shared", "2"), "approval: shared"},
		"overlay below base":   {mergeFiles(formatLeaf("base/web", "6"), formatExtension(6), formatPreview("base/eu", 1)), formatExtension(2), "approval: base/eu"},
		"applied base":         {mergeFiles(baseFiles, formatPreview("base", 1), files{"up.sh": "kubectl apply -k base"}), formatLeaf("base", "2"), "approval: base"},
		"plain base":           {mergeFiles(baseFiles, formatPreview("base", 1), files{"up.sh": "kubectl apply -k preview"}), formatLeaf("base", "2"), ""},
	})
}

func TestDeployersOutsideTheReviewedDirectoryCount(t *testing.T) {
	formatArgo := func(path, values string) files {
		return files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "Application", "web", "spec: {source: {path: "+path+", helm: {values: '"+values+"'}}}")}
	}
	formatScript := func(arguments string) files { return files{"up.sh": "helm upgrade web " + arguments} }
	checkCommitsIn(t, "charts", map[string]commitCase{
		"values":           {mergeFiles(chartFiles, formatArgo("charts/web", "a: 1")), chartCut, changedWeb + "; approval: web"},
		"no values":        {mergeFiles(chartFiles, formatArgo("charts/web", "")), chartCut, changedWeb},
		"ignored deployer": {mergeFiles(chartFiles, formatArgo("charts/web", "a: 1"), files{"charts/twin-review.yaml": "ignore: [../argo.yaml]"}), chartCut, changedWeb},
		"edited deployer":  {mergeFiles(chartFiles, formatArgo("charts/web", "count: 6")), formatArgo("charts/web", "count: 1"), "approval: ../argo.yaml"},
		"removed deployer": {mergeFiles(chartFiles, formatArgo("charts/web", "")), files{"argo.yaml": ""}, "approval: ../argo.yaml; approval: Deployment web"},
		"other deployer":   {mergeFiles(chartFiles, newChart("api", "1"), formatArgo("api", "count: 6")), mergeFiles(formatArgo("api", "count: 1"), newChart("api", "2")), ""},
		"script":           {mergeFiles(chartFiles, formatScript("charts/web --set a=1")), chartCut, changedWeb + "; approval: web"},
		"edited script":    {mergeFiles(chartFiles, formatScript("charts/web --set a=1")), formatScript("charts/web --set a=2"), "approval: ../up.sh"},
		"script's values":  {mergeFiles(chartFiles, formatScript("charts/web -f eu.yaml"), files{"eu.yaml": "count: 6"}), files{"eu.yaml": "count: 1"}, "approval: ../eu.yaml"},
		"variable root":    {mergeFiles(chartFiles, formatScript("$ROOT/charts/web --set a=1")), formatScript("$ROOT/charts/web --set a=2"), "approval: ../up.sh"},
		"variable name":    {mergeFiles(chartFiles, formatScript("charts/${APP} --set a=1")), formatScript("charts/${APP} --set a=2"), "approval: ../up.sh"},
		"variable of Terraform": {mergeFiles(chartFiles, files{"eu/main.tf": `resource "helm_release" "web" { chart = "../charts/web" }`, "eu/size.tf": "default = 6"}),
			files{"eu/size.tf": "default = 1", "dns/main.tf": "ttl = 1"}, "approval: ../eu/size.tf"},
		"other script": {mergeFiles(chartFiles, formatScript("remote/api --set a=1")), formatScript("remote/api --set a=2"), ""},
	})
}

func TestModulesOfADeployingProgramNeedAnApproval(t *testing.T) {
	const command = `run(["helm", "upgrade", "web", "--set", "count=" + COUNT])`
	python := files{"tools/up.py": "import subprocess\nfrom sizes import COUNT\n" + command, "tools/sizes.py": "from .eu.web import COUNT", "tools/eu/web.py": "COUNT = 6"}
	checkCommits(t, map[string]commitCase{
		"constant":   {files{"up.py": "import subprocess\nCOUNT = 6\n" + command}, files{"up.py": "import subprocess\nCOUNT = 1\n" + command}, "approval: up.py"},
		"Python":     {python, files{"tools/eu/web.py": "COUNT = 1", "app/sizes.py": "COUNT = 1"}, "approval: tools/eu/web.py"},
		"JavaScript": {files{"up.js": "require('child_process')\nimport {\n COUNT\n} from './sizes'\n" + command}, files{"sizes/index.ts": "COUNT = 1", "a.js": "a"}, "approval: sizes/index.ts"},
		"Go": {files{"go.mod": "module example.com/shop", "up/main.go": "import (\n\"os/exec\"\n\"example.com/shop/sizes\"\n)\n" + command},
			files{"sizes/a.go": "a", "sizes/a_test.go": "a", "up/b.go": "b", "web/c.go": "c"}, "approval: sizes/a.go; approval: up/b.go"},
		"option of a client":    {files{"pay.ts": "import './log'\nnew Stripe(key, {apiVersion: '2023-10-16'}).pay({kind: 'card'})"}, files{"log.ts": "a"}, ""},
		"defined object":        {files{"web.ts": "import './sizes'\nprint({apiVersion: 'apps/v1', kind: 'Deployment'})"}, files{"sizes.ts": "a"}, "approval: sizes.ts"},
		"help text":             {files{"main.py": "import sizes\nprint('Run helm upgrade')"}, files{"sizes.py": "COUNT = 1"}, ""},
		"argument of a program": {mergeFiles(python, files{"Makefile": "up:\n\tpython3 tools/up.py 6"}), files{"Makefile": "up:\n\tpython3 tools/up.py 1"}, "approval: Makefile"},
		"remote module of Terraform": {files{"main.tf": "module \"web\" {\n  size = var.size\n  source = \"git::https://example.com/web.git\"\n}", "size.tf": "default = 6"},
			files{"size.tf": "default = 1"}, "approval: size.tf"},
		"provider of Terraform": {files{"main.tf": "terraform {\n  required_providers {\n    aws = {\n      source = \"hashicorp/aws\"\n    }\n  }\n}"}, files{"size.tf": "default = 1"}, ""},
	})
}

func TestValuesWithTheNameOfAServiceNeedAnApproval(t *testing.T) {
	checkCommits(t, map[string]commitCase{
		"name that only a template has": {newChart("charts/shop", "{{ (.Values.sizing).pods | default 6 }}"), files{"eu/web.yaml": "sizing: {pods: 1}"}, "approval: eu/web.yaml"},
		"name of the release":           {chartFiles, files{"eu/web.yaml": "sizing: {pods: 1}"}, "approval: eu/web.yaml"},
		"other service":                 {chartFiles, files{"eu/api.yaml": "sizing: {pods: 1}"}, "file: eu/api.yaml"},
	})
}

// formatArchive returns a packaged chart with the files of set.
func formatArchive(t *testing.T, set files) string {
	var packed strings.Builder
	compressor := gzip.NewWriter(&packed)
	archive := tar.NewWriter(compressor)
	for path, content := range set {
		testsupport.RequireNoError(t, archive.WriteHeader(&tar.Header{Name: path, Mode: 0o600, Size: int64(len(content))}))
		testsupport.RequireValue(archive.Write([]byte(content)))
	}
	testsupport.RequireNoError(t, errors.Join(archive.Close(), compressor.Close()))
	return packed.String()
}

func TestEditBehindAHelperOrADependencyNeedsAnApproval(t *testing.T) {
	formatChart := func(directory, condition, helper string) files {
		return mergeFiles(newChart(directory, "{{ if "+condition+" }}{{ .Values.count }}{{ else }}6{{ end }}"), files{
			directory + "/templates/_helpers.tpl": `{{ define "name" }}web{{ end }}{{ define "inner" }}` + helper + `{{ end }}{{ define "outer" }}{{ include "inner" . }}{{ end }}`,
		})
	}
	formatUmbrella := func(dependency files) files {
		return files{"shop/Chart.yaml": "{apiVersion: v2, name: shop, version: 1.0.0}", "shop/values.yaml": "web: {count: 6}", "shop/charts/web-1.0.0.tgz": formatArchive(t, dependency)}
	}
	formatArgo := func(path string) files {
		return files{"argo.yaml": formatObject("argoproj.io/v1alpha1", "Application", "web", "spec: {source: {path: "+path+"}, destination: {namespace: shop}}")}
	}
	const lookup, isOfShop = `{{ if lookup "v1" "Secret" "a" "b" }}a{{ end }}`, `eq (include "outer" .) "shop"`
	umbrellaCut, otherObject := files{"shop/values.yaml": "web: {count: 1}"}, files{"charts/web/templates/a.yaml": formatObject("v1", "Service", "a", "")}
	checkCommits(t, map[string]commitCase{
		"lookup in a helper":        {formatChart("charts/web", `include "outer" .`, lookup), chartCut, "approval: charts/web/templates/web.yaml"},
		"helper without lookup":     {formatChart("charts/web", `include "name" .`, lookup), chartCut, changedWeb},
		"lookup in a dependency":    {formatUmbrella(formatChart("web", `include "outer" .`, lookup)), umbrellaCut, "approval: shop/charts/web/templates/web.yaml"},
		"other value of it":         {formatUmbrella(formatChart("web", `include "outer" .`, lookup)), files{"shop/values.yaml": "web: {count: 6, a: 1}"}, ""},
		"namespace in a helper":     {mergeFiles(formatChart("charts/web", isOfShop, "{{ .Release.Namespace }}"), formatArgo("charts/web")), chartCut, "approval: charts/web"},
		"namespace in a dependency": {mergeFiles(formatUmbrella(formatChart("web", `eq .Release.Namespace "shop"`, "")), formatArgo("shop")), umbrellaCut, "approval: shop"},
		"version beside another edit": {formatChart("charts/web", `semverCompare "<1.30-0" .Capabilities.KubeVersion.Version`, ""), mergeFiles(chartCut, otherObject),
			"changed: Service a (new); approval: charts/web/templates/web.yaml"},
		"obsolete version": {formatChart("charts/web", `semverCompare ">=1.19-0" .Capabilities.KubeVersion.Version`, ""), chartCut, changedWeb},
		"values that the deployer lacks": {mergeFiles(chartFiles, formatArgo("charts/web"),
			files{"eu.yaml": "count: 6", "twin-review.yaml": "sources: [{path: charts/web, values: [eu.yaml]}]"}), chartCut, "approval: charts/web"},
		"override of an umbrella":               {mergeFiles(previewUmbrella, files{"up.sh": "helm upgrade web charts/web --set a=1"}), chartCut, "approval: charts/web"},
		"application's file with a tool's name": {files{"swagger.yaml": "threads: 6"}, files{"swagger.yaml": "threads: 1"}, "file: swagger.yaml"},
		"manifest that leaves its deployer": {mergeFiles(formatArgo("eu"), files{"eu/web.yaml": formatWeb("6", ""), "eu/a.yaml": formatObject("v1", "Service", "a", "")}),
			files{"eu/web.yaml": "", "old/web.yaml": formatWeb("6", "")}, "approval: Deployment web"},
	})
}

func TestRevisionsAreComparedSourceBySource(t *testing.T) {
	environments := mergeFiles(baseFiles, files{"eu/kustomization.yaml": formatOverlay(6), "staging/kustomization.yaml": formatOverlay(2)})
	const including, empty = "resources: [../base]", "{namespace: a, resources: []}"
	checkCommits(t, map[string]commitCase{
		"new ignore pattern": {environments, files{"twin-review.yaml": "ignore: [staging]"}, "approval: twin-review.yaml"},
		"ignored prose":      {files{"docs/a.md": "a"}, files{"twin-review.yaml": "ignore: [docs]"}, ""},
		"negated pattern":    {environments, files{"twin-review.yaml": "ignore: ['*', '!eu']"}, "error: at HEAD: twin-review.yaml: ignore"},
		"repaired config":    {files{"twin-review.yaml": "ignore: ['**']"}, files{"twin-review.yaml": "ignore: []"}, "approval: twin-review.yaml"},
		"newly stated values": {mergeFiles(chartFiles, files{"eu.yaml": "count: 9"}),
			files{"eu.yaml": "count: 6", "twin-review.yaml": "sources: [{path: charts/web, values: [eu.yaml]}]"}, changedWeb + "; approval: twin-review.yaml"},
		"moved chart": {mergeFiles(chartFiles, files{"twin-review.yaml": "sources: [{path: charts/web, release: a}]"}), mergeFiles(newChart("web", "{{ .Values.count }}"),
			files{"charts/web/Chart.yaml": "", "charts/web/values.yaml": "", "charts/web/templates/web.yaml": "", "twin-review.yaml": "sources: [{path: web, release: a}]"}), ""},
		"first overlay":         {baseFiles, files{"eu/kustomization.yaml": formatOverlay(7)}, changedWeb},
		"removed overlay":       {mergeFiles(baseFiles, files{"eu/kustomization.yaml": including}), files{"eu/kustomization.yaml": ""}, changedWeb + " (removed)"},
		"removal from one":      {mergeFiles(baseFiles, files{"eu/kustomization.yaml": including, "us/kustomization.yaml": including}), files{"eu/kustomization.yaml": empty}, "approval: Deployment web"},
		"move between clusters": {mergeFiles(baseFiles, files{"eu/kustomization.yaml": including, "us/kustomization.yaml": empty}), files{"eu/kustomization.yaml": empty, "us/kustomization.yaml": including}, "approval: Deployment web"},
		"two definitions":       {environments, files{"eu/kustomization.yaml": formatOverlay(7)}, "error: eu and staging both define Deployment web; in twin-review.yaml, add the sources of other clusters to `ignore`"},
		"broken by a removal":   {mergeFiles(baseFiles, files{"eu/kustomization.yaml": including}), files{"base/web.yaml": ""}, "error: eu does not render at HEAD"},
	})
}

func TestOnlyTheHeadsEditsRefuseAReview(t *testing.T) {
	formatHook := func(image string) string {
		return "{apiVersion: batch/v1, kind: Job, metadata: {generateName: a-}, spec: {template: {spec: {containers: [{name: a, image: " + image + "}]}}}}"
	}
	outside := filepath.Join(t.TempDir(), "private.yaml")
	testsupport.RequireNoError(t, os.WriteFile(outside, []byte(formatWeb("6", "")), 0o600))
	bounded := mergeFiles(chartFiles, files{"charts/web/Chart.yaml": "{apiVersion: v2, name: web, version: 1.0.0, kubeVersion: '<1.21.0'}"})
	checkCommits(t, map[string]commitCase{
		"equal hooks": {files{"a.yaml": formatHook("a"), "b.yaml": formatHook("b"), "web.yaml": formatWeb("6", "")}, files{"web.yaml": formatWeb("7", "")}, changedWeb},
		"repair": {mergeFiles(baseFiles, files{"eu/kustomization.yaml": "resources: [../bases]"}), files{"eu/kustomization.yaml": formatOverlay(6)},
			changedWeb + " (new); approval: eu"},
		"invalid object in the base":     {files{"web.yaml": formatWeb("six", "")}, files{"web.yaml": formatWeb("6", "")}, "approval: Deployment shop/web"},
		"file outside the kustomization": {files{"web.yaml": formatWeb("6", ""), "eu/kustomization.yaml": "resources: [../web.yaml]"}, files{"web.yaml": formatWeb("7", "")}, changedWeb},
		"file outside the repository":    {nil, files{"eu/kustomization.yaml": "resources: [" + outside + "]"}, "error: eu does not render"},
		"relative path to that file":     {nil, files{"eu/kustomization.yaml": "resources: [" + strings.Repeat("../", 20) + outside + "]"}, "error: eu does not render"},
		"unknown version":                {bounded, chartCut, "approval: charts/web"},
		"stated version":                 {mergeFiles(bounded, files{"twin-review.yaml": "kube_version: 1.20.0"}), chartCut, changedWeb},
	})
}

func TestReferencesAreResolvedOverWholeObjects(t *testing.T) {
	const volume = "volumes: [{name: a, secret: {secretName: key}}]"
	web := files{"web.yaml": formatWeb("6", "")}
	formatLabeled := func(kind, value string) string {
		return "{apiVersion: v1, kind: " + kind + ", metadata: {name: a, labels: {app.kubernetes.io/name: " + value + "}}}"
	}
	checkCommits(t, map[string]commitCase{
		"unresolved":       {web, files{"web.yaml": formatWeb("6", volume)}, changedWeb + "; approval: Secret key"},
		"already external": {files{"web.yaml": formatWeb("6", volume)}, files{"web.yaml": formatWeb("7", volume)}, changedWeb},
		"of a controller": {mergeFiles(web, files{"key.yaml": formatObject("cert-manager.io/v1", "Certificate", "a", "spec: {secretName: key}")}),
			files{"web.yaml": formatWeb("6", volume)}, changedWeb},
		"label of a namespace": {files{"a.yaml": formatLabeled("Namespace", "a")}, files{"a.yaml": formatLabeled("Namespace", "b")}, "changed: Namespace a"},
		"selected label": {files{"a.yaml": formatLabeled("Secret", "a"), "b.yaml": formatObject("example.com/v1", "Bundle", "b", "sources: [{selector: {matchLabels: {app.kubernetes.io/name: a}}}]")},
			files{"a.yaml": formatLabeled("Secret", "b")}, "approval: Secret a"},
	})
}

func TestSubmoduleNeedsAnApproval(t *testing.T) {
	r := reviewtest.NewRepository(t)
	r.Run("git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),vendor.md && git commit --quiet --message Add")
	testsupport.AssertEqual(t, "review", describeLastCommit(t, r.Directory), "approval: vendor.md")
}

func TestLockedDependencyIsBuilt(t *testing.T) {
	reviewtest.RequirePrograms(t, "helm")
	r, packages := reviewtest.NewRepository(t), t.TempDir()
	server := httptest.NewServer(http.FileServer(http.Dir(packages)))
	defer server.Close()
	commitFiles(t, r, mergeFiles(chartFiles, files{"shop/Chart.yaml": "{apiVersion: v2, name: shop, version: 1.0.0, dependencies: [{name: web, version: 1.0.0, repository: '" + server.URL + "'}]}"}))
	r.Run(fmt.Sprintf("helm package charts/web -d %s && helm repo index %[1]s && helm dependency update shop && rm -r charts shop/charts", packages))
	r.Commit()
	commitFiles(t, r, files{"shop/values.yaml": "web: {count: 7}"})
	t.Setenv("HOME", t.TempDir())
	testsupport.AssertEqual(t, "review", describeLastCommit(t, r.Directory), changedWeb)
}

func TestRandomValuesRenderEquallyInEachReview(t *testing.T) {
	reviewtest.RequirePrograms(t, "helm")
	r := reviewtest.NewRepository(t)
	commitFiles(t, r, mergeFiles(chartFiles, files{"charts/web/templates/key.yaml": formatObject("v1", "Secret", "web", `stringData: {a: a{{ randAlpha 20 }}, b: "{{ now | unixEpoch }}" }`)}))
	commitFiles(t, r, chartCut)
	compare := func() []manifest.Rendering {
		return testsupport.RequireValue(render.CompareRevisions(t.Context(), r.Directory, "HEAD^", "HEAD", t.TempDir())).Head
	}
	if first, second := compare(), compare(); !reflect.DeepEqual(first, second) {
		t.Errorf("two reviews render %v and %v", first, second)
	}
}

func TestApprovalOfAnUnrenderedFileBindsToTheRevisions(t *testing.T) {
	r := newPlainRepository(t)
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 2})
	r.Environment = append(r.Environment, "TWIN_CONFIG="+cluster.ClientConfigPath)
	r.Expect(2, `twin policy apply <(echo 'teams: {platform: {services: ["*", "!web"]}}')`, `"!web" is not a pattern`)
	r.Run(`twin policy apply <(echo '` + reviewtest.AnyAge + `'); twin snapshot create "$FLEET"`)
	commitFiles(t, r, files{"web.jsonnet": "{replicas: 6}"})
	var review api.Review
	testsupport.RequireNoError(t, json.Unmarshal([]byte(r.Expect(1, "twin review HEAD^ HEAD --json")), &review))
	r.Expect(0, "twin rehearsal show "+review.Rehearsal.ID, "web.jsonnet")
	r.Expect(0, "twin approve --reason read "+review.Rehearsal.ID, "Next: apply")
	r.Expect(0, "twin rehearsal show "+review.Rehearsal.ID, "Next: apply")
	r.Expect(0, "twin review HEAD^ HEAD", "Open:", "web.jsonnet")
	commitFiles(t, r, files{"web.jsonnet": "{replicas: 1}"})
	r.Expect(1, "twin review HEAD~2 HEAD", "## NEEDS AN APPROVAL", "web.jsonnet")
}
