package reviews

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func formatDeployment(name string, image, cpuMillicores int) string {
	return fmt.Sprintf(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": %[1]q}, "spec": {
		"template": {"spec": {"containers": [{"name": %[1]q, "image": "%[1]s:%d", "resources": {"limits": {"cpu": "%dm"}}}]}}}}`, name, image, cpuMillicores)
}

func formatAutoscaler(minCount int) string {
	return fmt.Sprintf(`{"apiVersion": "autoscaling/v2", "kind": "HorizontalPodAutoscaler", "metadata": {"name": "web"},
		"spec": {"scaleTargetRef": {"kind": "Deployment", "name": "web"}, "minReplicas": %d, "maxReplicas": 16}}`, minCount)
}

func newFleet(t *testing.T) *snapshot.Fleet {
	return &snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.4}, {Name: "batch", HostCount: 4, CPU: 0.4}, {Name: "web", HostCount: 4, CPU: 0.4}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Share: 1}},
	}).Fleet
}

func newReview(t *testing.T, fleet *snapshot.Fleet, base, head string) *Review {
	change, bindings, err := manifest.ReviewObjects(base, head, nil, nil, fleet)
	testsupport.RequireNoError(t, err)
	return &Review{Change: change, bindings: bindings}
}

const webKey, autoscalerKey = "apps/Deployment/web", "autoscaling/HorizontalPodAutoscaler/web"

func newKeyMatcher(keys ...string) func(*manifest.Binding) bool {
	return func(binding *manifest.Binding) bool { return slices.Contains(keys, binding.Key) }
}

func TestALaterReviewIsRehearsedOnOnlyTheAdmittedObjects(t *testing.T) {
	fleet := newFleet(t)
	first := newReview(t, fleet, formatDeployment("web", 1, 1000)+formatAutoscaler(4), formatDeployment("web", 1, 800)+formatAutoscaler(8))
	next := newReview(t, fleet, formatDeployment("web", 1, 800), formatDeployment("web", 1, 640))
	for _, admittedKeys := range [][]string{{webKey}, {webKey, autoscalerKey}} {
		pushes := ListAdmittedPushes(fleet, []*Review{first}, next, newKeyMatcher(admittedKeys...))
		testsupport.AssertEqual(t, fmt.Sprint("min_hosts after ", admittedKeys), pushes[0].Set["autoscaler.min_hosts"] != "", len(admittedKeys) == 2)
	}
}

func TestAWorkloadDropsItsCountBeforeItsNewAutoscalerIsStored(t *testing.T) {
	fleet, withoutCount := newFleet(t), formatDeployment("web", 1, 1000)
	review := newReview(t, fleet, strings.Replace(withoutCount, `"spec": {`, `"spec": {"replicas": 4,`, 1), withoutCount+formatAutoscaler(4))
	stored := review.selectStoredEdit(&fleet.Config, "web", newKeyMatcher(webKey))
	testsupport.AssertEqual(t, "replicas", stored.Set["replicas"], "")
}
