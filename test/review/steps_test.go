package review

import (
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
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

// requestStep asks for the first step of the Deployment web, with newText instead of oldText.
func (c webhookCluster) requestStep(oldText, newText string) api.ObjectDecision {
	deployment, _, _ := strings.Cut(reviewtest.FormatDeployment("web"), "---")
	workload := testsupport.RequireValue(yaml.YAMLToJSON([]byte(strings.Replace(deployment, oldText, newText, 1))))
	return testsupport.RequireValue(c.gate.AdmitStep(c.t.Context(), api.StepRequest{Workload: string(workload), ToPercent: 10}))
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
		if decision := c.requestStep(test.oldText, test.newText); decision.Allowed != test.isAllowed {
			t.Errorf("the step with %q instead of %q gets %+v", test.newText, test.oldText, decision)
		}
	}
}

func TestAStepNeedsAReviewThatStartsAtTheStableVersion(t *testing.T) {
	c := startWebhookCluster(t)
	c.reviewConfigMap("web:2")
	knownbug.Expect(t, "step-trusts-base-of-review", c.requestStep("web:1", "web:2").Allowed, "the image web:2 advances, although no review edits the image")
}
