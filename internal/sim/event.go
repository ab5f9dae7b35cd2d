// Package sim defines the contract between a discrete-event model and the engines that execute it:
// logical processes (LPs), the total order of events, random numbers, records and trace digests.
// It also holds the step executor that every engine shares, so that all engines agree on semantics.
package sim

import (
	"cmp"
	"math"
)

// Time is integer virtual time. The model chooses the unit.
type Time int64

// Never is later than every event. An LP without a timer returns it from WakeTime.
const Never Time = math.MaxInt64

// Add returns t+delay for a non-negative delay, saturating at Never.
func (t Time) Add(delay Time) Time {
	if t > Never-delay {
		return Never
	}
	return t + delay
}

// LPID is the index of a logical process, from 0 to Model.LPCount-1.
type LPID int32

// TopicID is the index of a topic in Model.Subscribers.
type TopicID int32

// Kind is a model-defined type tag of an event or a record.
type Kind uint16

// Payload is the model-defined content of an event. Values near zero encode to fewer bytes.
type Payload [4]int64

// Target is the destination of an event: one LP, or every subscriber of a topic.
type Target int32

// LPTarget returns the target that addresses one LP.
func LPTarget(id LPID) Target { return Target(id) }

// TopicTarget returns the target that addresses the subscribers of topic.
func TopicTarget(topic TopicID) Target { return ^Target(topic) }

// IsTopic reports whether t addresses a topic.
func (t Target) IsTopic() bool { return t < 0 }

// LP returns the addressed LP. It is meaningful only if IsTopic is false.
func (t Target) LP() LPID { return LPID(t) }

// Topic returns the addressed topic. It is meaningful only if IsTopic is true.
func (t Target) Topic() TopicID { return TopicID(^t) }

// Event is a message between LPs. It occupies one cache line and holds no pointer.
// All fields except Payload form its key, which is unique among the committed events of a run.
type Event struct {
	ReceiveTime Time
	SendTime    Time
	Sender      LPID
	Target      Target
	// Index numbers, in send order, the events whose other key fields are equal.
	Index   uint32
	Kind    Kind
	Payload Payload
}

// CompareEvents is the total order of events: by receive time, send time, sender, kind, target and
// index. It depends only on content, never on arrival order or partitioning.
func CompareEvents(a, b *Event) int {
	switch {
	case a.ReceiveTime != b.ReceiveTime:
		return cmp.Compare(a.ReceiveTime, b.ReceiveTime)
	case a.SendTime != b.SendTime:
		return cmp.Compare(a.SendTime, b.SendTime)
	case a.Sender != b.Sender:
		return cmp.Compare(a.Sender, b.Sender)
	case a.Kind != b.Kind:
		return cmp.Compare(a.Kind, b.Kind)
	case a.Target != b.Target:
		return cmp.Compare(a.Target, b.Target)
	default:
		return cmp.Compare(a.Index, b.Index)
	}
}
