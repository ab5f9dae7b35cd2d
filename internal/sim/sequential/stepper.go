package sequential

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
)

// cancellationInterval is the count of events between two checks of the context.
const cancellationInterval = 4096

const detachedID sim.LPID = -1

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
	// receivers lists the attached LPs of each topic. After AttachAll it is model.Subscribers itself.
	receivers [][]sim.LPID
	// attachedIDs holds each LP's own ID if it is attached, and otherwise detachedID.
	attachedIDs []sim.LPID
	// timers holds, per LP, the time of its latest timer entry in queue.
	timers []sim.Time
	// queue holds event handles, and timers as complemented LP IDs.
	queue      eventqueue.Queue
	inboxes    *eventqueue.Inboxes[sim.LPID]
	items      []int32
	nextCheck  int64
	prefetches prefetch.Batch
}

// NewStepper returns a stepper without attached LPs for a validated model. It calls onStep, if not
// nil, after every step.
func NewStepper(model *sim.Model, onStep sim.CompletionFunc) *Stepper {
	return &Stepper{
		Executor:    sim.NewExecutor(model),
		Processes:   make([]sim.Process, model.LPCount),
		model:       model,
		onStep:      onStep,
		receivers:   make([][]sim.LPID, len(model.Subscribers)),
		attachedIDs: slices.Repeat([]sim.LPID{detachedID}, model.LPCount),
		timers:      slices.Repeat([]sim.Time{sim.Never}, model.LPCount),
		inboxes:     eventqueue.NewInboxes[sim.LPID](model.LPCount),
	}
}

// IsAttached reports whether LP id receives events and timers.
func (s *Stepper) IsAttached(id sim.LPID) bool { return s.attachedIDs[id] != detachedID }

// Attach starts to execute the detached LP id.
func (s *Stepper) Attach(id sim.LPID) {
	s.attachedIDs[id] = id
	for _, topic := range s.model.Subscriptions[id] {
		s.receivers[topic] = append(s.receivers[topic], id)
	}
	s.scheduleTimer(&s.Processes[id])
}

// AttachAll attaches every LP of a new stepper. No LP may be detached afterwards.
func (s *Stepper) AttachAll() {
	s.receivers = s.model.Subscribers
	for id := range sim.LPID(len(s.Processes)) {
		s.attachedIDs[id] = id
		s.scheduleTimer(&s.Processes[id])
	}
}

// Detach stops executing the LPs of ids. Events that they have already sent are still delivered.
func (s *Stepper) Detach(ids []sim.LPID) {
	var topics []sim.TopicID
	for _, id := range ids {
		s.attachedIDs[id], s.timers[id] = detachedID, sim.Never
		topics = append(topics, s.model.Subscriptions[id]...)
	}
	slices.Sort(topics)
	for _, topic := range slices.Compact(topics) {
		s.receivers[topic] = slices.DeleteFunc(s.receivers[topic], func(id sim.LPID) bool { return !s.IsAttached(id) })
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
	active := s.inboxes.DeliverEvents(&s.Pool, handles, s.ListReceivers)
	describeStep := func(id sim.LPID) (*sim.Process, sim.KindSet) {
		prefetch.AddValue(&s.prefetches, &s.timers[id])
		return &s.Processes[id], s.inboxes.PrefetchEvents(&s.prefetches, id)
	}
	for group := range slices.Chunk(active, sim.PrefetchGroupSize) {
		sim.PrefetchSteps(&s.prefetches, now, group, describeStep)
		for _, id := range group {
			if outputs, completed := s.Executor.Step(&s.Processes[id], now, s.inboxes.ListEvents(id)); completed {
				s.completeStep(&s.Processes[id], outputs, nil)
			}
		}
	}
	s.inboxes.Reset()
	s.Pool.ReleaseAll(handles)
	return s.Executor.ResumeSuspended(s.completeStep)
}

// ListReceivers returns the attached LPs that target addresses.
func (s *Stepper) ListReceivers(target sim.Target) []sim.LPID {
	switch {
	case target.IsTopic():
		return s.receivers[target.Topic()]
	case s.IsAttached(target.LP()):
		return s.attachedIDs[target : target+1]
	default:
		return nil
	}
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
