package phold

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const (
	// calendarLength is the least PHOLD time that the buckets cover. 8% of the delays are longer.
	calendarLength = 2.5
	maxBucketCount = 1 << 16
	wordsPerEvent  = 3
)

type event struct {
	time uint64
	// lp is an index into shard.lps.
	lp uint32
	// previous is the index of the LP's previous event in shard.due, or -1.
	previous int32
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

	// due holds the events of the current step, and lastDue the index in it of each LP's last one, if the LP has any.
	due        []event
	lastDue    []int32
	successors []successor
}

func newShard(parameters Parameters, stepLength, endTime uint64, index, shardCount int) *shard {
	blockSize := (parameters.LPCount + shardCount - 1) / shardCount
	lpCount := max(min(blockSize, parameters.LPCount-index*blockSize), 0)
	bucketCount := 4
	for bucketCount < maxBucketCount && float64(bucketCount-1)*parameters.Lookahead < calendarLength {
		bucketCount *= 2
	}
	s := &shard{
		Parameters: parameters, stepLength: stepLength, endTime: endTime, firstLP: uint32(index * blockSize), blockSize: uint32(blockSize),
		lps: make([]logicalProcess, lpCount), lastDue: make([]int32, lpCount), buckets: make([][]event, bucketCount),
	}
	for offset := range s.lps {
		s.lps[offset].randomState = uint64(s.firstLP) + uint64(offset)
	}
	return s
}

func (s *shard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	if step == 0 {
		for index := range s.lps {
			s.scheduleEvent(s.computeDelay(s.lps[index].drawUniform()), uint32(index))
		}
	}
	for _, words := range inputs {
		for ; len(words) >= wordsPerEvent; words = words[wordsPerEvent:] {
			s.scheduleEvent(uint64(words[0])|uint64(words[1])<<32, words[2]-s.firstLP)
		}
	}
	s.collectDueEvents(step)
	for _, next := range s.drawSuccessors() {
		if next.destination-s.firstLP < s.blockSize {
			s.scheduleEvent(next.time, next.destination-s.firstLP)
		} else {
			batch := &output.Batches[next.destination/s.blockSize]
			*batch = append(*batch, uint32(next.time), uint32(next.time>>32), next.destination)
		}
	}
	output.EventCount += int64(len(s.due))
	if uint64(step+1)*s.stepLength > s.endTime {
		for _, lp := range s.lps {
			output.Records = binary.LittleEndian.AppendUint64(output.Records, lp.traceHash)
		}
	}
	return nil
}

// drawSuccessors executes the due events. The logarithms have a loop of their own, where no branch keeps them from
// overlapping.
func (s *shard) drawSuccessors() []successor {
	s.successors = slices.Grow(s.successors[:0], len(s.due))[:len(s.due)]
	for index, due := range s.due {
		lp, destination := &s.lps[due.lp], s.firstLP+due.lp
		lp.traceHash = sim.Mix64(lp.traceHash + due.time)
		if lp.drawUniform() < s.RemoteProbability {
			destination = uint32(lp.drawUniform() * float64(s.LPCount))
		}
		s.successors[index] = successor{due.time, lp.drawUniform(), destination}
	}
	for index := range s.successors {
		s.successors[index].time += s.computeDelay(s.successors[index].delayDraw)
	}
	return s.successors
}

func (s *shard) scheduleEvent(time uint64, lp uint32) {
	if time < s.endTime {
		bucket := &s.buckets[int(time/s.stepLength)&(len(s.buckets)-1)]
		*bucket = append(*bucket, event{time: time, lp: lp})
	}
}

// collectDueEvents moves the events of step to due. Only the order within an LP matters, so it sorts the times along
// each LP's chain of events, which rarely has more than one.
func (s *shard) collectDueEvents(step int) {
	bucket := &s.buckets[step&(len(s.buckets)-1)]
	due, later, stepEnd := s.due[:0], (*bucket)[:0], uint64(step+1)*s.stepLength
	for _, pending := range *bucket {
		if pending.time >= stepEnd {
			later = append(later, pending)
			continue
		}
		index := int32(len(due))
		pending.previous, s.lastDue[pending.lp] = s.lastDue[pending.lp], index
		if pending.previous >= index || due[pending.previous].lp != pending.lp {
			pending.previous = -1
		}
		due = append(due, pending)
		for previous := pending.previous; previous >= 0 && due[previous].time > pending.time; previous = due[previous].previous {
			due[index].time, due[previous].time = due[previous].time, pending.time
			index = previous
		}
	}
	s.due, *bucket = due, later
}

// drawUniform returns the next splitmix64 output, scaled to [0, 1).
func (p *logicalProcess) drawUniform() float64 {
	p.randomState += 0x9e3779b97f4a7c15
	return float64(int64(sim.Mix64(p.randomState)>>11)) * 0x1p-53
}

func (s *shard) computeDelay(draw float64) uint64 {
	return uint64(int64((s.Lookahead - math.Log(1-draw)) * timeScale))
}

func (s *shard) Save(buffer []byte) []byte {
	for _, lp := range s.lps {
		buffer = wire.AppendUint(wire.AppendUint(buffer, lp.randomState), lp.traceHash)
	}
	for _, bucket := range s.buckets {
		for _, pending := range bucket {
			buffer = wire.AppendUint(wire.AppendUint(buffer, pending.time), pending.lp)
		}
	}
	return buffer
}

func (s *shard) Restore(state []byte) error {
	reader := wire.NewReader(state)
	for index := range s.lps {
		s.lps[index] = logicalProcess{reader.ReadUint(), reader.ReadUint()}
	}
	for index, bucket := range s.buckets {
		s.buckets[index] = bucket[:0]
	}
	for reader.Len() > 0 {
		s.scheduleEvent(reader.ReadUint(), uint32(reader.ReadUint()))
	}
	return reader.Finish()
}
