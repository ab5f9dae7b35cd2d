package timewarp

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	wordBytes        = 4
	sliceHeaderBytes = 24
)

// boundary holds the batches that cross one shard's boundary to be read in one step, by the other shard's index.
// A sender's sent batch equals its receiver's received batch once the corrections in transit have arrived.
type boundary struct{ received, sent []sim.Batch }

// savedState is a shard and its sim.Output before a step.
type savedState struct {
	step         int
	data         []byte
	recordLength int
	eventCount   int64
}

// history holds what one shard needs to roll back. It reuses the memory of what it discards.
type history struct {
	shardCount int
	// prediction supplies the initial batches of each boundary, and log receives the final ones. Both may be nil.
	prediction sim.Prediction
	log        *BoundaryLog

	// boundaries covers consecutive steps from firstStep.
	firstStep      int
	boundaries     []boundary
	freeBoundaries []boundary
	// states is ordered by step.
	states     []savedState
	freeStates [][]byte
	// sizeBytes covers boundaries and states.
	sizeBytes int
}

// getBoundary returns the boundary of a step from firstStep on.
func (h *history) getBoundary(step int) boundary {
	for step >= h.firstStep+len(h.boundaries) {
		h.appendBoundary()
	}
	return h.boundaries[step-h.firstStep]
}

func (h *history) appendBoundary() {
	added := popLast(&h.freeBoundaries)
	if added.received == nil {
		added = boundary{make([]sim.Batch, h.shardCount), make([]sim.Batch, h.shardCount)}
	}
	for index := range added.received {
		added.received[index], added.sent[index] = added.received[index][:0], added.sent[index][:0]
	}
	if h.prediction != nil {
		h.prediction.Predict(h.firstStep+len(h.boundaries), added.received, added.sent)
	}
	h.boundaries = append(h.boundaries, added)
	h.sizeBytes += added.measureSize()
}

// popLast removes and returns the last element of a stack, or the zero value.
func popLast[T any](stack *[]T) (last T) {
	if count := len(*stack); count > 0 {
		last, *stack = (*stack)[count-1], (*stack)[:count-1]
	}
	return last
}

// findState returns the index of the last state at or before step, or -1.
func (h *history) findState(step int) int {
	index := len(h.states) - 1
	for index >= 0 && h.states[index].step > step {
		index--
	}
	return index
}

// hasStateAfter reports whether a state was saved after step.
func (h *history) hasStateAfter(step int) bool { return h.findState(step) < len(h.states)-1 }

func (h *history) discardStates(first, end int) {
	for _, state := range h.states[first:end] {
		h.freeStates = append(h.freeStates, state.data[:0])
		h.sizeBytes -= len(state.data)
	}
	h.states = slices.Delete(h.states, first, end)
}

// discardBoundaries moves the boundaries before endStep, which must be final, to the log.
func (h *history) discardBoundaries(endStep int) {
	count := endStep - h.firstStep
	for _, final := range h.boundaries[:count] {
		if h.log != nil && !h.log.appendBoundary(final) {
			h.log = nil
		}
		h.freeBoundaries = append(h.freeBoundaries, final)
		h.sizeBytes -= final.measureSize()
	}
	h.firstStep, h.boundaries = endStep, slices.Delete(h.boundaries, 0, count)
}

func (b boundary) measureSize() (byteCount int) {
	for index := range b.received {
		byteCount += 2*sliceHeaderBytes + wordBytes*(len(b.received[index])+len(b.sent[index]))
	}
	return byteCount
}
