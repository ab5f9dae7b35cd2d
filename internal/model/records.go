package model

import (
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// A shard's sim.Output.Records is a sequence of records of recordSize bytes, each of which starts with a recordHeader.
// They have no padding, because their bytes are hashed. Further bytes follow a recordFailure and a recordSpan.
const recordSize = 32

// noSlot is the slot of an activity that concerns no single host.
const noSlot = -1

// These record kinds are not activities.
const (
	recordSpan     RecordKind = iota + 1 // the encoded span of each service follows it
	recordChecksum                       // the last record of a service
	recordFailure                        // its message follows it
	recordTick
	recordSlots // further hosts of the preceding activity
	recordRollout
)

type recordHeader struct {
	service int32
	at      tick
	kind    RecordKind
	reason  Reason
}

// activityRecord is an Activity. For RecordReload, ready and total hold Source and the tick of SourceTime.
type activityRecord struct {
	recordHeader
	hostCount, ready, total, utilization int32
	// slotBits covers the first 64 slots.
	slotBits uint64
}

// pendingActivity is an activity of the current tick. furtherSlotBits continues slotBits.
type pendingActivity struct {
	activityRecord
	furtherSlotBits []uint64
}

type tickRecord struct {
	recordHeader
	hostCount, readyCount int32
	demand, latency, cpu  vec.Float
	// These are shares of demand, in units of 1/probabilityUnit.
	errorRate, lateRate uint16
}

// valueRecord holds a checksum, the count of the bytes that follow it, or the bits of 64 slots from firstSlot on.
type valueRecord struct {
	recordHeader
	value, firstSlot uint64
	zero             uint64 //nolint:unused // Unlike padding, it has a defined value.
}

type rolloutRecord struct {
	recordHeader
	status, gateFailed, failedService, failedIncrease int32
	stagesStarted                                     int64
}

type anyRecord interface {
	activityRecord | valueRecord | rolloutRecord | tickRecord
}

var _ = [...][recordSize]byte{
	[unsafe.Sizeof(activityRecord{})]byte{},
	[unsafe.Sizeof(valueRecord{})]byte{}, [unsafe.Sizeof(rolloutRecord{})]byte{}, [unsafe.Sizeof(tickRecord{})]byte{},
}

func appendRecord[T anyRecord](records []byte, record *T) []byte {
	length := len(records)
	records = slices.Grow(records, recordSize)[:length+recordSize]
	*(*[recordSize]byte)(records[length:]) = *(*[recordSize]byte)(unsafe.Pointer(record))
	return records
}

func writeRecord[T anyRecord](s *shard, record *T) {
	if cap(s.output.Records)-len(s.output.Records) < recordSize {
		s.output.Records = slices.Grow(s.output.Records, len(s.output.Records)/2) // append adds only a quarter
	}
	s.output.Records = appendRecord(s.output.Records, record)
}

// reserveRecords grows the output to its likely final size at once. Appending would allocate five times as much.
func (s *shard) reserveRecords() {
	if s.now == 0 {
		s.output.Records = slices.Grow(s.output.Records, s.estimateRecordBytes())
	}
}

func (s *shard) estimateRecordBytes() int {
	const bytesPerSpan = 20 // with its activities
	return (s.serviceCount + 2) * int(s.tickCount/spanTicks+3) * bytesPerSpan
}

func readRecord[T anyRecord](data []byte) (record T) {
	*(*[recordSize]byte)(unsafe.Pointer(&record)) = [recordSize]byte(data)
	return record
}

func newActivity(kind RecordKind, reason Reason) (activity pendingActivity) {
	activity.kind, activity.reason = kind, reason
	return activity
}

// recordActivity adds one host to this tick's activity of a kind and reason, and returns that activity.
func (s *service) recordActivity(slot int, kind RecordKind, reason Reason) *pendingActivity {
	index := 0
	for index < len(s.activities) && (s.activities[index].kind != kind || s.activities[index].reason != reason) {
		index++
	}
	if index == len(s.activities) {
		s.activities = append(s.activities, newActivity(kind, reason))
	}
	s.countHost(slot, &s.activities[index])
	return &s.activities[index]
}

func (s *service) countHost(slot int, activity *pendingActivity) {
	activity.hostCount++
	s.touch()
	switch word := slot/64 - 1; {
	case word >= 0:
		activity.furtherSlotBits = append(activity.furtherSlotBits, make([]uint64, max(word+1-len(activity.furtherSlotBits), 0))...)
		activity.furtherSlotBits[word] |= 1 << (slot % 64)
	case slot != noSlot:
		activity.slotBits |= 1 << slot
	}
}

// addActivity records an activity unless countHost has added no host to it.
func (s *service) addActivity(activity pendingActivity) {
	if activity.hostCount > 0 {
		s.activities = append(s.activities, activity)
	}
}

func (s *service) flushActivities() {
	for index := range s.activities {
		activity := &s.activities[index]
		activity.service, activity.at = s.id, s.shard.now
		writeRecord(s.shard, &activity.activityRecord)
		for word, slotBits := range activity.furtherSlotBits {
			if slotBits != 0 {
				header := recordHeader{service: s.id, kind: recordSlots}
				writeRecord(s.shard, &valueRecord{recordHeader: header, value: slotBits, firstSlot: uint64(64 * (word + 1))})
			}
		}
	}
	s.activities = s.activities[:0]
}

func (s *service) recordTick() {
	b, lane := s.block, s.lane
	b.selectSample()
	demand := b.sample.Demand[lane].Div(vec.Float(s.hostCapacity))
	lateRate := b.LateShare[lane].Mul(vec.Float(1).Sub(b.ErrorRate[lane]).Max(0))
	writeRecord(s.shard, &tickRecord{
		recordHeader{service: s.id, at: s.shard.now, kind: recordTick}, s.countMachines(), s.counts[classReady],
		demand, b.Latency[lane], b.CPU[lane], uint16(b.ErrorRate[lane].Round(probabilityUnit)), uint16(lateRate.Round(probabilityUnit)),
	})
}

func (s *shard) recordRollout(now tick, r *rolloutState) {
	header := recordHeader{service: NoService, at: now, kind: recordRollout}
	record := rolloutRecord{recordHeader: header, status: int32(r.status), stagesStarted: int64(r.stagesStarted)}
	if r.gateFailed {
		record.gateFailed, record.failedService, record.failedIncrease = 1, r.worstService, int32(r.errorIncrease)
	}
	writeRecord(s, &record)
}

func (s *shard) recordFailure(service int32, err error) {
	header, text := recordHeader{service: service, at: s.now, kind: recordFailure}, err.Error()
	writeRecord(s, &valueRecord{recordHeader: header, value: uint64(len(text))})
	s.output.Records = append(s.output.Records, text...)
}
