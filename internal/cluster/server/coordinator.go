package server

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const ledgerRetryDelay = 50 * time.Millisecond

// coordinator connects the scheduler to the ledger and to the workers' sessions
// for one term of leadership.
type coordinator struct {
	*Server
	// term ends when this server stops leading.
	term context.Context
	// background holds the goroutines that end with term.
	background sync.WaitGroup
	// stepRequests holds a value while the scheduler has inputs that no step has seen.
	stepRequests    chan struct{}
	stages          *stageGate
	analysisResults *lru.Cache[analysisKey, json.RawMessage]
	eventTotals     eventTotals
	scans           searchStore[api.Scan]
	suggestions     searchStore[api.Suggestions]

	lastSessionID, lastAnalysisID atomic.Uint64

	// unfinished holds the rehearsals that the scheduler knows, by ID.
	unfinishedMutex sync.Mutex
	unfinished      map[string]*unfinishedRehearsal

	// inputs holds the updates that the scheduler has not seen, so that no producer waits for a step.
	inputMutex sync.Mutex
	inputs     []func(now time.Time)

	// mutex is taken through lockScheduler.
	mutex     sync.Mutex
	scheduler *scheduler.Scheduler
	sessions  map[scheduler.SessionID]*workerSession
	// analysisWaiters holds the channel for the result of each unfinished analysis, by ID.
	analysisWaiters map[string]chan<- *twinv1.TaskResult
}

func newCoordinator(term context.Context, s *Server) *coordinator {
	c := &coordinator{
		Server: s, term: term, analysisResults: newAnalysisCache(),
		analysisWaiters: map[string]chan<- *twinv1.TaskResult{},
		stepRequests:    make(chan struct{}, 1),
		scheduler:       scheduler.New(time.Now(), scheduler.Config{QueueCapacity: s.config.QueueCapacity, ModelVersion: snapshot.ModelVersion}),
		sessions:        map[scheduler.SessionID]*workerSession{},
		unfinished:      map[string]*unfinishedRehearsal{},
	}
	c.stages = newStageGate(c)
	return c
}

// run returns when the term has ended.
func (c *coordinator) run() {
	defer c.background.Wait()
	c.background.Go(c.runScheduler)
	// Workers connect only once every unfinished rehearsal is loaded, since the
	// scheduler cancels the running tasks that it does not know.
	err := c.retryLedger(func(ctx context.Context) error {
		// The read waits until this replica has applied its predecessors' entries.
		if err := c.ledger.Read(ctx, func(*ledger.View) error { return nil }); err != nil {
			return err
		}
		return c.syncRehearsals()
	})
	if err != nil {
		return
	}
	c.stepScheduler() // Queuing a long backlog must not delay the answers to the first heartbeats.
	c.coordinator.Store(c)
	c.leaderChanges.notifyAll()
	defer c.coordinator.Store(nil)
	c.background.Go(c.followRehearsals)
	c.background.Go(c.runPrewarmer)
	c.background.Go(c.runAuditor)
	c.background.Go(c.superviseRollouts)
	c.background.Go(c.runWebhook)
	<-c.term.Done()
}

// watchTable calls reconcile at once and after every change of table, until the term ends.
func (c *coordinator) watchTable(table ledger.Table, reconcile func() error) {
	changed, unsubscribe := c.ledger.Subscribe(table)
	defer unsubscribe()
	for c.term.Err() == nil {
		_ = c.retryLedger(func(context.Context) error { return reconcile() })
		select {
		case <-changed:
		case <-c.term.Done():
		}
	}
}

// retryLedger repeats an idempotent call until it succeeds, the ledger refuses it, or the term ends.
// An attempt has no timeout, because repeating proposals would add load to a slow ledger.
func (c *coordinator) retryLedger(call func(context.Context) error) error {
	for {
		err := call(c.term)
		if _, isRefusal := errors.AsType[*ledger.RefusalError](err); err == nil || isRefusal || c.term.Err() != nil {
			return err
		}
		c.logger.Warn("ledger call failed; retrying", "error", err)
		time.Sleep(ledgerRetryDelay)
	}
}

// enqueueInput defers update to the next step or read. Updates run in order, with exclusive access to the scheduler.
func (c *coordinator) enqueueInput(update func(now time.Time)) {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	c.inputs = append(c.inputs, update)
}

// updateScheduler is enqueueInput that also requests a step.
func (c *coordinator) updateScheduler(update func(now time.Time)) {
	c.enqueueInput(update)
	wakeup.Send(c.stepRequests)
}

// lockScheduler takes c.mutex, and applies the queued inputs at the time that it returns.
func (c *coordinator) lockScheduler() time.Time {
	c.mutex.Lock()
	c.inputMutex.Lock()
	inputs := c.inputs
	c.inputs = nil
	c.inputMutex.Unlock()
	now := time.Now()
	for _, update := range inputs {
		update(now)
	}
	return now
}

// readScheduler returns the result of read, which has exclusive access to the scheduler.
func readScheduler[Result any](c *coordinator, read func(*scheduler.Scheduler) Result) Result {
	c.lockScheduler()
	defer c.mutex.Unlock()
	return read(c.scheduler)
}

func (c *coordinator) runScheduler() {
	// A step has a cost per worker. Pausing for as long as it took, up to maxStepPause, batches the inputs of a large cluster.
	const maxStepPause = 2 * time.Millisecond
	ticker := time.NewTicker(scheduler.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.term.Done():
			return
		case <-c.stepRequests:
		case <-ticker.C:
		}
		time.Sleep(min(maxStepPause, c.stepScheduler()))
	}
}

// stepScheduler performs the output of one step, and returns the step's duration.
func (c *coordinator) stepScheduler() time.Duration {
	start := c.lockScheduler()
	defer c.mutex.Unlock()
	output := c.scheduler.Step(start)
	c.sendMessages(start, output.Messages)
	for _, id := range output.SupersededSessions {
		if session := c.sessions[id]; session != nil {
			session.conn.Fail(errSessionSuperseded)
		}
	}
	for _, analysis := range output.Analyses {
		if waiter := c.analysisWaiters[analysis.ID]; waiter != nil {
			waiter <- analysis.Result
		}
	}
	c.startSaves(output.Saves)
	for _, completion := range output.Completions {
		c.background.Go(func() { c.completeRehearsal(completion) })
	}
	return time.Since(start)
}
