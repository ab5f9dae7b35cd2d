package supervisor

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestLimitsAreWhatWasRehearsed(t *testing.T) {
	topology, policy := snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.4}},
		ConfigYAML: "defaults: {startup_time: 20s, reload: restart}\nkeys: {banner: {inert: true}}",
	}), new(spec.NewDefaultPolicy())
	r := &rollout.Rollout{Definition: rollout.Definition{Services: []string{"api"}, Pusher: controller.PusherSettings{MaxErrorRate: controller.One}}}
	for edit, expected := range map[string]string{
		"set: {version: v2}":                                "errors 0.1, CPU 1.2, startup 1.25 of 20s, restart 25s",
		"set: {version: v2}, envelope: {cpu_cost: 1.5}":     "errors 0.1, CPU 1.5, startup 1.25 of 20s, restart 25s",
		"set: {startup_time: 1s}":                           "errors 0.1, CPU 1.2, startup 0.25 of 20s, restart 1.25s",
		"set: {banner: x}":                                  "errors 0.1, CPU 1.2, startup 1.25 of 20s, restart 25s",
		"set: {startup_time: 40s}, multiply: {cpu_cost: 2}": "errors 0.1, CPU 2.4, startup 2.5 of 20s, restart 50s",
	} {
		change := testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("{services: [api], "+edit+"}")))
		pinned := topology.Config.PinEnvelope(&change, policy.Envelope)
		limits := testsupport.RequireValue(computeLimits(r, pinned, topology, policy)).Services["api"]
		actual := fmt.Sprintf("errors %v, CPU %v, startup %v of %v, restart %v",
			limits.MaxErrorRate, limits.Envelope.CPUCost, limits.Envelope.StartupTime, limits.StartupTime, limits.RestartTime)
		testsupport.AssertEqual(t, edit, actual, expected)
	}
}

func TestCatchUpKeepsItsEnvelopeAfterItsSnapshotIsDeleted(t *testing.T) {
	r := &rollout.Rollout{Definition: rollout.Definition{Services: []string{"api"}}, Outcome: rollout.OutcomeComplete}
	change, policy := &spec.Change{}, new(spec.NewDefaultPolicy())
	change.Envelope.CPUCost = 2 * spec.One
	limits := testsupport.RequireValue(computeLimits(r, change, nil, policy)).Services["api"]
	testsupport.AssertEqual(t, "envelope", limits.Envelope, spec.Envelope{CPUCost: 2 * spec.One, StartupTime: policy.Envelope.StartupTime})
}

func TestMergedLimitsIncludeTheEffectOfEachMember(t *testing.T) {
	const tenth = spec.One / 10
	newLimits := func(factor spec.Ratio) *rollout.Limits {
		var limits rollout.ServiceLimits
		limits.Envelope = spec.Envelope{CPUCost: factor * tenth, StartupTime: factor * tenth}
		return &rollout.Limits{Services: map[string]rollout.ServiceLimits{"api": limits}}
	}
	// Factors are in tenths, and the tolerance is 1.2.
	for _, test := range []struct {
		own, other, expected spec.Ratio
		isReversing          bool
	}{{12, 12, 12, false}, {12, 24, 24, false}, {24, 24, 48, false}, {24, 6, 24, false}, {12, 0, 0, false}, {12, 6, 24, true}, {12, 24, 12, true}} {
		merged, member := newLimits(test.own), &rollout.Rollout{Definition: rollout.Definition{Services: []string{"api", "web"}}, IsReversing: test.isReversing}
		mergeLimits(merged, newLimits(test.other), member, newLimits(12).Services["api"].Envelope)
		testsupport.AssertEqual(t, fmt.Sprint(test), merged.Services, newLimits(test.expected).Services)
	}
}
