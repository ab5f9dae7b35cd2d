package distributed

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// slowModel describes a PHOLD model that crawls until testCluster.isFast is set, so
// that faults hit it mid-run. Any other description is the seed of a random model.
const slowModel = "slow"

type testCluster struct {
	t         *testing.T
	nodes     []*Node
	proxies   []*transporttest.Proxy
	addresses []string
	isFast    atomic.Bool
	// loadErrors holds, by node index, the error that LoadModel returns.
	loadErrors sync.Map
}

var errRefused = errors.New("refused")

// startCluster starts nodes that are reached through proxies, in order of address.
// Lower addresses dial, so all of the last node's connections pass its proxy.
func startCluster(t *testing.T, nodeCount int) *testCluster {
	t.Helper()
	t.Parallel()
	cluster := &testCluster{t: t}
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	configs, proxies := map[string]Config{}, map[string]*transporttest.Proxy{}
	for range nodeCount {
		listener := transporttest.Listen(t)
		proxy := transporttest.StartProxy(t, listener.Addr().String())
		proxies[proxy.Address], cluster.addresses = proxy, append(cluster.addresses, proxy.Address)
		configs[proxy.Address] = Config{
			Listener: listener, Address: proxy.Address, Identity: identity, Meter: cpumeter.New(cpumeter.ReadProcessTime),
			Logger: slog.New(slog.DiscardHandler), CheckpointStoreBytes: 1 << 30, ClassifyError: classifyTestError,
		}
	}
	slices.Sort(cluster.addresses)
	for index, address := range cluster.addresses {
		config := configs[address]
		config.LoadModel = func(_ context.Context, description []byte, _ *cpumeter.Account) (sim.Model, func(), error) {
			value, _ := cluster.loadErrors.Load(index)
			err, _ := value.(error)
			return cluster.buildModel(string(description)), nil, err
		}
		node := New(config)
		node.Start()
		t.Cleanup(node.Close)
		cluster.nodes, cluster.proxies = append(cluster.nodes, node), append(cluster.proxies, proxies[address])
	}
	return cluster
}

func classifyTestError(err error) *twinv1.TaskFailure {
	if errors.Is(err, errRefused) {
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE}
	}
	return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT, Message: err.Error()}
}

type slowLP struct {
	sim.LP
	isFast *atomic.Bool
}

func (lp slowLP) Step(ctx *sim.Context, inbox []sim.Event) {
	if ctx.Self()%8 == 0 && !lp.isFast.Load() {
		time.Sleep(time.Millisecond)
	}
	lp.LP.Step(ctx, inbox)
}

func (c *testCluster) buildModel(description string) sim.Model {
	if seed, err := strconv.ParseUint(description, 10, 64); err == nil {
		return simtest.NewRandomModel(seed)
	}
	model, _ := phold.NewModel(phold.Parameters{LPCount: 1024, RemoteProbability: 0.25, Lookahead: 0.01, EndTime: 600})
	newLP := model.NewLP
	model.NewLP = func(id sim.LPID) sim.LP { return slowLP{newLP(id), &c.isFast} }
	return model
}

// testRun is a run in the background.
type testRun struct {
	cluster     *testCluster
	description string
	cancel      context.CancelFunc
	gvt         atomic.Int64
	holders     chan string
	done        chan struct{}
	outcome     *Outcome
	err         error
}

// startRun places the partitions on the nodes from coordinatorIndex on.
func (c *testCluster) startRun(coordinatorIndex, partitionCount int, description string, editJob ...func(*Job)) *testRun {
	ctx, cancel := context.WithCancel(c.t.Context())
	node := c.nodes[coordinatorIndex]
	run := &testRun{cluster: c, description: description, cancel: cancel, holders: make(chan string, 1<<16), done: make(chan struct{})}
	job := Job{
		Model: c.buildModel(description), ModelDescription: []byte(description),
		Settings:           EngineSettings{CheckpointInterval: 100 * time.Millisecond},
		PlacePartitions:    PlaceRoundRobin(c.addresses[coordinatorIndex:], partitionCount),
		DisableRebalancing: true,
		Replication: Replication{
			Key: description, Candidates: c.addresses[coordinatorIndex+1:], OnStored: func(address string) { run.holders <- address },
		},
		Account:    node.config.Meter.NewAccount(),
		OnProgress: func(gvt sim.Time, _ []string) { run.gvt.Store(int64(gvt)) },
	}
	for _, edit := range editJob {
		edit(&job)
	}
	go func() {
		defer close(run.done)
		run.outcome, run.err = node.Run(ctx, job)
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
func (r *testRun) finish() *Outcome {
	t := r.cluster.t
	t.Helper()
	r.cluster.isFast.Store(true)
	<-r.done
	expected, err := sequential.Run(t.Context(), r.cluster.buildModel(r.description), sequential.Options{})
	if err := errors.Join(r.err, err); err != nil {
		t.Fatalf("model %s: %v", r.description, err)
	}
	if err := simtest.CompareResults(expected, r.outcome.Result); err != nil {
		t.Fatalf("model %s: %v", r.description, err)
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
	cluster := startCluster(t, 4)
	var rollbackCount int64
	for seed := range 100 {
		partitionCount := []int{1, 2, 4, 7, 20}[seed%5]
		outcome := cluster.startRun(0, partitionCount, strconv.Itoa(seed)).finish()
		if outcome.PartitionCount != partitionCount {
			t.Errorf("run had %d partitions, expected %d", outcome.PartitionCount, partitionCount)
		}
		rollbackCount += outcome.Result.Stats.Rollbacks
	}
	if rollbackCount == 0 {
		t.Error("no run rolled back")
	}
}

func TestRunResumesFromCheckpointWhenPeerFails(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"crash":         func(c *testCluster) { c.nodes[3].Close() },
		"cut to peer":   func(c *testCluster) { c.proxies[3].CutToTarget.Store(true) },
		"cut from peer": func(c *testCluster) { c.proxies[3].CutFromTarget.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 4)
			run := cluster.startRun(0, 4, slowModel)
			run.waitForCopies()
			injectFault(cluster)
			testsupport.WaitUntil(t, "the next attempt starts", func() bool { return cluster.nodes[0].counters.ResumedAttempts.Load() > 0 })
			// Healing delivers the held bytes of the failed attempt.
			cluster.proxies[3].CutToTarget.Store(false)
			cluster.proxies[3].CutFromTarget.Store(false)
			if outcome := run.finish(); outcome.AttemptCount < 2 || outcome.ResumeTime == 0 || outcome.WorkerCount > 3 {
				t.Errorf("last of %d attempts ran on %d workers from time %d, expected a resumed attempt without the failed peer",
					outcome.AttemptCount, outcome.WorkerCount, outcome.ResumeTime)
			}
		})
	}
}

func TestRunResumesWhenTwoPeersAreCutFromEachOther(t *testing.T) {
	cluster := startCluster(t, 3)
	// Node 2 dials the coordinator, so only node 1 reaches it through its proxy.
	connection, err := cluster.nodes[2].transport.Connect(t.Context(), cluster.addresses[0])
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Release()
	testsupport.WaitUntil(t, "the coordinator has the connection", func() bool { return cluster.nodes[0].transport.ConnectionCount() == 1 })
	run := cluster.startRun(0, 3, slowModel)
	run.waitForCopies()
	cluster.proxies[2].CutToTarget.Store(true)
	if outcome := run.finish(); outcome.AttemptCount < 2 || outcome.ResumeTime == 0 {
		t.Errorf("attempt %d resumed at %d, expected a resumed attempt", outcome.AttemptCount, outcome.ResumeTime)
	}
}

func TestRunSurvivesCoordinatorAndItsSuccessor(t *testing.T) {
	cluster := startCluster(t, 5)
	var holders []string
	setHolders := func(job *Job) { job.Replication.PreviousHolders = slices.Clone(holders) }
	for index, partitionCount := range []int{5, 3} {
		run := cluster.startRun(index, partitionCount, slowModel, setHolders)
		holders = slices.Concat(holders, run.waitForCopies(), run.waitForCopies())
		cluster.nodes[index].Close()
		run.cancel()
	}
	expectedTime := sim.Time(cluster.nodes[2].checkpoints.loadCheckpoint(slowModel).GetCutTime())
	outcome := cluster.startRun(2, 7, slowModel, setHolders).finish()
	if expectedTime == 0 || outcome.ResumeTime < expectedTime || outcome.AttemptCount < 3 {
		t.Errorf("attempt %d resumed at %d, expected attempt 3 at %d", outcome.AttemptCount, outcome.ResumeTime, expectedTime)
	}
	testsupport.WaitUntil(t, "the copies are deleted", func() bool { return cluster.nodes[3].checkpoints.loadCheckpoint(slowModel) == nil })
}

func TestRefusingPeersAreReplaced(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.loadErrors.Store(1, errRefused)
	cluster.loadErrors.Store(2, errRefused)
	if outcome := cluster.startRun(0, 3, "7").finish(); outcome.AttemptCount != 3 || outcome.WorkerCount != 1 {
		t.Errorf("run took %d attempts and %d workers, expected 3 and 1", outcome.AttemptCount, outcome.WorkerCount)
	}
}

func TestTypedFailureOfPeerEndsTheRun(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.loadErrors.Store(2, errors.New("controller crashed"))
	run := cluster.startRun(0, 3, "7")
	<-run.done
	remote, ok := errors.AsType[*RemoteError](run.err)
	if !ok || remote.Failure.GetKind() != twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT || remote.Failure.GetMessage() != "controller crashed" {
		t.Errorf("Run returned %v, expected the peer's controller fault", run.err)
	}
	cluster.waitUntilIdle()
}

func TestCancellationStopsAllPartitions(t *testing.T) {
	cluster := startCluster(t, 3)
	run := cluster.startRun(0, 3, slowModel)
	testsupport.WaitUntil(t, "GVT advances", func() bool { return run.gvt.Load() > 0 })
	run.cancel()
	if <-run.done; !errors.Is(run.err, context.Canceled) {
		t.Errorf("Run returned %v, expected cancellation", run.err)
	}
	cluster.waitUntilIdle()
}

func TestHotLPsMoveAtCheckpoint(t *testing.T) {
	cluster := startCluster(t, 4)
	run := cluster.startRun(0, 4, slowModel, func(job *Job) {
		// Equal costs deal the LPs in turn, which puts every slow one in partition 0.
		job.Costs, job.DisableRebalancing = make([]int64, job.Model.LPCount), false
	})
	testsupport.WaitUntil(t, "the LPs are rebalanced", func() bool { return cluster.nodes[0].counters.Rebalances.Load() > 0 })
	if outcome := run.finish(); outcome.RebalanceCount == 0 || outcome.ResumeTime == 0 {
		t.Errorf("run has %d rebalances and resumed at %d", outcome.RebalanceCount, outcome.ResumeTime)
	}
}

func TestRunIsSplitLater(t *testing.T) {
	cluster := startCluster(t, 3)
	var partitionCount atomic.Int64
	partitionCount.Store(1)
	run := cluster.startRun(0, 1, slowModel, func(job *Job) {
		job.IsSplitLater, job.Settings.CheckpointInterval = true, time.Hour
		job.PlacePartitions = func(isUsable func(string) bool) []string {
			return PlaceRoundRobin(cluster.addresses, int(partitionCount.Load()))(isUsable)
		}
	})
	testsupport.WaitUntil(t, "GVT advances", func() bool { return run.gvt.Load() > 0 })
	partitionCount.Store(3)
	testsupport.WaitUntil(t, "a peer hosts a partition", func() bool { return cluster.nodes[2].PartitionCount() > 0 })
	outcome := run.finish()
	if count := outcome.MultiWorkerEventCount; outcome.PartitionCount != 3 || count <= 0 || count >= outcome.Result.Stats.EventsCommitted {
		t.Errorf("%d partitions committed %d of %d events, expected 3 and a part", outcome.PartitionCount, count, outcome.Result.Stats.EventsCommitted)
	}
}
