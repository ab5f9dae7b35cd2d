package server

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/outcome"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const ledgerRetryDelay = 50 * time.Millisecond

// leaderState connects the scheduler to the ledger and to the workers' sessions
// for one term of leadership.
type leaderState struct {
	*Server
	// term ends when this server stops leading.
	term context.Context
	// background holds the goroutines that end with term.
	background sync.WaitGroup
	// stepRequests holds a value while the scheduler has inputs that no step has seen.
	stepRequests    chan struct{}
	analysisResults *lru.Cache[analysisKey, json.RawMessage]
	unverifiedKeys  *lru.Cache[evidenceKey, []verdict.UnverifiedKey]
	eventTotals     eventTotals
	searches        searchExecutions
	bindings        bindingIndex
	outcomes        *outcome.Monitor
	// admissionMutex serializes the commits of admitted Kubernetes edits that the model has keys for.
	admissionMutex sync.Mutex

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

func newLeaderState(term context.Context, s *Server) *leaderState {
	l := &leaderState{
		Server: s, term: term, analysisResults: newAnalysisCache(), unverifiedKeys: newUnverifiedKeyCache(),
		analysisWaiters: map[string]chan<- *twinv1.TaskResult{},
		stepRequests:    make(chan struct{}, 1),
		scheduler:       scheduler.New(time.Now(), scheduler.Config{QueueCapacity: s.config.QueueCapacity, ModelVersion: snapshot.ModelVersion}),
		sessions:        map[scheduler.SessionID]*workerSession{},
		unfinished:      map[string]*unfinishedRehearsal{},
	}
	l.outcomes = l.newOutcomeMonitor()
	return l
}

// run returns when the term has ended.
func (l *leaderState) run() {
	defer l.background.Wait()
	l.background.Go(l.runScheduler)
	// Workers connect only once every unfinished rehearsal is loaded, since the
	// scheduler cancels the running tasks that it does not know.
	err := l.retryLedger(func(ctx context.Context) error {
		// The read waits until this replica has applied its predecessors' entries.
		if err := l.ledger.Read(ctx, func(*ledger.View) error { return nil }); err != nil {
			return err
		}
		return errors.Join(l.syncAlarms(), l.syncRehearsals())
	})
	if err != nil {
		return
	}
	l.stepScheduler() // Queuing a long backlog must not delay the answers to the first heartbeats.
	l.leaderState.Store(l)
	l.leaderChanges.notifyAll()
	defer l.leaderState.Store(nil)
	l.background.Go(l.followRehearsals)
	l.background.Go(l.runPrewarmer)
	l.background.Go(l.runAuditor)
	l.background.Go(func() { l.watchTable(ledger.TableAlarms, l.syncAlarms) })
	l.background.Go(l.superviseRollouts)
	l.background.Go(l.runWebhook)
	l.background.Go(func() { l.outcomes.Run(l.term) })
	l.background.Go(l.followSearches)
	<-l.term.Done()
}

// watchTable calls reconcile at once and after every change of table, until the term ends.
func (l *leaderState) watchTable(table ledger.Table, reconcile func() error) {
	changed, unsubscribe := l.ledger.Subscribe(table)
	defer unsubscribe()
	for l.term.Err() == nil {
		_ = l.retryLedger(func(context.Context) error { return reconcile() })
		select {
		case <-changed:
		case <-l.term.Done():
		}
	}
}

// retryLedger repeats an idempotent call until it succeeds, the ledger refuses it, or the term ends.
// An attempt has no timeout, because repeating proposals would add load to a slow ledger.
func (l *leaderState) retryLedger(call func(context.Context) error) error {
	for {
		err := call(l.term)
		if _, isRefusal := errors.AsType[*ledger.RefusalError](err); err == nil || isRefusal || l.term.Err() != nil {
			return err
		}
		l.logger.Warn("ledger call failed; retrying", "error", err)
		time.Sleep(ledgerRetryDelay)
	}
}

// enqueueInput defers update to the next step or read. Updates run in order, with exclusive access to the scheduler.
func (l *leaderState) enqueueInput(update func(now time.Time)) {
	l.inputMutex.Lock()
	defer l.inputMutex.Unlock()
	l.inputs = append(l.inputs, update)
}

// updateScheduler is enqueueInput that also requests a step.
func (l *leaderState) updateScheduler(update func(now time.Time)) {
	l.enqueueInput(update)
	wakeup.Send(l.stepRequests)
}

// lockScheduler takes c.mutex, and applies the queued inputs at the time that it returns.
func (l *leaderState) lockScheduler() time.Time {
	l.mutex.Lock()
	l.inputMutex.Lock()
	inputs := l.inputs
	l.inputs = nil
	l.inputMutex.Unlock()
	now := time.Now()
	for _, update := range inputs {
		update(now)
	}
	return now
}

// readScheduler returns the result of read, which has exclusive access to the scheduler.
func readScheduler[Result any](l *leaderState, read func(*scheduler.Scheduler) Result) Result {
	l.lockScheduler()
	defer l.mutex.Unlock()
	return read(l.scheduler)
}

func (l *leaderState) runScheduler() {
	// A step has a cost per worker. Pausing for as long as it took, up to maxStepPause, batches the inputs of a large cluster.
	const maxStepPause = 2 * time.Millisecond
	ticker := time.NewTicker(scheduler.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.term.Done():
			return
		case <-l.stepRequests:
		case <-ticker.C:
		}
		time.Sleep(min(maxStepPause, l.stepScheduler()))
	}
}

// stepScheduler performs the output of one step, and returns the step's duration.
func (l *leaderState) stepScheduler() time.Duration {
	start := l.lockScheduler()
	defer l.mutex.Unlock()
	output := l.scheduler.Step(start)
	l.sendMessages(start, output.Messages)
	for _, id := range output.SupersededSessions {
		if session := l.sessions[id]; session != nil {
			session.conn.Fail(errSessionSuperseded)
		}
	}
	for _, analysis := range output.Analyses {
		if waiter := l.analysisWaiters[analysis.ID]; waiter != nil {
			waiter <- analysis.Result
		}
	}
	l.startSaves(output.Saves)
	for _, completion := range output.Completions {
		l.background.Go(func() { l.completeRehearsal(completion) })
	}
	return time.Since(start)
}
