package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestOtherCalleeOfACallerIsNoConnectedService(t *testing.T) {
	fleet := &snapshot.Fleet{
		Services: []snapshot.Service{{Name: "batch"}, {Name: "db"}, {Name: "search"}, {Name: "web"}},
		Calls:    []snapshot.Call{{Caller: 0, Callee: 1}, {Caller: 3, Callee: 1}, {Caller: 3, Callee: 2}},
	}
	for service, expected := range map[string][]string{"db": {"batch", "web"}, "batch": {"db", "web"}} {
		testsupport.AssertEqual(t, "services connected with "+service, listConnectedServices(fleet, []string{service}), expected)
	}
}

type fakeConfigHistory map[string]rollout.ServiceConfig

func (h fakeConfigHistory) GetServiceConfig(service string) rollout.ServiceConfig { return h[service] }

func (fakeConfigHistory) ListRevertedRollouts(time.Time) []rollout.Rollout { return nil }

func TestCallersChangeCountsForAVersionThatSavedCPU(t *testing.T) {
	recording := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.2}, {Name: "web", HostCount: 3, CPU: 0.2}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Kind: snapshot.CallAsync, Share: 1}},
	})
	for _, test := range []struct {
		cpuPercent spec.Ratio
		pushedKey  string
		started    spec.FleetConfig
		expected   bool
	}{
		{cpuPercent: 50, pushedKey: "call_factor", expected: true},
		{cpuPercent: 90, pushedKey: "call_factor"},
		{cpuPercent: 50, pushedKey: "flag"},
		{cpuPercent: 50, started: spec.FleetConfig{Services: map[string]spec.Settings{"web": {"call_factor": "0.5"}}}, expected: true},
		{cpuPercent: 50, started: spec.FleetConfig{Services: map[string]spec.Settings{"web": {"flag": "a"}}}},
		{cpuPercent: 50, started: spec.FleetConfig{Imported: map[string]spec.Settings{"web": {"startup_time": "31s"}}}},
	} {
		r := &rollout.Rollout{StartedAt: recording.SampleTime(0), CompletedAt: recording.SampleTime(0)}
		r.ID, r.Services, r.Keys, r.IsUnmodelled = "saving", []string{"api"}, []string{"version"}, true
		r.Checkpoint.CPUCosts = map[string]rollout.CPUCost{"api": {Factor: test.cpuPercent * spec.One / 100}}
		history := fakeConfigHistory{"web": {Committed: []rollout.Setting{{Key: test.pushedKey, Sequence: 3, CommitRevision: 2, CommittedAt: recording.SampleTime(9)}}}}
		hasChange := revertContext{r, &test.started, &recording.Fleet}.hasConnectedChange(history, spec.NewDefaultPolicy().Envelope)
		testsupport.AssertEqual(t, fmt.Sprintf("change in %+v", test), hasChange, test.expected)
		hasChange = revertContext{r, nil, &recording.Fleet}.hasConnectedChange(history, spec.NewDefaultPolicy().Envelope)
		testsupport.AssertEqual(t, fmt.Sprintf("change without the first snapshot in %+v", test), hasChange, test.cpuPercent == 50)
	}
}
