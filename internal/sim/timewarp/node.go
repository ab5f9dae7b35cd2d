// Package timewarp executes the shards of a simulation optimistically, on the threads of one process or on several
// processes, called nodes.
//
// A run is a sequence of rounds. In a round, each shard applies the corrections of the previous round, rolls back if
// they changed an input that it has used, and runs ahead on predicted inputs. The nodes then exchange frames, which
// carry the new corrections and yield global virtual time (GVT): the first step that is not committed everywhere.
// Every round commits at least one step. docs/internals/kernel.md describes the limits on speculation.
package timewarp

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/kobaltline/twin/internal/sim"
)

// outboxPadding keeps the outboxes of two threads out of one pair of cache lines.
const outboxPadding = 6

// Result is one node's part of a run.
type Result struct {
	// Outcome covers the hosted shards. The Records of the others are nil.
	sim.Outcome
	// Logs holds, by shard index, the logs that stayed within Options.MaxLogBytes. A resumed run has none.
	Logs map[int]*BoundaryLog
	// Stats is also set if the run failed.
	Stats Stats
}

// Node hosts some shards of a run. Only Options.BeforeRound may call its methods.
type Node struct {
	simulation sim.Simulation
	options    Options
	exchange   *exchange
	pool       *threadPool
	// processes is parallel to exchange.localShards.
	processes []*process

	// outboxes is indexed by the parity of the round, the sender and the receiver. A round reads the previous one's.
	outboxes [2][][]batchList
	// Only thread 0 accesses the remaining fields in a round.
	_ cpu.CacheLinePad

	// agreed is the combined summary of the last round: its minStep is GVT.
	agreed     summary
	roundCount int64

	isCheckpointRequested bool
	// checkpointStep is noStep unless a checkpoint is due. No shard executes that step before GVT has reached it, so a
	// checkpoint undoes no work.
	checkpointStep int
	maxGVTStall    time.Duration
}

// Run executes this node's shards of simulation to the end.
func Run(simulation sim.Simulation, options Options) (Result, error) {
	node, err := newNode(simulation, options)
	if err != nil {
		return Result{}, err
	}
	defer node.pool.close()
	if err := node.startProcesses(); err != nil {
		return Result{}, err
	}
	if err := node.executeRounds(); err != nil {
		return Result{Stats: node.Stats()}, err
	}
	return node.buildResult(), nil
}

func newNode(simulation sim.Simulation, options Options) (*Node, error) {
	if err := simulation.Validate(); err != nil {
		return nil, err
	}
	if options.Placement == nil {
		options.Placement = make([]int, simulation.ShardCount)
	}
	if len(options.Placement) != simulation.ShardCount || !slices.Contains(options.Placement, options.Index) {
		return nil, fmt.Errorf("placement is %v: expected %d shards, with one on node %d",
			options.Placement, simulation.ShardCount, options.Index)
	}
	if options.Network != nil {
		options.Limits.MaxWindow = cmp.Or(options.Limits.MaxWindow, max(simulation.FreeWindow, DefaultMaxWindow))
	}
	options.Limits.MaxWindow = cmp.Or(options.Limits.MaxWindow, DefaultMaxWindow)
	options.Limits.MaxHistoryBytes = cmp.Or(options.Limits.MaxHistoryBytes, defaultMaxHistoryBytes)
	if simulation.ShardCount == 1 {
		options.Limits.MaxWindow = 1
	}
	n := &Node{simulation: simulation, options: options, exchange: newExchange(options.Network, options.Placement, options.Index)}
	n.checkpointStep = noStep
	for parity := range n.outboxes {
		for range simulation.ShardCount {
			n.outboxes[parity] = append(n.outboxes[parity], make([]batchList, simulation.ShardCount, simulation.ShardCount+outboxPadding))
		}
	}
	n.processes = make([]*process, len(n.exchange.localShards))
	n.pool = newThreadPool(len(n.processes), n.executeTask)
	n.pool.resize(options.ThreadCount)
	return n, nil
}

// startProcesses agrees with the other nodes on whether to use predictions, and then on the first step.
func (n *Node) startProcesses() (err error) {
	var own summary
	lacksLog := func(index int) bool { return n.options.Predictions[index] == nil }
	if n.simulation.NewPrediction == nil && slices.ContainsFunc(n.exchange.localShards, lacksLog) {
		own.flags = flagNoPrediction
	}
	n.agreed, err = n.exchange.exchangeFrames(own, n.outboxes[0])
	if err != nil {
		return err
	}
	own, err = n.pool.executeRound(roundInput{n.roundCount, n.agreed, n.checkpointStep})
	if err != nil {
		return err
	}
	n.agreed, err = n.exchange.exchangeFrames(own, n.outboxes[0])
	if err != nil {
		return err
	}
	for _, p := range n.processes {
		if p.now != n.GVT() {
			return fmt.Errorf("shard %d resumes at step %d, and another at step %d", p.index, p.now, n.GVT())
		}
	}
	return nil
}

func (n *Node) newProcess(index int) (*process, error) {
	shard, err := n.simulation.NewShard(index)
	if err != nil {
		return nil, err
	}
	hasPrediction := n.agreed.flags&flagNoPrediction == 0
	p := &process{
		index: index, stepCount: n.simulation.StepCount, shard: shard,
		throttle: newThrottle(n.options.Limits, n.simulation.FreeWindow, n.options.Network != nil, hasPrediction),
		output:   sim.Output{Batches: make([]sim.Batch, n.simulation.ShardCount)},
		history:  history{shardCount: n.simulation.ShardCount},
	}
	if hasPrediction && n.simulation.NewPrediction != nil {
		p.history.prediction = n.simulation.NewPrediction(index)
	} else if hasPrediction {
		p.history.prediction = &logReader{log: n.options.Predictions[index]}
	}
	if n.options.Resume != nil {
		if err := p.restoreCheckpoint(n.options.Resume[index]); err != nil {
			return nil, fmt.Errorf("%w of shard %d: %w", ErrInvalidCheckpoint, index, err)
		}
	} else if n.options.MaxLogBytes > 0 {
		p.history.log = &BoundaryLog{shardIndex: index, maxBytes: n.options.MaxLogBytes, storeSegment: n.options.StoreLogSegment}
	}
	return p, nil
}

func (n *Node) executeRounds() error {
	startTime := time.Now()
	for {
		if n.options.BeforeRound != nil {
			if err := n.options.BeforeRound(n); err != nil {
				return err
			}
		}
		if n.GVT() == n.simulation.StepCount {
			return n.simulation.VerifyCalls()
		}
		roundStart := time.Since(startTime)
		if err := n.executeRound(); err != nil {
			return err
		}
		n.maxGVTStall = max(n.maxGVTStall, time.Since(startTime)-roundStart)
	}
}

func (n *Node) executeRound() error {
	n.roundCount++
	own, err := n.pool.executeRound(roundInput{n.roundCount, n.agreed, n.checkpointStep})
	if err != nil {
		return err
	}
	if n.GVT() == n.checkpointStep {
		n.checkpointStep = noStep
		if err := n.emitCheckpoint(); err != nil {
			return err
		}
	}
	if n.isCheckpointRequested {
		own.flags |= flagCheckpoint
		n.isCheckpointRequested = false
	}
	previousGVT := n.GVT()
	n.agreed, err = n.exchange.exchangeFrames(own, n.outboxes[n.roundCount%2])
	if err == nil && n.GVT() <= previousGVT {
		return fmt.Errorf("a round moved GVT from step %d to %d: expected it to advance", previousGVT, n.GVT())
	}
	if n.agreed.flags&flagCheckpoint != 0 {
		n.checkpointStep = min(n.checkpointStep, n.processes[0].throttle.horizon)
	}
	return err
}

// executeTask is one shard's part of a round, on any thread. Round 0 creates the shard.
func (n *Node) executeTask(task int, round roundInput) (_ summary, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic in shard %d: %w", n.exchange.localShards[task], sim.ConvertPanic(value))
		}
	}()
	if round.index == 0 {
		n.processes[task], err = n.newProcess(n.exchange.localShards[task])
		if err != nil {
			return summary{}, err
		}
		return summary{minStep: n.processes[task].now}, nil
	}
	p := n.processes[task]
	if n.options.Network != nil {
		startTime := time.Now()
		defer func() { p.busyTime += time.Since(startTime) }()
	}
	if err := p.receiveCorrections(round.agreed, n.outboxes[(round.index+1)%2]); err != nil {
		return summary{}, err
	}
	if p.gvt == round.checkpointStep {
		p.captureCheckpoint()
		round.checkpointStep = noStep
	}
	return p.advance(n.outboxes[round.index%2][p.index], min(round.checkpointStep, p.stepCount))
}

func (n *Node) emitCheckpoint() error {
	if err := n.simulation.VerifyCalls(); err != nil {
		return err
	}
	checkpoint := Checkpoint{Step: n.GVT(), Parts: map[int][]byte{}, Stats: n.Stats()}
	for _, p := range n.processes {
		checkpoint.Parts[p.index], p.checkpointPart = p.checkpointPart, nil
		checkpoint.EventCount += p.checkpointEventCount
	}
	n.options.OnCheckpoint(checkpoint)
	return nil
}

func (n *Node) buildResult() Result {
	result := Result{Logs: map[int]*BoundaryLog{}, Stats: n.Stats()}
	result.Records = make([][]byte, n.simulation.ShardCount)
	for _, p := range n.processes {
		result.Records[p.index] = p.output.Records
		result.EventCount += p.output.EventCount
		p.history.discardBoundaries(p.stepCount)
		if p.history.log != nil {
			p.history.log.close()
			result.Logs[p.index] = p.history.log
		}
	}
	return result
}

// GVT returns the count of steps that all shards have committed.
func (n *Node) GVT() int { return n.agreed.minStep }

// ShardCount returns the count of hosted shards.
func (n *Node) ShardCount() int { return len(n.processes) }

// SetThreadCount changes the count of goroutines that execute the hosted shards.
func (n *Node) SetThreadCount(count int) { n.pool.resize(count) }

// RequestCheckpoint makes every node call Options.OnCheckpoint once GVT has reached the end of the current window,
// unless the run ends there.
func (n *Node) RequestCheckpoint() { n.isCheckpointRequested = true }

// EstimateCheckpointBytes extrapolates the size of the hosted shards' parts of a checkpoint from the first.
func (n *Node) EstimateCheckpointBytes() int {
	p := n.processes[0]
	if p.failure != nil { // Its state is undefined.
		return 0
	}
	if p.stateBytes == 0 {
		p.viewState()
	}
	return len(n.processes) * (p.stateBytes + len(p.output.Records))
}

// Stats returns the work of the hosted shards so far.
func (n *Node) Stats() Stats {
	stats := Stats{Rounds: n.roundCount, MaxGVTStall: n.maxGVTStall}
	for _, p := range n.processes {
		stats.Add(p.stats)
	}
	return stats
}

// ListBusyTimes returns how long each hosted shard has executed, by shard index. Only a node with a Network measures it.
func (n *Node) ListBusyTimes() map[int]time.Duration {
	times := map[int]time.Duration{}
	for _, p := range n.processes {
		times[p.index] = p.busyTime
	}
	return times
}
