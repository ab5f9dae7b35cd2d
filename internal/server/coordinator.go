package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/ledger"
	"github.com/kobaltline/twin/internal/scheduler"
	"github.com/kobaltline/twin/internal/snapshot"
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
	stepRequests chan struct{}
	// syncMutex serializes syncRehearsals. It is taken before mutex.
	syncMutex   sync.Mutex
	starts      startQueue
	analyses    *analysisTable
	eventTotals eventTotals

	mutex         sync.Mutex
	scheduler     *scheduler.Scheduler
	sessions      map[scheduler.SessionID]*workerSession
	lastSessionID scheduler.SessionID
	// unfinished holds the rehearsals that the scheduler knows, by ID.
	unfinished map[string]*unfinishedRehearsal
}

func newCoordinator(term context.Context, s *Server) *coordinator {
	return &coordinator{
		Server: s, term: term, analyses: newAnalysisTable(),
		stepRequests: make(chan struct{}, 1),
		scheduler:    scheduler.New(time.Now(), scheduler.Config{QueueCapacity: s.config.QueueCapacity, ModelVersion: snapshot.ModelVersion}),
		sessions:     map[scheduler.SessionID]*workerSession{},
		unfinished:   map[string]*unfinishedRehearsal{},
	}
}

// run returns when the term has ended.
func (c *coordinator) run() {
	defer c.background.Wait()
	// Workers connect only once every unfinished rehearsal is loaded, since the
	// scheduler cancels the running tasks that it does not know.
	err := c.retryLedger(func(ctx context.Context) error {
		if err := c.ledger.Read(ctx, c.restoreHolders); err != nil {
			return err
		}
		return c.syncRehearsals()
	})
	if err != nil {
		return
	}
	c.coordinator.Store(c)
	c.leaderChanges.notifyAll()
	defer c.coordinator.Store(nil)
	c.background.Go(c.runScheduler)
	c.background.Go(func() { c.watchTable(ledger.TableRehearsals, c.syncRehearsals) })
	c.background.Go(c.runPrewarmer)
	c.background.Go(c.runAuditor)
	c.background.Go(c.superviseRollouts)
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

// updateScheduler gives the scheduler an input, and requests a step.
func (c *coordinator) updateScheduler(update func(now time.Time)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(time.Now())
	select {
	case c.stepRequests <- struct{}{}:
	default:
	}
}

// readScheduler returns the result of read, which has exclusive access to the scheduler.
func readScheduler[Result any](c *coordinator, read func(*scheduler.Scheduler) Result) Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return read(c.scheduler)
}

func (c *coordinator) runScheduler() {
	// Pausing for stepPauseFactor times a step's duration batches the inputs of a
	// large cluster, and bounds the scheduler to a fifth of a core.
	const stepPauseFactor = 4
	ticker := time.NewTicker(scheduler.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.term.Done():
			return
		case <-c.stepRequests:
		case <-ticker.C:
		}
		time.Sleep(min(scheduler.TickInterval, stepPauseFactor*c.stepScheduler()))
	}
}

// stepScheduler performs the output of one step, and returns the step's duration.
func (c *coordinator) stepScheduler() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := time.Now()
	output := c.scheduler.Step(start)
	for _, message := range output.Messages {
		if session := c.sessions[message.Session]; session != nil {
			session.enqueueResponse(message.Response)
		}
	}
	for _, id := range output.ExpiredSessions {
		if session := c.sessions[id]; session != nil {
			session.close(errSessionExpired)
		}
	}
	for _, save := range output.Saves {
		c.background.Go(func() { c.saveResult(save) })
	}
	for _, completion := range output.Completions {
		c.background.Go(func() { c.completeRehearsal(completion) })
	}
	return time.Since(start)
}
