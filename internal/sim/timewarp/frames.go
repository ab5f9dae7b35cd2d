package timewarp

import (
	"bytes"
	"fmt"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// A frame starts with its source partition, its sequence number between that pair of partitions,
// and its type. An event frame continues with the sender's GVT epoch and the messages.
type frameType uint8

const (
	frameEvents frameType = iota + 1
	frameReport
	frameResult
)

// maxReorderDistance bounds the frames that are buffered per peer until their predecessors arrive.
const maxReorderDistance = 1 << 16

// minWorkPerFrame trades the cost of sending frames against the rollbacks that late events cause.
const minWorkPerFrame = 64

// peer is the state of the channels to and from another partition.
type peer struct {
	outgoing                      []byte
	sendSequence, receiveSequence uint64
	// earlyFrames holds frames that overtook their predecessors, by sequence number.
	earlyFrames map[uint64][]byte
}

func (p *Partition) appendFrameHeader(buffer []byte, destination *peer, kind frameType) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, p.index), destination.sendSequence)
	destination.sendSequence++
	return wire.AppendUint(buffer, kind)
}

// appendMessage adds an encoded message to the outgoing event frames of partitions.
func (p *Partition) appendMessage(partitions []int32, message []byte, receiveTime sim.Time) {
	p.gvt.sentMinimum = min(p.gvt.sentMinimum, receiveTime)
	for _, index := range partitions {
		destination := &p.peers[index]
		if len(destination.outgoing) == 0 {
			destination.outgoing = wire.AppendUint(p.appendFrameHeader(destination.outgoing, destination, frameEvents), p.gvt.epoch)
			p.dirtyPeers = append(p.dirtyPeers, index)
		}
		destination.outgoing = append(destination.outgoing, message...)
	}
}

// isFlushDue reports whether a busy partition has done enough work to amortize its outgoing frames.
func (p *Partition) isFlushDue() bool {
	return p.countWork()-p.workAtFlush >= min(minWorkPerFrame*int64(len(p.dirtyPeers)), maxReportWork)
}

// flushEventFrames sends all outgoing event frames.
func (p *Partition) flushEventFrames() error {
	for _, index := range p.dirtyPeers {
		destination := &p.peers[index]
		p.gvt.report.frameCounts[index]++
		p.gvt.sentBytes[p.gvt.epoch%trackedEpochs] += int64(len(destination.outgoing))
		if err := p.sendFrame(int(index), destination.outgoing); err != nil {
			return err
		}
		destination.outgoing = destination.outgoing[:0]
	}
	p.dirtyPeers, p.workAtFlush = p.dirtyPeers[:0], p.countWork()
	return nil
}

func (p *Partition) sendFrame(destination int, frame []byte) error {
	if err := p.send(destination, frame); err != nil {
		return fmt.Errorf("send frame from partition %d to %d: %w", p.index, destination, err)
	}
	return nil
}

// Receive applies a frame from another partition, in the order in which that partition sent its
// frames; it ignores duplicates. It does not retain frame. After an error the partition is unusable.
func (p *Partition) Receive(frame []byte) error {
	for {
		reader := wire.NewReader(frame)
		index := int(reader.ReadBounded(int64(len(p.peers) - 1)))
		source, sequence := &p.peers[index], reader.ReadUint()
		switch {
		case reader.Err() != nil || index == p.index || sequence > source.receiveSequence+maxReorderDistance:
			return fmt.Errorf("partition %d: frame header with source %d and sequence %d: %w", p.index, index, sequence, wire.ErrMalformed)
		case sequence < source.receiveSequence:
			return nil
		case sequence > source.receiveSequence:
			if source.earlyFrames == nil {
				source.earlyFrames = map[uint64][]byte{}
			}
			source.earlyFrames[sequence] = bytes.Clone(frame)
			return nil
		}
		if err := p.applyFrame(index, &reader); err != nil {
			return fmt.Errorf("partition %d: frame %d from partition %d: %w", p.index, sequence, index, err)
		}
		source.receiveSequence++
		if frame = source.earlyFrames[source.receiveSequence]; frame == nil {
			return nil
		}
		delete(source.earlyFrames, source.receiveSequence)
	}
}

func (p *Partition) applyFrame(source int, reader *wire.Reader) error {
	switch kind := frameType(reader.ReadBounded(int64(frameResult))); {
	case kind == frameEvents:
		p.gvt.missingFrames[reader.ReadUint()%trackedEpochs]--
		return p.receiveMessages(reader)
	case kind == frameReport && source > 0 && getParent(source) == p.index:
		return p.receiveReport(reader)
	case kind == frameResult && p.index > 0 && getParent(p.index) == source:
		return p.receiveResult(reader)
	default:
		return fmt.Errorf("unexpected frame type %d", kind)
	}
}
