package mix

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func resolveRecorded(pinned *snapshot.Snapshot, host *snapshot.Host, sample int) spec.Config {
	return testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{Replicas: 1}, pinned.ListRecordedEdits("api", host, sample)...))
}

// listSamplesWithCost returns the first sample and the end of the period in which a host had a memory_cost of 2, or zeros.
func listSamplesWithCost(pinned *snapshot.Snapshot, host *snapshot.Host) (bounds [2]int) {
	for sample := range 80 {
		if resolveRecorded(pinned, host, sample).MemoryCost == 2*spec.One {
			if bounds[1] != sample {
				bounds[0] = sample
			}
			bounds[1] = sample + 1
		}
	}
	return bounds
}

func TestEachSampleHasTheValueThatWasCommittedAtItsTime(t *testing.T) {
	for seed := range uint64(75) {
		f, random := newSmallFleet(t), rand.New(rand.NewPCG(seed, 33))
		// Rollouts complete before, during and after the recording.
		samples := random.Perm(3 * f.recording.SampleCount)[:2+random.IntN(4)]
		slices.Sort(samples)
		key := []string{"memory_cost", "replicas", "autoscaler.min_hosts"}[seed%3]
		f.recording.Config.Defaults[key] = "1"
		for index := range samples {
			samples[index] -= f.recording.SampleCount
			f.setSample(samples[index])
			f.commitChange(fmt.Sprintf("services: [api], set: {%s: %d}", key, index+2))
		}
		// An import follows the pushes.
		delete(f.recording.Config.Defaults, key)
		f.recording.Config.Imported = map[string]spec.Settings{"api": {key: spec.Value(fmt.Sprint(1 + len(samples)))}}
		pinned := f.pinCommitted()
		testsupport.AssertEqual(t, "current "+key, resolveValue(pinned, nil, nil, key), spec.Value(fmt.Sprint(1+len(samples))))
		for sample := 0; sample < f.recording.SampleCount; sample += 20 {
			pushCount, _ := slices.BinarySearch(samples, sample+1)
			config := resolveRecorded(pinned, nil, sample)
			testsupport.AssertEqual(t, fmt.Sprint(key, " at sample ", sample, " after pushes at ", samples),
				max(int(config.MemoryCost/spec.One), config.Replicas, config.Autoscaler.MinHosts), 1+pushCount)
		}
	}
}

func TestSampleBeforeARevertHasTheRevertedValue(t *testing.T) {
	for isCompleted, expected := range map[bool][4][2]int{true: {{0, 60}, {20, 50}, {30, 70}, {30, 45}}, false: {{0, 60}, {20, 50}}} {
		f := newSmallFleet(t)
		f.setSample(-20)
		id := f.startOnFiles("services: [api], set: {memory_cost: 2}", "")
		reportAt := func(sample int, file string, index int) {
			f.setSample(sample)
			f.reportValues("api", file, index)
		}
		reportAt(-10, "memory_cost: 2", 0)
		reportAt(20, "memory_cost: 2", 1)
		if isCompleted {
			reportAt(30, "memory_cost: 2", 2)
			f.commitRollout(id)
		}
		f.setSample(45)
		f.revertRollout(id)
		reportAt(50, "", 1)
		reportAt(60, "", 0)
		reportAt(70, "", 2)
		pinned := f.pinCommitted()
		testsupport.AssertEqual(t, "current values", describeValues(pinned, nil, "memory_cost"), "[1 1 1 1 1]")
		for index, name := range []string{"api-0000", "api-0001", "api-0002", "added"} {
			testsupport.AssertEqual(t, fmt.Sprint("samples of ", name, " if completion is ", isCompleted), listSamplesWithCost(pinned, f.getHost(name)), expected[index])
		}
	}
}

func TestSampleBeforeAPushLacksItsNewKeyAfterAnExport(t *testing.T) {
	f := newTestFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}}, ConfigYAML: `{keys: {tracing: {effects: {cpu_cost: "value ? 2.0 : 1.0"}}}}`,
	})
	f.setSample(10)
	f.commitChange("services: [api], set: {tracing: true}")
	f.recording.Config.Defaults = spec.Settings{"tracing": "true"}
	for sample, expected := range map[int]spec.Ratio{9: spec.One, 10: 2 * spec.One} {
		testsupport.AssertEqual(t, fmt.Sprint("cpu_cost at sample ", sample), resolveRecorded(f.pinCommitted(), nil, sample).CPUCost, expected)
	}
}

func TestRecordingReflectsAnUncommittedValueUntilItsReplacement(t *testing.T) {
	f := newSmallFleet(t)
	f.setSample(5)
	id := f.startOnFiles("services: [api], set: {memory_cost: 2}", "")
	f.setSample(20)
	f.reportValues("api", "memory_cost: 2", 0)
	host := f.getHost("api-0000")
	live, _ := f.pinStage(id, "api-0001")
	for name, pinned := range map[string]*snapshot.Snapshot{"committed": f.pinCommitted(), "live": live} {
		testsupport.AssertEqual(t, "current values of the "+name+" control", describeValues(pinned, nil, "memory_cost"), "[1 1 1 1 1]")
		testsupport.AssertEqual(t, "samples of the "+name+" control", listSamplesWithCost(pinned, host), [2]int{20, 80})
	}
	f.abortRollout(id)
	f.setSample(30)
	f.reportValues("api", "memory_cost: 5", 0)
	f.setSample(50)
	f.commitChange("services: [api], set: {memory_cost: 3}")
	testsupport.AssertEqual(t, "samples of an edited and superseded value", listSamplesWithCost(f.pinCommitted(), host), [2]int{20, 30})
}

func TestRecordingReflectsAnAdoptedValueFromItsEdit(t *testing.T) {
	for _, isPushed := range []bool{false, true} {
		f := newTestFleet(t, snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.2}}, ConfigYAML: `{defaults: {depth: 1}, keys: {depth: {effects: {memory_cost: "value"}}}}`,
		})
		if f.setSample(-5); isPushed {
			f.commitChange("services: [api], set: {depth: 1}")
		}
		f.reportValues("api", "depth: 1")
		f.setSample(10)
		f.reportValues("api", "depth: 2")
		f.setSample(15)
		f.adoptDrift("api")
		testsupport.AssertEqual(t, "current value", resolveValue(f.pinCommitted(), nil, nil, "depth"), "2")
		testsupport.AssertEqual(t, fmt.Sprint("samples if pushed is ", isPushed), listSamplesWithCost(f.pinCommitted(), f.getHost("api-0000")), [2]int{10, 80})
	}
}

func TestRecordingReflectsAnAbortedValueUntilTheFirstOfTwoEdits(t *testing.T) {
	f := newSmallFleet(t)
	f.setSample(5)
	id := f.startOnFiles("services: [api], set: {memory_cost: 2}", "")
	f.setSample(20)
	f.reportValues("api", "memory_cost: 2", 0)
	f.abortRollout(id)
	f.setSample(30)
	f.reportValues("api", "memory_cost: 1", 0)
	f.setSample(40)
	f.reportValues("api", "memory_cost: 5", 0)
	f.setSample(50)
	f.commitChange("services: [api], set: {memory_cost: 3}")
	testsupport.AssertEqual(t, "samples with the aborted value", listSamplesWithCost(f.pinCommitted(), f.getHost("api-0000")), [2]int{20, 30})
}
