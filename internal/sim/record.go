package sim

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/kobaltline/twin/internal/sim/wire"
)

// MaxRecordValues is the maximum count of values in one record.
const MaxRecordValues = 12

// Record is an output of an LP. Values that the LP did not supply are zero.
type Record struct {
	Time Time
	Kind Kind
	// Traced is true for Context.Trace and false for Context.Output.
	Traced     bool
	ValueCount uint8
	Values     [MaxRecordValues]int64
}

// RecordLog holds the records of one LP in emission order, as varints. Every record is
// self-contained, so logs can be truncated and concatenated at record boundaries.
type RecordLog []byte

// Layout of a record's header varint: kind, traced flag, value count.
const (
	recordCountMask  = 1<<4 - 1
	recordTracedFlag = 1 << 4
	recordKindShift  = 5
)

func (l RecordLog) appendRecord(now Time, kind Kind, traced bool, values []int64) RecordLog {
	if len(values) > MaxRecordValues {
		panic(fmt.Sprintf("record kind %d has %d values: the maximum is %d", kind, len(values), MaxRecordValues))
	}
	header := uint64(kind)<<recordKindShift | uint64(len(values))
	if traced {
		header |= recordTracedFlag
	}
	l = binary.AppendUvarint(l, header)
	l = binary.AppendUvarint(l, uint64(now))
	for _, value := range values {
		l = binary.AppendVarint(l, value)
	}
	return l
}

// All iterates over the records without allocating. It stops at the first malformed record.
func (l RecordLog) All() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		reader := wire.NewReader(l)
		for reader.Len() > 0 {
			header := reader.ReadUint()
			record := Record{
				Time:       Time(reader.ReadUint()),
				Kind:       Kind(header >> recordKindShift),
				Traced:     header&recordTracedFlag != 0,
				ValueCount: uint8(min(header&recordCountMask, MaxRecordValues)),
			}
			for index := range record.ValueCount {
				record.Values[index] = reader.ReadInt()
			}
			if reader.Err() != nil || !yield(record) {
				return
			}
		}
	}
}
