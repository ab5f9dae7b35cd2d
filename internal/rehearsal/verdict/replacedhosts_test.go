package verdict_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const replacedHostCount, replacementSample = 12, 600

// newReplacedFleet returns db, whose hosts are replaced at replacementSample. Its demand, as the CPU of the
// new hosts, is peakCPU until an hour before that, and then 0.1.
func newReplacedFleet(t *testing.T, oldCapacity, oldMemory, peakCPU float64) *rehearsal.Fleet {
	t.Helper()
	return newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{
		Name: "db", HostCount: 2 * replacedHostCount, PeakMemory: 0.4,
		EditSlot: func(index int, slot *snapshot.Slot) {
			slot.FirstSample = replacementSample
			if index < replacedHostCount {
				slot.FirstSample, slot.LastSample = 0, replacementSample-1
				slot.Capacity, slot.PeakMemory = snapshot.RoundToRatio(oldCapacity), uint16(oldMemory*snapshot.CPUScale)
			}
		},
		GetCPU: func(slot int, at time.Duration) float64 {
			if slot >= replacedHostCount {
				return 0.1
			} else if at >= 4*time.Hour {
				return 0.1 / oldCapacity
			}
			return peakCPU / oldCapacity
		},
	}}})
}

func TestThePeakMemoryOfReplacedHostsCounts(t *testing.T) {
	fleet := newReplacedFleet(t, 1, 0.9, 0.2)
	for edit, isPlainPass := range map[string]bool{"memory_limit: 0.5": false, "memory_cost: 1.2": false, "memory_limit: 0.95": true, "memory_limit: 2": true} {
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {"+edit+"}"), "steady-state")
		testsupport.AssertEqual(t, "plain pass of "+edit, result.isPlainPass(), isPlainPass)
	}
}

func TestAPushedResizeThatTheRecordingShowsCountsOnce(t *testing.T) {
	for _, test := range []struct {
		oldCapacity   float64
		appliedSample int
	}{{0.625, replacementSample}, {0.625, lastSample + 10}, {1.6, replacementSample + 20}} {
		recorded := newReplacedFleet(t, test.oldCapacity, 0.4, 0.5)
		push := newPush("db", "cpu_cost", fmt.Sprint(test.oldCapacity))
		push.AppliedUnixMilli = recorded.Snapshot.SampleTime(test.appliedSample).UnixMilli()
		fleet := deriveFleet(recorded, snapshot.Mix{Pushes: []snapshot.Push{push}})
		for factor, isBlocked := range map[string]bool{"1.5": false, "2.2": true} {
			result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: "+factor+"}"), "steady-state")
			testsupport.AssertEqual(t, fmt.Sprintf("failure of the factor %s after %+v", factor, test), len(result.failed) > 0, isBlocked)
		}
	}
}

func TestAReplayOnResizedHostsFollowsTheRecording(t *testing.T) {
	for _, oldCapacity := range []float64{0.5, 2} {
		fleet := newReplacedFleet(t, oldCapacity, 0.4, 0.4)
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.01}"), "steady-state")
		testsupport.AssertEqual(t, fmt.Sprintf("plain pass after hosts of capacity %v", oldCapacity), result.isPlainPass(), true)
	}
}
