package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// maxNetworkActions bounds a simulation, so that a livelock is an error.
const maxNetworkActions = 50_000_000

// Network configures a simulated Time Warp run. Every choice derives from Seed.
type Network struct {
	Seed    uint64
	Layout  timewarp.Layout
	Options timewarp.Options
	// MaxDelay is the longest delay of a frame, in scheduler actions. Frames are delayed
	// independently, so they are reordered between and within pairs of partitions.
	MaxDelay int
	// One frame in DuplicateOdds is duplicated, one action in RollbackOdds forces a rollback and one in
	// CheckpointOdds requests a checkpoint. Zero means never.
	DuplicateOdds, RollbackOdds, CheckpointOdds int
}

// NewBlockLayout returns a layout with contiguous blocks of LPs of equal size.
func NewBlockLayout(lpCount, partitionCount int) timewarp.Layout {
	return timewarp.Layout{PartitionCount: partitionCount, Assignment: partitioning.Assign(&sim.Model{LPCount: lpCount}, partitionCount, nil)}
}

// NewRandomNetwork returns a network with a random layout, random throttles and random faults.
func NewRandomNetwork(seed uint64, lpCount int) Network {
	random := NewRandom(^seed)
	layout := timewarp.Layout{PartitionCount: chooseOne(random, 1, 2, 2, 3, 3, 4, 4, 5, 8, 19), Assignment: make([]int, lpCount)}
	for id := range layout.Assignment {
		layout.Assignment[id] = random.IntN(layout.PartitionCount)
	}
	return Network{
		Seed: seed, Layout: layout,
		Options: timewarp.Options{
			StateSaveInterval: chooseOne(random, 0, 0, 1, 3, 50),
			Throttle: timewarp.ThrottleOptions{
				DisableWindow:     random.IntN(4) == 0,
				FixedWindow:       chooseOne[sim.Time](random, 0, 0, 3, 30),
				MemoryLimitBytes:  chooseOne[int64](random, 0, 0, 0, 1, 40_000),
				CreditBytes:       chooseOne[int64](random, 0, 0, 1, 500),
				DisableHeldOutput: random.IntN(4) == 0,
				Conservative:      random.IntN(10) == 0,
			},
		},
		MaxDelay:       chooseOne(random, 1, 5, 30, 200),
		DuplicateOdds:  chooseOne(random, 0, 10),
		RollbackOdds:   chooseOne(random, 0, 30),
		CheckpointOdds: chooseOne(random, 0, 40),
	}
}

// NetworkOutcome is the outcome of a simulated run.
type NetworkOutcome struct {
	Result *sim.Result
	// Checkpoints holds the parts of each complete checkpoint, in order of virtual time.
	Checkpoints [][][]byte
}

type delayedFrame struct {
	dueAction int
	data      []byte
}

// networkNode is one partition with its incoming frames.
type networkNode struct {
	partition *timewarp.Partition
	incoming  []delayedFrame
	runnable  bool
	// workLimit sets the node's speed.
	workLimit int64
	lastGVT   sim.Time
}

type networkRun struct {
	Network
	random      *rand.Rand
	action      int
	nodes       []networkNode
	checkpoints [][][]byte
}

// Run executes model on one goroutine, with the partitions scheduled at random. It returns an error
// if the protocol deadlocks or GVT decreases.
func (n Network) Run(model sim.Model) (NetworkOutcome, error) {
	run := &networkRun{Network: n, random: NewRandom(n.Seed), nodes: make([]networkNode, n.Layout.PartitionCount)}
	for index := range run.nodes {
		options, checkpointCount := n.Options, 0
		options.OnCheckpoint = func(_ sim.Time, part []byte) {
			if checkpointCount == len(run.checkpoints) {
				run.checkpoints = append(run.checkpoints, nil)
			}
			run.checkpoints[checkpointCount] = append(run.checkpoints[checkpointCount], part)
			checkpointCount++
		}
		// With a running clock and an adaptive window, a partition often stops speculating while others go on.
		clock, maxIncrement := int64(0), chooseOne[int64](run.random, 1, 1, 1, 100_000)
		if maxIncrement > 1 {
			options.Throttle.DisableWindow, options.Throttle.FixedWindow = false, 0
		}
		partition, err := timewarp.NewPartition(model, n.Layout, index, run.sendFrame, options)
		if err != nil {
			return NetworkOutcome{}, err
		}
		partition.SetClock(func() int64 { clock += run.random.Int64N(maxIncrement) << run.random.IntN(4); return clock })
		run.nodes[index] = networkNode{partition: partition, runnable: true, workLimit: chooseOne[int64](run.random, 1, 10, 100)}
	}
	for ; slices.ContainsFunc(run.nodes, func(node networkNode) bool { return node.runnable || len(node.incoming) > 0 }); run.action++ {
		if run.action == maxNetworkActions {
			return NetworkOutcome{}, errors.New("livelock: the run exceeds maxNetworkActions")
		}
		if err := run.stepNode(&run.nodes[run.random.IntN(len(run.nodes))]); err != nil {
			return NetworkOutcome{}, err
		}
	}
	result, err := run.mergeResults(model.LPCount)
	return NetworkOutcome{Result: result, Checkpoints: run.checkpoints}, err
}

func (r *networkRun) drawOdds(odds int) bool { return odds > 0 && r.random.IntN(odds) == 0 }

func (r *networkRun) sendFrame(destination int, frame []byte) error {
	node := &r.nodes[destination]
	for again := true; again; again = r.drawOdds(r.DuplicateOdds) {
		node.incoming = append(node.incoming, delayedFrame{dueAction: r.action + r.random.IntN(r.MaxDelay+1), data: bytes.Clone(frame)})
	}
	return nil
}

// stepNode delivers the node's due frames and advances it. Like the production driver it leaves a
// blocked partition alone until a frame arrives, so a missed wake-up shows as a deadlock.
func (r *networkRun) stepNode(node *networkNode) (err error) {
	partition := node.partition
	node.incoming = slices.DeleteFunc(node.incoming, func(frame delayedFrame) bool {
		if frame.dueAction <= r.action && err == nil {
			node.runnable, err = true, partition.Receive(frame.data)
		}
		return frame.dueAction <= r.action
	})
	if err != nil || !node.runnable {
		return err
	}
	if r.drawOdds(r.RollbackOdds) {
		if err := partition.RollBack(partition.GVT() + sim.Time(r.random.IntN(20))); err != nil {
			return err
		}
	}
	if r.drawOdds(r.CheckpointOdds) {
		partition.RequestCheckpoint()
	}
	if node.runnable, err = partition.Advance(1+r.random.Int64N(node.workLimit), sim.Never); err != nil {
		return err
	}
	if partition.GVT() < node.lastGVT {
		return fmt.Errorf("GVT decreased from %d to %d", node.lastGVT, partition.GVT())
	}
	node.lastGVT = partition.GVT()
	return nil
}

// mergeResults passes every partition's result through its encoding.
func (r *networkRun) mergeResults(lpCount int) (*sim.Result, error) {
	parts := make([]*timewarp.PartitionResult, len(r.nodes))
	for index, node := range r.nodes {
		part, err := node.partition.BuildResult()
		if err != nil {
			return nil, fmt.Errorf("no partition is runnable and no frame is in flight: %w", err)
		}
		if parts[index], err = timewarp.DecodePartitionResult(part.Encode()); err != nil {
			return nil, err
		}
	}
	return timewarp.MergeResults(lpCount, parts)
}
