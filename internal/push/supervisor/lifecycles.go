package supervisor

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxLifecycleBatchSize keeps a command below the ledger's size limit.
const maxLifecycleBatchSize = 1000

// fleetView is the presence of all hosts, with the lifecycles that include it.
type fleetView struct {
	agents     *rollout.Agents
	lifecycles rollout.Lifecycles
}

// lifecycleRecorder derives the hosts' lifecycles from the presence during one term of leadership. Judges use a change
// at once. It is committed in the background, so that the next leader continues from it.
type lifecycleRecorder struct {
	// scannedAt is when observeAgents has last visited all hosts.
	scannedAt time.Time

	// mutex guards the remaining fields.
	mutex   sync.Mutex
	current fleetView
	// pending holds the hosts whose current lifecycles are not committed.
	pending map[rollout.Member]bool
}

// newLifecycleRecorder continues the clock from the stored times, because this server's wall clock may be behind its predecessor's.
func newLifecycleRecorder(view *ledger.View, stages []*plan.Stage) *lifecycleRecorder {
	loaded := rollout.Lifecycles{ByService: map[string]map[string]health.Lifecycle{}}
	for record := range view.ScanLifecycles() {
		if loaded.ByService[record.Service] == nil {
			loaded.ByService[record.Service] = map[string]health.Lifecycle{}
		}
		loaded.ByService[record.Service][record.Host] = health.Lifecycle(record.Lifecycle)
		loaded.Clock = max(loaded.Clock, record.ObservedAt)
	}
	for _, stage := range stages {
		loaded.Clock = max(loaded.Clock, stage.LifecycleClock)
	}
	return &lifecycleRecorder{current: fleetView{lifecycles: loaded}, pending: map[rollout.Member]bool{}}
}

func (r *lifecycleRecorder) getView() fleetView {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current
}

// observeAgents makes the view include agents. Only one goroutine at a time may call it.
func (r *lifecycleRecorder) observeAgents(agents *rollout.Agents, recordingID string) {
	previous := r.getView()
	if previous.agents == agents {
		return
	}
	var next rollout.Lifecycles
	var changed []rollout.Member
	if now := time.Now(); now.Sub(r.scannedAt) >= hostExpiryInterval {
		r.scannedAt = now
		next, changed = previous.lifecycles.ObserveAgents(agents, recordingID, now.UnixMilli())
	} else {
		next, changed = previous.lifecycles.ObserveChanges(previous.agents, agents, recordingID, now.UnixMilli())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, member := range changed {
		r.pending[member] = true
	}
	r.current = fleetView{agents, next}
}

// takePending removes a batch from pending, and returns its records.
func (r *lifecycleRecorder) takePending() (records []ledger.HostLifecycle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for member := range maps.Keys(r.pending) {
		lifecycle := ledger.Lifecycle(r.current.lifecycles.ByService[member.Service][member.Name])
		records = append(records, ledger.HostLifecycle{Service: member.Service, Host: member.Name, ObservedAt: r.current.lifecycles.Clock, Lifecycle: lifecycle})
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

// commitChanges returns when ctx ends.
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
