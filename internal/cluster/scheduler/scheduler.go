// Package scheduler decides which worker evaluates which scenario, and when.
//
// A Scheduler is a step function: its methods record inputs, and Step returns
// the messages to send and the ledger writes to make. It has no I/O, clock or
// goroutines, and is not safe for concurrent use. All of its state is soft: a
// new leader rebuilds it from the ledger and from the workers' heartbeats.
package scheduler

import (
	"cmp"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/swarm"
)

const (
	// TickInterval is the longest that the caller may wait between two calls of Step.
	TickInterval = 50 * time.Millisecond
	// adoptionPeriod delays a new leader's first assignments, so that workers can
	// report the tasks that they already run.
	adoptionPeriod = 300 * time.Millisecond
)

// Config holds the parameters of a Scheduler.
type Config struct {
	// QueueCapacity bounds the unfinished rehearsals of all submitters together.
	QueueCapacity int
	// ModelVersion is the version that a worker needs to get tasks.
	ModelVersion uint32
	// BusySavesPerSecond is the ledger's rate above which standby workers skip heartbeats; zero selects the default.
	BusySavesPerSecond float64
}

// SessionID identifies one stream from a worker. Later streams have greater IDs; zero is none.
type SessionID uint64

// Message is a message to send on a worker's session. If it cannot be sent, the
// caller closes the session.
type Message struct {
	Session  SessionID
	Response *twinv1.SessionResponse
}

// Save asks the caller to write a result to the ledger, as a verdict or as a
// controller quarantine, and then to call ConfirmSave.
type Save struct {
	Result *twinv1.TaskResult
	// Reporter is the address of the worker.
	Reporter string
	// InterruptedAttempts counts the earlier assignments that failed or were lost.
	InterruptedAttempts int
}

// Completion asks the caller to finish a rehearsal in the ledger, and then to
// call RemoveRehearsal.
type Completion struct {
	RehearsalID string
	// IncompleteReason is empty if every scenario has a saved verdict.
	IncompleteReason string
	CPUSeconds       float64
}

// Output is the work that one Step asks of the caller.
type Output struct {
	Messages    []Message
	Saves       []Save
	Completions []Completion
	// ExpiredSessions missed their heartbeats. The caller closes them.
	ExpiredSessions []SessionID
}

// Scheduler is the leader's view of the queue and of the workers.
type Scheduler struct {
	config                        Config
	startedAt, lastStep, lastTick time.Time
	output                        Output
	counters                      Counters
	saves                         saveWindow

	rehearsals map[string]*rehearsal
	tasks      map[string]*task
	flows      []*flow
	costs      costModel
	snapshots  map[string]*snapshotAffinity
	// prewarmTasks holds the tasks, finished ones too, for the control runs of the latest snapshot.
	prewarmTasks []*task
	// loadTask loads the latest snapshot. It is nil until there is one.
	loadTask *task
	// demanding holds the attempts that may have open demands, and runHolders is indexed by RunDemand.Key.
	demanding  []*attempt
	runHolders *simplelru.LRU[string, runHolder]
	// lastBusy is the last time at which a rehearsal or a task existed.
	lastBusy time.Time

	// workers includes recently disconnected ones, and is sorted by address.
	workers  []*worker
	sessions map[SessionID]*worker
	// activeWorkerCount is the number of workers that took tasks at the last tick.
	activeWorkerCount int
	// mesh is nil after a membership change, until it is needed.
	mesh *swarm.Mesh
	// retiredCPUSeconds is the CPU time of worker processes that are not in workers.
	retiredCPUSeconds float64
	// meanDilation is the wall-clock time per CPU second of a typical task, at least 1.
	meanDilation float64
	// probeSeconds is the time in which workers answer a probe.
	probeSeconds movingAverage
}

// New returns the empty Scheduler of a server that became leader at now.
func New(now time.Time, config Config) *Scheduler {
	config.BusySavesPerSecond = cmp.Or(config.BusySavesPerSecond, DefaultBusySavesPerSecond)
	runHolders, _ := simplelru.NewLRU[string, runHolder](maxRunHolderEntries, nil) // Fails only for a size below 1.
	return &Scheduler{
		config: config, startedAt: now, lastStep: now, lastBusy: now, runHolders: runHolders,
		rehearsals: map[string]*rehearsal{},
		tasks:      map[string]*task{},
		costs:      costModel{},
		snapshots:  map[string]*snapshotAffinity{},
		sessions:   map[SessionID]*worker{},
	}
}

// Step applies timeouts, assigns queued tasks, and returns everything that the
// inputs since the previous Step caused.
func (s *Scheduler) Step(now time.Time) Output {
	isTick := now.Sub(s.lastTick) >= TickInterval
	if isTick {
		s.lastTick = now
		s.expireWorkers(now)
		s.expireSnapshots(now)
		s.probeWorkers(now)
		s.classifyWorkers(now)
		s.selectStandbyWorkers()
		s.startLoads()
	}
	if now.Sub(s.startedAt) >= adoptionPeriod && !s.saves.isFull() && len(s.tasks) > 0 {
		s.promoteSpareAttempts(now)
		pass := s.newPlacement(now, s.isWorthAssigning)
		pass.duplicateStragglers(func(w *worker) bool { return w.probe.isOverdue })
		pass.unblockAttempts()
		// Long control runs are on the critical path, so their share of the workers precedes the queued tasks.
		pass.replicateLongControlRuns(s.activeWorkerCount / max(1, len(s.prewarmTasks)))
		pass.placeQueuedTasks()
		pass.fillSpareSlots()
		if isTick {
			pass.duplicateStragglers((*worker).isConnected)
		}
		pass.grantDemands()
		if isTick {
			pass.replicateLongControlRuns(maxHolderCount)
		}
		s.sendAssignments(pass.started)
	} else if len(s.demanding) > 0 {
		s.newPlacement(now, func(*worker) bool { return false }).grantDemands()
	}
	if isTick && s.GetIdleDuration(now) > 0 {
		s.replicateControlRuns(now)
	}
	if len(s.rehearsals)+len(s.tasks) > 0 {
		s.lastBusy = now
	}
	s.saves.recordStep(now.Sub(s.lastStep), len(s.output.Saves))
	s.lastStep = now
	output := s.output
	s.output = Output{}
	return output
}

func (s *Scheduler) sendMessage(target *worker, response *twinv1.SessionResponse) {
	if target.isConnected() {
		s.output.Messages = append(s.output.Messages, Message{Session: target.session, Response: response})
	}
}

func (s *Scheduler) sendCancellation(target *worker, taskID string) {
	s.sendMessage(target, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Cancellation{Cancellation: &twinv1.Cancellation{TaskId: taskID}}})
}

func (s *Scheduler) sendResultAck(target *worker, taskID string) {
	s.sendMessage(target, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_ResultAck{ResultAck: &twinv1.ResultAck{TaskId: taskID}}})
}
