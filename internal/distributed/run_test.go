package distributed

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// slowSeed selects a model that is slow until testCluster.isFast is set, so that faults hit it in mid-run.
const slowSeed = 1 << 32

func newSlowModel(shardCount int) simtest.Model {
	return simtest.Model{Seed: slowSeed, ShardCount: shardCount, StepCount: 20_000, SendInterval: 200, EffectInterval: 2}
}

const testKey = "run"

type testCluster struct {
	t         *testing.T
	network   transporttest.MemoryNetwork
	nodes     []*Node
	proxies   []*transporttest.Proxy
	addresses []string
	isFast    atomic.Bool
	// loadErrors holds, by node index, the error that LoadModel returns.
	loadErrors sync.Map
}

var errRefused = errors.New("refused")

// runInCluster runs test on a virtual clock. A peer fails after linkTimeout of silence, and on a real clock a stall of the
// machine would be such a failure.
func runInCluster(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startCluster(t, nodeCount)) })
}

// startCluster starts nodes that are reached through proxies.
func startCluster(t *testing.T, nodeCount int) *testCluster {
	t.Helper()
	t.Cleanup(func() { time.Sleep(rendezvousTimeout) }) // The clock stops with the test, so sleeping goroutines must end first.
	cluster := &testCluster{t: t}
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	configs, proxies := map[string]Config{}, map[string]*transporttest.Proxy{}
	for range nodeCount {
		listener := cluster.network.Listen(t)
		proxy := cluster.network.StartProxy(t, listener.Addr().String())
		proxies[proxy.Address], cluster.addresses = proxy, append(cluster.addresses, proxy.Address)
		configs[proxy.Address] = Config{
			Listener: listener, Address: proxy.Address, Identity: identity, Meter: cpumeter.New(cpumeter.ReadProcessTime),
			Logger: slog.New(slog.DiscardHandler), CheckpointStoreBytes: 1 << 30, BoundaryLogBytes: 1 << 30, ClassifyError: classifyTestError,
		}
	}
	for index, address := range cluster.addresses {
		config := configs[address]
		config.LoadModel = func(_ context.Context, description []byte, _ *cpumeter.Account) (sim.Simulation, func(), error) {
			value, _ := cluster.loadErrors.Load(index)
			err, _ := value.(error)
			var model simtest.Model
			err = errors.Join(err, json.Unmarshal(description, &model))
			return cluster.buildSimulation(model), func() {}, err
		}
		node := New(config)
		node.dialLink = cluster.dialLink
		node.Start()
		t.Cleanup(node.Close)
		cluster.nodes, cluster.proxies = append(cluster.nodes, node), append(cluster.proxies, proxies[address])
	}
	return cluster
}

func (c *testCluster) dialLink(ctx context.Context, address string, tlsConfig *tls.Config, config link.Config) (*link.Conn, error) {
	config.DialSocket = c.network.Dial
	return link.Dial(ctx, address, tlsConfig, config)
}

func classifyTestError(err error) *twinv1.TaskFailure {
	if errors.Is(err, errRefused) {
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE}
	}
	return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT, Message: err.Error()}
}

type slowShard struct {
	sim.Shard
	isFast *atomic.Bool
}

func (s slowShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	if !s.isFast.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	return s.Shard.Step(step, inputs, output)
}

// buildSimulation makes every fourth shard of a slow model slow.
func (c *testCluster) buildSimulation(model simtest.Model) sim.Simulation {
	simulation := model.NewSimulation()
	simulation.NewShard = func(index int) (sim.Shard, error) {
		shard, err := model.NewSimulation().NewShard(index)
		if model.Seed == slowSeed && index%4 == 0 {
			shard = slowShard{shard, &c.isFast}
		}
		return shard, err
	}
	return simulation
}

// testRun is a run in the background.
type testRun struct {
	cluster *testCluster
	model   simtest.Model
	cancel  context.CancelFunc
	gvt     atomic.Int64
	holders chan string
	done    chan struct{}
	outcome Outcome
	err     error
}

// startRun places the shards on the nodes from coordinatorIndex on.
func (c *testCluster) startRun(coordinatorIndex int, model simtest.Model, editConfig ...func(*RunConfig)) *testRun {
	ctx, cancel := context.WithCancel(c.t.Context())
	node := c.nodes[coordinatorIndex]
	run := &testRun{cluster: c, model: model, cancel: cancel, holders: make(chan string, 1<<16), done: make(chan struct{})}
	config := RunConfig{
		Simulation: c.buildSimulation(model), ModelDescription: testsupport.RequireValue(json.Marshal(model)),
		CheckpointInterval: 100 * time.Millisecond,
		Peers:              c.addresses[coordinatorIndex+1:],
		DisableRebalancing: true,
		Replication: Replication{
			Key: testKey, Candidates: c.addresses[coordinatorIndex+1:], OnStored: func(address string) { run.holders <- address },
		},
		Account: node.config.Meter.NewAccount(),
		BeforeRound: func(kernel *timewarp.Node, _ []string) error {
			run.gvt.Store(int64(kernel.GVT()))
			return nil
		},
	}
	for _, edit := range editConfig {
		edit(&config)
	}
	go func() {
		defer close(run.done)
		run.outcome, run.err = node.Run(ctx, config)
	}()
	return run
}

// waitForCopies returns the holders of the run's next checkpoint.
func (r *testRun) waitForCopies() (holders []string) {
	r.cluster.t.Helper()
	for range checkpointCopyCount {
		select {
		case address := <-r.holders:
			holders = append(holders, address)
		case <-r.done:
			r.cluster.t.Fatalf("run ended before its checkpoint was copied: %v", r.err)
		}
	}
	return holders
}

// finish lets the run end, and compares its result with the sequential engine's.
func (r *testRun) finish() Outcome {
	t := r.cluster.t
	t.Helper()
	r.cluster.isFast.Store(true)
	<-r.done
	if err := cmp.Or(r.err, simtest.CompareWithSequential(r.model.NewSimulation(), r.outcome.Outcome)); err != nil {
		t.Fatalf("model %+v: %v", r.model, err)
	}
	r.cluster.waitUntilIdle()
	return r.outcome
}

func (c *testCluster) waitUntilIdle() {
	c.t.Helper()
	testsupport.WaitUntil(c.t, "no node hosts a partition", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *Node) bool { return node.PartitionCount() > 0 })
	})
}

func TestRandomModelsMatchTheSequentialEngine(t *testing.T) {
	runInCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		var rollbackCount int64
		for seed := range uint64(100) {
			shardCount := []int{1, 2, 4, 7, 20}[seed%5]
			outcome := cluster.startRun(0, simtest.NewRandomModel(seed, shardCount)).finish()
			if outcome.AttemptCount == 1 && outcome.WorkerCount != min(shardCount, 4) {
				t.Errorf("%d shards ran on %d of 4 workers", shardCount, outcome.WorkerCount)
			}
			rollbackCount += outcome.Stats.Rollbacks
		}
		if rollbackCount == 0 {
			t.Error("no run rolled back")
		}
	})
}

// The virtual clock does not advance during a run without slow shards, so it has no checkpoint unless a round sleeps.
func TestCheckpointsChangeNoResultOfRandomModels(t *testing.T) {
	runInCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		for seed := range uint64(100) {
			model := simtest.NewRandomModel(seed, []int{1, 2, 4, 7, 20}[seed%5])
			cluster.startRun(0, model, func(config *RunConfig) {
				config.Settings.IsPaced = true
				roundCount := 0
				config.BeforeRound = func(*timewarp.Node, []string) error {
					if roundCount++; roundCount%5 == 0 {
						time.Sleep(config.CheckpointInterval)
					}
					return nil
				}
			}).finish()
		}
		if cluster.nodes[0].counters.ReplicatedCheckpoints.Load() == 0 {
			t.Error("no run stored a checkpoint")
		}
	})
}

func TestRunResumesFromCheckpointWhenPeerFails(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"crash":         func(c *testCluster) { c.nodes[3].Close() },
		"cut to peer":   func(c *testCluster) { c.proxies[3].CutToTarget.Store(true) },
		"cut from peer": func(c *testCluster) { c.proxies[3].CutFromTarget.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, 4, func(t *testing.T, cluster *testCluster) {
				run := cluster.startRun(0, newSlowModel(4))
				run.waitForCopies()
				injectFault(cluster)
				testsupport.WaitUntil(t, "the next attempt starts", func() bool { return cluster.nodes[0].counters.ResumedAttempts.Load() > 0 })
				// Healing delivers the held bytes of the failed attempt.
				cluster.proxies[3].CutToTarget.Store(false)
				cluster.proxies[3].CutFromTarget.Store(false)
				if outcome := run.finish(); outcome.AttemptCount < 2 || outcome.ResumeStep == 0 || outcome.WorkerCount > 3 {
					t.Errorf("last of %d attempts ran on %d workers from step %d, expected a resumed attempt without the failed peer",
						outcome.AttemptCount, outcome.WorkerCount, outcome.ResumeStep)
				}
			})
		})
	}
}

func TestRunResumesWhenTwoPeersAreCutFromEachOther(t *testing.T) {
	runInCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		// The coordinator reaches node 2 directly, so only node 1 uses its proxy.
		cluster.nodes[0].dialLink = func(ctx context.Context, address string, tlsConfig *tls.Config, config link.Config) (*link.Conn, error) {
			return cluster.dialLink(ctx, cluster.nodes[slices.Index(cluster.addresses, address)].config.Listener.Addr().String(), tlsConfig, config)
		}
		run := cluster.startRun(0, newSlowModel(3))
		run.waitForCopies()
		cluster.proxies[2].CutToTarget.Store(true)
		if outcome := run.finish(); outcome.AttemptCount < 2 || outcome.ResumeStep == 0 {
			t.Errorf("attempt %d resumed at %d, expected a resumed attempt", outcome.AttemptCount, outcome.ResumeStep)
		}
	})
}

func TestRunSurvivesCoordinatorAndItsSuccessor(t *testing.T) {
	runInCluster(t, 5, func(t *testing.T, cluster *testCluster) {
		var holders []string
		for index := range 2 {
			run := cluster.startRun(index, newSlowModel(5), func(config *RunConfig) {
				config.Resume = cluster.nodes[index].FindCheckpoint(t.Context(), testKey, holders)
			})
			holders = slices.Concat(holders, run.waitForCopies(), run.waitForCopies())
			cluster.nodes[index].Close()
			run.cancel()
		}
		expectedStep := int(cluster.nodes[2].loadCheckpoint(testKey).GetStep())
		outcome := cluster.startRun(2, newSlowModel(5), func(config *RunConfig) {
			config.Resume = cluster.nodes[2].FindCheckpoint(t.Context(), testKey, holders)
		}).finish()
		if expectedStep == 0 || outcome.ResumeStep < expectedStep || outcome.AttemptCount < 3 {
			t.Errorf("attempt %d resumed at %d, expected attempt 3 at %d", outcome.AttemptCount, outcome.ResumeStep, expectedStep)
		}
		testsupport.WaitUntil(t, "the copies are deleted", func() bool { return cluster.nodes[3].loadCheckpoint(testKey) == nil })
	})
}

func TestRunStartsAgainIfItsCheckpointIsInvalidOrLost(t *testing.T) {
	runInCluster(t, 2, func(t *testing.T, cluster *testCluster) {
		const invalidRunID, lostRunID = 1, 2
		for shard := range uint32(2) {
			segment := &twinv1.CheckpointSegment{RunId: invalidRunID, Step: 1, Shard: shard, Data: snappy.Encode(nil, []byte("another format"))}
			testsupport.RequireNoError(t, cluster.nodes[1].segments.storeSegment(segment))
		}
		part := &twinv1.CheckpointPart{Holders: cluster.addresses, SegmentCount: 1}
		for _, runID := range []uint64{invalidRunID, lostRunID} {
			outcome := cluster.startRun(0, simtest.NewRandomModel(7, 2), func(config *RunConfig) {
				config.Resume = &twinv1.RunCheckpoint{RunId: runID, Step: 1, Parts: []*twinv1.CheckpointPart{part, part}}
			}).finish()
			testsupport.AssertEqual(t, "first step", outcome.ResumeStep, 0)
		}
	})
}

func TestRunResumesUnlessAllHoldersOfAPartFail(t *testing.T) {
	for failedCount, expectsResume := range map[int]bool{checkpointCopyCount: true, checkpointCopyCount + 1: false} {
		t.Run(fmt.Sprint(failedCount, " failures"), func(t *testing.T) {
			runInCluster(t, 6, func(t *testing.T, cluster *testCluster) {
				isStored, isFailed := make(chan struct{}), make(chan struct{})
				markStored := sync.OnceFunc(func() { close(isStored) })
				failNodes := sync.OnceFunc(func() {
					for _, node := range cluster.nodes[1:][:failedCount] {
						node.Close()
					}
					close(isFailed)
				})
				run := cluster.startRun(0, newSlowModel(6), func(config *RunConfig) {
					config.Replication.OnStored = func(string) { markStored() }
					config.BeforeRound = func(*timewarp.Node, []string) error {
						select {
						case <-isStored:
							failNodes()
						default:
						}
						return nil
					}
				})
				<-isFailed
				testsupport.AssertEqual(t, "has resumed", run.finish().ResumeStep > 0, expectsResume)
			})
		})
	}
}

func TestLargeRunDetectsAFrozenPeerBeforeItsLinksTimeOut(t *testing.T) {
	runInCluster(t, minWatchedWorkerCount, func(t *testing.T, cluster *testCluster) {
		cluster.nodes[0].dialLink = func(ctx context.Context, address string, tlsConfig *tls.Config, config link.Config) (*link.Conn, error) {
			config.Timeout = time.Hour
			return cluster.dialLink(ctx, address, tlsConfig, config)
		}
		coordinator := &run{node: cluster.nodes[0], local: &hostedRun{}, sessions: map[string]*session{}, advanceTime: time.Now()}
		coordinator.config.Account = coordinator.node.config.Meter.NewAccount()
		testsupport.RequireNoError(t, coordinator.acquireWorkers(t.Context(), cluster.addresses))
		defer coordinator.releaseWorkers()
		cluster.proxies[5].CutFromTarget.Store(true)
		watched := &attempt{run: coordinator, addresses: cluster.addresses}
		watched.ctx, watched.cancel = context.WithCancelCause(t.Context())
		defer watched.startWatchingPeers()()
		<-watched.ctx.Done()
		testsupport.AssertEqual(t, "failed peer", findFailedPeer(context.Cause(watched.ctx)), cluster.addresses[5])
	})
}

func TestExclusiveRunsOnOverlappingWorkersTakeTurns(t *testing.T) {
	runInCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.loadErrors.Store(3, errRefused) // Its replacement makes some runs wait a second time.
		var runs []*testRun
		for index := range 12 {
			coordinatorIndex := index % 3
			runs = append(runs, cluster.startRun(coordinatorIndex, simtest.NewRandomModel(uint64(index), 3), func(config *RunConfig) {
				config.Settings.IsExclusive = true
				config.Peers = slices.Concat(cluster.addresses[coordinatorIndex+1:], cluster.addresses[:coordinatorIndex])
				config.BeforeRound = func(*timewarp.Node, []string) error {
					if count := cluster.nodes[coordinatorIndex].PartitionCount(); count > 0 {
						return fmt.Errorf("the coordinator hosts %d shards of other runs", count)
					}
					return nil
				}
			}))
		}
		for _, run := range runs {
			run.finish()
		}
	})
}

func TestRefusingPeersAreReplaced(t *testing.T) {
	runInCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.loadErrors.Store(1, errRefused)
		cluster.loadErrors.Store(2, errRefused)
		if outcome := cluster.startRun(0, simtest.NewRandomModel(7, 3)).finish(); outcome.AttemptCount != 3 || outcome.WorkerCount != 1 {
			t.Errorf("run took %d attempts and %d workers, expected 3 and 1", outcome.AttemptCount, outcome.WorkerCount)
		}
	})
}

func TestTypedFailureOfPeerEndsTheRun(t *testing.T) {
	runInCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.loadErrors.Store(2, errors.New("controller crashed"))
		run := cluster.startRun(0, simtest.NewRandomModel(7, 3))
		<-run.done
		remote, ok := errors.AsType[*RemoteError](run.err)
		if !ok || remote.Failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT || remote.Failure.GetMessage() != "controller crashed" {
			t.Errorf("Run returned %v, expected the peer's controller fault", run.err)
		}
		cluster.waitUntilIdle()
	})
}

func TestCancellationStopsAllPartitions(t *testing.T) {
	runInCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		run := cluster.startRun(0, newSlowModel(3))
		testsupport.WaitUntil(t, "GVT advances", func() bool { return run.gvt.Load() > 0 })
		run.cancel()
		if <-run.done; !errors.Is(run.err, context.Canceled) {
			t.Errorf("Run returned %v, expected cancellation", run.err)
		}
		cluster.waitUntilIdle()
	})
}

func TestSlowShardsMoveApartAtACheckpoint(t *testing.T) {
	runInCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		run := cluster.startRun(0, newSlowModel(12), func(config *RunConfig) { config.DisableRebalancing, config.CheckpointInterval = false, 0 })
		testsupport.WaitUntil(t, "the shards are rebalanced", func() bool { return cluster.nodes[0].counters.Rebalances.Load() > 0 })
		if outcome := run.finish(); outcome.RebalanceCount == 0 || outcome.ResumeStep == 0 || outcome.MultiWorkerEventCount != outcome.EventCount {
			t.Errorf("run has %d rebalances, resumed at %d, and committed %d of %d events on several workers",
				outcome.RebalanceCount, outcome.ResumeStep, outcome.MultiWorkerEventCount, outcome.EventCount)
		}
	})
}

func TestLogsPredictARunOnlyIfEveryWorkerHasThem(t *testing.T) {
	runInCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		model := simtest.Model{ShardCount: 5, StepCount: 500, SendInterval: 1, EffectInterval: 1}
		cluster.startRun(0, model, func(config *RunConfig) { config.Settings.LogKey = "control" }).finish()
		model.ChangeStep = 480
		countRounds := func() int64 {
			return cluster.startRun(0, model, func(config *RunConfig) { config.Settings.PredictionKey = "control" }).finish().Stats.Rounds
		}
		predictedCount := countRounds()
		cluster.nodes[2].boundaryLogs.addLogs("control", nil)
		if unpredictedCount := countRounds(); predictedCount > 100 || unpredictedCount < 450 {
			t.Errorf("the run took %d rounds with all logs and %d without one; expected under 100 and about 500", predictedCount, unpredictedCount)
		}
	})
}

func TestNodesExchangeFramesLargerThanTheSocketBuffers(t *testing.T) {
	runInCluster(t, 2, func(t *testing.T, cluster *testCluster) {
		plan, frame := &twinv1.AttemptPlan{Addresses: cluster.addresses}, make([]byte, 32<<20)
		var nodes sync.WaitGroup
		for index, node := range cluster.nodes {
			nodes.Go(func() {
				network := testsupport.RequireValue(node.connectMesh(t.Context(), plan, index))
				time.Sleep(time.Millisecond) // A background write of the handshake that is still under way would take the frame too.
				network.Send(1-index, frame)
				testsupport.AssertEqual(t, "frame size", len(testsupport.RequireValue(network.Receive(1-index))), len(frame))
			})
		}
		nodes.Wait()
	})
}

func TestCallFailsAndSuspectsASilentPeer(t *testing.T) {
	runInCluster(t, 2, func(t *testing.T, cluster *testCluster) {
		caller, address := cluster.nodes[0], cluster.addresses[1]
		if _, err := caller.FetchChunk(t.Context(), address, "digest"); !errors.As(err, new(*RemoteError)) || caller.IsSuspected(address) {
			t.Fatalf("a call that the peer does not support gives %v; expected a *RemoteError and no suspicion", err)
		}
		cluster.proxies[1].CutFromTarget.Store(true)
		if _, err := caller.FetchChunk(t.Context(), address, "digest"); !errors.As(err, new(*PeerError)) || !caller.IsSuspected(address) {
			t.Errorf("a call of a silent peer gives %v; expected a *PeerError and a suspicion", err)
		}
	})
}
