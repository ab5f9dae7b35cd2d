package kubernetes

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

// idleTime exceeds a bake and the following stage's start. A slow machine only makes the checks that nothing happens in it weaker.
const idleTime = 6 * time.Second

// stagedCluster has the Deployment cart with eight pods, in a namespace with stages.
type stagedCluster struct {
	*installation
	*kubelet
	// root is the test that outlasts the steps.
	root  *testing.T
	image string
}

// TestStages has one installation for all steps, which run in order.
func TestStages(t *testing.T) {
	requireControlPlane(t)
	t.Parallel()
	i := install(t, localcluster.Options{ServerCount: 1, WorkerCount: 1, RelayCount: 1}, writeFleet(t, time.Hour))
	c := &stagedCluster{i, startKubelet(t, i.plane), t, "cart:1"}
	i.Run("twin policy apply <(echo '{" + reviewtest.AnyAge + ", min_bake: 1s, scenarios: [{name: steady-state}]}')")
	i.Write("twin-review.yaml", "change: {rollout: [{budget: 1, bake: 1s}, {budget: 25%, bake: 1s}]}")
	i.Write("deploy/cart.yaml", reviewtest.FormatDeployment("cart"))
	i.Commit()
	i.Run("kubectl create namespace shop; " + apply + " --server-side\n" + listGuideBlocks("kubernetes-stages")[1])
	i.waitUntilEnforcing(t)
	c.waitForPods(t, "8 cart:1")
	i.runSteps(t, []step{
		{"refusals", c.checkRefusals}, {"crash", c.checkCrashIsReversed}, {"exit-code", c.checkDeployerSeesTheReversal},
		{"pruning", c.checkOldConfigMapIsKept}, {"secret", c.checkOldSecretIsKept},
		{"quota", c.checkDelaysOfStartsAreShown}, {"budget", c.checkBudgetsAndHalts},
		{"outages", c.checkOutages}, {"emergency", c.checkExemptEditEndsTheUpdate}, {"last-pod", c.checkAllUpdatedPodsAreReversed},
		{"defaults", c.checkEachDeploymentGetsARollout},
	}...)
}

// waitForPods takes the count of ready pods of each image, as in "7 cart:1, 1 cart:2".
func (c *stagedCluster) waitForPods(t *testing.T, counts string) {
	t.Helper()
	waitUntilSucceeds(t, c.Repository, inShop+`get pods --output json | jq -r '[.items[] | select(any(.status.conditions[]?; .type == "Ready" and .status == "True")) |
		.spec.containers[0].image] | group_by(.) | map("\(length) \(.[0])") | join(", ")' | tee /dev/stderr | grep -x '`+counts+`' || { twin rollout list; exit 1; }`)
}

func (c *stagedCluster) waitForStarts(t *testing.T, image string, expectedCount int) {
	t.Helper()
	testsupport.WaitUntil(t, fmt.Sprint(expectedCount, " pods of ", image, " have started"), func() bool {
		startedCount, _ := c.countPods(t.Context(), image)
		return startedCount >= expectedCount
	})
}

func (c *stagedCluster) assertStarts(t *testing.T, image string, expectedCount int) {
	t.Helper()
	startedCount, _ := c.countPods(t.Context(), image)
	testsupport.AssertEqual(t, "started pods of "+image, startedCount, expectedCount)
}

// startUpdate applies a reviewed edit from c.image to image, and returns the ID of its rollout.
func (c *stagedCluster) startUpdate(image string) string {
	c.Replace("deploy/cart.yaml", c.image, image)
	c.reviewEdit(0)
	return c.applyUpdate()
}

func (c *stagedCluster) applyUpdate() string {
	c.Run(apply + " --server-side")
	return c.getNewestRolloutID()
}

func (c *stagedCluster) getNewestRolloutID() string {
	return strings.TrimSpace(c.Run("twin rollout list --json | jq -r '.rollouts[0].id'"))
}

func (c *stagedCluster) readRollout(t *testing.T, id string) (rollout api.Rollout) {
	testsupport.RequireNoError(t, json.Unmarshal([]byte(c.Try("twin rollout show --json "+id).Stdout), &rollout))
	return rollout
}

// formatRolloutCheck returns a script that succeeds if condition, a filter of jq, holds for a rollout.
func formatRolloutCheck(id, condition string) string {
	return "{ twin rollout show --json " + id + " || true; } | tee /dev/stderr | jq -e '" + condition + "'"
}

// waitForEnd returns the rollout once the controller has ended its update.
func (c *stagedCluster) waitForEnd(t *testing.T, id string, expectedStatus api.RolloutStatus) (rollout api.Rollout) {
	t.Helper()
	waitUntilSucceeds(t, c.Repository, "twin rollout show "+id+` || true; [ -z "$(kubectl get configmaps --namespace twin --selector twin.internal/holds-pods --output name)" ]`)
	if rollout = c.readRollout(t, id); rollout.Status != expectedStatus || rollout.Phase != api.Phase(expectedStatus) {
		t.Fatalf("the rollout is %+v; expected the status %s", rollout, expectedStatus)
	}
	return rollout
}

// deletePod deletes one running pod of image.
func (c *stagedCluster) deletePod(image string) {
	c.Run(inShop + `delete pod $(` + inShop + `get pods --output json | jq -r 'first(.items[] | select(.spec.containers[0].image == "` + image + `" and .status.phase == "Running")).metadata.name')`)
}

func (c *stagedCluster) checkRefusals(*testing.T, *installation) {
	c.Replace("deploy/cart.yaml", "cart:1", "cart:2")
	c.reviewEdit(0)
	c.Expect(1, apply, "maxUnavailable: 0")
	c.Run("git reset --quiet --hard HEAD^")
	c.Replace("deploy/cart.yaml", "  replicas: 8\n", "  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}\n  replicas: 8\n")
	c.reviewEdit(0)
	c.Run(apply + " --server-side")
	c.Expect(1, inShop+"set image deployment/cart cart=cart:9", unreviewed)
	c.Expect(0, "twin rollout list --json | jq -e '.rollouts == []'")
}

func (c *stagedCluster) checkCrashIsReversed(t *testing.T, _ *installation) {
	rollout := c.waitForEnd(t, c.startUpdate("cart:crash"), api.RolloutReverted)
	c.Expect(0, inShop+"get deployment cart --output yaml", "image: cart:1")
	c.assertStarts(t, "cart:crash", 1)
	c.assertStarts(t, "cart:1", 8)
	c.waitForPods(t, "8 cart:1")
	// A GitOps controller applies the object again.
	c.Expect(1, apply+" --server-side", "its pods were reversed in rollout "+rollout.ID, "turned unhealthy")
	c.Run("git reset --quiet --hard HEAD^")
}

func (c *stagedCluster) checkDeployerSeesTheReversal(t *testing.T, _ *installation) {
	knownbug.Expect(t, "deployer-succeeds-after-reversal", c.Try(inShop+"rollout status deployment cart --timeout 1m").ExitCode == 0, "the reversed update counts as rolled out")
}

// checkOldConfigMapIsKept renames a ConfigMap as Kustomize's generator does, and prunes the old one before, during and after the update.
func (c *stagedCluster) checkOldConfigMapIsKept(t *testing.T, _ *installation) {
	const prune, refusal = inShop + "delete configmap cart-settings", "the pods of Deployment cart need this ConfigMap"
	c.pauseImage("cart:crash-2")
	c.Run("sed -i 's/cart-settings/cart-settings-2/; s/cart:1/cart:crash-2/' deploy/cart.yaml")
	c.reviewEdit(0)
	c.Expect(1, prune, refusal)
	id := c.applyUpdate()
	c.waitForStarts(t, "cart:crash-2", 1)
	c.Expect(1, prune, refusal, id)
	t.Run("deployer", func(t *testing.T) {
		knownbug.Expect(t, "renamed-configmap-fails-upgrade", c.Try(prune).ExitCode != 0, "a deployer that prunes after its apply fails")
	})
	c.Expect(1, inShop+`patch configmap cart-settings --patch '{"data": {"LOG_LEVEL": "debug"}}'`, unreviewed)
	c.pauseImage("")
	c.waitForEnd(t, id, api.RolloutReverted)
	c.Expect(1, prune, refusal)
	waitUntilSucceeds(t, c.Repository, inShop+"delete configmap cart-settings-2")
	c.Run("git reset --quiet --hard HEAD^")
}

// checkOldSecretIsKept prunes a Secret that only the old template reads.
func (c *stagedCluster) checkOldSecretIsKept(t *testing.T, _ *installation) {
	c.Run(inShop + "create secret generic old --from-literal a=1")
	c.Replace("deploy/cart.yaml", "      containers:", "      imagePullSecrets: [{name: old}]\n      containers:")
	c.Commit()
	c.Run(apply + " --server-side " + asOnCall + "; " + inShop + "rollout status deployment cart")
	c.pauseImage("cart:crash-3")
	c.Replace("deploy/cart.yaml", "[{name: old}]", "[{name: new}]")
	c.Replace("deploy/cart.yaml", c.image, "cart:crash-3")
	c.approveEdit() // No manifest has the new Secret.
	id := c.applyUpdate()
	c.waitForStarts(t, "cart:crash-3", 1)
	c.Expect(1, inShop+"delete secret old", "the pods of Deployment cart need this Secret", id)
	c.pauseImage("")
	c.waitForEnd(t, id, api.RolloutReverted)
	c.Run("git reset --quiet --hard HEAD^")
}

func (c *stagedCluster) checkDelaysOfStartsAreShown(t *testing.T, _ *installation) {
	c.waitForPods(t, "8 cart:1")
	// No controller computes the quota's status here.
	c.Run(inShop + "create quota full --hard pods=8; " + inShop + `patch quota full --subresource status --patch '{"status": {"hard": {"pods": "8"}, "used": {"pods": "8"}}}'`)
	c.pauseImage("cart:crash-4")
	id := c.startUpdate("cart:crash-4")
	waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, `any(.host_problems[]?; .problem == "start_blocked" and (.error | contains("exceeded quota: full")))`))
	c.Run(inShop + "delete quota full; " + inShop + "annotate replicasets --all retry=now")
	c.waitForStarts(t, "cart:crash-4", 1)
	waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, `[.host_problems[]?.problem] == ["starting"] and .unhealthy_host_count == 0`))
	c.pauseImage("")
	c.waitForEnd(t, id, api.RolloutReverted)
	c.Run("git reset --quiet --hard HEAD^")
}

func (c *stagedCluster) checkBudgetsAndHalts(t *testing.T, _ *installation) {
	c.pauseImage("cart:2")
	c.Replace("deploy/cart.yaml", "cpu: 1,", "cpu: 900m,")
	c.Replace("deploy/cart.yaml", "cart:1", "cart:2")
	c.approveEdit()
	id := c.applyUpdate()
	c.waitForStarts(t, "cart:2", 1)
	c.Expect(1, inShop+"set image deployment/cart cart=cart:9", "rollout "+id+" is updating Deployment cart")
	c.Run("twin halt " + id)
	c.pauseImage("")
	c.waitForPods(t, "7 cart:1, 1 cart:2")
	time.Sleep(idleTime)
	c.assertStarts(t, "cart:2", 1)

	c.deletePod("cart:2")
	c.waitForStarts(t, "cart:2", 2)
	for _, replicaCount := range []int{16, 8} {
		c.Run(fmt.Sprint(inShop, asOnCall, "scale deployment cart --replicas ", replicaCount))
		c.waitForPods(t, fmt.Sprint(replicaCount-1, " cart:1, 1 cart:2"))
	}
	_, maxCount := c.countPods(t.Context(), "cart:2")
	testsupport.AssertEqual(t, "the most pods of cart:2 under the halt", maxCount, 1)

	// The change would overload this recording, which stands for one that already has the lower limit.
	overloaded := writeFleet(t, 0)
	c.Run("sed -i 's/,0.3,/,0.9,/' " + overloaded + "/telemetry.csv; twin snapshot create " + overloaded)
	waitUntilSucceeds(t, c.Repository, "twin status --json | jq -e '.agent_count == 8'")
	c.pauseImage("cart:2")
	c.Run("twin rollout resume " + id)
	waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, ".stages | length == 2"))
	// The pods of the second stage start together, although maxSurge is 1. One earlier start was a replacement.
	permittedCount := 1 + c.readRollout(t, id).Stages[1].HostCount
	c.waitForStarts(t, "cart:2", permittedCount+1)
	time.Sleep(idleTime / 2)
	c.assertStarts(t, "cart:2", permittedCount+1)
	c.pauseImage("")
	permittedCount = 0
	for _, stage := range c.waitForEnd(t, id, api.RolloutComplete).Stages {
		if permittedCount += stage.HostCount; stage.HostCount > min(stage.Index+1, 2) {
			t.Errorf("stage %d has %d pods", stage.Index, stage.HostCount)
		}
	}
	testsupport.AssertEqual(t, "the stages have listed all pods", permittedCount >= 8, true)
	c.waitForPods(t, "8 cart:2")
	waitUntilSucceeds(t, c.Repository, "twin status | grep 'Agents: 0 hosts'")
	c.Expect(1, "twin rollout revert "+id, "review the earlier manifests")
	c.Run("twin snapshot create " + reviewtest.WriteFleet(t, reviewtest.RecordingEnd.Add(time.Hour), "api", "cart", "web"))
	c.image = "cart:2"
}

func (c *stagedCluster) checkOutages(t *testing.T, _ *installation) {
	c.pauseImage("cart:3")
	id := c.startUpdate("cart:3")
	c.waitForStarts(t, "cart:3", 1)
	relay := c.twin.ListProcesses(pki.RoleRelay)[0]
	relay.Kill()
	c.pauseImage("")
	c.waitForPods(t, "7 cart:2, 1 cart:3")
	c.deletePod("cart:3") // The controller replaces it although it is cut off.
	c.waitForStarts(t, "cart:3", 2)
	c.waitForPods(t, "7 cart:2, 1 cart:3")

	c.stopController()
	c.deletePod("cart:2")
	c.Run(inShop + "delete pods --selector twin.internal/held")
	waitUntilSucceeds(t, c.Repository, inShop+"get replicasets --output json | grep 'twin-kubernetes has not answered'")
	c.waitForPods(t, "7 cart:2, 1 cart:3")
	c.assertStarts(t, "cart:3", 2)

	c.pauseImage("cart:3")
	testsupport.RequireNoError(t, relay.Start())
	c.startController(c.root)
	c.waitForStarts(t, "cart:3", 3)
	c.Run("twin halt " + id)
	c.pauseImage("")
	waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, ".updated_host_count > 1"))
	c.Try("twin rollout revert " + id)
	for _, stage := range c.waitForEnd(t, id, api.RolloutReverted).Stages {
		testsupport.AssertEqual(t, fmt.Sprint("stage ", stage.Index, " is within a quarter of the pods"), stage.HostCount <= 2, true)
	}
	c.waitForPods(t, "8 cart:2")
	c.Run("git reset --quiet --hard HEAD^")
}

func (c *stagedCluster) checkExemptEditEndsTheUpdate(t *testing.T, _ *installation) {
	c.pauseImage("cart:4")
	id := c.startUpdate("cart:4")
	c.waitForStarts(t, "cart:4", 1)
	c.Run(inShop + asOnCall + "set image deployment/cart cart=cart:5")
	c.waitForEnd(t, id, api.RolloutAborted)
	c.waitForPods(t, "8 cart:5")

	// The aborted rollout leaves nothing that hinders the next one, here of a single pod.
	c.Replace("deploy/cart.yaml", "cart:4", "cart:5")
	c.Commit()
	c.Run(inShop + asOnCall + "scale deployment cart --replicas 1")
	c.Replace("deploy/cart.yaml", "cart:5", "cart:6")
	c.reviewEdit(0)
	c.Run(inShop + "set image deployment/cart cart=cart:6")
	c.waitForEnd(t, c.getNewestRolloutID(), api.RolloutComplete)
	c.waitForPods(t, "1 cart:6")
}

// checkEachDeploymentGetsARollout has the built-in scenarios and the default stages, and one approval for both Deployments.
func (c *stagedCluster) checkEachDeploymentGetsARollout(t *testing.T, _ *installation) {
	c.Run("twin policy apply <(echo '" + reviewtest.AnyAge + "'); sed 's/cart/api/g' deploy/cart.yaml >deploy/api.yaml")
	c.Write("twin-review.yaml", "change: {accept: [{service: api, check: churn, up_to: 5}]}")
	c.Commit()
	c.Run(apply + " --server-side --force-conflicts " + asOnCall)
	c.waitForPods(t, "8 api:6, 8 cart:6")
	c.Run("sed -i 's/:6$/:7/' deploy/*.yaml")
	c.approveEdit()
	c.Run(apply + " --server-side --force-conflicts")
	c.waitForPods(t, "7 api:6, 1 api:7, 7 cart:6, 1 cart:7")
	ids := strings.Fields(c.Run("twin rollout list --json | jq -r '.rollouts[:2][].id'"))
	for _, id := range ids {
		waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, ".updated_host_count == 1 and .target_host_count == 8"))
		c.Try("twin rollout revert " + id)
	}
	c.waitForPods(t, "8 api:6, 8 cart:6")
}
