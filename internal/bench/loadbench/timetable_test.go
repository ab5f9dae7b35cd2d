package loadbench

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
)

func TestTimeTableAttributesTheTailAndTheWaits(t *testing.T) {
	// Both workers load the snapshot in second 1. In the burst, from second 2 on, "short" computes for 2 s, and "long" for
	// 4 s, of which a quarter is in the kernel. One sample lacks "long".
	cpuSeconds := map[string][]float64{"short": {0, 1, 1, 2, 3, 3, 3}, "long": {0, 1, 1, 2, 3, 4, 5}}
	getTime := func(second int) time.Time { return time.Unix(int64(second), 0) }
	var samples []sample
	for second := range 7 {
		status := api.Status{QueueDepth: 1}
		for _, address := range []string{"long", "short"} {
			worker := api.Worker{Address: address, Cores: 1, CPUSeconds: cpuSeconds[address][second], Slowdown: 1}
			if second > 0 {
				worker.Snapshots, worker.Load = []string{"snapshot"}, worker.CPUSeconds-cpuSeconds[address][second-1]
			}
			if address == "long" {
				worker.TimeUsage.KernelSeconds = worker.CPUSeconds / 4
			}
			if address != "long" || second != 4 {
				status.Workers = append(status.Workers, worker)
			}
		}
		samples = append(samples, sample{getTime(second), status})
	}
	table := newTimeTable(samples, "snapshot", getTime(0), getTime(2), getTime(6))
	loading, burst := table.Phases[0], table.Phases[2]
	if table.Seconds != 4 || table.CPULimitSeconds != 3 || loading.LastSeconds != 1 || burst.HalfSeconds != 2 || burst.LastSeconds != 4 {
		t.Errorf("table is %+v, expected 1 s of loading, and a burst of 4 s with a limit of 3 s and half of the workers done after 2 s", table)
	}
	expectedShares := map[Activity]float64{activityComputing: 5.0 / 8, activityKernel: 1.0 / 8, waitOthers: 2.0 / 8}
	for _, activity := range Activities {
		if math.Abs(burst.Shares[activity]-expectedShares[activity]) > 1e-9 {
			t.Errorf("share of %s is %v, expected %v", activity, burst.Shares[activity], expectedShares[activity])
		}
	}
	expectedWorkers := []WorkerSummary{
		{Address: "long", Seconds: 4, RelativeWork: 2, Slowdown: 1, AbsentSeconds: 1}, {Address: "short", Seconds: 2, RelativeWork: 1, Slowdown: 1},
	}
	if !reflect.DeepEqual(table.LastWorkers, expectedWorkers) {
		t.Errorf("last workers are %+v, expected %+v", table.LastWorkers, expectedWorkers)
	}
}

func TestTimeTableSeparatesTheWaitBesideNeededTasks(t *testing.T) {
	worker := &api.Worker{Cores: 1}
	idle := interval{start: time.Unix(0, 0), end: time.Unix(1, 0), before: worker, after: worker, wait: waitPlacement}
	besideNeeded := idle
	besideNeeded.hasNeededTasks = true
	if shares := computeShares([]interval{idle, idle, idle, besideNeeded}); shares[waitPlacement] != 1 || shares[WaitNeeded] != 0.25 {
		t.Errorf("shares are %v, expected 1 for %s, and 0.25 for %s", shares, waitPlacement, WaitNeeded)
	}
}
