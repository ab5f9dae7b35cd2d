package kubernetes

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// haltAfterOnlyPod returns the halted rollout to image of a Deployment with one pod, once that pod has been replaced.
func (c *stagedCluster) haltAfterOnlyPod(t *testing.T, image string) string {
	c.pauseImage(image)
	c.Replace("deploy/cart.yaml", "cart:6", image)
	c.reviewEdit(0)
	c.Run(inShop + "set image deployment/cart cart=" + image)
	id := c.getNewestRolloutID()
	c.waitForStarts(t, image, 1)
	c.Run("twin halt " + id + "; git reset --quiet --hard HEAD^")
	c.pauseImage("")
	c.waitForPods(t, "1 "+image)
	return id
}

// checkAllUpdatedPodsAreReversed has rollouts that end without a completion, after their last pod has been updated.
func (c *stagedCluster) checkAllUpdatedPodsAreReversed(t *testing.T, _ *installation) {
	id := c.haltAfterOnlyPod(t, "cart:aborted")
	c.Run("twin rollout abort " + id)
	time.Sleep(idleTime / 2)
	c.Try("twin rollout revert " + id)
	c.waitForEnd(t, id, api.RolloutReverted)
	c.waitForPods(t, "1 cart:6")

	// The revert ends without the pods of a controller that does not run.
	id = c.haltAfterOnlyPod(t, "cart:missed")
	c.stopController()
	c.Try("twin rollout revert " + id)
	waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, `.status == "reverted"`))
	t.Run("status", func(t *testing.T) {
		knownbug.Expect(t, "reverted-without-controller", len(c.listPodNames("cart:missed")) > 0, "the rollout is reverted while an updated pod runs")
	})
	c.startController(c.root)
	c.waitForPods(t, "1 cart:6")
	waitUntilSucceeds(t, c.Repository, formatRolloutCheck(id, `.phase == "reverted"`))
	c.waitForEnd(t, id, api.RolloutReverted)
}
