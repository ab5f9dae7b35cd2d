package mix

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestARevertRestoresTheMeasuredCostsThatALaterSettingMayNotBear(t *testing.T) {
	recording, envelope := newRecording(t), spec.Envelope{CPUCost: spec.One * 5 / 4, StartupTime: spec.One * 5 / 4}
	for _, test := range []struct {
		laterKey         string
		currentSeconds   spec.Duration
		cpuPercent       spec.Ratio
		completionSample int
		expected         string
	}{
		{"repair.startup_grace", 0, 100, 10, "map[startup_time:1.6]"},
		{"repair.startup_grace", 38, 90, 0, "map[]"},
		{"replicas", 40, 50, 0, "map[cpu_cost:1.6]"},
		{"replicas", 40, 50, 10, "map[]"},
		{"flag", 0, 50, 0, "map[]"},
	} {
		r := &rollout.Rollout{CompletedAt: recording.SampleTime(test.completionSample), Checkpoint: rollout.Checkpoint{
			CPUCosts:     map[string]rollout.CPUCost{"api": {Factor: test.cpuPercent * spec.One / 100}},
			StartupTimes: map[string]rollout.StartupTime{"api": {Mean: test.currentSeconds * spec.Second}},
		}}
		replaced := rollout.Setting{Key: "version", Value: "2", Baseline: rollout.Baseline{StartupTime: rollout.StartupTime{Mean: 40 * spec.Second, Stated: 20 * spec.Second}}}
		edit := ledger.RolloutEdit{Service: "api", Settings: []rollout.Setting{{Key: "version", Old: "2", Value: "3"}}, Replaced: []rollout.Setting{replaced}}
		inverse := recording.Config.PinEnvelope(testsupport.RequireValue(InvertRollout(&recording.Fleet, r, []ledger.RolloutEdit{edit})), envelope)
		config := rollout.ServiceConfig{Committed: []rollout.Setting{{Key: test.laterKey, CommittedAt: recording.SampleTime(20)}}}
		AddRestoredCosts(inverse, &recording.Fleet, r, edit, config, envelope, LaterChanges{})
		testsupport.RequireNoError(t, recording.NewChangeValidator().ValidateChange(inverse))
		testsupport.AssertEqual(t, fmt.Sprint("factors of ", test), fmt.Sprint(inverse.GetEdit("api", "").Multiply), test.expected)
	}
}

func TestARevertRestoresTheLastEarlierStartupTimeOnce(t *testing.T) {
	slow := rollout.Setting{Key: "version", CommitRevision: 1, Baseline: rollout.Baseline{StartupTime: rollout.StartupTime{Mean: 40 * spec.Second, Stated: 20 * spec.Second}}}
	for _, test := range []struct {
		key, stated    string
		currentSeconds spec.Duration
		expected       string
	}{
		{"version", "40s", 0, "map[]"}, {"flag", "20s", 14, "map[startup_time:2]"}, {"flag", "20s", 0, "map[]"},
	} {
		recording := snapshottest.New(t, snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.3}}, ConfigYAML: "defaults: {startup_time: " + test.stated + "}",
		})
		r := &rollout.Rollout{CompletedAt: recording.SampleTime(10)}
		r.Checkpoint.StartupTimes = map[string]rollout.StartupTime{"api": {Mean: test.currentSeconds * spec.Second}}
		edit := ledger.RolloutEdit{Service: "api", Settings: []rollout.Setting{{Key: test.key, Old: "2", Value: "3"}}}
		config := rollout.ServiceConfig{Committed: []rollout.Setting{{Key: "repair.startup_grace", CommittedAt: recording.SampleTime(20)}}}
		edit.Settings[0].CommitRevision, edit.Settings[0].CommittedAt = 2, r.CompletedAt
		r.SetStartupTimes("api", edit.Settings)
		config.Committed = append(config.Committed, edit.Settings...)
		if test.key == slow.Key {
			edit.Replaced = []rollout.Setting{slow}
		} else {
			config.Committed = append(config.Committed, slow)
		}
		inverse := testsupport.RequireValue(InvertRollout(&recording.Fleet, r, []ledger.RolloutEdit{edit}))
		AddRestoredCosts(inverse, &recording.Fleet, r, edit, config, spec.Envelope{}, LaterChanges{})
		testsupport.AssertEqual(t, fmt.Sprint("factors of ", test), fmt.Sprint(inverse.GetEdit("api", "").Multiply), test.expected)
	}
}

func TestARevertRestoresTheMeasuredCostsAfterAChangeOfACallerOrOfFleetYAML(t *testing.T) {
	recording := newRecording(t)
	r := &rollout.Rollout{CompletedAt: recording.SampleTime(0), Checkpoint: rollout.Checkpoint{CPUCosts: map[string]rollout.CPUCost{"api": {Factor: spec.One / 2}}}}
	replaced := rollout.Setting{Key: "version", Baseline: rollout.Baseline{StartupTime: rollout.StartupTime{Mean: 40 * spec.Second, Stated: 20 * spec.Second}}}
	edit := ledger.RolloutEdit{Service: "api", Settings: []rollout.Setting{{Key: "version", Old: "2", Value: "3"}}, Replaced: []rollout.Setting{replaced}}
	for later, expected := range map[LaterChanges]string{
		{}: "map[]", {HasConnectedService: true}: "map[cpu_cost:2]", {HasGivenValue: true}: "map[cpu_cost:2 startup_time:2]",
	} {
		inverse := testsupport.RequireValue(InvertRollout(&recording.Fleet, r, []ledger.RolloutEdit{edit}))
		AddRestoredCosts(inverse, &recording.Fleet, r, edit, rollout.ServiceConfig{}, spec.Envelope{}, later)
		testsupport.AssertEqual(t, fmt.Sprint("factors after ", later), fmt.Sprint(inverse.GetEdit("api", "").Multiply), expected)
	}
}
