package phold

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const (
	// calendarLength is the least PHOLD time that the buckets cover. 2% of the delays are longer.
	calendarLength = 4
	maxBucketCount = 1 << 16
	wordsPerEvent  = 3
	// The generator is splitmix64, and a uniform draw has its highest drawBits.
	randomIncrement = 0x9e3779b97f4a7c15
	drawBits        = 53
)

type event struct {
	time uint64
	// lp is an index into shard.lps.
	lp uint32
	// previous is the index of the LP's previous event in shard.due, or 0.
	previous uint32
}

// successor is the event that an executed event schedules.
type successor struct {
	time        uint64
	delayDraw   float64
	destination uint32
}

type logicalProcess struct{ randomState, traceHash uint64 }

type shard struct {
	Parameters
	stepLength, endTime uint64
	firstLP, blockSize  uint32

	lps []logicalProcess
	// buckets is a calendar queue. It holds the pending events by step, modulo its length, which is a power of two.
	buckets [][]event

	// due holds the events of the current step from index 1 on, and lastDue the index in it of each LP's last one.
	due                  []event
	lastDue              []uint32
	successors, outgoing []successor
}

func newShard(parameters Parameters, stepLength, endTime uint64, index, shardCount int) *shard {
	blockSize := (parameters.LPCount + shardCount - 1) / shardCount
	lpCount := max(min(blockSize, parameters.LPCount-index*blockSize), 0)
	bucketCount := 4
	for bucketCount < min(maxBucketCount, 4*lpCount) && float64(bucketCount-1)*parameters.Lookahead < calendarLength {
		bucketCount *= 2
	}
	s := &shard{
		Parameters: parameters, stepLength: stepLength, endTime: endTime, firstLP: uint32(index * blockSize), blockSize: uint32(blockSize),
		lps: make([]logicalProcess, lpCount), buckets: make([][]event, bucketCount),
		due: make([]event, 1), lastDue: make([]uint32, lpCount),
	}
	for offset := range s.lps {
		s.lps[offset].randomState = uint64(s.firstLP) + uint64(offset)
	}
	return s
}

func (s *shard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	for index := 0; step == 0 && index < len(s.lps); index++ {
		s.lps[index].randomState += randomIncrement
		s.scheduleEvent(computeDelay(s.Lookahead, drawUniform(s.lps[index].randomState)), uint32(index))
	}
	for _, words := range inputs {
		for ; len(words) >= wordsPerEvent; words = words[wordsPerEvent:] {
			s.scheduleEvent(uint64(words[0])|uint64(words[1])<<32, words[2]-s.firstLP)
		}
	}
	s.drawSuccessors(s.collectDueEvents(step))
	addDelays(s.successors, s.Lookahead)
	s.routeSuccessors(output.Batches)
	output.EventCount += int64(len(s.successors))
	if uint64(step+1)*s.stepLength > s.endTime {
		for _, lp := range s.lps {
			output.Records = binary.LittleEndian.AppendUint64(output.Records, lp.traceHash)
		}
	}
	return nil
}

func drawUniform(state uint64) float64 {
	return float64(int64(sim.Mix64(state)>>(64-drawBits))) / (1 << drawBits)
}

// drawSuccessors executes events. Whether a successor is remote is unpredictable, so that selects by a mask and not by a
// branch.
func (s *shard) drawSuccessors(events []event) {
	successors := slices.Grow(s.successors[:0], len(events))[:len(events)]
	remoteLimit := int64(math.Ceil(s.RemoteProbability * (1 << drawBits)))
	for index, due := range events {
		lp := &s.lps[due.lp]
		state := lp.randomState + randomIncrement
		remoteMask := uint64((int64(sim.Mix64(state)>>(64-drawBits)) - remoteLimit) >> 63)
		remote := uint32(int64(drawUniform(state+randomIncrement) * float64(s.LPCount)))
		state += randomIncrement + randomIncrement&remoteMask
		*lp = logicalProcess{state, sim.Mix64(lp.traceHash + due.time)}
		next := &successors[index]
		next.time, next.delayDraw = due.time, drawUniform(state)
		next.destination = remote&uint32(remoteMask) | (s.firstLP+due.lp)&^uint32(remoteMask)
	}
	s.successors = successors
}

// routeSuccessors first separates the local successors from the others, again without a branch.
func (s *shard) routeSuccessors(batches []sim.Batch) {
	local, outgoing := s.successors, slices.Grow(s.outgoing[:0], len(s.successors))[:len(s.successors)]
	localCount := 0
	for index, next := range local {
		local[localCount], outgoing[index-localCount] = next, next
		localCount += int((uint64(next.destination-s.firstLP) - uint64(s.blockSize)) >> 63)
	}
	for _, next := range local[:localCount] {
		s.scheduleEvent(next.time, next.destination-s.firstLP)
	}
	for _, next := range outgoing[:len(local)-localCount] {
		batch := &batches[next.destination/s.blockSize]
		*batch = append(*batch, uint32(next.time), uint32(next.time>>32), next.destination)
	}
	s.outgoing = outgoing
}

func (s *shard) scheduleEvent(time uint64, lp uint32) {
	if time < s.endTime {
		bucket := &s.buckets[int(time/s.stepLength)&(len(s.buckets)-1)]
		*bucket = append(*bucket, event{time: time, lp: lp})
	}
}

// collectDueEvents removes the events of step from the calendar. Only the order within an LP matters, so it sorts the
// times along each LP's chain of events, which rarely has more than one.
func (s *shard) collectDueEvents(step int) []event {
	bucket := &s.buckets[step&(len(s.buckets)-1)]
	due, later, stepEnd := s.due[:1], (*bucket)[:0], uint64(step+1)*s.stepLength
	for _, pending := range *bucket {
		if pending.time >= stepEnd {
			later = append(later, pending)
			continue
		}
		index, previous := uint32(len(due)), s.lastDue[pending.lp]
		s.lastDue[pending.lp], due = index, append(due, event{pending.time, pending.lp, previous})
		for ; due[previous].time > pending.time; previous = due[previous].previous {
			due[index].time, due[previous].time = due[previous].time, pending.time
			index = previous
		}
	}
	s.due, *bucket = due, later
	for _, collected := range due[1:] {
		s.lastDue[collected.lp] = 0
	}
	return due[1:]
}

func (s *shard) Save(buffer []byte) []byte {
	buffer = wire.AppendBytes(buffer, wire.ViewBytes(s.lps))
	for _, bucket := range s.buckets {
		buffer = wire.AppendBytes(buffer, wire.ViewBytes(bucket))
	}
	return buffer
}

func (s *shard) Restore(state []byte) error {
	reader := wire.NewReader(state)
	copy(wire.ViewBytes(s.lps), reader.ReadBytes())
	for index, bucket := range s.buckets {
		data := reader.ReadBytes()
		eventCount := len(data) / int(unsafe.Sizeof(event{}))
		s.buckets[index] = slices.Grow(bucket[:0], eventCount)[:eventCount]
		copy(wire.ViewBytes(s.buckets[index]), data)
	}
	return reader.Finish()
}
