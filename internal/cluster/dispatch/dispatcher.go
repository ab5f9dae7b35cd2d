// Package dispatch is the I/O around the leader's scheduler: it loads the ledger's unfinished rehearsals, serves the workers'
// sessions, saves their verdicts, and ends each rehearsal. Audits, warming and analyses use the same workers.
package dispatch

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/lastseen"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Config holds the dependencies of a Dispatcher.
type Config struct {
	Term    *replica.Term
	Ledger  *replica.Replica
	Catalog *catalog.Catalog
	Blobs   *blobstore.Store
	Hub     *supervisor.Hub
	Logger  *slog.Logger
	Metrics *Metrics
	// SeenWorkers gets the time at which each session ends.
	SeenWorkers *lastseen.Table
	// AuditInterval is the idle time before each audit of a saved verdict; zero disables audits.
	AuditInterval time.Duration
	// QueueCapacity bounds the unfinished rehearsals.
	QueueCapacity int
}

// Dispatcher connects the scheduler to the ledger and to the workers for one term.
type Dispatcher struct {
	term          *replica.Term
	ledger        *replica.Replica
	catalog       *catalog.Catalog
	blobs         *blobstore.Store
	hub           *supervisor.Hub
	logger        *slog.Logger
	metrics       *Metrics
	seenWorkers   *lastseen.Table
	auditInterval time.Duration

	// stepRequests holds a value while the scheduler has inputs that no step has seen.
	stepRequests    chan struct{}
	analysisResults *lru.Cache[analysisKey, json.RawMessage]
	eventTotals     eventTotals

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

// New starts no goroutine.
func New(config Config) *Dispatcher {
	return &Dispatcher{
		term: config.Term, ledger: config.Ledger, catalog: config.Catalog, blobs: config.Blobs, hub: config.Hub,
		logger: config.Logger, metrics: config.Metrics, seenWorkers: config.SeenWorkers, auditInterval: config.AuditInterval,
		analysisResults: newAnalysisCache(),
		analysisWaiters: map[string]chan<- *twinv1.TaskResult{},
		stepRequests:    make(chan struct{}, 1),
		scheduler:       scheduler.New(time.Now(), scheduler.Config{QueueCapacity: config.QueueCapacity, ModelVersion: snapshot.ModelVersion}),
		sessions:        map[scheduler.SessionID]*workerSession{},
		unfinished:      map[string]*unfinishedRehearsal{},
	}
}

// Start returns once every unfinished rehearsal is loaded, and leaves goroutines that end with the term. No session
// may be served before, since the scheduler cancels the running tasks that it does not know.
func (d *Dispatcher) Start() error {
	d.term.Go(d.runScheduler)
	err := d.term.RetryCall(func(ctx context.Context) error {
		// The read waits until this replica has applied its predecessors' entries.
		if err := d.ledger.Read(ctx, func(*ledger.View) error { return nil }); err != nil {
			return err
		}
		return errors.Join(d.syncAlarms(), d.syncRehearsals())
	})
	if err != nil {
		return err
	}
	d.stepScheduler() // Queuing a long backlog must not delay the answers to the first heartbeats.
	d.term.Go(d.followRehearsals)
	d.term.Go(d.runPrewarmer)
	d.term.Go(d.runAuditor)
	d.term.Go(func() { d.term.WatchTable(ledger.TableAlarms, d.syncAlarms) })
	return nil
}

// enqueueInput defers update to the next step or read. Updates run in order, with exclusive access to the scheduler.
func (d *Dispatcher) enqueueInput(update func(now time.Time)) {
	d.inputMutex.Lock()
	defer d.inputMutex.Unlock()
	d.inputs = append(d.inputs, update)
}

// updateScheduler is enqueueInput that also requests a step.
func (d *Dispatcher) updateScheduler(update func(now time.Time)) {
	d.enqueueInput(update)
	wakeup.Send(d.stepRequests)
}

// lockScheduler takes d.mutex, and applies the queued inputs at the time that it returns.
func (d *Dispatcher) lockScheduler() time.Time {
	d.mutex.Lock()
	d.inputMutex.Lock()
	inputs := d.inputs
	d.inputs = nil
	d.inputMutex.Unlock()
	now := time.Now()
	for _, update := range inputs {
		update(now)
	}
	return now
}

// readScheduler returns the result of read, which has exclusive access to the scheduler.
func readScheduler[Result any](l *Dispatcher, read func(*scheduler.Scheduler) Result) Result {
	l.lockScheduler()
	defer l.mutex.Unlock()
	return read(l.scheduler)
}

func (d *Dispatcher) runScheduler() {
	// A step has a cost per worker. Pausing for as long as it took, up to maxStepPause, batches the inputs of a large cluster.
	const maxStepPause = 2 * time.Millisecond
	ticker := time.NewTicker(scheduler.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-d.term.Done():
			return
		case <-d.stepRequests:
		case <-ticker.C:
		}
		time.Sleep(min(maxStepPause, d.stepScheduler()))
	}
}

// stepScheduler performs the output of one step, and returns the step's duration.
func (d *Dispatcher) stepScheduler() time.Duration {
	start := d.lockScheduler()
	defer d.mutex.Unlock()
	output := d.scheduler.Step(start)
	d.sendMessages(start, output.Messages)
	for _, id := range output.SupersededSessions {
		if session := d.sessions[id]; session != nil {
			session.conn.Fail(errSessionSuperseded)
		}
	}
	for _, analysis := range output.Analyses {
		if waiter := d.analysisWaiters[analysis.ID]; waiter != nil {
			waiter <- analysis.Result
		}
	}
	d.startSaves(output.Saves)
	if len(output.FitUpdates) > 0 {
		d.term.Go(func() { d.notifyFits(output.FitUpdates) })
	}
	for _, completion := range output.Completions {
		d.term.Go(func() { d.completeRehearsal(completion) })
	}
	return time.Since(start)
}
