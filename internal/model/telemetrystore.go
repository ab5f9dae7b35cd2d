package model

import (
	"slices"
	"unsafe"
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
	parts := [][]byte{viewBytes(t.samples)}
	for _, weights := range t.weights {
		parts = append(parts, viewBytes(weights))
	}
	stored, owner := store(slices.Concat(parts...))
	if owner == nil {
		return t
	}
	t.owner = owner
	stored = relocateSlice(&t.samples, stored)
	for index := range t.weights {
		stored = relocateSlice(&t.weights[index], stored)
	}
	return t
}

// relocateSlice points values at their copy, with which stored starts, and returns the rest of stored.
func relocateSlice[T any](values *[]T, stored []byte) []byte {
	*values = unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(stored))), len(*values))
	return stored[len(viewBytes(*values)):]
}
