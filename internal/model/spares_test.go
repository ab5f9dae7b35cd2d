package model_test

import (
	"fmt"
	"testing"
)

func TestHostOccupiesTheSparesOfItsService(t *testing.T) {
	for sparesPerPod, addedCount := range map[int]float64{1: 6, 2: 3, 3: 0} {
		description := describeChainFleet(fmt.Sprintf(`{defaults: {autoscaler.enabled: false}, imported: {web: {pod.spares_per_pod: %d}},
  services: {web: {autoscaler.enabled: true, autoscaler.max_hosts: 40}}}`, sparesPerPod))
		description.SparesPerZone = 2
		first, second := newSurge(2), newSurge(2)
		first.At, first.Duration, second.At, second.Duration = 5*minute, 20*minute, 90*minute, 25*minute
		run := newTestFleet(t, description).injectFaults(first, second)
		expectBetween(t, "hosts in the first surge", run.getHostCount("web", 24*minute), 12+addedCount, 12+addedCount)
		expectBetween(t, "hosts between the surges", run.getHostCount("web", 85*minute), 12, 13)
		expectBetween(t, "hosts in the second surge", run.getHostCount("web", 114*minute), 12+addedCount, 12+addedCount)
	}
}
