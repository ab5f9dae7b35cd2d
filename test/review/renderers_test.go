package review

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

const valuesPath = "charts/web/values.yaml"

// newChartRepository has the chart of `helm create`, with a size, resources and an environment.
func newChartRepository(t *testing.T) *reviewtest.Repository {
	reviewtest.RequirePrograms(t, "helm")
	r := newRepository(t)
	r.Run("mkdir charts && helm create charts/web")
	r.Replace(valuesPath, "replicaCount: 1", "replicaCount: 8")
	r.Replace(valuesPath, "resources: {}", "env: [{name: LOG_LEVEL, value: info}]\nresources: {requests: {cpu: 500m, memory: 512Mi}, limits: {cpu: 1000m, memory: 1Gi}}")
	r.Replace("charts/web/templates/deployment.yaml", "          ports:", "          env: {{ toJson .Values.env }}\n          ports:")
	r.Commit()
	return r
}

func TestOrdinaryPullRequestsPassWithoutAPerson(t *testing.T) {
	r := newChartRepository(t)
	var refused []string
	edits := [][3]string{
		{valuesPath, `tag: ""`, `tag: "1.17.0"`},
		{valuesPath, "repository: nginx", "repository: registry.example/nginx"},
		{valuesPath, "pullPolicy: IfNotPresent", "pullPolicy: Always"},
		{valuesPath, "imagePullSecrets: []", "imagePullSecrets: [{name: registry}]"},
		{"charts/web/Chart.yaml", `appVersion: "1.16.0"`, `appVersion: "1.17.0"`},
		{"charts/web/Chart.yaml", "version: 0.1.0", "version: 0.1.1"},
		{valuesPath, "value: info}", "value: debug}"},
		{valuesPath, "value: info}", "value: info}, {name: FEATURE_SEARCH, value: 'true'}"},
		{valuesPath, "podAnnotations: {}", `podAnnotations: {prometheus.io/scrape: "true"}`},
		{valuesPath, "podLabels: {}", "podLabels: {team: storefront}"},
		{valuesPath, "replicaCount: 8", "replicaCount: 10"},
		{valuesPath, "cpu: 1000m", "cpu: 1500m"},
		{valuesPath, "memory: 1Gi", "memory: 2Gi"},
		{valuesPath, "cpu: 500m", "cpu: 600m"},
		{valuesPath, "memory: 512Mi", "memory: 768Mi"},
		{valuesPath, "livenessProbe:\n", "livenessProbe:\n  initialDelaySeconds: 10\n"},
		{valuesPath, "readinessProbe:\n", "readinessProbe:\n  timeoutSeconds: 3\n"},
		{valuesPath, "volumes: []", "volumes: [{name: cache, emptyDir: {}}]"},
		{valuesPath, "nodeSelector: {}", "nodeSelector: {pool: general}"},
		{valuesPath, "ingress:\n  enabled: false", "ingress:\n  enabled: true"},
	}
	for _, edit := range edits {
		r.Replace(edit[0], edit[1], edit[2])
		r.Commit()
		if output := r.Try(reviewLocally); output.ExitCode != 0 || !strings.HasPrefix(output.Stdout, "## PASS") {
			refused = append(refused, edit[2]+":\n"+output.Stdout+output.Stderr)
		}
		r.Run("git reset --quiet --hard HEAD^")
	}
	if len(refused) > 2 {
		t.Errorf("%d of %d pull requests need a person; expected at most 2:\n%s", len(refused), len(edits), strings.Join(refused, "\n"))
	}
}

func TestChartIsRenderedWithItsValues(t *testing.T) {
	r := newChartRepository(t)
	r.Replace("charts/web/templates/deployment.yaml", ".Values.replicaCount", `dig "sizing" "pods" .Values.replicaCount .Values.AsMap`)
	r.Write("charts/web/production.yaml", "sizing: {pods: 8}")
	reviewEdit(r, 1, "NEEDS AN APPROVAL", "charts/web/production.yaml", "no source reads it")
	r.Write("twin-review.yaml", "sources: [{path: charts/web, namespace: shop, values: [charts/web/production.yaml]}]")
	r.Commit()
	r.Replace("charts/web/production.yaml", "8", "2")
	reviewEdit(r, 1, "## FAIL: web: replicas", "Deployment shop/web")
	r.Write("environments/eu.yaml", "replicaCount: 1")
	reviewEdit(r, 1, "NEEDS AN APPROVAL", "environments/eu.yaml", "no source reads it")
}

func TestChartIsRenderedWithItsDependencies(t *testing.T) {
	r := newChartRepository(t)
	r.Write("web/Chart.yaml", "apiVersion: v2\nname: shop\nversion: 1.0.0\ndependencies: [{name: web, version: 0.1.0, repository: 'file://../charts/web'}]")
	r.Write("web/values.yaml", "web: {replicaCount: 9}")
	r.Commit()
	r.Replace(valuesPath, "replicaCount: 8", "replicaCount: 1")
	reviewEdit(r, 1, "NEEDS AN APPROVAL", "charts/web, whose edit no source that includes it shows")
	r.Replace(valuesPath, `tag: ""`, "tag: next")
	reviewEdit(r, 0, "## PASS: web: image")
	r.Expect(1, `cd charts/web && twin review HEAD~2 HEAD --local "$FLEET"`, "## FAIL: web: image, replicas")
}

func TestObjectsThatDependOnTheClusterAreReviewed(t *testing.T) {
	r := newChartRepository(t)
	const route = "{apiVersion: networking.istio.io/v1, kind: VirtualService, metadata: {name: web}, spec: {http: [{timeout: 1ms}]}}"
	r.Write("charts/web/templates/route.yaml", `{{ if .Capabilities.APIVersions.Has "networking.istio.io/v1" }}`+"---\n"+route+"\n{{ end }}")
	reviewEdit(r, 1, "NEEDS AN APPROVAL", "the new VirtualService web")
	r.Write("charts/web/templates/job.yaml", "{{ if .Release.IsUpgrade }}---\n{apiVersion: batch/v1, kind: Job, metadata: {name: migration}}\n{{ end }}")
	reviewEdit(r, 1, "the new Job migration")
	r.Write("charts/web/crds/policy.yaml", "{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {name: denial}, spec: {podSelector: {}}}")
	reviewEdit(r, 1, "the new NetworkPolicy denial")
	r.Run("git rm --quiet charts/web/templates/job.yaml")
	r.Write("charts/web/templates/check.yaml", `{{ if .Release.IsUpgrade }}{{ fail "an upgrade needs the current password" }}{{ end }}`)
	r.Commit()
	r.Replace("charts/web/templates/route.yaml", "1ms", "2ms")
	reviewEdit(r, 1, "virtualservice.web.spec.http")
	r.Write("charts/web/templates/openshift.yaml", `{{ if .Capabilities.APIVersions.Has "route.openshift.io/v1" }}{{ required "a route needs a host" .Values.host }}{{ end }}`)
	r.Commit()
	r.Replace("charts/web/templates/route.yaml", "2ms", "3ms")
	reviewEdit(r, 1, "virtualservice.web.spec.http")
}

func TestChartThatDoesNotRenderGivesTheRenderersMessage(t *testing.T) {
	r := newChartRepository(t)
	r.Write("charts/web/templates/check.yaml", `{{ required "a region is required" .Values.region }}`)
	reviewEdit(r, 2, "charts/web does not render at HEAD", "a region is required")
}

func TestUnchangedChartWithRandomValuesDoesNotDiffer(t *testing.T) {
	r := newChartRepository(t)
	r.Write("charts/web/templates/secret.yaml", "{apiVersion: v1, kind: Secret, metadata: {name: web}, stringData: {key: {{ randAlpha 9 }} }}")
	r.Commit()
	r.Write("README.md", "text")
	reviewEdit(r, 0, "No setting differs")
}

func TestChartReadsNoFileOutsideTheRepository(t *testing.T) {
	r := newChartRepository(t)
	r.Run(`echo private-text >"$HOME/private" && ln -s "$HOME/private" charts/web/text && echo public-text >shared && ln -s ../../shared charts/web/other`)
	r.Write("charts/web/templates/config.yaml", `{apiVersion: v1, kind: ConfigMap, metadata: {name: web}, data: {a: {{ print (.Files.Get "text") (.Files.Get "other") | quote }} }}`)
	r.Commit()
	if comment := r.Expect(1, reviewLocally, "public-text", "NEEDS AN APPROVAL", "charts/web/text"); strings.Contains(comment, "private-text") {
		t.Errorf("the comment has the content of a file outside the repository:\n%s", comment)
	}
}

func TestOverlayIsRenderedWithItsBase(t *testing.T) {
	reviewtest.RequirePrograms(t, "kustomize")
	r := newRepository(t)
	for _, name := range []string{"api", "web"} {
		deployment, _, _ := strings.Cut(reviewtest.FormatDeployment(name), "---")
		r.Write("base/"+name+"/deployment.yaml", deployment)
		r.Write("base/"+name+"/settings.env", "LOG_LEVEL=info")
		r.Write("base/"+name+"/kustomization.yaml", "{resources: [deployment.yaml], configMapGenerator: [{name: "+name+"-settings, namespace: shop, envs: [settings.env]}]}")
	}
	r.Write("production/kustomization.yaml", "{resources: [../base/web, ../base/api], images: [{name: web, newTag: '7'}], patches: [{path: size.yaml}]}")
	r.Write("production/size.yaml", "{apiVersion: apps/v1, kind: Deployment, metadata: {name: web, namespace: shop}, spec: {replicas: 8}}")
	r.Commit()
	r.Replace("base/web/deployment.yaml", "replicas: 8", "replicas: 1")
	reviewEdit(r, 0, "No setting differs")
	r.Replace("base/web/settings.env", "info", "debug")
	reviewEdit(r, 0, "## PASS: web:", "debug")
	r.Expect(0, "cd production && "+reviewLocally, "## PASS: web:")
	r.Replace("production/size.yaml", "replicas: 8", "replicas: 2")
	reviewEdit(r, 1, "## FAIL: web: replicas")
	r.Replace("production/kustomization.yaml", ", ../base/api", "")
	reviewEdit(r, 1, "Deployment shop/api (removed)")
	r.Replace("production/kustomization.yaml", "size.yaml", "missing.yaml")
	reviewEdit(r, 2, "production does not render at HEAD", "missing.yaml")
}
