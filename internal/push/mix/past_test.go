package mix

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// fakeHistory has at most one reverted rollout.
type fakeHistory struct {
	edits    map[string][]ledger.RolloutEdit
	reverted []rollout.Rollout
	stages   []rollout.Stage
	// others holds the complete and the unfinished rollouts.
	others     []rollout.Rollout
	stageHosts [][]string
	hosts      map[string]rollout.HostConfig
	// verdicts is indexed by change digest.
	verdicts map[string]map[string]ledger.Verdict
}

func (h *fakeHistory) GetVerdicts(change, _ string) map[string]ledger.Verdict {
	return h.verdicts[change]
}

func (h *fakeHistory) ListReplacedSettings(id, service string) []rollout.Setting {
	for _, edit := range h.edits[id] {
		if edit.Service == service {
			return edit.Replaced
		}
	}
	return nil
}

func (h *fakeHistory) GetRollout(id string) (rollout.Rollout, bool) {
	for _, r := range h.others {
		if r.ID == id {
			return r, true
		}
	}
	return rollout.Rollout{}, false
}

func (h *fakeHistory) GetHostConfig(name string) (rollout.HostConfig, bool) {
	host, found := h.hosts[name]
	return host, found
}

func (h *fakeHistory) ListCompletedRollouts(time.Time) []rollout.Rollout {
	return slices.DeleteFunc(slices.Clone(h.others), func(r rollout.Rollout) bool { return r.CompletedAt.IsZero() })
}

func (h *fakeHistory) ListAbortedRollouts(time.Time) []rollout.Rollout {
	return slices.DeleteFunc(slices.Clone(h.others), func(r rollout.Rollout) bool { return r.Outcome != rollout.OutcomeAborted })
}

func (h *fakeHistory) ListRevertedRollouts(time.Time) []rollout.Rollout { return h.reverted }
func (h *fakeHistory) ListRolloutEdits(id string) []ledger.RolloutEdit {
	return slices.Clone(h.edits[id])
}
func (h *fakeHistory) ListStages(string) []rollout.Stage           { return h.stages }
func (h *fakeHistory) ListStageHosts(_ string, index int) []string { return h.stageHosts[index] }

func pinHistory(recording *snapshot.Snapshot, configs Configs, history RolloutHistory) *snapshot.Snapshot {
	built := testsupport.RequireValue(Build(&recording.Fleet, configs, ReadPast(&recording.Fleet, configs, history), Stage{}))
	return testsupport.RequireValue(recording.DeriveMix(built))
}

func TestEachSampleHasTheValueThatWasCommittedAtItsTime(t *testing.T) {
	recording := newRecording(t)
	for seed := range uint64(75) {
		random := rand.New(rand.NewPCG(seed, 33))
		// Rollouts complete before, during and after the recording.
		samples := random.Perm(3 * recording.SampleCount)[:2+random.IntN(4)]
		slices.Sort(samples)
		key := []string{"memory_cost", "replicas", "autoscaler.min_hosts"}[seed%3]
		var config rollout.ServiceConfig
		edits := map[string][]ledger.RolloutEdit{}
		for index := range samples {
			samples[index] -= recording.SampleCount
			setting := rollout.Setting{
				Key: key, Old: rollout.Value(fmt.Sprint(index + 1)), Value: rollout.Value(fmt.Sprint(index + 2)),
				Rollout: fmt.Sprint("rollout-", index), Sequence: uint64(index + 2), CommittedAt: recording.SampleTime(samples[index]),
			}
			edits[setting.Rollout] = []ledger.RolloutEdit{{Service: "api", Replaced: config.CommitSettings([]rollout.Setting{setting})}}
		}
		pinned := pinHistory(recording, Configs{"api": config}, &fakeHistory{edits: edits})
		resolveValue := func(edits []spec.Edit) int {
			resolved := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{Replicas: 1}, edits...))
			return max(int(resolved.MemoryCost/spec.One), resolved.Replicas, resolved.Autoscaler.MinHosts)
		}
		testsupport.AssertEqual(t, "current "+key, resolveValue(pinned.ListCurrentEdits("api", nil)), 1+len(samples))
		for sample := 0; sample < recording.SampleCount; sample += 20 {
			pushCount, _ := slices.BinarySearch(samples, sample+1)
			testsupport.AssertEqual(t, fmt.Sprint(key, " at sample ", sample, " after pushes at ", samples),
				resolveValue(pinned.ListRecordedEdits("api", nil, sample)), 1+pushCount)
		}
	}
}

func TestSampleBeforeARevertHasTheRevertedValue(t *testing.T) {
	recording := newRecording(t)
	slots := recording.Services[0].Slots
	settings := []rollout.Setting{{Key: "memory_cost", Old: "1", Value: "2", Rollout: "r", Sequence: 2}}
	for name, test := range map[string]struct {
		completedAt time.Time
		// expected holds, for each host and for a new one, the samples from and before which it has the value.
		expected [4][2]int
	}{
		"completed":  {recording.SampleTime(30), [4][2]int{{0, 60}, {20, 50}, {30, 70}, {30, 50}}},
		"unfinished": {time.Time{}, [4][2]int{{0, 60}, {20, 50}}},
	} {
		history := &fakeHistory{
			edits:      map[string][]ledger.RolloutEdit{"r": {{Service: "api", Settings: settings}}},
			reverted:   []rollout.Rollout{{Definition: rollout.Definition{ID: "r"}, CompletedAt: test.completedAt, EndedAt: recording.SampleTime(70)}},
			stageHosts: [][]string{{slots[0].Name}, {slots[1].Name}, {slots[1].Name}, {slots[0].Name}},
		}
		for index, sample := range []int{-10, 20, 50, 60} {
			history.stages = append(history.stages, rollout.Stage{Index: index, IsReverse: index >= 2, StartedAt: recording.SampleTime(sample)})
		}
		pinned := pinHistory(recording, nil, history)
		for index, host := range []*snapshot.Host{&slots[0].Host, &slots[1].Host, &slots[2].Host, nil} {
			testsupport.AssertEqual(t, "current edits", len(pinned.ListCurrentEdits("api", host)), 0)
			for sample := range 80 {
				cost := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListRecordedEdits("api", host, sample)...)).MemoryCost
				testsupport.AssertEqual(t, fmt.Sprint(name, ": host ", index, " has the value at sample ", sample),
					cost == 2*spec.One, sample >= test.expected[index][0] && sample < test.expected[index][1])
			}
		}
	}
}

func TestSampleBeforeAPushLacksItsNewKeyAfterAnExport(t *testing.T) {
	recording := snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}},
		ConfigYAML: `{defaults: {tracing: true}, keys: {tracing: {effects: {cpu_cost: "value ? 2.0 : 1.0"}}}}`,
	})
	setting := rollout.Setting{Key: "tracing", Value: "true", Rollout: "r", Sequence: 2, CommittedAt: recording.SampleTime(10)}
	pinned := pinConfigs(recording, Configs{"api": {Committed: []rollout.Setting{setting}}})
	for sample, expected := range map[int]spec.Ratio{9: spec.One, 10: 2 * spec.One} {
		config := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListRecordedEdits("api", nil, sample)...))
		testsupport.AssertEqual(t, fmt.Sprint("cpu_cost at sample ", sample), config.CPUCost, expected)
	}
}

func TestRecordingReflectsUncommittedAndSupersededValues(t *testing.T) {
	recording := newRecording(t)
	fleet, host := &recording.Fleet, &recording.Services[0].Slots[0].Host
	listLayers := func() []rollout.Layer {
		return []rollout.Layer{{
			Rollout: "r", Hosts: map[string]int64{host.Name: recording.SampleTime(20).UnixMilli()},
			Settings: []rollout.Setting{{Key: "memory_cost", Old: "1", Value: "2", Rollout: "r", Sequence: 2}},
		}}
	}
	omitted, staged := Past{}, Past{}
	omitted.AddUncommitted(fleet, nil, "", maps.All(map[string][]rollout.Layer{"api": listLayers()}), nil)
	staged.AddUncommitted(fleet, Configs{"api": {Layers: listLayers()}}, "r", maps.All(map[string][]rollout.Layer{"api": listLayers()}), nil)
	superseded := ReadPast(fleet, nil, &fakeHistory{
		others: []rollout.Rollout{{Definition: rollout.Definition{ID: "next"}, CompletedAt: recording.SampleTime(50)}},
		edits:  map[string][]ledger.RolloutEdit{"next": {{Service: "api", ReplacedLayers: listLayers()}}},
	})
	for name, past := range map[string]Past{"omitted": omitted, "staged": staged, "superseded": superseded} {
		pinned := testsupport.RequireValue(recording.DeriveMix(testsupport.RequireValue(Build(fleet, nil, past, Stage{}))))
		testsupport.AssertEqual(t, name+": current edits", len(pinned.ListCurrentEdits("api", host)), 0)
		for sample, expected := range map[int]bool{19: false, 20: true, 50: name != "superseded"} {
			cost := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListRecordedEdits("api", host, sample)...)).MemoryCost
			testsupport.AssertEqual(t, fmt.Sprint(name, ": the host has the value at sample ", sample), cost == 2*spec.One, expected)
		}
	}
}

func TestRecordingReflectsASupersededValueOnlyUntilItsEdit(t *testing.T) {
	recording := newRecording(t)
	fleet, host := &recording.Fleet, &recording.Services[0].Slots[0].Host
	for editedSample, lastSample := range map[int]int{10: 49, 30: 29, 55: 49} {
		layer := rollout.Layer{
			Rollout: "r", Hosts: map[string]int64{host.Name: recording.SampleTime(20).UnixMilli()},
			Settings: []rollout.Setting{{Key: "memory_cost", Old: "1", Value: "2", Rollout: "r", Sequence: 2}},
		}
		states := map[string]rollout.KeyState{"memory_cost": {EditedUnixMilli: recording.SampleTime(editedSample).UnixMilli()}}
		past := ReadPast(fleet, nil, &fakeHistory{
			others: []rollout.Rollout{{Definition: rollout.Definition{ID: "next"}, CompletedAt: recording.SampleTime(50)}},
			edits:  map[string][]ledger.RolloutEdit{"next": {{Service: "api", ReplacedLayers: []rollout.Layer{layer}}}},
			hosts:  map[string]rollout.HostConfig{host.Name: {Member: rollout.Member{Name: host.Name}, Keys: states}},
		})
		pinned := testsupport.RequireValue(recording.DeriveMix(testsupport.RequireValue(Build(fleet, nil, past, Stage{}))))
		for sample, expected := range map[int]bool{lastSample: true, lastSample + 1: false} {
			cost := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListRecordedEdits("api", host, sample)...)).MemoryCost
			testsupport.AssertEqual(t, fmt.Sprint("after an edit at sample ", editedSample, ", the host has the value at ", sample), cost == 2*spec.One, expected)
		}
	}
}
