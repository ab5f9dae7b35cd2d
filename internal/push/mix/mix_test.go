package mix

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func newRecording(t testing.TB) *snapshot.Snapshot {
	return snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}, {Name: "web", HostCount: 3, CPU: 0.4}},
		ConfigYAML: "{defaults: {threads: 16, db.pool.max: 10}}",
	})
}

func pinConfigs(recording *snapshot.Snapshot, configs Configs) *snapshot.Snapshot {
	return testsupport.RequireValue(recording.DeriveMix(testsupport.RequireValue(Build(&recording.Fleet, configs, nil, Stage{}))))
}

// Each change is committed before the next one is resolved.
func TestEditsFollowTheCommittedConfigAndInvert(t *testing.T) {
	recording, configs := newRecording(t), Configs{}
	for index, step := range []struct{ change, edits, inverse string }{
		{
			"edits: [{services: [api], zones: [east-1], multiply: {threads: 2}}]",
			"[threads of api in east-1 from 16 to 32]", "[threads of api in east-1 from 32 to 16]",
		},
		{
			"services: [api], multiply: {threads: 0.5}",
			"[threads of api from 16 to 8 threads of api in east-1 from 32 to 16]", "[threads of api from 8 to 16 threads of api in east-1 from 16 to 32]",
		},
		{"services: [web], set: {db: {pool: {max: 50}}}", "[db.pool.max of web from 10 to 50]", "[db.pool.max of web from 50 to 10]"},
		{"services: [web], set: {retries: 2}", "[retries of web from (not stated) to 2]", "[retries of web from 2 to (absent)]"},
		{"services: [web], multiply: {retries: 3}", "[retries of web from 2 to 6]", "[retries of web from 6 to 2]"},
		{"services: [web], unset: [threads]", "[threads of web from 16 to (absent)]", "[threads of web from (not stated) to 16]"},
		{`services: [web], set: {label: ""}`, `[label of web from (not stated) to ""]`, `[label of web from "" to (absent)]`},
		{"services: [web], set: {api_token: abc}", `[api_token of web from (not stated) to "(secret)"]`, `[api_token of web from "(secret)" to (absent)]`},
	} {
		change := testsupport.RequireValue(spec.ParseChange("", []byte("{"+step.change+"}")))
		testsupport.RequireNoError(t, pinConfigs(recording, configs).NewChangeValidator().ValidateChange(&change))
		edits := testsupport.RequireValue(ResolveEdits(&pinConfigs(recording, configs).Fleet, nil, &change))
		testsupport.AssertEqual(t, step.change, fmt.Sprint(edits.Describe(&recording.Config)), step.edits)

		committed := ledger.RolloutEdit{Service: edits[0].Service}
		for _, edit := range edits {
			edit.Sequence = uint64(index + 1)
			committed.Settings = append(committed.Settings, edit.Setting)
		}
		config := configs[committed.Service]
		committed.Replaced = config.CommitSettings(committed.Settings)
		configs[committed.Service] = config

		pinned := pinConfigs(recording, configs)
		inverse := testsupport.RequireValue(InvertRollout(&recording.Fleet, &rollout.Rollout{}, []ledger.RolloutEdit{committed}))
		testsupport.RequireNoError(t, pinned.NewChangeValidator().ValidateChange(inverse))
		edits = testsupport.RequireValue(ResolveEdits(&pinned.Fleet, nil, inverse))
		testsupport.AssertEqual(t, "inverse of "+step.change, fmt.Sprint(edits.Describe(&recording.Config)), step.inverse)
	}
}

func TestPushedHostLimitHoldsAgainstAContradictingRecording(t *testing.T) {
	recording := newRecording(t)
	recording.Config.Defaults["autoscaler.min_hosts"], recording.Config.Defaults["autoscaler.max_hosts"] = "4", "8"
	pinned := pinConfigs(recording, Configs{
		"api": {Committed: []rollout.Setting{{Key: "autoscaler.min_hosts", Value: "10", Sequence: 2}}},
		"web": {Committed: []rollout.Setting{{Key: "autoscaler.max_hosts", Value: "3", Sequence: 2}}},
	})
	for service, expected := range map[string]spec.Value{"api": "10", "web": "3"} {
		values := testsupport.RequireValue(ResolveValues(&pinned.Fleet, nil, service, ""))
		limits := []spec.Value{values["autoscaler.min_hosts"].Value, values["autoscaler.max_hosts"].Value}
		testsupport.AssertEqual(t, "limits of "+service, limits, []spec.Value{expected, expected})
	}
}

// BenchmarkPinMix measures the leader's work for one stage, once five keys of each of 3,000 services were pushed.
func BenchmarkPinMix(b *testing.B) {
	recording, configs := newRecording(b), Configs{}
	for index := range 15_000 {
		service := fmt.Sprint("service", index/5)
		setting := rollout.Setting{Key: fmt.Sprint("key", index%5), Value: `"new"`, Old: `"old"`, Sequence: uint64(index + 1)}
		configs[service] = rollout.ServiceConfig{Committed: append(configs[service].Committed, setting)}
	}
	for b.Loop() {
		derived := pinConfigs(recording, configs)
		testsupport.RequireValue(recording.OpenDerived(b.Context(), derived.ID, &derived.Manifest, derived.FetchChunk))
	}
}

func TestMigratedValueThatTheModelRejectsIsLeftOut(t *testing.T) {
	recording := newRecording(t)
	config := rollout.ServiceConfig{Committed: []rollout.Setting{
		{Key: "drain_time", Value: "45", IsOldUnknown: true, Sequence: 1}, {Key: "threads", Value: "8", IsOldUnknown: true, Sequence: 1},
	}}
	values := testsupport.RequireValue(ResolveValues(&pinConfigs(recording, Configs{"api": config}).Fleet, nil, "api", ""))
	testsupport.AssertEqual(t, "origin of drain_time", values["drain_time"].Origin, spec.OriginDefault)
	testsupport.AssertEqual(t, "threads", values["threads"].Value, "8")
	testsupport.AssertEqual(t, "override count", len(ListOverrides(&recording.Fleet, "api", config)), 1)
}

func TestAnUnreadableValueOfANewBuiltInKeyIsLeftOut(t *testing.T) {
	setting := rollout.Setting{Key: "injected_cpu_request", Value: `"100m"`, Rollout: "r", Sequence: 2}
	pinned := pinConfigs(newRecording(t), Configs{"api": {Committed: []rollout.Setting{setting}}})
	testsupport.AssertEqual(t, "pushes", len(pinned.Mix.Pushes), 0)
}
