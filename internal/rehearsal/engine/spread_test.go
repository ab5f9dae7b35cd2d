package engine

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestOnlyARunWithMuchTimeLeftIsSpread(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		shardCount        int
		previous, current progressSample
		expected          bool
	}{
		"10 s in all":          {1, progressSample{}, progressSample{432, 2 * second}, false},
		"the start of a fault": {1, progressSample{500, 2 * second}, progressSample{510, 4 * second}, false},
		"40 s in all":          {1, progressSample{1188, 22 * second}, progressSample{1296, 24 * second}, false},
		"120 s in all":         {1, progressSample{396, 22 * second}, progressSample{432, 24 * second}, true},
		"120 s on four cores":  {4, progressSample{396, 22 * second}, progressSample{432, 24 * second}, false},
		"120 s, half done":     {1, progressSample{1044, 58 * second}, progressSample{1080, 60 * second}, false},
		"a long surge":         {1, progressSample{660, 10 * second}, progressSample{680, 12 * second}, false},
		"a lasting collapse":   {1, progressSample{760, 22 * second}, progressSample{776, 24 * second}, true},
	} {
		simulation := sim.Simulation{ShardCount: test.shardCount, StepCount: 2160}
		testsupport.AssertEqual(t, name, isSpreadFaster(simulation, test.previous, test.current, 3*time.Millisecond), test.expected)
	}
	previous, current := progressSample{396, 22 * second}, progressSample{432, 24 * second}
	isFaster := isSpreadFaster(sim.Simulation{ShardCount: 1, StepCount: 2160}, previous, current, 20*time.Millisecond)
	testsupport.AssertEqual(t, "120 s in all, on a slow network", isFaster, false)
}

func TestSlowRunMovesToIdlePeers(t *testing.T) {
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	options := Options{OnProgress: func(_ spec.Duration, addresses []string) {
		if len(addresses) == 1 {
			time.Sleep(spreadReviewInterval)
		}
	}}
	for range spreadWorkerCount + 2 {
		options.Peers = append(options.Peers, startWorker(t, identity).Node.Address())
	}
	stats := executeChecked(t, startWorker(t, identity), newTestRun(), options).Stats
	if stats.Workers != spreadWorkerCount || stats.MultiWorkerEvents != stats.EventsCommitted {
		t.Errorf("stats = %+v; expected all events on %d workers", stats, spreadWorkerCount)
	}
}
