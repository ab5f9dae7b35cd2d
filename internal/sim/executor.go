package sim

import (
	"fmt"

	"golang.org/x/sys/cpu"
)

// Executor runs LP steps for an engine: it enforces the event budget, converts panics to failures,
// batches calls, numbers and hashes outputs, and updates the Process. Models do not use it.
// It is not safe for concurrent use. Every step writes to it and to a Context, so both are padded
// against false sharing between partitions.
type Executor struct {
	_ cpu.CacheLinePad
	// ExecutedCount is the count of events passed to Step, and CoastedCount of those passed to Replay.
	ExecutedCount, CoastedCount int64

	model *Model
	// contexts[:suspendedCount] belong to suspended steps; the next element serves the next step.
	contexts       []*Context
	suspendedCount int
	batch          []Call
	replies        [][]byte
	_              cpu.CacheLinePad
}

// NewExecutor returns an executor for the LPs of model.
func NewExecutor(model *Model) *Executor {
	const contextCapacity = 16 // Fills whole cache lines.
	first := &Context{model: model, sorter: &EventSorter{}}
	return &Executor{model: model, contexts: append(make([]*Context, 0, contextCapacity), first)}
}

// Step executes one step of process. If the step completes, Step returns its events, sorted by
// CompareEvents, without those at or after the end time, and valid until the executor's next use.
// Otherwise the LP is suspended and the step completes in ResumeSuspended.
func (x *Executor) Step(process *Process, now Time, inbox []Event) (outputs []Event, completed bool) {
	ctx := x.contexts[x.suspendedCount]
	x.ExecutedCount += ctx.beginStep(process, now, inbox)
	if !ctx.isSuspended() {
		return ctx.finishStep(), true
	}
	x.suspendedCount++
	if x.suspendedCount == len(x.contexts) {
		x.contexts = append(x.contexts, &Context{model: x.model, sorter: ctx.sorter})
	}
	return nil, false
}

// HasSuspended reports whether any step awaits ResumeSuspended.
func (x *Executor) HasSuspended() bool { return x.suspendedCount > 0 }

// CompletionFunc receives a step that was suspended, with its outputs as described at Executor.Step
// and its answered calls. It must not retain either slice or use the executor.
type CompletionFunc func(process *Process, outputs []Event, calls []Call)

// ResumeSuspended answers the calls of all suspended steps in batches until every step is complete.
func (x *Executor) ResumeSuspended(complete CompletionFunc) error {
	for x.suspendedCount > 0 {
		suspended := x.contexts[:x.suspendedCount]
		x.batch = x.batch[:0]
		for _, ctx := range suspended {
			x.batch = append(x.batch, ctx.calls[ctx.answeredCount:]...)
		}
		if err := x.model.Caller.CallBatch(x.batch); err != nil {
			return fmt.Errorf("batch of %d calls at virtual time %d: %w", len(x.batch), x.batch[0].Time, err)
		}
		answered := x.batch
		x.suspendedCount = 0
		for index, ctx := range suspended {
			answered = x.resumeStep(ctx, answered)
			if ctx.isSuspended() {
				suspended[index], suspended[x.suspendedCount] = suspended[x.suspendedCount], ctx
				x.suspendedCount++
			} else {
				complete(ctx.process, ctx.finishStep(), ctx.calls[:ctx.answeredCount])
			}
		}
	}
	return nil
}

// Replay executes a step again to reconstruct the state after it (coast-forward). It answers the
// LP's calls from the replies in calls and discards the events that the LP sends.
func (x *Executor) Replay(process *Process, now Time, inbox []Event, calls []Call) error {
	ctx := x.contexts[x.suspendedCount]
	x.CoastedCount += ctx.beginStep(process, now, inbox)
	for ctx.isSuspended() && len(ctx.calls) <= len(calls) {
		x.resumeStep(ctx, calls[ctx.answeredCount:])
	}
	if ctx.isSuspended() || ctx.answeredCount != len(calls) {
		return fmt.Errorf("LP %d is not deterministic: %d calls in the replay of virtual time %d, expected %d",
			process.ID, len(ctx.calls), now, len(calls))
	}
	ctx.finishStep()
	return nil
}

// CommitCalls passes committed calls to the model's CommitObserver, if it has one.
func (x *Executor) CommitCalls(calls []Call) {
	if len(calls) == 0 {
		return
	}
	if observer, ok := x.model.Caller.(CommitObserver); ok {
		observer.ObserveCommitted(calls)
	}
}

// VerifyCalls runs the model's Verifier, if it has one.
func (x *Executor) VerifyCalls() error {
	if verifier, ok := x.model.Caller.(Verifier); ok {
		if err := verifier.Verify(); err != nil {
			return fmt.Errorf("verify committed calls: %w", err)
		}
	}
	return nil
}

// resumeStep resumes ctx with the leading replies of answered and returns the remaining ones.
func (x *Executor) resumeStep(ctx *Context, answered []Call) []Call {
	pending := ctx.calls[ctx.answeredCount:]
	x.replies = x.replies[:0]
	for index := range pending {
		pending[index].Reply = answered[index].Reply
		x.replies = append(x.replies, answered[index].Reply)
	}
	ctx.answeredCount = len(ctx.calls)
	ctx.invokeLP(nil, x.replies)
	return answered[len(pending):]
}

// beginStep charges the event budget, runs LP.Step and returns the count of events consumed.
func (c *Context) beginStep(process *Process, now Time, inbox []Event) int64 {
	c.process, c.now, c.hash, c.recordOffset = process, now, Hash{}, len(process.Records)
	c.outputs, c.calls, c.answeredCount = c.outputs[:0], c.calls[:0], 0
	if process.Failure != nil {
		return 0
	}
	eventCount := int64(len(inbox))
	if process.WakeTime == now {
		eventCount++
	}
	counters := &process.Counters
	if now >= counters.SpanEnd {
		counters.SpanEnd, counters.SpanEventCount = c.model.SpanEnd(now), 0
	}
	counters.EventCount += eventCount
	counters.SpanEventCount += eventCount
	if budget := c.model.EventBudget; budget > 0 && counters.SpanEventCount > budget {
		c.setFailure(FailureEventBudget,
			fmt.Sprintf("%d events in one span exceed the event budget of %d", counters.SpanEventCount, budget))
	} else {
		c.invokeLP(inbox, nil)
	}
	return eventCount
}

// invokeLP runs Resume if there are replies and Step otherwise, and converts a panic to a failure.
func (c *Context) invokeLP(inbox []Event, replies [][]byte) {
	returned := false
	defer func() {
		if !returned {
			c.setFailure(FailurePanic, fmt.Sprint("panic: ", recover()))
		}
	}()
	process := c.process
	if replies == nil {
		process.LP.Step(c, inbox)
	} else if resumer, ok := process.LP.(Resumer); ok {
		resumer.Resume(c, replies)
	}
	if process.Failure == nil && !c.isSuspended() {
		if process.WakeTime = process.LP.WakeTime(); process.WakeTime <= c.now {
			c.setFailure(FailurePanic, fmt.Sprintf("WakeTime %d is not later than the step", process.WakeTime))
		}
	}
	returned = true
}

func (c *Context) isSuspended() bool {
	return len(c.calls) > c.answeredCount && c.process.Failure == nil
}

// finishStep numbers and hashes the step's events and returns those before the end time.
func (c *Context) finishStep() []Event {
	process, outputs := c.process, c.outputs
	if process.Failure != nil {
		process.WakeTime, process.Records = Never, process.Records[:c.recordOffset]
		return nil
	}
	if len(outputs) > 1 {
		c.sorter.SortEvents(outputs)
		numberEvents(outputs)
	}
	hash := c.hash
	for index := range outputs {
		hash = hash.absorbEvent(&outputs[index])
	}
	if hash != (Hash{}) {
		process.Counters.Hash = process.Counters.Hash.Add(hash.finishStep(c.now))
	}
	for len(outputs) > 0 && outputs[len(outputs)-1].ReceiveTime >= c.model.EndTime {
		outputs = outputs[:len(outputs)-1]
	}
	return outputs
}

// numberEvents sets the Index of sorted events whose keys are equal.
func numberEvents(events []Event) {
	first := 0
	for index := 1; index < len(events); index++ {
		if CompareEvents(&events[first], &events[index]) == 0 {
			events[index].Index = uint32(index - first)
		} else {
			first = index
		}
	}
}
