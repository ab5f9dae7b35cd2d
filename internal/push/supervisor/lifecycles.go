package supervisor

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxLifecycleBatchSize keeps a command below the ledger's size limit.
const maxLifecycleBatchSize = 1000

// lifecycleRecorder derives the hosts' lifecycles from the presence during one term of leadership. Planners use a change
// at once. It is committed in the background, so that the next leader continues from it.
type lifecycleRecorder struct {
	// agents is the presence that current reflects. It is nil until the stored lifecycles are loaded.
	agents *rollout.Agents

	// mutex guards pending, and the writes of current against commitChanges.
	mutex   sync.Mutex
	current rollout.Lifecycles
	// pending holds the hosts whose current lifecycles are not committed.
	pending map[rollout.Member]bool
}

// observeAgents returns the lifecycles that include agents. Only one goroutine may call it.
func (r *lifecycleRecorder) observeAgents(view *ledger.View, agents *rollout.Agents, recordingID string) rollout.Lifecycles {
	if r.agents == agents {
		return r.current
	}
	previous := r.current
	if r.agents == nil {
		previous = loadLifecycles(view)
	}
	next, changed := previous.ObserveAgents(agents, recordingID, time.Now().UnixMilli())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending = map[rollout.Member]bool{}
	}
	for _, member := range changed {
		r.pending[member] = true
	}
	r.agents, r.current = agents, next
	return next
}

// loadLifecycles continues the clock from the stored times, because this server's wall clock may be behind its predecessor's.
func loadLifecycles(view *ledger.View) rollout.Lifecycles {
	loaded := rollout.Lifecycles{ByService: map[string]map[string]health.Lifecycle{}}
	for record := range view.ScanLifecycles() {
		if loaded.ByService[record.Service] == nil {
			loaded.ByService[record.Service] = map[string]health.Lifecycle{}
		}
		loaded.ByService[record.Service][record.Host] = health.Lifecycle(record.Lifecycle)
		loaded.Clock = max(loaded.Clock, record.ObservedAt)
	}
	for _, r := range view.ListOpenRollouts() {
		loaded.Clock = max(loaded.Clock, r.Checkpoint.LifecycleClock)
	}
	return loaded
}

// takePending removes a batch from pending, and returns its records.
func (r *lifecycleRecorder) takePending() (records []ledger.HostLifecycle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for member := range maps.Keys(r.pending) {
		lifecycle := ledger.Lifecycle(r.current.ByService[member.Service][member.Name])
		records = append(records, ledger.HostLifecycle{Service: member.Service, Host: member.Name, ObservedAt: r.current.Clock, Lifecycle: lifecycle})
		if delete(r.pending, member); len(records) == maxLifecycleBatchSize {
			break
		}
	}
	return records
}

func (r *lifecycleRecorder) restorePending(records []ledger.HostLifecycle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		r.pending[rollout.Member{Name: record.Host, Service: record.Service}] = true
	}
}

// commitChanges returns when ctx ends. Before ledger version 4 every attempt is refused, and the changes stay pending.
func (r *lifecycleRecorder) commitChanges(ctx context.Context, hub *Hub) {
	warnings := rate.Sometimes{Interval: time.Minute}
	repeatUntilDone(ctx, nil, func(ctx context.Context) time.Duration {
		records := r.takePending()
		if len(records) == 0 {
			return planningInterval
		}
		attempt, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		err := hub.ledger.RecordLifecycles(attempt, records)
		if err == nil {
			return 0
		}
		r.restorePending(records)
		if ctx.Err() == nil {
			warnings.Do(func() { hub.logger.Warn("cannot record the joins and departures of hosts", "error", err) })
		}
		return time.Second
	})
}
