package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Counters is the engine's accounting for one LP. It is saved and restored with the LP's state.
type Counters struct {
	// Hash is the sum of the hashes of all steps.
	Hash       Hash
	EventCount int64
	// SpanEnd is the end of the span of the latest step, and SpanEventCount that span's event count.
	SpanEnd        Time
	SpanEventCount int64
}

// Process is an LP together with the data that every engine keeps for it. Models do not use it.
type Process struct {
	LP LP
	// WakeTime caches LP.WakeTime. It is Never after a failure.
	WakeTime Time
	Failure  *Failure
	Counters Counters
	Records  RecordLog
	ID       LPID
}

// NewProcess returns LP id of model in its initial state.
func NewProcess(model *Model, id LPID) Process {
	lp := model.NewLP(id)
	return Process{LP: lp, ID: id, WakeTime: max(lp.WakeTime(), 0)}
}

// BuildResult returns the outcome of a process that has reached the end time. It uses *scratch as
// a reusable buffer. The state of a failed LP is undefined and a panic's text may vary, so a
// failure enters the digest by time and cause only.
func (p *Process) BuildResult(scratch *[]byte) LPResult {
	buffer := binary.LittleEndian.AppendUint64((*scratch)[:0], p.Counters.Hash.Left)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.Counters.Hash.Right)
	if p.Failure != nil {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(p.Failure.Cause)), uint64(p.Failure.Time))
	} else {
		buffer = p.LP.AppendState(append(buffer, 0))
	}
	*scratch = buffer
	return LPResult{
		ID: p.ID, Digest: sha256.Sum256(buffer), Records: p.Records, EventCount: p.Counters.EventCount, Failure: p.Failure,
	}
}

// SnapshotHeaderSize is the length of the counters and the record offset that precede the LP's
// state in a snapshot.
const SnapshotHeaderSize = 48

// AppendSnapshot appends the counters, the length of Records and the LP's state.
func (p *Process) AppendSnapshot(buffer []byte) []byte {
	buffer = slices.Grow(buffer, SnapshotHeaderSize)[:len(buffer)+SnapshotHeaderSize]
	header := (*[SnapshotHeaderSize]byte)(buffer[len(buffer)-SnapshotHeaderSize:])
	binary.LittleEndian.PutUint64(header[0:], p.Counters.Hash.Left)
	binary.LittleEndian.PutUint64(header[8:], p.Counters.Hash.Right)
	binary.LittleEndian.PutUint64(header[16:], uint64(p.Counters.EventCount))
	binary.LittleEndian.PutUint64(header[24:], uint64(p.Counters.SpanEnd))
	binary.LittleEndian.PutUint64(header[32:], uint64(p.Counters.SpanEventCount))
	binary.LittleEndian.PutUint64(header[40:], uint64(len(p.Records)))
	if p.Failure != nil {
		return buffer
	}
	return p.LP.AppendState(buffer)
}

// RestoreSnapshot reverts the process to a snapshot that was taken before its step at stepTime.
// It truncates Records and clears a failure at or after stepTime.
func (p *Process) RestoreSnapshot(snapshot []byte, stepTime Time) error {
	readWord := func(index int) uint64 { return binary.LittleEndian.Uint64(snapshot[8*index:]) }
	if len(snapshot) < SnapshotHeaderSize || readWord(5) > uint64(len(p.Records)) {
		return fmt.Errorf("snapshot of LP %d has an invalid header (%d bytes)", p.ID, len(snapshot))
	}
	p.Counters = Counters{
		Hash: Hash{readWord(0), readWord(1)}, EventCount: int64(readWord(2)),
		SpanEnd: Time(readWord(3)), SpanEventCount: int64(readWord(4)),
	}
	p.Records = p.Records[:readWord(5)]
	if p.Failure != nil && p.Failure.Time < stepTime {
		p.WakeTime = Never
		return nil
	}
	p.Failure = nil
	return p.RestoreState(snapshot[SnapshotHeaderSize:])
}

// RestoreState restores the LP's state and updates WakeTime.
func (p *Process) RestoreState(state []byte) error {
	if err := p.LP.RestoreState(state); err != nil {
		return fmt.Errorf("restore state of LP %d: %w", p.ID, err)
	}
	p.WakeTime = max(p.LP.WakeTime(), 0)
	return nil
}
