package timewarp

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/sim"
)

// channelNetwork connects one node to its neighbors.
type channelNetwork struct {
	ctx   context.Context
	index int
	// channels is indexed by the sender and the receiver.
	channels map[[2]int]chan []byte
}

func (n channelNetwork) Send(node int, frame []byte) {
	select {
	case n.channels[[2]int{n.index, node}] <- bytes.Clone(frame):
	default:
		panic("a frame was sent to a node that is no neighbor, or that has two unread frames")
	}
}

func (n channelNetwork) Receive(node int) ([]byte, error) {
	select {
	case frame := <-n.channels[[2]int{node, n.index}]:
		return frame, nil
	case <-n.ctx.Done():
		return nil, n.ctx.Err()
	}
}

// clusterResult combines the results of all nodes.
type clusterResult struct {
	Result
	// checkpoints is indexed by step and shard.
	checkpoints map[int]map[int][]byte
}

// runNodes executes each node of options.Placement on a goroutine.
func runNodes(simulation sim.Simulation, options Options) (clusterResult, error) {
	nodeCount, channels := slices.Max(options.Placement)+1, map[[2]int]chan []byte{}
	for index := range nodeCount {
		for _, neighbor := range ListNeighbors(index, nodeCount) {
			channels[[2]int{index, neighbor}] = make(chan []byte, 2)
		}
	}
	var mutex sync.Mutex
	combined := clusterResult{Result{Logs: map[int]*BoundaryLog{}}, map[int]map[int][]byte{}}
	combined.Records = make([][]byte, simulation.ShardCount)
	options.MaxLogBytes = math.MaxInt
	options.OnCheckpoint = func(checkpoint Checkpoint) {
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(checkpoint.Parts, combined.checkpoints[checkpoint.Step])
		combined.checkpoints[checkpoint.Step] = checkpoint.Parts
	}
	group, ctx := errgroup.WithContext(context.Background())
	for index := range nodeCount {
		own := options
		own.Index, own.Network = index, channelNetwork{ctx, index, channels}
		group.Go(func() error {
			result, err := Run(simulation, own)
			mutex.Lock()
			defer mutex.Unlock()
			for shard, records := range result.Records {
				combined.Records[shard] = append(combined.Records[shard], records...)
			}
			combined.EventCount += result.EventCount
			combined.Stats.Add(result.Stats)
			maps.Copy(combined.Logs, result.Logs)
			return err
		})
	}
	err := group.Wait()
	return combined, err
}

func placeRoundRobin(shardCount, nodeCount int) []int {
	placement := make([]int, shardCount)
	for shard := range placement {
		placement[shard] = shard % nodeCount
	}
	return placement
}
