package timewarp

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/sim"
)

// noStep is later than every step.
const noStep = math.MaxInt32

// process executes one shard optimistically.
//
// A sender and its receiver start from the same prediction of every batch. The sender transmits a batch, as a
// correction, only if it differs from what the receiver holds, also when it repeats a step after a rollback. That is
// lazy cancellation, with the anti-message and its replacement in one message.
type process struct {
	index     int
	stepCount int
	shard     sim.Shard
	output    sim.Output
	history   history
	throttle  throttle
	// stateBytes is the size of the last saved state.
	stateBytes int

	// now is the next step. If failure is set, that step has failed and left the shard's state undefined.
	now     int
	failure error
	// The steps before gvt are committed on all shards, and the inputs of step gvt are final.
	gvt int

	// These hold the shard's part of a checkpoint until the round ends.
	checkpointPart       []byte
	checkpointEventCount int64

	stats    Stats
	busyTime time.Duration
}

// receiveCorrections applies the corrections of the round that ended with agreed, and rolls back to the first step whose
// inputs changed. outboxes is indexed by sender and receiver, and its keys are steps.
func (p *process) receiveCorrections(agreed summary, outboxes [][]batchList) error {
	gvt, firstCorrected := agreed.minStep, noStep
	for sender, outbox := range outboxes {
		for step, batch := range outbox[p.index].all() {
			if step < gvt || step >= p.stepCount {
				return fmt.Errorf("shard %d corrected step %d: expected %d to %d", sender, step, gvt, p.stepCount-1)
			}
			received := p.history.getBoundary(step).received
			p.history.sizeBytes += wordBytes * (len(batch) - len(received[sender]))
			received[sender] = append(received[sender][:0], batch...)
			firstCorrected = min(firstCorrected, step)
		}
	}
	p.throttle.recordRound(gvt-p.gvt, agreed.flags&flagCorrection != 0)
	p.throttle.extendHorizon(gvt)
	p.gvt = gvt
	return p.rollBack(firstCorrected)
}

// rollBack undoes step and all later ones. It restores a saved state, and coasts forward from there.
func (p *process) rollBack(step int) error {
	if step > p.now || step == p.now && p.failure == nil {
		return nil
	}
	index := p.history.findState(step)
	p.history.discardStates(index+1, len(p.history.states))
	state := p.history.states[index]
	if err := p.shard.Restore(state.data); err != nil {
		return fmt.Errorf("restore shard %d at step %d: %w", p.index, state.step, err)
	}
	p.stats.Rollbacks++
	p.throttle.recordWaste(p.now - state.step)
	p.output.Records, p.output.EventCount = p.output.Records[:state.recordLength], state.eventCount
	p.now, p.failure = state.step, nil
	for p.now < step {
		if err := p.executeStep(); err != nil {
			return err
		}
		if !slices.EqualFunc(p.output.Batches, p.history.getBoundary(p.now).sent, slices.Equal) {
			return fmt.Errorf("shard %d sent other batches when it repeated step %d: Step is not deterministic, or Save omits state",
				p.index, p.now-1)
		}
	}
	return nil
}

// executeStep executes step now, and delivers the shard's batch to itself. The other batches stay in output.
func (p *process) executeStep() error {
	previousEventCount := p.output.EventCount
	err := sim.ExecuteStep(p.shard, p.now, p.history.getBoundary(p.now).received, &p.output)
	p.stats.EventsExecuted += p.output.EventCount - previousEventCount
	if err != nil {
		return err
	}
	p.now++
	received := p.history.getBoundary(p.now).received
	p.history.sizeBytes += wordBytes * (len(p.output.Batches[p.index]) - len(received[p.index]))
	received[p.index], p.output.Batches[p.index] = p.output.Batches[p.index], received[p.index][:0]
	return nil
}

// advance executes the steps before endStep that the limits allow, and fills outbox with their corrections. The summary has the
// first step that the shard has not executed, or whose inputs it has corrected.
func (p *process) advance(outbox []batchList, endStep int) (summary, error) {
	for receiver, list := range outbox {
		if len(list) > 0 { // An unconditional write would take the cache line from the threads that read it.
			outbox[receiver] = list[:0]
		}
	}
	p.collectFossils()
	own := summary{minStep: noStep}
	limit := min(p.throttle.computeLimit(p.gvt), endStep)
	for inputWordCount := 0; p.now < limit && p.failure == nil; {
		for _, batch := range p.history.getBoundary(p.now).received {
			inputWordCount += len(batch)
		}
		if p.now > p.gvt && (p.isHistoryFull() || p.throttle.MaxRoundWords > 0 && inputWordCount > p.throttle.MaxRoundWords) {
			break
		}
		if p.now > p.gvt && p.isSaveDue() {
			p.saveState()
		}
		p.failure = p.executeStep()
		if p.failure == nil && p.now < p.stepCount && p.sendCorrections(outbox) {
			own.merge(summary{p.now, flagCorrection})
		}
	}
	if p.failure != nil && p.now == p.gvt {
		return own, p.failure
	}
	own.merge(summary{minStep: p.now})
	return own, nil
}

// isHistoryFull reports whether the history exceeds its limit, and records its peak.
func (p *process) isHistoryFull() bool {
	size := p.history.sizeBytes
	p.stats.PeakHistoryBytes = max(p.stats.PeakHistoryBytes, int64(size))
	return size > p.throttle.MaxHistoryBytes
}

// sendCorrections sends the last step's batches that differ from what their receivers hold, and reports whether any did.
func (p *process) sendCorrections(outbox []batchList) (hasCorrected bool) {
	sent := p.history.getBoundary(p.now).sent
	for receiver, batch := range p.output.Batches {
		if slices.Equal(batch, sent[receiver]) {
			continue
		}
		p.stats.Corrections++
		if len(sent[receiver]) > 0 {
			p.stats.AntiMessages++
		}
		outbox[receiver] = outbox[receiver].appendBatch(p.now, batch)
		p.history.sizeBytes += wordBytes * (len(batch) - len(sent[receiver]))
		sent[receiver], p.output.Batches[receiver] = batch, sent[receiver]
		hasCorrected = true
	}
	return hasCorrected
}

func (p *process) isSaveDue() bool {
	return !p.history.hasStateAfter(p.now - p.throttle.computeSaveInterval())
}

// copyState returns the shard's state in a free buffer.
func (p *process) copyState() []byte {
	buffer := p.shard.Save(popLast(&p.history.freeStates))
	p.stateBytes = len(buffer)
	return buffer
}

// viewState is copyState for a result that is needed only until the next call of either.
func (p *process) viewState() []byte {
	state := p.copyState()
	p.history.freeStates = append(p.history.freeStates, state[:0])
	return state
}

func (p *process) saveState() {
	data := p.copyState()
	p.history.states = append(p.history.states, savedState{p.now, data, len(p.output.Records), p.output.EventCount})
	p.history.sizeBytes += len(data)
	p.stats.StatesSaved++
}

// collectFossils discards what no rollback can need. The earliest step that can still be corrected is gvt+1.
func (p *process) collectFossils() {
	history := &p.history
	if p.now <= p.gvt+1 && p.failure == nil && p.isSaveDue() {
		// No executed step can be undone, and the next speculative one saves a state.
		history.discardStates(0, len(history.states))
	}
	if len(history.states) == 0 {
		history.discardBoundaries(p.gvt)
		return
	}
	history.discardStates(0, history.findState(p.gvt+1))
	history.discardBoundaries(min(p.gvt, history.states[0].step))
}
