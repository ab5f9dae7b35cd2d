package review

import (
	"strings"
	"testing"
	"time"

	"sigs.k8s.io/yaml"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

// reviewConfigMap reviews an edit of only the ConfigMap of the Deployment web, which has image in both revisions.
func (c webhookCluster) reviewConfigMap(image string) {
	c.Write("web.yaml", strings.Replace(reviewtest.FormatDeployment("web"), "web:1", image, 1))
	c.Commit()
	c.Replace("web.yaml", "LOG_LEVEL: info", "LOG_LEVEL: debug")
	c.Commit()
	c.Run("twin review HEAD^ HEAD")
}

// requestStep asks for the first step of the Deployment web from stableImage, with newText instead of oldText.
func (c webhookCluster) requestStep(stableImage, oldText, newText string) api.ObjectDecision {
	formatWorkload := func(oldText, newText string) string {
		deployment, _, _ := strings.Cut(reviewtest.FormatDeployment("web"), "---")
		return string(testsupport.RequireValue(yaml.YAMLToJSON([]byte(strings.Replace(deployment, oldText, newText, 1)))))
	}
	request := api.StepRequest{Workload: formatWorkload(oldText, newText), StableWorkload: formatWorkload("web:1", stableImage), ToPercent: 10}
	var decision api.ObjectDecision
	testsupport.WaitUntil(c.t, "the gate has rehearsed the step", func() bool {
		decision = testsupport.RequireValue(c.gate.AdmitStep(c.t.Context(), request))
		return decision.RetryAfterSeconds == 0
	})
	return decision
}

func TestAStepNeedsTheReviewedPodTemplate(t *testing.T) {
	c := startWebhookCluster(t)
	c.reviewConfigMap("web:1")
	const labels = "metadata: {labels: {app: web}"
	for _, test := range []struct {
		oldText, newText string
		isAllowed        bool
	}{
		{"replicas: 8", "replicas: 2", true},
		{"image: web:1", "image: web:1\n          terminationMessagePolicy: File", true},
		{labels, labels + ", annotations: {kubectl.kubernetes.io/restartedAt: now}", true},
		{labels, "metadata: {labels: {app: other}", false},
		{"image: web:1", "image: web:2", false},
		{"image: web:1", "image: web:1\n          args: [--unreviewed]", false},
		{"livenessProbe: {httpGet: {path: /, port: 80}}", "", false},
	} {
		if decision := c.requestStep("web:1", test.oldText, test.newText); decision.Allowed != test.isAllowed {
			t.Errorf("the step with %q instead of %q gets %+v", test.newText, test.oldText, decision)
		}
	}
}

func TestAStepNeedsAReviewThatStartsAtTheStableVersion(t *testing.T) {
	c := startWebhookCluster(t)
	c.reviewConfigMap("web:2")
	testsupport.AssertEqual(t, "an image that no review edits advances", c.requestStep("web:1", "web:1", "web:2").Allowed, false)
	testsupport.AssertEqual(t, "the ConfigMap advances beside that image", c.requestStep("web:2", "web:1", "web:2").Allowed, true)
	c.Replace("web.yaml", "web:2", "web:3")
	c.Commit()
	c.Run("twin review HEAD^ HEAD")
	testsupport.AssertEqual(t, "a step from the review's base advances", c.requestStep("web:2", "web:1", "web:3").Allowed, true)
	testsupport.AssertEqual(t, "a step from an earlier image advances", c.requestStep("web:1", "web:1", "web:3").Allowed, false)
}

func TestTheFirstStepNeedsTheApprovalOfItsReview(t *testing.T) {
	c := startWebhookCluster(t)
	const image, privilegedImage = "image: web:1", "image: web:1\n          securityContext: {privileged: true}"
	c.Write("web.yaml", reviewtest.FormatDeployment("web"))
	c.Commit()
	c.Replace("web.yaml", image, privilegedImage)
	c.Commit()
	c.Expect(1, "twin review HEAD^ HEAD", "NEEDS AN APPROVAL")
	decision := c.requestStep("web:1", image, privilegedImage)
	if !strings.Contains(decision.Reason, "`twin approve ") {
		t.Fatalf("the step without an approval gets %+v", decision)
	}
	c.Run("twin snapshot create " + reviewtest.WriteFleet(t, reviewtest.RecordingEnd.Add(time.Hour), "api", "batch", "web"))
	if later := c.requestStep("web:1", image, privilegedImage); !strings.Contains(later.Reason, "`twin approve ") {
		t.Fatalf("the step without an approval gets %+v after a recording", later)
	}
	c.Run("twin approve --reason read " + decision.Rehearsal)
	testsupport.AssertEqual(t, "refusal of the approved step", c.requestStep("web:1", image, privilegedImage).Reason, "")
}
