package mix

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestEachSampleHasTheValueThatWasCommittedAtItsTime(t *testing.T) {
	recording := newRecording(t)
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 33))
		// Rollouts complete before, during and after the recording.
		samples := random.Perm(3 * recording.SampleCount)[:2+random.IntN(4)]
		slices.Sort(samples)
		key := []string{"memory_cost", "replicas"}[seed%2]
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
		pinned := pinConfigs(recording, Configs{"api": config}.AddSuperseded(&recording.Fleet, func(id string) []ledger.RolloutEdit { return edits[id] }))
		resolveValue := func(edits []spec.Edit) int {
			resolved := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{Replicas: 1}, edits...))
			return max(int(resolved.MemoryCost/spec.One), resolved.Replicas)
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
	var config rollout.ServiceConfig
	settings := []rollout.Setting{{Key: "memory_cost", Old: "1", Value: "2", Rollout: "r", Sequence: 2, CommittedAt: recording.SampleTime(10)}}
	resolveCost := func() spec.Ratio {
		pinned := pinConfigs(recording, Configs{"api": config})
		return testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListRecordedEdits("api", nil, 20)...)).MemoryCost
	}
	replaced := config.CommitSettings(settings)
	testsupport.AssertEqual(t, "recorded memory_cost before the revert", resolveCost(), 2*spec.One)
	config.UncommitSettings(settings, replaced)
	knownbug.Expect(t, "recording-ignores-reverted-value", resolveCost() == spec.One, "the revert changes the value of an earlier sample")
}
