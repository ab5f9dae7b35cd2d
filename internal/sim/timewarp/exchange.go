package timewarp

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/sim/wire"
)

// Network carries frames between this node and those that ListNeighbors returns, reliably and in order.
type Network interface {
	// Send must not wait for the receiver, and must not retain frame.
	Send(node int, frame []byte)
	// Receive waits for the next frame from node. The frame is valid until the next call.
	Receive(node int) ([]byte, error)
}

// maxRadix is one more than the count of frames that a node sends in one phase of an exchange.
const maxRadix = 8

// phase is one hop of an exchange. Node i sends a frame to node i + d*stride, modulo the node count, for each d from 1
// to frameCount.
type phase struct{ stride, frameCount int }

// planPhases returns the schedule of Bruck's all-to-all algorithm. A message's distance to its destination is written
// in base radix, and each phase covers one digit. So 8 nodes need one hop, and 200 nodes three hops of five frames.
func planPhases(nodeCount int) (phases []phase, radix int) {
	listPhases := func(radix int) (phases []phase) {
		for stride := 1; stride < nodeCount; stride *= radix {
			phases = append(phases, phase{stride, min(radix-1, (nodeCount-1)/stride)})
		}
		return phases
	}
	radix = 2
	for len(listPhases(radix)) > len(listPhases(maxRadix)) {
		radix++
	}
	return listPhases(radix), radix
}

// ListNeighbors returns, in ascending order, the nodes with which node index of nodeCount exchanges frames.
func ListNeighbors(index, nodeCount int) (neighbors []int) {
	phases, _ := planPhases(nodeCount)
	for _, hop := range phases {
		for digit := 1; digit <= hop.frameCount; digit++ {
			neighbors = append(neighbors, (index+digit*hop.stride)%nodeCount, (index-digit*hop.stride+nodeCount)%nodeCount)
		}
	}
	slices.Sort(neighbors)
	return slices.Compact(neighbors)
}

// The flags of a summary.
const (
	flagCorrection = 1 << iota
	flagCheckpoint
	flagNoPrediction
)

// summary is the header of a frame. An exchange gives every node the minimum step and the union of the flags.
type summary struct {
	minStep int
	flags   uint64
}

func (s *summary) merge(other summary) {
	s.minStep = min(s.minStep, other.minStep)
	s.flags |= other.flags
}

// packet holds the encoded corrections of one round from one shard to another.
type packet struct {
	// distance is the receiver's node index minus this node's, modulo the node count.
	distance int
	// start and end are offsets into exchange.packetData.
	start, end int
}

// exchange delivers the corrections of a round to the shards of other nodes. None is in transit afterwards, so the
// minimum step of the round's summaries is GVT.
type exchange struct {
	network          Network
	placement        []int
	index, nodeCount int
	phases           []phase
	radix            int
	// localShards and remoteShards divide the shard indexes.
	localShards, remoteShards []int

	// packets holds those that this node has yet to send or forward.
	packets    []packet
	packetData []byte
	frame      []byte
}

func newExchange(network Network, placement []int, index int) *exchange {
	e := &exchange{network: network, placement: placement, index: index, nodeCount: slices.Max(placement) + 1}
	e.phases, e.radix = planPhases(e.nodeCount)
	for shard, node := range placement {
		if node == index {
			e.localShards = append(e.localShards, shard)
		} else {
			e.remoteShards = append(e.remoteShards, shard)
		}
	}
	return e
}

// exchangeFrames sends what the local shards' outboxes hold for remote shards, and fills the remote shards' outboxes
// for the local shards. It returns the combined summary of all nodes.
func (e *exchange) exchangeFrames(combined summary, outboxes [][]batchList) (summary, error) {
	e.packetData = e.packetData[:0]
	for _, remote := range e.remoteShards {
		for _, local := range e.localShards {
			outboxes[remote][local] = outboxes[remote][local][:0]
			if list := outboxes[local][remote]; len(list) > 0 {
				start := len(e.packetData)
				e.packetData = wire.AppendWords(wire.AppendUint(wire.AppendUint(e.packetData, local), remote), list)
				e.addPacket(remote, start)
			}
		}
	}
	for _, hop := range e.phases {
		e.sendFrames(hop, combined)
		for digit := 1; digit <= hop.frameCount; digit++ {
			source := (e.index - digit*hop.stride + e.nodeCount) % e.nodeCount
			frame, err := e.network.Receive(source)
			if err != nil {
				return summary{}, err
			}
			if err := e.readFrame(frame, &combined, outboxes); err != nil {
				return summary{}, fmt.Errorf("frame of node %d: %w", source, err)
			}
		}
	}
	return combined, nil
}

// addPacket queues the end of packetData, from start on.
func (e *exchange) addPacket(receiver, start int) {
	distance := (e.placement[receiver] - e.index + e.nodeCount) % e.nodeCount
	e.packets = append(e.packets, packet{distance, start, len(e.packetData)})
}

func (e *exchange) sendFrames(hop phase, header summary) {
	getDigit := func(held packet) int { return held.distance / hop.stride % e.radix }
	for digit := 1; digit <= hop.frameCount; digit++ {
		e.frame = wire.AppendUint(wire.AppendUint(e.frame[:0], header.minStep), header.flags)
		for _, held := range e.packets {
			if getDigit(held) == digit {
				e.frame = append(e.frame, e.packetData[held.start:held.end]...)
			}
		}
		e.network.Send((e.index+digit*hop.stride)%e.nodeCount, e.frame)
	}
	e.packets = slices.DeleteFunc(e.packets, func(held packet) bool { return getDigit(held) != 0 })
}

func (e *exchange) readFrame(frame []byte, combined *summary, outboxes [][]batchList) error {
	reader := wire.NewReader(frame)
	combined.merge(summary{int(reader.ReadBounded(noStep)), reader.ReadUint()})
	for lastShard := int64(len(e.placement) - 1); reader.Len() > 0; {
		rest := frame[len(frame)-reader.Len():]
		sender, receiver := reader.ReadBounded(lastShard), int(reader.ReadBounded(lastShard))
		if e.placement[sender] == e.index {
			return fmt.Errorf("it has corrections from shard %d, which this node hosts", sender)
		}
		if e.placement[receiver] == e.index {
			outboxes[sender][receiver] = reader.ReadWords(outboxes[sender][receiver])
			continue
		}
		reader.ReadBytes()
		start := len(e.packetData)
		e.packetData = append(e.packetData, rest[:len(rest)-reader.Len()]...)
		e.addPacket(receiver, start)
	}
	return reader.Err()
}
