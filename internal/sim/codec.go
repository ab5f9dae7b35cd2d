package sim

import (
	"encoding/binary"
	"math"

	"github.com/kobaltline/twin/internal/sim/wire"
)

// AppendEvent appends the varint encoding of event.
func AppendEvent(buffer []byte, event *Event) []byte {
	buffer = wire.AppendUint(buffer, event.Sender)
	buffer = wire.AppendUint(buffer, event.SendTime)
	buffer = wire.AppendUint(buffer, event.ReceiveTime-event.SendTime)
	buffer = binary.AppendVarint(buffer, int64(event.Target))
	buffer = wire.AppendUint(buffer, uint64(event.Index)<<16|uint64(event.Kind))
	for _, value := range &event.Payload {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

// ReadEvent decodes the output of AppendEvent into event. The caller validates the target.
func ReadEvent(reader *wire.Reader, event *Event) {
	event.Sender = LPID(reader.ReadBounded(math.MaxInt32))
	event.SendTime = ReadTime(reader)
	event.ReceiveTime = event.SendTime.Add(ReadTime(reader))
	event.Target = Target(reader.ReadInt())
	indexAndKind := reader.ReadUint()
	event.Index, event.Kind = uint32(indexAndKind>>16), Kind(indexAndKind)
	for index := range event.Payload {
		event.Payload[index] = reader.ReadInt()
	}
}

// ReadTime decodes a non-negative time written by wire.AppendUint.
func ReadTime(reader *wire.Reader) Time { return Time(reader.ReadBounded(int64(Never))) }

// AppendFailure appends the encoding of failure, which may be nil.
func AppendFailure(buffer []byte, failure *Failure) []byte {
	if failure == nil {
		return append(buffer, 0)
	}
	buffer = wire.AppendUint(buffer, failure.Cause)
	buffer = wire.AppendUint(buffer, failure.Time)
	return wire.AppendBytes(buffer, []byte(failure.Message))
}

// ReadFailure decodes the output of AppendFailure for LP id.
func ReadFailure(reader *wire.Reader, id LPID) *Failure {
	cause := FailureCause(reader.ReadBounded(int64(FailureEventBudget)))
	if cause == 0 {
		return nil
	}
	return &Failure{LP: id, Cause: cause, Time: ReadTime(reader), Message: string(reader.ReadBytes())}
}

// AppendLPResult appends the encoding of result.
func AppendLPResult(buffer []byte, result *LPResult) []byte {
	buffer = wire.AppendUint(buffer, result.ID)
	buffer = wire.AppendBytes(buffer, result.Digest[:])
	buffer = wire.AppendBytes(buffer, result.Records)
	buffer = wire.AppendUint(buffer, result.EventCount)
	return AppendFailure(buffer, result.Failure)
}

// ReadLPResult decodes the output of AppendLPResult. The records alias the reader's input.
func ReadLPResult(reader *wire.Reader) LPResult {
	result := LPResult{ID: LPID(reader.ReadBounded(math.MaxInt32))}
	if digest := reader.ReadBytes(); len(digest) == len(result.Digest) {
		result.Digest = Digest(digest)
	} else {
		reader.Fail()
	}
	result.Records = reader.ReadBytes()
	result.EventCount = reader.ReadBounded(math.MaxInt64)
	result.Failure = ReadFailure(reader, result.ID)
	return result
}

func (s *Stats) listFields() []*int64 {
	return []*int64{
		&s.EventsCommitted, &s.EventsExecuted, &s.EventsCoasted, &s.EventsReused, &s.Rollbacks, &s.AntiMessages,
		&s.LazyHits, &s.StatesSaved, &s.RemoteEvents, &s.GVTRounds, &s.MaxGVTStallNanoseconds, &s.PeakHistoryBytes,
	}
}

// AppendStats appends the encoding of stats.
func AppendStats(buffer []byte, stats Stats) []byte {
	for _, field := range stats.listFields() {
		buffer = binary.AppendVarint(buffer, *field)
	}
	return buffer
}

// ReadStats decodes the output of AppendStats.
func ReadStats(reader *wire.Reader) Stats {
	var stats Stats
	for _, field := range stats.listFields() {
		*field = reader.ReadInt()
	}
	return stats
}
