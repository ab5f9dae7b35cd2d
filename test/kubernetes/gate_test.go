package kubernetes

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

const (
	apply      = "kubectl apply --filename deploy"
	inShop     = "kubectl --namespace shop "
	asOnCall   = "--as someone --as-group on-call --as-group system:masters "
	unreviewed = "no review has"
)

func writeFleet(t testing.TB, age time.Duration) string {
	return reviewtest.WriteFleet(t, reviewtest.RecordingEnd.Add(-age), "api", "cart", "web")
}

// TestGate has one installation for all steps, which run in order.
func TestGate(t *testing.T) {
	requireControlPlane(t)
	t.Parallel()
	i := install(t, localcluster.Options{ServerCount: 1, WorkerCount: 2}, writeFleet(t, 10*time.Minute))
	i.runSteps(t, []step{
		{"guide", checkGuide}, {"unreviewed", checkUnreviewedEditsAreRefused}, {"reviewed", checkOnlyReviewedEditsAreAdmitted},
		{"failed", checkFailedReviewAdmitsNothing}, {"halt", checkHaltClosesTheGate}, {"recording", checkNewRecordingIsRehearsed},
		{"config", checkNewConfigMapIsBound}, {"secret", checkRequiredSecretIsKept}, {"lifecycle", checkCreationAndDeletionNeedApprovals}, {"steps", checkSteps}, {"teams", checkOwnersDecide},
		{"autoscaler", checkAutoscaler}, {"export", checkExport}, {"outage", checkOutage},
	}...)
}

func checkGuide(t *testing.T, i *installation) {
	i.Run("helm create web")
	i.Replace("web/values.yaml", "replicaCount: 1", "replicaCount: 8")
	i.Write("deploy/api.yaml", reviewtest.FormatDeployment("api"))
	i.Write("deploy/cart.yaml", reviewtest.FormatDeployment("cart"))
	i.Commit()
	i.Run("kubectl create namespace shop; helm install web web --namespace shop; " + apply + "; kubectl label namespace shop twin-gate=audit")
	waitUntilSucceeds(t, i.Repository, inShop+"scale deployment api --replicas 1 --dry-run=server 2>&1 | grep 'twin would refuse this'")
	blocks := listGuideBlocks("kubernetes")
	i.Run(blocks[1])
	i.waitUntilEnforcing(t)
	i.Expect(0, strings.Join(blocks[2:], "")+inShop+"get deployment web --output yaml", unreviewed, "image: nginx:1.17.0")
}

func checkUnreviewedEditsAreRefused(_ *testing.T, i *installation) {
	for _, command := range []string{
		"set image deployment/api api=api:2", "scale deployment api --replicas 0", "delete deployment api", "delete deployment --all", "rollout restart deployment api",
		// With autoscale itself, kubectl 1.34 prints its own error in place of the refusal.
		"create --filename <(" + inShop + "autoscale deployment api --max 2 --dry-run=client --output json)",
		`patch configmap api-settings --patch '{"data": {"LOG_LEVEL": "debug"}}'`, "delete configmap api-settings",
		"delete --raw '/api/v1/namespaces/shop/configmaps?fieldSelector=metadata.name=api-settings'",
		"create deployment other --image other", `patch deployment api --patch '{"spec": {"paused": true}}'`,
		`patch deployment api --patch '{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "ConfigMap", "name": "gone", "uid": "1"}]}}'`,
	} {
		i.Expect(1, inShop+command, unreviewed, "twin review")
	}
	for _, command := range []string{
		"annotate deployment api note=text", "scale deployment api --replicas 8", "create configmap unused --from-literal a=1", "delete configmap unused",
		"delete pods --selector app=api", asOnCall + "scale deployment api --replicas 1 --dry-run=server",
	} {
		i.Run(inShop + command)
	}
	i.Run(apply + " --server-side --force-conflicts --dry-run=server; kubectl replace --dry-run=server --filename deploy; " + apply)
	i.Run("kubectl create deployment other --image other --namespace default")
}

func checkOnlyReviewedEditsAreAdmitted(t *testing.T, i *installation) {
	i.Replace("deploy/api.yaml", "api:1", "api:2")
	i.Replace("deploy/api.yaml", "cpu: 1,", "cpu: 1.5,")
	i.Replace("deploy/api.yaml", "replicas: 8", "replicas: 9")
	i.Replace("deploy/api.yaml", "LOG_LEVEL: info", "LOG_LEVEL: debug")
	i.Commit()
	i.Run("twin change diff <(git show HEAD^:deploy/api.yaml) deploy/api.yaml | twin rehearse /dev/stdin")
	i.Expect(1, apply, unreviewed) // The server did not derive that change.
	i.Run("twin review HEAD^ HEAD")
	for _, substitution := range []string{"s/api:2/api:3/", "s/replicas: 9/replicas: 8/", "s/cpu: 1.5/cpu: 1/", "s/1Gi/2Gi/", "s/debug/trace/"} {
		i.Expect(1, "sed '"+substitution+"' deploy/api.yaml | kubectl apply --dry-run=server --filename -", unreviewed)
	}
	i.Expect(1, inShop+"scale deployment api --replicas 9", unreviewed)
	i.Run("kubectl replace --dry-run=server --filename deploy; " + apply + " --server-side --force-conflicts --dry-run=server")
	const findAdmission = "twin history | grep 'admitted.*Deployment api.*by admin'"
	i.Expect(1, findAdmission)
	i.Run(apply + "; " + findAdmission)
	waitUntilSucceeds(t, i.Repository, inShop+"rollout history deployment api --revision 2")
	i.Expect(1, inShop+"rollout undo deployment api", unreviewed)

	i.Replace("deploy/cart.yaml", "replicas: 8", "replicas: 10")
	i.reviewEdit(0)
	i.Expect(1, inShop+"scale deployment cart --replicas 11", unreviewed)
	i.Run(inShop + "scale deployment cart --replicas 10; " + apply)
}

func checkFailedReviewAdmitsNothing(_ *testing.T, i *installation) {
	i.Replace("deploy/cart.yaml", "replicas: 10", "replicas: 2")
	i.Expect(1, apply, "rehearsal "+i.reviewEdit(1)+" failed")
	i.Run("git reset --quiet --hard HEAD^")
}

func checkHaltClosesTheGate(_ *testing.T, i *installation) {
	i.Replace("deploy/cart.yaml", "cart:1", "cart:2")
	i.reviewEdit(0)
	i.Run("twin halt --all")
	i.Expect(1, apply, "fleet-wide halt")
	i.Run("twin rollout resume --all; " + apply)
}

func checkNewRecordingIsRehearsed(t *testing.T, i *installation) {
	i.Write("twin-review.yaml", "change: {envelope: {cpu_cost: 1.2}}") // twin would narrow its own.
	i.Replace("deploy/cart.yaml", "cart:2", "cart:3")
	i.reviewEdit(0)
	overloaded := writeFleet(t, 5*time.Minute)
	i.Run("sed -i 's/,0.3,/,0.48,/' " + overloaded + "/telemetry.csv; twin snapshot create " + overloaded)
	i.waitUntilRehearsed(t)
	i.Expect(1, apply, "the change fails on snapshot")
	// While no worker answers, the rehearsal stays pending, and one kubectl process repeats its request.
	signalWorkers := func(signal syscall.Signal) {
		for _, worker := range i.twin.ListProcesses(pki.RoleWorker) {
			worker.Signal(signal)
		}
	}
	signalWorkers(syscall.SIGSTOP)
	i.Run("twin snapshot create --max-warming 0 " + writeFleet(t, 0))
	i.Run("[ $(grep --count --max-count 2 'PATCH.*429 Too Many' < <(" + apply + " --dry-run=server -v=6 2>&1)) = 2 ]")
	signalWorkers(syscall.SIGCONT)
	i.waitUntilRehearsed(t)
	i.Run(apply)
	i.Expect(0, "curl --silent http://"+i.httpAddress+"/metrics", `twin_kubernetes_decision_seconds_count{endpoint="enforce",outcome="pending"}`)
	i.Run("git rm --quiet twin-review.yaml")
}

func checkNewConfigMapIsBound(t *testing.T, i *installation) {
	i.Run("sed -i s/cart-settings/cart-settings-2/ deploy/cart.yaml")
	i.reviewEdit(0)
	i.Run(inShop + "create configmap cart-settings-2 --from-literal LOG_LEVEL=other")
	i.Expect(1, apply, unreviewed)
	i.Run(apply) // The first apply has corrected the ConfigMap.
	waitUntilSucceeds(t, i.Repository, inShop+"delete configmap cart-settings")

	// The repository lacks another workload that reads the ConfigMap.
	i.Run("sed 's/: api\\([,}]\\)/: other\\1/; /^---/,$d' deploy/api.yaml | kubectl create " + asOnCall + "--filename -")
	i.Replace("deploy/api.yaml", "LOG_LEVEL: debug", "LOG_LEVEL: warn")
	i.reviewEdit(0)
	i.Expect(1, apply, "apps/Deployment/other reads this ConfigMap")
	i.Run("git reset --quiet --hard HEAD^; " + inShop + asOnCall + "delete deployment other")
}

func checkRequiredSecretIsKept(t *testing.T, i *installation) {
	const template = `{"spec": {"template": {"spec": {"imagePullSecrets": [{"name": "pull"}], "volumes": [{"name": "a", "secret": {"secretName": "mounted"}},
		{"name": "b", "projected": {"sources": [{"secret": {"name": "projected"}}]}}, {"name": "c", "secret": {"secretName": "optional", "optional": true}}],
		"containers": [{"name": "reader", "envFrom": [{"secretRef": {"name": "whole"}}], "env": [{"name": "A", "valueFrom": {"secretKeyRef": {"name": "key", "key": "a"}}}]}]}}}}`
	i.Run("for name in pull mounted projected whole key optional unused; do " + inShop + "create secret generic $name --from-literal a=1; done")
	i.Run(inShop + asOnCall + "create deployment reader --image reader --replicas 0; " + inShop + asOnCall + "patch deployment reader --patch '" + template + "'")
	waitUntilSucceeds(t, i.Repository, "! "+inShop+"delete secret key --dry-run=server")
	for _, name := range []string{"pull", "mounted", "projected", "whole", "key"} {
		i.Expect(1, inShop+"delete secret "+name, "the pods of Deployment reader need this Secret")
	}
	i.Expect(1, "kubectl delete --raw '/api/v1/namespaces/shop/secrets?fieldSelector=metadata.name=key'", "need this Secret")
	i.Run(inShop + "delete secret optional unused; " + inShop + `patch secret key --patch '{"stringData": {"a": "2"}}'`)
	i.Run(inShop + "annotate secret whole helm.sh/hook=pre-upgrade; " + inShop + "delete secret whole; " + inShop + "create secret generic whole")
	i.Run(inShop + asOnCall + "delete deployment reader; " + inShop + "delete secret pull mounted projected whole key")
}

func checkCreationAndDeletionNeedApprovals(_ *testing.T, i *installation) {
	i.Run("helm create search")
	i.Replace("search/values.yaml", "autoscaling:\n  enabled: false", "autoscaling:\n  enabled: true")
	i.Write("deploy/kinds.yaml", string(testsupport.RequireValue(os.ReadFile("testdata/kinds.yaml"))))
	id := i.reviewEdit(1)
	i.Expect(1, "helm template search search --skip-tests | kubectl apply --namespace shop --dry-run=server --filename -", "twin approve "+id)
	i.approveReview(id)
	i.Run("helm install search search --namespace shop; " + apply)

	i.Run("git rm --quiet -r search deploy/kinds.yaml")
	i.approveEdit()
	i.Run("helm uninstall search --namespace shop; git show HEAD^:deploy/kinds.yaml | kubectl delete --filename - --cascade=foreground")
	i.Expect(1, inShop+"get deployment search", "NotFound")
}

func checkOwnersDecide(t *testing.T, i *installation) {
	i.Run("twin policy apply <(echo '{" + reviewtest.AnyAge + ", teams: {shop: {services: [cart]}, data: {services: [api]}}}')")
	i.Run("sed -i s/cart:3/cart:owned/ deploy/cart.yaml; sed -i s/api:2/api:owned/ deploy/api.yaml")
	i.Commit()
	const asShop = "TWIN_TOKEN=$(twin token create --name shop-$RANDOM --team shop --json | jq -r .token) "
	i.Expect(1, asShop+"twin review HEAD^ HEAD --author ann", "## NEEDS AN APPROVAL", "It waits for data")
	i.Expect(1, apply+" --dry-run=server", "other owners")
	i.Run("twin approve --reason test $(twin rehearsal list --json | jq -r '.rehearsals[0].id')")
	i.waitUntilRehearsed(t)
	i.Run(apply + " --dry-run=server")
	i.Run("git reset --quiet --hard HEAD^; twin policy apply <(echo '" + reviewtest.AnyAge + "')")
}

func checkAutoscaler(t *testing.T, i *installation) {
	i.Write("deploy/autoscaler.yaml", `apiVersion: autoscaling/v1
kind: HorizontalPodAutoscaler
metadata: {name: api, namespace: shop}
spec: {scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: api}, minReplicas: 12, maxReplicas: 16, targetCPUUtilizationPercentage: 50}`)
	i.Replace("deploy/api.yaml", "  replicas: 9\n", "")
	i.approveEdit()
	i.Run(apply)
	waitUntilSucceeds(t, i.Repository, inShop+"get deployment api --output jsonpath={.spec.replicas} | grep -x 12")
	i.Expect(1, inShop+`patch hpa api --patch '{"spec": {"maxReplicas": 12}}'`, unreviewed)
	i.Expect(1, inShop+"delete hpa api", unreviewed)
	i.Expect(1, inShop+"--as system:serviceaccount:kube-system:horizontal-pod-autoscaler --as-group system:masters set image deployment/api api=api:9", unreviewed)
	i.Replace("deploy/api.yaml", "api:2", "api:3")
	i.reviewEdit(0)
	i.Run(apply + " --dry-run=server; git reset --quiet --hard HEAD^")
}

func checkExport(t *testing.T, i *installation) {
	directory := filepath.Join(t.TempDir(), "manifests")
	i.Run(i.executable + " export --out " + directory + " --kubeconfig " + i.writeAccountKubeconfig("twin-importer"))
	settings := testsupport.RequireValue(manifest.LoadWorkloads(directory))[manifest.WorkloadID{Namespace: "shop", Name: "api"}].Settings
	testsupport.AssertEqual(t, "settings", []spec.Value{settings["repair.enabled"], settings["autoscaler.min_hosts"], settings[spec.ManifestReplicasKey]}, []spec.Value{"true", "12", ""})
	// The chart's pods for a cluster with nodes are valid, and meet the restricted Pod Security Standard.
	i.Expect(0, `kubectl label namespace twin pod-security.kubernetes.io/warn=restricted
		helm template other "$CHART" --namespace twin --set image=twin,importer.enabled=true,importer.prometheus=http://prometheus |
		kubectl apply --dry-run=server --warnings-as-errors --filename -`, "deployment.apps/other-webhook", "deployment.apps/other-importer")
}

func checkOutage(t *testing.T, i *installation) {
	i.Replace("deploy/cart.yaml", "cart:3", "cart:4")
	i.reviewEdit(0)
	i.twin.ListProcesses(pki.RoleServer)[0].Kill()
	i.Expect(1, apply, "the gate has no answer")
	i.Run(inShop + "annotate deployment api note=other --overwrite")
	i.stopController()
	i.Expect(1, apply, "failed calling webhook")
	// The autoscaler and the replacement of pods continue.
	i.Run(inShop + asOnCall + "scale deployment api --replicas 3; " + inShop + "delete pods --selector app=api")
	waitUntilSucceeds(t, i.Repository, inShop+"get deployment api --output jsonpath={.spec.replicas} | grep -x 12 && [ $("+inShop+"get pods --selector app=api --output name | wc -l) -ge 12 ]")
	i.Run("kubectl label namespace shop twin-gate=audit --overwrite")
	waitUntilSucceeds(t, i.Repository, apply)
}
