package review

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

func formatAutoscaler(minCount int) string {
	return fmt.Sprintf(`{"apiVersion": "autoscaling/v2", "kind": "HorizontalPodAutoscaler", "metadata": {"name": "web", "namespace": "shop"},
		"spec": {"scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment", "name": "web"}, "minReplicas": %d, "maxReplicas": 16}}`, minCount)
}

// reviewWithAutoscaler requires that the edit of web passes together with a new autoscaler.
func (c webhookCluster) reviewWithAutoscaler(before, after version, autoscaler string, changeFields map[string]json.RawMessage) {
	manifests := &api.Manifests{Base: before.formatJSON("web"), Head: after.formatJSON("web") + autoscaler, ChangeFields: changeFields}
	review := testsupport.RequireValue(c.gate.SubmitRehearsal(c.t.Context(), api.RehearsalRequest{Manifests: manifests}))
	testsupport.RequireValue(c.gate.WaitForRehearsal(c.t.Context(), review.ID, nil))
	c.Expect(0, "twin rehearsal show "+review.ID, "PASS")
}

func (c webhookCluster) requireCreation(object string) {
	var decision api.ObjectDecision
	testsupport.WaitUntil(c.t, "the gate has rehearsed", func() bool {
		decision = testsupport.RequireValue(c.gate.AdmitObject(c.t.Context(), api.ObjectAdmissionRequest{NewObject: object}))
		return decision.RetryAfterSeconds == 0
	})
	if !decision.Allowed {
		c.t.Fatalf("the creation is refused: %s", decision.Reason)
	}
}

func TestAnEditDoesNotPassByAnotherObjectThatIsNeverApplied(t *testing.T) {
	c := startWebhookCluster(t)
	before, after := version{1, 1000}, version{1, 640}
	c.reviewWithAutoscaler(before, after, formatAutoscaler(14), nil)
	c.requireAdmission(before, after, true)
	if decision := c.requestAdmission(before, after, false); decision.Allowed || !strings.Contains(decision.Reason, "lacks its edit of autoscaling/HorizontalPodAutoscaler/web") {
		t.Fatalf("the decision on the cut without its autoscaler is %+v", decision)
	}
	c.requireCreation(formatAutoscaler(14))
	c.requireAdmission(before, after, false)
}

func TestADeploymentThatPassesAlonePrecedesItsAutoscaler(t *testing.T) {
	c := startWebhookCluster(t)
	before, after := version{1, 1000}, version{2, 900}
	c.reviewWithAutoscaler(before, after, formatAutoscaler(14), nil)
	c.requireAdmission(before, after, false)
	c.requireCreation(formatAutoscaler(14))
}

func TestAVersionDoesNotPassByAnObjectThatIsNeverApplied(t *testing.T) {
	c := startWebhookCluster(t)
	const envelope = `{"cpu_cost": 1.6}`
	before, stated, unstated := version{1, 1000}, version{2, 1000}, version{3, 1000}
	c.reviewWithAutoscaler(before, stated, formatAutoscaler(16), map[string]json.RawMessage{"envelope": json.RawMessage(envelope)})
	testsupport.AssertEqual(t, "a version with a stated envelope is admitted", c.requestAdmission(before, stated, false).Allowed, false)
	t.Run("envelope of the policy", func(t *testing.T) {
		c.Run(`twin policy apply <(echo '` + reviewtest.AnyAge + `'; echo 'envelope: ` + envelope + `')`)
		c.reviewWithAutoscaler(before, unstated, formatAutoscaler(16), nil)
		knownbug.Expect(t, "version-passes-by-unapplied-object", c.requestAdmission(before, unstated, false).Allowed, "the version is admitted without its autoscaler")
	})
}
