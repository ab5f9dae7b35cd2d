package review

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func formatAutoscaler(minCount int) string {
	return fmt.Sprintf(`{"apiVersion": "autoscaling/v2", "kind": "HorizontalPodAutoscaler", "metadata": {"name": "web", "namespace": "shop"},
		"spec": {"scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment", "name": "web"}, "minReplicas": %d, "maxReplicas": 16}}`, minCount)
}

func (c webhookCluster) requirePassingReview(base, head string) {
	review := testsupport.RequireValue(c.gate.SubmitRehearsal(c.t.Context(), api.RehearsalRequest{Manifests: &api.Manifests{Base: base, Head: head}}))
	testsupport.RequireValue(c.gate.WaitForRehearsal(c.t.Context(), review.ID, nil))
	c.Expect(0, "twin rehearsal show "+review.ID, "PASS")
}

func (c webhookCluster) requireCreation(object string) {
	c.t.Helper()
	var decision api.ObjectDecision
	testsupport.WaitUntil(c.t, "the gate has rehearsed", func() bool {
		decision = testsupport.RequireValue(c.gate.AdmitObject(c.t.Context(), api.ObjectAdmissionRequest{NewObject: object}))
		return decision.RetryAfterSeconds == 0
	})
	if !decision.Allowed {
		c.t.Fatalf("the creation is refused: %s", decision.Reason)
	}
}

// Helm applies a Deployment before its autoscaler, and does not repeat a refused request.
func TestAReviewedUpgradeIsAdmittedInTheOrderOfHelm(t *testing.T) {
	c := startWebhookCluster(t)
	before, after, autoscaler := version{1, 1000}, version{1, 640}, formatAutoscaler(14)
	c.requirePassingReview(before.formatJSON("web"), after.formatJSON("web")+autoscaler)
	c.requireAdmission(before, after, false)
	c.requireCreation(autoscaler)
}

func TestAReviewedRollbackOfAnIncompleteUpgradeIsAdmitted(t *testing.T) {
	c := startWebhookCluster(t)
	before, after := version{1, 1000}, version{1, 640}
	upgraded := after.formatJSON("web") + formatAutoscaler(14)
	c.requirePassingReview(before.formatJSON("web"), upgraded)
	c.requireAdmission(before, after, false)
	c.requirePassingReview(upgraded, before.formatJSON("web"))
	c.requireAdmission(after, before, false)
}

func TestAnEditDoesNotPassByAnotherObjectThatIsNeverApplied(t *testing.T) {
	c := startWebhookCluster(t)
	before, after := version{1, 1000}, version{1, 640}
	c.reviewVersions(1, before, after)
	c.requirePassingReview(before.formatJSON("web"), after.formatJSON("web")+formatAutoscaler(14))
	knownbug.Expect(t, "edit-passes-by-unapplied-object", c.requestAdmission(before, after, false).Allowed, "the cut is admitted without its autoscaler")
}
