package sim

import (
	"crypto/sha256"
	"encoding/binary"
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
