package kubernetes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

// TestStagesUnderDisturbances has one installation for all steps, which run in order. The manifest leaves the count of replicas to an autoscaler.
func TestStagesUnderDisturbances(t *testing.T) {
	requireControlPlane(t)
	t.Parallel()
	i := install(t, localcluster.Options{ServerCount: 1, WorkerCount: 1, RelayCount: 1}, writeFleet(t, time.Hour))
	c := &stagedCluster{i, startKubelet(t, i.plane), t, "cart:1"}
	i.Run("twin policy apply <(echo '{" + reviewtest.AnyAge + ", min_bake: 1s, scenarios: [{name: steady-state}]}')")
	i.Write("twin-review.yaml", "change: {rollout: [{budget: 1, bake: 2s}, {budget: 25%, bake: 2s}], envelope: {cpu_cost: 1.1}}")
	i.Write("deploy/cart.yaml", strings.Replace(reviewtest.FormatDeployment("cart"), "  replicas: 8\n", "  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}\n", 1))
	i.Commit()
	i.Run("kubectl create namespace shop; " + apply + " --server-side\n" + listGuideBlocks("kubernetes-stages")[1])
	c.scaleDeployment(8)
	i.waitUntilEnforcing(t)
	c.waitForPods(t, "8 cart:1")
	i.runSteps(t, []step{
		{"spelling", c.checkSpellingReplacesNoPod}, {"reinstallation", c.checkPolicyOutlastsTheRelease}, {"scaling", c.checkScalingKeepsCapacity},
		{"added-pods", c.checkAddedPodsAreReversed}, {"cpu", c.checkCPUIsEnforced}, {"restore", c.checkLostRolloutLocksNothing},
		{"no-pods", c.checkNoOldPodStartsFromZero}, {"outage", c.checkFailedFixAcceptsTheNext},
	}...)
}

func (c *stagedCluster) scaleDeployment(replicaCount int) {
	c.Run(fmt.Sprint(inShop, asOnCall, "scale deployment cart --replicas ", replicaCount))
}

// listPodNames returns those of the running pods of image.
func (c *stagedCluster) listPodNames(image string) []string {
	return strings.Fields(c.Run(inShop + `get pods --output json | jq -r '.items[] | select(.spec.containers[0].image == "` + image + `" and .status.phase == "Running").metadata.name'`))
}

func (c *stagedCluster) patchPodStatus(name, status string) {
	c.Run(inShop + "patch pod " + name + ` --subresource status --type merge --patch '{"status": ` + status + `}'`)
}

func (c *stagedCluster) checkSpellingReplacesNoPod(t *testing.T, _ *installation) {
	generation := c.Run(inShop + "get deployment cart --output jsonpath={.metadata.generation}")
	c.Run(inShop + `patch deployment cart --type json --patch '[{"op": "add", "path": "/spec/template/spec/containers/0/securityContext", "value": {}}]'`)
	testsupport.AssertEqual(t, "the generation", c.Run(inShop+"get deployment cart --output jsonpath={.metadata.generation}"), generation)
}

// checkPolicyOutlastsTheRelease leaves the proof to the following admissions, which wait until the policy has read their records.
func (c *stagedCluster) checkPolicyOutlastsTheRelease(t *testing.T, i *installation) {
	c.stopController()
	c.Run(`values=$(helm get values twin --namespace twin --output json); helm uninstall twin --namespace twin; sleep 3
		helm install twin "$CHART" --namespace twin --values <(echo "$values")`)
	c.startController(c.root)
	waitUntilSucceeds(t, c.Repository, "! output=$(kubectl create deployment probe --namespace shop --image probe --dry-run=server 2>&1) && grep '"+unreviewed+"' <<<$output")
}

func (c *stagedCluster) checkScalingKeepsCapacity(t *testing.T, _ *installation) {
	c.scaleDeployment(16)
	c.waitForPods(t, "16 cart:1")
	c.pauseImage("cart:2")
	id := c.startUpdate("cart:2")
	c.waitForStarts(t, "cart:2", 1)
	c.Run("twin halt " + id)
	c.pauseImage("")
	c.waitForPods(t, "15 cart:1, 1 cart:2")
	// An autoscaler would count each further pod as idle.
	waitUntilSucceeds(t, c.Repository, "[ $("+inShop+"get pods --output name | wc -l) = 16 ]")

	c.pauseImage("cart:2")
	c.Run("twin rollout resume " + id)
	c.waitForStarts(t, "cart:2", 5)
	c.scaleDeployment(17)
	c.waitForPods(t, "16 cart:1, 1 cart:2")
	c.assertStarts(t, "cart:1", 17)

	c.stopController()
	// The policy also protects the ReplicaSets whose pods are held, as all are in a reversal.
	newSetName := c.Run(inShop + `get replicasets --output json | jq -j '.items[] | select(.spec.template.spec.containers[0].image == "cart:2").metadata.name'`)
	c.Expect(1, inShop+"patch replicaset "+newSetName+` --dry-run=server --patch '{"metadata": {"annotations": {"deployment.kubernetes.io/desired-replicas": "99"}}, "spec": {"replicas": 0}}'`,
		"would remove more pods than it asks for")
	c.scaleDeployment(18)
	time.Sleep(idleTime / 3)
	c.startController(c.root)
	c.waitForPods(t, "17 cart:1, 1 cart:2")
	c.assertStarts(t, "cart:1", 18)

	c.pauseImage("")
	c.waitForPods(t, "18 cart:2")
	c.scaleDeployment(4)
	c.waitForEnd(t, id, api.RolloutComplete)
	c.waitForPods(t, "4 cart:2")
	c.image = "cart:2"
}

// checkAddedPodsAreReversed evicts a pod once all original replicas have passed their stages.
func (c *stagedCluster) checkAddedPodsAreReversed(t *testing.T, _ *installation) {
	c.pauseImage("cart:3")
	id := c.startUpdate("cart:3")
	c.waitForStarts(t, "cart:3", 1)
	c.Run("twin review HEAD^ HEAD") // A review from before the reversal admits nothing after it.
	c.scaleDeployment(16)
	// One failure is significant among at most 10 updated replicas, so the stage of the seventh pod must not pass before the eviction.
	c.limitRunningPods("cart:3", 6)
	c.waitForStarts(t, "cart:3", 6)
	c.patchPodStatus(c.listPodNames("cart:3")[0], `{"phase": "Failed", "reason": "Evicted", "message": "Pod ephemeral local storage usage exceeds the limit", "conditions": []}`)
	c.pauseImage("")
	c.waitForEnd(t, id, api.RolloutReverted)
	c.scaleDeployment(8)
	c.waitForPods(t, "8 cart:2")
	c.Expect(1, apply+" --server-side", "its pods were reversed in rollout "+id)
	c.Run("git reset --quiet --hard HEAD^")
}

// checkCPUIsEnforced has custom resources in place of the metrics server.
func (c *stagedCluster) checkCPUIsEnforced(t *testing.T, _ *installation) {
	c.Run("kubectl create --filename - <<'END'\n---\n" + strings.Replace(formatDefinition("metrics.k8s.io", "v1beta1", "pods", "PodMetrics"),
		"metadata: {", "metadata: {annotations: {api-approved.kubernetes.io: unapproved}, ", 1) + "\nEND")
	publishUsage := func(image, usage string) {
		waitUntilSucceeds(t, c.Repository, inShop+`get pods --output json | jq '.items[] | select(.spec.containers[0].image == "`+image+`") | {apiVersion: "metrics.k8s.io/v1beta1",
			kind: "PodMetrics", metadata: (.metadata | {name, labels}), containers: [{usage: {cpu: "`+usage+`"}}]}' | `+inShop+"apply --filename -")
	}
	publishUsage("cart:2", "300m")
	c.Replace("twin-review.yaml", "{budget: 1, bake: 2s}", "{budget: 1, bake: 8s}")
	c.Commit()
	c.pauseImage("cart:costly")
	id := c.startUpdate("cart:costly")
	c.waitForStarts(t, "cart:costly", 1)
	publishUsage("cart:costly", "600m")
	c.pauseImage("")
	if reason := c.waitForEnd(t, id, api.RolloutReverted).Reason; !strings.Contains(reason, "cpu_cost") {
		t.Errorf("the reason is %q; expected cpu_cost", reason)
	}
	c.Run("git reset --quiet --hard HEAD^^; kubectl delete crd pods.metrics.k8s.io")
	c.waitForPods(t, "8 cart:2")
}

// checkLostRolloutLocksNothing gives the record of a halted update an ID that the ledger lacks, as a restore from an earlier backup does.
func (c *stagedCluster) checkLostRolloutLocksNothing(t *testing.T, _ *installation) {
	c.pauseImage("cart:lost")
	id := c.startUpdate("cart:lost")
	c.waitForStarts(t, "cart:lost", 1)
	c.Run("twin halt " + id)
	c.pauseImage("")
	c.waitForPods(t, "7 cart:2, 1 cart:lost")
	c.stopController()
	c.Run("twin rollout abort " + id + "; git reset --quiet --hard HEAD^\n" +
		"kubectl get configmaps --namespace twin --selector twin.internal/holds-pods --output json | sed s/" + id + "/0123456789abcdef/ | kubectl replace --filename -")
	c.startController(c.root)
	waitUntilSucceeds(t, c.Repository, `kubectl get configmaps --namespace twin --selector twin.internal/holds-pods --output json | jq -e '.items[0].data.record | fromjson.reverted'`)
	c.waitForPods(t, "7 cart:2, 1 cart:lost")
	c.waitForEnd(t, c.startUpdate("cart:5"), api.RolloutComplete)
	c.waitForPods(t, "8 cart:5")
	c.assertStarts(t, "cart:lost", 1)
	c.image = "cart:5"
}

func (c *stagedCluster) checkNoOldPodStartsFromZero(t *testing.T, _ *installation) {
	c.scaleDeployment(0)
	c.waitForPods(t, "")
	startedCount, _ := c.countPods(t.Context(), c.image)
	c.Replace("deploy/cart.yaml", c.image, "cart:6")
	c.Replace("deploy/cart.yaml", "  strategy:", "  replicas: 8\n  strategy:")
	c.reviewEdit(0)
	c.Run(apply + " --server-side --force-conflicts")
	c.waitForPods(t, "8 cart:6")
	c.assertStarts(t, c.image, startedCount)
	c.image = "cart:6"
}

// checkFailedFixAcceptsTheNext reverses a version that removes a field, while a pod of the old one is unready.
func (c *stagedCluster) checkFailedFixAcceptsTheNext(t *testing.T, _ *installation) {
	c.patchPodStatus(c.listPodNames(c.image)[0], `{"conditions": [{"type": "Ready", "status": "False"}]}`)
	const removeField = "sed -i '/livenessProbe/d' deploy/cart.yaml"
	applyWithoutField := func(image string) string {
		c.Run(removeField)
		c.Replace("deploy/cart.yaml", c.image, image)
		c.Commit()
		c.Run("twin approve --reason test $(twin review HEAD^ HEAD --json | jq -r .rehearsal.id) || true")
		return c.applyUpdate()
	}
	c.waitForEnd(t, applyWithoutField("cart:crash"), api.RolloutReverted)
	c.Run("git reset --quiet --hard HEAD^")
	applyWithoutField("cart:4")
	c.Expect(0, inShop+"get deployment cart --output json | jq -e '.spec.template.spec.containers[0] | .image == \"cart:4\" and .livenessProbe == null'")
}
