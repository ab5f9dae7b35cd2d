package supervisor

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/signals"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAReplicaHasTheSignalsOfItsPod(t *testing.T) {
	agents, recording := rollout.NewAgents(0), &rollout.Recording{}
	for host, pod := range map[string]string{"web~0": "new", "web~1": "old", "web~2": "silent"} {
		agents.AddAgent(&twinv1.HostPresence{Host: host, Service: "web", ProcessName: pod})
	}
	recording.AddMember(rollout.Member{Name: "removed", Service: "web"})
	result := signals.Result{
		ErrorRates: map[string]health.Reading{"new": {IsKnown: true, After: 90}, "old": {IsKnown: true, Before: 50, After: 50}, "removed": {Before: 40}},
		IsMissing:  map[string]bool{"removed": true}, IsStalled: map[string]bool{"removed": true},
	}
	renameReplicas(&result, indexReplicas(agents), recording, map[string]bool{"web~0": true})
	testsupport.AssertEqual(t, "the updated replica", result.ErrorRates["web~0"], health.Reading{IsKnown: true, Before: 40, After: 90})
	testsupport.AssertEqual(t, "another replica", result.ErrorRates["web~1"], health.Reading{IsKnown: true, Before: 50, After: 50})
	_, hasSeries := result.ErrorRates["web~2"]
	testsupport.AssertEqual(t, "a pod without samples has a series", hasSeries, false)
}
