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
		"60 s in all":          {1, progressSample{}, progressSample{72, 2 * second}, true},
		"60 s on four cores":   {4, progressSample{}, progressSample{72, 2 * second}, false},
		"60 s, half done":      {1, progressSample{1008, 28 * second}, progressSample{1080, 30 * second}, false},
		"a fault made it slow": {1, progressSample{500, 2 * second}, progressSample{550, 4 * second}, true},
	} {
		simulation := sim.Simulation{ShardCount: test.shardCount, StepCount: 2160}
		testsupport.AssertEqual(t, name, isSpreadFaster(simulation, test.previous, test.current, 3*time.Millisecond), test.expected)
	}
	simulation, current := sim.Simulation{ShardCount: 1, StepCount: 2160}, progressSample{432, 2 * second}
	testsupport.AssertEqual(t, "10 s in all, on a fast network", isSpreadFaster(simulation, progressSample{}, current, minRoundTime), true)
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
