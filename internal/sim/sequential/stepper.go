package sequential

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
)

// cancellationInterval is the count of events between two checks of the context.
const cancellationInterval = 4096

// Stepper executes a set of LPs one virtual time after another, without rollback. The sequential
// engine attaches all LPs; differential execution attaches and detaches them as they diverge.
type Stepper struct {
	Executor *sim.Executor
	// Processes is indexed by LPID. The caller initializes an element before it attaches it.
	Processes []sim.Process
	// Pool holds the pending events.
	Pool eventqueue.Pool

	model  *sim.Model
	onStep sim.CompletionFunc
	// subscriptions lists the topics of each LP, and receivers the attached LPs of each topic.
	subscriptions [][]sim.TopicID
	receivers     [][]int32
	attached      []bool
	// timers holds, per LP, the time of its latest timer entry in queue.
	timers []sim.Time
	// queue holds event handles, and timers as complemented LP IDs.
	queue     eventqueue.Queue
	inboxes   *eventqueue.Inboxes
	items     []int32
	inbox     []sim.Event
	nextCheck int64
}

// NewStepper returns a stepper without attached LPs. It calls onStep, if not nil, after every step.
func NewStepper(model *sim.Model, onStep sim.CompletionFunc) *Stepper {
	return &Stepper{
		Executor:      sim.NewExecutor(model),
		Processes:     make([]sim.Process, model.LPCount),
		model:         model,
		onStep:        onStep,
		subscriptions: listSubscriptions(model),
		receivers:     make([][]int32, len(model.Subscribers)),
		attached:      make([]bool, model.LPCount),
		timers:        slices.Repeat([]sim.Time{sim.Never}, model.LPCount),
		inboxes:       eventqueue.NewInboxes(model.LPCount),
	}
}

// listSubscriptions inverts model.Subscribers into lists that share one array.
func listSubscriptions(model *sim.Model) [][]sim.TopicID {
	counts, total := make([]int, model.LPCount), 0
	for _, subscribers := range model.Subscribers {
		total += len(subscribers)
		for _, id := range subscribers {
			counts[id]++
		}
	}
	subscriptions, array := make([][]sim.TopicID, model.LPCount), make([]sim.TopicID, total)
	for id, count := range counts {
		subscriptions[id], array = array[:0:count], array[count:]
	}
	for topic, subscribers := range model.Subscribers {
		for _, id := range subscribers {
			subscriptions[id] = append(subscriptions[id], sim.TopicID(topic))
		}
	}
	return subscriptions
}

// ListSubscriptions returns the topics to which LP id subscribes.
func (s *Stepper) ListSubscriptions(id sim.LPID) []sim.TopicID { return s.subscriptions[id] }

// IsAttached reports whether LP id receives events and timers.
func (s *Stepper) IsAttached(id sim.LPID) bool { return s.attached[id] }

// CountReceivers returns the count of attached subscribers of topic.
func (s *Stepper) CountReceivers(topic sim.TopicID) int { return len(s.receivers[topic]) }

// Attach starts to execute the detached LP id.
func (s *Stepper) Attach(id sim.LPID) {
	s.attached[id] = true
	for _, topic := range s.subscriptions[id] {
		s.receivers[topic] = append(s.receivers[topic], int32(id))
	}
	s.scheduleTimer(&s.Processes[id])
}

// Detach stops executing the LPs of ids. Events that they have already sent are still delivered.
func (s *Stepper) Detach(ids []sim.LPID) {
	var topics []sim.TopicID
	for _, id := range ids {
		s.attached[id], s.timers[id] = false, sim.Never
		topics = append(topics, s.ListSubscriptions(id)...)
	}
	slices.Sort(topics)
	for _, topic := range slices.Compact(topics) {
		remaining := s.receivers[topic][:0]
		for _, id := range s.receivers[topic] {
			if s.attached[id] {
				remaining = append(remaining, id)
			}
		}
		s.receivers[topic] = remaining
	}
}

// NextTime returns the earliest time with a pending event or timer, or sim.Never.
func (s *Stepper) NextTime() sim.Time { return s.queue.MinTime() }

// PopEvents dequeues what is pending at now, which must not be after NextTime, and appends the
// handles of the events to handles, unsorted. The timers take effect in the next Execute.
func (s *Stepper) PopEvents(handles []int32, now sim.Time) []int32 {
	if s.queue.MinTime() != now {
		return handles
	}
	s.items = s.queue.PopEarliest(s.items[:0])
	return append(handles, s.inboxes.ActivateTimers(s.items, s.timers, now)...)
}

// Execute delivers the events of handles, which must be sorted, to the attached LPs, executes all
// steps at now and releases the handles.
func (s *Stepper) Execute(ctx context.Context, now sim.Time, handles []int32) error {
	if s.Executor.ExecutedCount >= s.nextCheck {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		s.nextCheck = s.Executor.ExecutedCount + cancellationInterval
	}
	for _, handle := range slices.Backward(handles) {
		if target := s.Pool.Get(handle).Target; target.IsTopic() {
			s.inboxes.PrependAll(s.receivers[target.Topic()], handle)
		} else if s.attached[target.LP()] {
			s.inboxes.Prepend(int32(target.LP()), handle)
		}
	}
	active := s.inboxes.ListActive()
	for index, id := range active {
		sim.PrefetchSteps(now, active[index+1:], func(id int32) *sim.Process { return &s.Processes[id] })
		s.inbox = s.inboxes.AppendEvents(s.inbox[:0], id, &s.Pool)
		if outputs, completed := s.Executor.Step(&s.Processes[id], now, s.inbox); completed {
			s.completeStep(&s.Processes[id], outputs, nil)
		}
	}
	s.inboxes.Reset()
	s.Pool.ReleaseAll(handles)
	return s.Executor.ResumeSuspended(s.completeStep)
}

func (s *Stepper) completeStep(process *sim.Process, outputs []sim.Event, calls []sim.Call) {
	for index := range outputs {
		s.queue.Push(outputs[index].ReceiveTime, s.Pool.Add(&outputs[index]))
	}
	s.scheduleTimer(process)
	if len(calls) > 0 {
		s.Executor.CommitCalls(calls)
	}
	if s.onStep != nil {
		s.onStep(process, outputs, calls)
	}
}

// scheduleTimer queues a changed timer. The superseded entry stays and is ignored when it is popped.
func (s *Stepper) scheduleTimer(process *sim.Process) {
	if process.WakeTime == s.timers[process.ID] {
		return
	}
	s.timers[process.ID] = process.WakeTime
	if process.WakeTime < s.model.EndTime {
		s.queue.Push(process.WakeTime, ^int32(process.ID))
	}
}
