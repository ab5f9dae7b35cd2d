package sim

import (
	"errors"
	"fmt"
)

// LP is a logical process: a deterministic state machine that an engine may execute, roll back and
// execute again. It must share no mutable data with other LPs, which can run on other goroutines.
type LP interface {
	// Step handles everything that happens to the LP at ctx.Now(): all events of that time, sorted
	// by CompareEvents, and the timer if WakeTime equals ctx.Now(). It runs at most once per virtual
	// time. The inbox is read-only and valid only until Step returns.
	Step(ctx *Context, inbox []Event)
	// WakeTime returns the time of the LP's timer, or Never. It must be a function of the state and,
	// after a step, later than that step. The engine reads it after NewLP and after every step.
	WakeTime() Time
	// AppendState appends all mutable state in a canonical encoding. It is called only between
	// steps. Equal behavior should give equal bytes, or a run cannot rejoin its control run.
	AppendState(buffer []byte) []byte
	// RestoreState replaces all mutable state by the output of AppendState, on a new or a used LP.
	// It must not retain state.
	RestoreState(state []byte) error
}

// Resumer is implemented by LPs that use Context.Call.
type Resumer interface {
	// Resume continues a step at the same virtual time with one reply per call, in call order.
	// It may make further calls. The replies are read-only and valid only until Resume returns.
	Resume(ctx *Context, replies [][]byte)
}

// Endpoint is a model-defined identifier of an external pure function.
type Endpoint uint16

// Call is one request to an external pure function, with its reply.
type Call struct {
	LP       LPID
	Time     Time
	Endpoint Endpoint
	Request  []byte
	Reply    []byte
}

// Caller answers the calls of suspended LPs. Partitions in one process call it concurrently.
type Caller interface {
	// CallBatch sets Reply in every element of calls, which may mix endpoints. The engine retains
	// the replies, so their memory must not be reused. An error aborts the run without a result; an
	// error that is a function of the request belongs in the reply, so that it can be rolled back.
	CallBatch(calls []Call) error
}

// CommitObserver is optionally implemented by a Caller that verifies committed calls.
type CommitObserver interface {
	// ObserveCommitted receives each newly committed call before the run returns its result. It may
	// retain Request and Reply, read-only, but not the calls slice.
	ObserveCommitted(calls []Call)
}

// Verifier is optionally implemented by a Caller that checks its replies for determinism.
type Verifier interface {
	// Verify returns an error unless all calls committed so far are verified. An engine calls it
	// before it hands out a result, a checkpoint or a control log.
	Verify() error
}

// Model describes one simulation run. Its functions must be safe for concurrent use.
type Model struct {
	LPCount int
	// NewLP returns LP id in its initial state. An engine may call it repeatedly or not at all.
	NewLP func(id LPID) LP
	// Subscribers lists, per TopicID, the distinct LPs that receive the topic's publications.
	Subscribers [][]LPID
	// Subscriptions optionally holds the result of ListSubscriptions, so that runs can share it.
	Subscriptions [][]TopicID
	// EndTime is exclusive: events and timers at or after it are not executed.
	EndTime Time
	// Lookahead is the minimum delay of any event. Zero means 1.
	Lookahead Time
	// ReceiveTimeBound optionally refines Lookahead: it returns a lower bound of the receive time of
	// every event sent at sendTime. It must be non-decreasing.
	ReceiveTimeBound func(sendTime Time) Time
	// SpanLength is the period of EventBudget, and the granularity at which an LP can rejoin a
	// control run. Zero means one span.
	SpanLength Time
	// EventBudget is the maximum count of deliveries and timer expirations of one LP in one span.
	// An LP that exceeds it fails. Zero means no limit.
	EventBudget int64
	// Caller answers Context.Call. It may be nil if no LP makes calls.
	Caller Caller
	// Cost optionally estimates the relative execution cost of an LP, for partitioning.
	Cost func(id LPID) int64
	// AppendParameters optionally appends a canonical encoding, or a digest, of every run-specific
	// input that LP id reads. Differential execution treats the LPs of two runs over the same base
	// data as the same state machine if these bytes are equal. Nil disables differential execution.
	AppendParameters func(buffer []byte, id LPID) []byte
}

// MinimumDelay returns the effective lookahead, which is at least 1.
func (m *Model) MinimumDelay() Time { return max(m.Lookahead, 1) }

// EarliestReceiveTime bounds the receive time of every event sent at or after sendTime.
func (m *Model) EarliestReceiveTime(sendTime Time) Time {
	earliest := sendTime.Add(m.MinimumDelay())
	if m.ReceiveTimeBound == nil || sendTime >= m.EndTime {
		return earliest
	}
	return max(earliest, m.ReceiveTimeBound(sendTime))
}

// SpanEnd returns the exclusive end of the span that contains now.
func (m *Model) SpanEnd(now Time) Time {
	if m.SpanLength == 0 {
		return Never
	}
	return (now - now%m.SpanLength).Add(m.SpanLength)
}

// HasTarget reports whether target addresses an existing LP or topic.
func (m *Model) HasTarget(target Target) bool {
	if target.IsTopic() {
		return int(target.Topic()) < len(m.Subscribers)
	}
	return int(target.LP()) < m.LPCount
}

// Validate returns an error if the model cannot be executed. It sets Subscriptions if that is nil.
func (m *Model) Validate() (err error) {
	if m.NewLP == nil {
		return errors.New("model has no NewLP function")
	}
	if m.LPCount < 0 || m.EndTime < 0 || m.EndTime == Never || m.SpanLength < 0 {
		return fmt.Errorf("model has LPCount %d, EndTime %d and SpanLength %d: expected finite non-negative values",
			m.LPCount, m.EndTime, m.SpanLength)
	}
	if m.Subscriptions == nil {
		m.Subscriptions, err = ListSubscriptions(m.LPCount, m.Subscribers)
	}
	return err
}

// ListSubscriptions inverts Model.Subscribers: it returns the ascending topics of each LP.
func ListSubscriptions(lpCount int, subscribers [][]LPID) ([][]TopicID, error) {
	counts, total := make([]int, lpCount), 0
	for topic, ids := range subscribers {
		total += len(ids)
		for _, id := range ids {
			if id < 0 || int(id) >= lpCount {
				return nil, fmt.Errorf("topic %d has the out-of-range subscriber %d (LPCount %d)", topic, id, lpCount)
			}
			counts[id]++
		}
	}
	subscriptions, array := make([][]TopicID, lpCount), make([]TopicID, total)
	for id, count := range counts {
		subscriptions[id], array = array[:0:count], array[count:]
	}
	for topic, ids := range subscribers {
		for _, id := range ids {
			topics := subscriptions[id]
			if len(topics) > 0 && topics[len(topics)-1] == TopicID(topic) {
				return nil, fmt.Errorf("topic %d has the duplicate subscriber %d", topic, id)
			}
			subscriptions[id] = append(topics, TopicID(topic))
		}
	}
	return subscriptions, nil
}
