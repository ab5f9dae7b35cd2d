package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// TelemetryStore copies data out of the heap. The copy is read-only, aligned to 64 bytes, and valid while owner is
// reachable. If owner is nil, the data stays in the heap.
type TelemetryStore func(data []byte) (stored []byte, owner any)

// SetTelemetryStore makes the receiver, and all that is derived from it, keep the blocks' telemetry in store. That is
// most of its memory. It must be called before the first run.
func (p *Prepared) SetTelemetryStore(store TelemetryStore) { *p.telemetryStore = store }

// moveTo moves the telemetry to store, which may be nil, and returns the receiver.
func (t *blockTelemetry) moveTo(store TelemetryStore) *blockTelemetry {
	if store == nil {
		return t
	}
	if stored, owner := store(viewBytes(t.columns)); owner != nil {
		t.owner, t.columns = owner, unsafe.Slice((*vec.ShortColumn)(unsafe.Pointer(unsafe.SliceData(stored))), len(t.columns))
	}
	return t
}
