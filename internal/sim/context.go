package sim

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/cpu"
)

// Context is an LP's access to the engine during one step. Invalid arguments panic, which the
// engine reports as a failure of the LP if the step commits.
type Context struct {
	_ cpu.CacheLinePad
	// Scratch is for the model's buffers. A step owns it from Step to its last Resume, and a later
	// step of any LP of the run may get it next, so it stays in the cache and must hold no state.
	Scratch any

	model   *Model
	sorter  *EventSorter
	process *Process
	now     Time
	// hash chains the traced records and the events of this step.
	hash Hash
	// recordOffset is the length of process.Records before this step.
	recordOffset int
	outputs      []Event
	// calls holds all calls of this step; those from answeredCount on await their replies.
	calls         []Call
	answeredCount int
	_             cpu.CacheLinePad
}

// Now returns the virtual time of the step.
func (c *Context) Now() Time { return c.now }

// Self returns the ID of the executing LP.
func (c *Context) Self() LPID { return c.process.ID }

// Send schedules an event for destination at Now()+delay. The delay respects the lookahead.
func (c *Context) Send(destination LPID, delay Time, kind Kind, payload Payload) {
	if destination < 0 || int(destination) >= c.model.LPCount {
		panic(fmt.Sprintf("destination %d is out of range (LPCount %d)", destination, c.model.LPCount))
	}
	c.appendOutput(LPTarget(destination), delay, kind, &payload)
}

// Publish schedules one event for every subscriber of topic at Now()+delay.
func (c *Context) Publish(topic TopicID, delay Time, kind Kind, payload Payload) {
	if topic < 0 || int(topic) >= len(c.model.Subscribers) {
		panic(fmt.Sprintf("topic %d is out of range (topic count %d)", topic, len(c.model.Subscribers)))
	}
	c.appendOutput(TopicTarget(topic), delay, kind, &payload)
}

func (c *Context) appendOutput(target Target, delay Time, kind Kind, payload *Payload) {
	if lookahead := c.model.EarliestReceiveTime(c.now) - c.now; delay < lookahead {
		panic(fmt.Sprintf("delay %d of event kind %d is below the lookahead %d", delay, kind, lookahead))
	}
	c.outputs = append(c.outputs, Event{})
	event := &c.outputs[len(c.outputs)-1]
	event.ReceiveTime, event.SendTime, event.Sender = c.now.Add(delay), c.now, c.process.ID
	event.Target, event.Kind, event.Payload = target, kind, *payload
}

// Trace emits a record of at most MaxRecordValues values that is part of the trace digest.
func (c *Context) Trace(kind Kind, values ...int64) {
	c.process.Records = c.process.Records.appendRecord(c.now, kind, true, values)
	c.hash = c.hash.absorbRecord(kind, values)
}

// Output emits a record of at most MaxRecordValues values that is not part of the trace digest,
// such as a metric or a cause.
func (c *Context) Output(kind Kind, values ...int64) {
	c.process.Records = c.process.Records.appendRecord(c.now, kind, false, values)
}

// Call queues a copy of request for Model.Caller. After Step or Resume returns, the LP is suspended
// while the engine batches its calls with those of other LPs, and then continues in Resumer.Resume.
func (c *Context) Call(endpoint Endpoint, request []byte) {
	if _, ok := c.process.LP.(Resumer); !ok || c.model.Caller == nil {
		panic(fmt.Sprintf("call to endpoint %d requires Model.Caller and an LP that implements Resumer", endpoint))
	}
	c.calls = append(c.calls, Call{LP: c.process.ID, Time: c.now, Endpoint: endpoint, Request: bytes.Clone(request)})
}

// Fail marks the LP as failed. The events and records of this step are discarded and the LP ignores
// all later events; the other LPs run to the end time. A rollback undoes the failure.
func (c *Context) Fail(message string) { c.setFailure(FailureModel, message) }

func (c *Context) setFailure(cause FailureCause, message string) {
	if c.process.Failure == nil {
		c.process.Failure = &Failure{LP: c.process.ID, Time: c.now, Cause: cause, Message: message}
	}
}
