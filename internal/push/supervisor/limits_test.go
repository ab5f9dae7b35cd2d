package supervisor

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newRehearsal returns that of a change to the service api.
func newRehearsal(change *spec.Change, topology *snapshot.Snapshot) *Rehearsal {
	details := records.Details{Pusher: controller.PusherSettings{MaxErrorRate: controller.One}}
	return &Rehearsal{Details: details, Change: change, Edits: []records.ServiceEdits{{Service: "api"}}, Topology: topology}
}

func TestLimitsAreWhatWasRehearsed(t *testing.T) {
	topology, policy := snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.4}},
		ConfigYAML: "defaults: {startup_time: 20s, reload: restart}\nkeys: {banner: {inert: true}}",
	}), new(spec.NewDefaultPolicy())
	for edit, expected := range map[string]string{
		"set: {version: v2}":                                "errors 0.1, CPU 1.2, startup 1.25 of 20s, restart 25s",
		"set: {version: v2}, envelope: {cpu_cost: 1.5}":     "errors 0.1, CPU 1.5, startup 1.25 of 20s, restart 25s",
		"set: {startup_time: 1s}":                           "errors 0.1, CPU 1.2, startup 0.25 of 20s, restart 1.25s",
		"set: {banner: x}":                                  "errors 0.1, CPU 1.2, startup 1.25 of 20s, restart 25s",
		"set: {startup_time: 40s}, multiply: {cpu_cost: 2}": "errors 0.1, CPU 2.4, startup 2.5 of 20s, restart 50s",
	} {
		change := testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("{services: [api], "+edit+"}")))
		pinned := topology.Config.PinEnvelope(&change, policy.Envelope)
		limits := testsupport.RequireValue(computeLimits(newRehearsal(pinned, topology), policy)).Services["api"]
		actual := fmt.Sprintf("errors %v, CPU %v, startup %v of %v, restart %v",
			limits.MaxErrorRate, limits.Envelope.CPUCost, limits.Envelope.StartupTime, limits.StartupTime, limits.RestartTime)
		testsupport.AssertEqual(t, edit, actual, expected)
	}
}

func TestCatchUpKeepsItsEnvelopeAfterItsSnapshotIsDeleted(t *testing.T) {
	change, policy := &spec.Change{}, new(spec.NewDefaultPolicy())
	change.Envelope.CPUCost = 2 * spec.One
	limits := testsupport.RequireValue(computeLimits(newRehearsal(change, nil), policy)).Services["api"]
	testsupport.AssertEqual(t, "envelope", limits.Envelope, spec.Envelope{CPUCost: 2 * spec.One, StartupTime: policy.Envelope.StartupTime})
}

func TestCatchUpChecksItsCallersAfterItsSnapshotIsDeleted(t *testing.T) {
	rehearsal := newRehearsal(&spec.Change{}, nil)
	rehearsal.Committed = snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.4}, {Name: "web", HostCount: 4, CPU: 0.4}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Share: 1}},
	})
	limits := testsupport.RequireValue(computeLimits(rehearsal, new(spec.NewDefaultPolicy())))
	testsupport.AssertEqual(t, "callers", limits.Services["api"].Callers, []string{"web"})
}

func TestMergedLimitsIncludeTheEffectOfEachMember(t *testing.T) {
	const tenth = spec.One / 10
	newLimits := func(factor spec.Ratio) *evidence.Limits {
		var limits evidence.ServiceLimits
		limits.Envelope = spec.Envelope{CPUCost: factor * tenth, StartupTime: factor * tenth}
		return &evidence.Limits{Services: map[string]evidence.ServiceLimits{"api": limits}}
	}
	// Factors are in tenths, and the tolerance is 1.2.
	for _, test := range []struct {
		own, other, expected spec.Ratio
		isReversing          bool
	}{{12, 12, 12, false}, {12, 24, 24, false}, {24, 24, 48, false}, {24, 6, 24, false}, {12, 0, 0, false}, {12, 6, 24, true}, {12, 24, 12, true}} {
		merged, tolerance := &evidence.Limits{Services: map[string]evidence.ServiceLimits{}}, newLimits(12).Services["api"].Envelope
		mergeLimits(merged, newLimits(test.own), []string{"api"}, false, tolerance)
		mergeLimits(merged, newLimits(test.other), []string{"api"}, test.isReversing, tolerance)
		testsupport.AssertEqual(t, fmt.Sprint(test), merged.Services, newLimits(test.expected).Services)
	}
}

func TestOnlyOpaqueKeysHaveAMeasuredCPUCost(t *testing.T) {
	topology, policy := snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}}}), new(spec.NewDefaultPolicy())
	for edit, expected := range map[string]spec.Ratio{"version: v2": spec.One, "version: v2, cpu_cost: 2": 2 * spec.One, "cpu_cost: 2": 0} {
		change := testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("{services: [api], set: {"+edit+"}}")))
		var limits evidence.ServiceLimits
		testsupport.RequireNoError(t, addRehearsedEffect(&limits, "api", &Rehearsal{Change: topology.Config.PinEnvelope(&change, policy.Envelope), Topology: topology}, policy))
		testsupport.AssertEqual(t, edit, limits.ModelledCPUCost, expected)
	}
}

func TestCatchUpHasTheLowestErrorLimitOfItsRollouts(t *testing.T) {
	merged := &evidence.Limits{Services: map[string]evidence.ServiceLimits{}}
	for _, percent := range []spec.Ratio{5, 1, 3} {
		caller := evidence.ServiceLimits{}
		caller.MaxErrorRate = spec.One * percent / 100
		changed := caller
		changed.Callers = []string{"web"}
		mergeLimits(merged, &evidence.Limits{Services: map[string]evidence.ServiceLimits{"api": changed, "web": caller}}, []string{"api"}, false, spec.Envelope{})
	}
	testsupport.AssertEqual(t, "limits", []spec.Ratio{merged.Services["api"].MaxErrorRate, merged.Services["web"].MaxErrorRate}, []spec.Ratio{spec.One / 100, spec.One / 100})
}
