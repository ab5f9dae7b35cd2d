package engine

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// getTestFleet returns a fleet that is just large enough for two automatic shards.
var getTestFleet = sync.OnceValue(func() *model.Prepared {
	source := testsupport.RequireValue(generator.GenerateSnapshot(context.Background(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: 3000, ServiceCount: 2 * minServicesPerShard, CallCount: 3000,
		Seed: 1, End: time.Unix(1_767_600_000, 0),
	}))
	return testsupport.RequireValue(model.Prepare(source))
})

func newTestRun() model.RunSpec {
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: all, multiply: {cpu_cost: 1.05}}")))
	surge := model.Fault{Kind: spec.FaultTrafficSurge, At: 60 * spec.Minute, Duration: 20 * spec.Minute, Factor: 2 * spec.One}
	return model.RunSpec{Change: &change, Faults: []model.Fault{surge}}
}

// executeChecked compares a run with the sequential engine's.
func executeChecked(t *testing.T, engine *Engine, runSpec model.RunSpec, options Options) Outcome {
	t.Helper()
	expected := testsupport.RequireValue(engine.Execute(t.Context(), getTestFleet(), runSpec, Options{Settings: Settings{Engine: Sequential}}))
	outcome, err := engine.Execute(t.Context(), getTestFleet(), runSpec, options)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "digest", outcome.Result.Digest, expected.Result.Digest)
	testsupport.AssertEqual(t, "services with other records", len(outcome.Result.ListDifferences(expected.Result)), 0)
	testsupport.AssertEqual(t, "committed events", outcome.Stats.EventsCommitted, expected.Stats.EventsCommitted)
	return outcome
}

func TestStatsNameTheWayThatARunExecuted(t *testing.T) {
	for name, test := range map[string]struct {
		options            Options
		expectedEngine     string
		expectedPartitions int
	}{
		"one core":     {Options{}, Sequential, 1},
		"idle cores":   {Options{ClaimCores: func(maxCount int) int { return maxCount }}, Optimistic, 2},
		"partitions":   {Options{Settings: Settings{Partitions: 5}}, Optimistic, 5},
		"conservative": {Options{Settings: Settings{Engine: Conservative, Partitions: 3}}, Conservative, 3},
	} {
		stats := executeChecked(t, &Engine{}, newTestRun(), test.options).Stats
		isPartitioned := stats.PartitionedEvents == stats.EventsCommitted
		if stats.Engine != test.expectedEngine || stats.Partitions != test.expectedPartitions || isPartitioned != (stats.Partitions > 1) {
			t.Errorf("%s: stats = %+v; expected engine %s on %d partitions", name, stats, test.expectedEngine, test.expectedPartitions)
		}
	}
}

func TestRunStartsAgainOnMoreShardsOnlyIfCoresBecomeIdleEarly(t *testing.T) {
	for idleTime, expectedPartitions := range map[spec.Duration]int{0: 2, 180 * spec.Minute: 1} {
		coreCount := 1
		outcome := executeChecked(t, &Engine{}, newTestRun(), Options{
			ClaimCores: func(maxCount int) int { return min(coreCount, maxCount) },
			OnProgress: func(committed spec.Duration, _ []string) {
				if committed >= idleTime {
					coreCount = 2
				}
			},
		})
		testsupport.AssertEqual(t, "partitions", outcome.Stats.Partitions, expectedPartitions)
	}
}

func TestYieldAndCancellationEndARun(t *testing.T) {
	errStop := errors.New("stop")
	for _, settings := range []Settings{{}, {Engine: Sequential}, {Partitions: 2}, {Speed: 0.001}} {
		_, err := new(Engine).Execute(t.Context(), getTestFleet(), newTestRun(), Options{Settings: settings, Yield: func() error { return errStop }})
		testsupport.RequireError(t, err, errStop)

		ctx, cancel := context.WithCancelCause(t.Context())
		options := Options{Settings: settings, OnProgress: func(spec.Duration, []string) { cancel(errStop) }}
		outcome, err := new(Engine).Execute(ctx, getTestFleet(), newTestRun(), options)
		if !errors.Is(err, errStop) || outcome.Result != nil {
			t.Errorf("%+v: a canceled run has error %v and result %v", settings, err, outcome.Result)
		}
	}
}

func startWorker(t *testing.T, identity *pki.Identity) *Engine {
	engine := &Engine{LoadFleet: func(context.Context, string, string) (*model.Prepared, error) { return getTestFleet(), nil }}
	listener := transporttest.Listen(t)
	engine.Node = distributed.New(distributed.Config{
		Listener: listener, Address: listener.Addr().String(), Identity: identity, Meter: cpumeter.New(cpumeter.ReadProcessTime),
		Logger: slog.New(slog.DiscardHandler), LoadModel: engine.LoadPeerModel, BoundaryLogBytes: 1 << 30,
	})
	engine.Node.Start()
	t.Cleanup(engine.Node.Close)
	return engine
}

func TestControlOnPeersPredictsItsCandidate(t *testing.T) {
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	coordinator := startWorker(t, identity)
	options := Options{Settings: Settings{Partitions: 3}, Peers: []string{startWorker(t, identity).Node.Address()}}
	candidate := newTestRun()
	candidate.Change = spec.NewChange(spec.ServiceSet{Names: getTestFleet().Snapshot.ServiceNames()[:1]}, spec.Edit{})

	stats := executeChecked(t, coordinator, ToControl(candidate), options).Stats
	if stats.Workers != 2 || stats.MultiWorkerEvents != stats.EventsCommitted {
		t.Errorf("stats = %+v; expected all events on 2 workers", stats)
	}
	controlBytes := coordinator.Node.SentBytes()
	executeChecked(t, coordinator, candidate, options)
	if candidateBytes := coordinator.Node.SentBytes() - controlBytes; candidateBytes > controlBytes/20 {
		t.Errorf("the control sent %d bytes and an inert candidate %d; expected under a twentieth", controlBytes, candidateBytes)
	}
}

// A worker pauses its runs for the shards that it hosts if those were more urgent when they started.
func TestRunsThatHostEachOthersShardsBothEnd(t *testing.T) {
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	workers := []*Engine{startWorker(t, identity), startWorker(t, identity)}
	var started, runs sync.WaitGroup
	started.Add(len(workers))
	for index, worker := range workers {
		waitForOtherRun := sync.OnceFunc(func() {
			started.Done()
			started.Wait()
		})
		options := Options{
			Settings: Settings{Partitions: 2}, Peers: []string{workers[1-index].Node.Address()},
			OnProgress: func(spec.Duration, []string) { waitForOtherRun() },
			Yield: func() error {
				if worker.Node.PartitionCount() > 0 && workers[1-index].Node.PartitionCount() > 0 {
					return errors.New("each run would wait for the core that the other's shard has reserved")
				}
				return nil
			},
		}
		runs.Go(func() {
			defer waitForOtherRun()
			if _, err := worker.Execute(t.Context(), getTestFleet(), newTestRun(), options); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
}

func TestPartitionsAreLimitedToWhatTheWorkersCanHold(t *testing.T) {
	source := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), generator.Options{
		HostCount: 100, ServiceCount: 10, CallCount: 20, Seed: 1, End: time.Unix(1_767_600_000, 0),
	}))
	fleet, engine := testsupport.RequireValue(model.Prepare(source)), &Engine{}
	expected := testsupport.RequireValue(engine.Execute(t.Context(), fleet, newTestRun(), Options{}))
	outcome := testsupport.RequireValue(engine.Execute(t.Context(), fleet, newTestRun(), Options{Settings: Settings{Partitions: 2 * maxSingleWorkerShardCount}}))
	testsupport.AssertEqual(t, "digest", outcome.Result.Digest, expected.Result.Digest)
	testsupport.AssertEqual(t, "partitions", outcome.Stats.Partitions, maxSingleWorkerShardCount)
	testsupport.AssertEqual(t, "limit on 64 workers", limitShardCount(1024, 64), 1024)
}
