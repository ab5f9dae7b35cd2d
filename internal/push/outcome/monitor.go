package outcome

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// retryInterval follows a failed update.
const retryInterval = time.Minute

// Config connects a Monitor to its server.
type Config struct {
	Ledger *ledger.Ledger
	Logger *slog.Logger
	// LoadTopology returns a stored snapshot without its telemetry, and LoadInferred the defaults that follow from that.
	LoadTopology func(ctx context.Context, id string) (*snapshot.Snapshot, error)
	LoadInferred func(context.Context, *snapshot.Snapshot) (mix.Inferred, error)
	// LoadRehearsal returns a rollout's change, and a topology with the config before it, which is nil if none is left.
	LoadRehearsal  func(ctx context.Context, rolloutID string) (*spec.Change, *snapshot.Snapshot, error)
	ReadPolicy     func(*ledger.View) (*spec.Policy, error)
	CommitDecision func(context.Context, recordstore.Decider) error
}

// Monitor keeps the stored outcomes current for one term of a leader. The ledger has all that the next one needs.
type Monitor struct {
	Config
	// updateLock holds a value during an update, and guards the remaining fields.
	updateLock chan struct{}
	rollouts   map[string]*rollout
	// updated is the input of the last successful update.
	updated updateKey
}

type updateKey struct {
	recordingID string
	// sequence is that of the last event.
	sequence uint64
}

// NewMonitor returns a monitor that has read nothing yet.
func NewMonitor(config Config) *Monitor {
	return &Monitor{Config: config, updateLock: make(chan struct{}, 1)}
}

// Run updates the outcomes for each new recording until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	changed, unsubscribe := m.Ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	for updatedID := ""; ctx.Err() == nil; {
		key, err := m.readKey()
		if err == nil && key.recordingID != updatedID {
			err = m.UpdateOutcomes(ctx)
		}
		wake, retry := changed, (<-chan time.Time)(nil)
		if err == nil {
			updatedID = key.recordingID
		} else if ctx.Err() == nil {
			m.Logger.Warn("cannot compare the rollouts with the newest recording", "error", err)
			wake, retry = nil, time.After(retryInterval)
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-retry:
		}
	}
}

func (m *Monitor) readKey() (key updateKey, err error) {
	err = m.Ledger.ReadLocal(func(view *ledger.View) error {
		// An older ledger has no place for outcomes until its migration.
		if latest, _ := view.GetLatestRecording(); view.HasPushRecords() {
			key.recordingID = latest.ID
		}
		for event := range view.ScanHistory("") {
			key.sequence = event.Sequence
			break
		}
		return nil
	})
	return key, err
}

// UpdateOutcomes returns once the stored outcomes cover the completions and the newest recording of the local replica.
func (m *Monitor) UpdateOutcomes(ctx context.Context) error {
	select {
	case m.updateLock <- struct{}{}:
		defer func() { <-m.updateLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	key, err := m.readKey()
	if err != nil || key == m.updated || key.recordingID == "" {
		return err
	}
	u := &update{Monitor: m}
	if u.latest, err = m.LoadTopology(ctx, key.recordingID); err != nil {
		return err
	}
	if u.timeline, err = m.readRollouts(ctx, &u.latest.Config); err != nil {
		return err
	}
	// In this order, the rollouts that started on one recording follow each other.
	for _, r := range slices.SortedFunc(maps.Values(m.rollouts), func(a, b *rollout) int { return a.StartedAt.Compare(b.StartedAt) }) {
		if r.Status != plan.StatusComplete || r.comparedRecording == key.recordingID {
			continue
		}
		if updateError := u.updateOutcome(ctx, r); updateError != nil {
			err = errors.Join(err, fmt.Errorf("rollout %s: %w", r.ID, updateError))
		} else {
			r.comparedRecording = key.recordingID
		}
	}
	if err == nil {
		m.updated = key
	}
	return err
}

// update holds what one call of UpdateOutcomes has loaded.
type update struct {
	*Monitor
	timeline timeline
	// latest has no telemetry. loadedLatest and loadedStart have it, and are empty until they are needed.
	latest                    *snapshot.Snapshot
	loadedLatest, loadedStart loadedRecording
}

// loadedRecording caches one recording with its CPU samples.
type loadedRecording struct {
	*Recording
	digest string
}

// loadTelemetry returns the recording of topology with its CPU samples, and keeps it in cache.
func loadTelemetry(ctx context.Context, topology *snapshot.Snapshot, cache *loadedRecording) (*Recording, error) {
	if cache.Recording == nil || cache.digest != topology.RecordingDigest {
		loaded, err := snapshot.Open(ctx, topology.ID, topology.FetchChunk)
		if err != nil {
			return nil, err
		}
		*cache = loadedRecording{NewRecording(&loaded.Fleet), loaded.RecordingDigest}
	}
	return cache.Recording, nil
}

func (u *update) updateOutcome(ctx context.Context, r *rollout) error {
	var stored *api.Outcome
	if err := u.Ledger.ReadLocal(func(view *ledger.View) (err error) {
		stored, err = records.ReadOutcome(view, r.Rollout)
		return err
	}); err != nil {
		return err
	}
	results, isLast, err := u.compareServices(ctx, r, cmp.Or(stored, &api.Outcome{}).ComparedUntil)
	if err != nil {
		return err
	}
	next := buildOutcome(r, stored, results, u.latest)
	if !shouldStore(stored, &next, isLast) {
		return nil
	}
	return u.CommitDecision(ctx, func(view *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		return storeOutcome(view, decision, r.Rollout, next)
	})
}

// compareServices skips a rollout whose windows have all ended by comparedUntil. isLast is true if they all end within the newest recording.
func (u *update) compareServices(ctx context.Context, r *rollout, comparedUntil time.Time) (results []Result, isLast bool, err error) {
	recorded, lastEnd := Span{u.latest.SampleTime(0), u.latest.EndTime()}, time.Time{}
	var services []string
	for _, service := range r.services {
		if window, _ := u.timeline.selectWindow(r, service); window.overlapsSpan(recorded) && window.End.After(window.Start) {
			services, lastEnd = append(services, service), slices.MaxFunc([]time.Time{lastEnd, window.End}, time.Time.Compare)
		} else if window.End.Before(recorded.End) {
			delete(r.baselines, service)
		}
	}
	if !lastEnd.After(comparedUntil) {
		return nil, false, nil
	}
	latest, err := loadTelemetry(ctx, u.latest, &u.loadedLatest)
	if err == nil && r.baselines == nil {
		err = u.loadBaselines(ctx, r, services)
	}
	if err != nil {
		return nil, false, err
	}
	for _, service := range services {
		window, gaps := u.timeline.selectWindow(r, service)
		prediction := Prediction{Service: service, Baseline: r.baselines[service], Effect: r.effects[service]}
		if result, isCompared := prediction.Compare(latest, window, gaps); isCompared {
			// A rollout of inert keys leaves the harm to the last one that can have caused it.
			if !r.isActive[service] && len(u.timeline.listPredecessors(r, service, r.EndedAt.Add(-observationTime))) > 0 {
				result.Harms = nil
			}
			results = append(results, result)
		}
	}
	return results, !lastEnd.After(recorded.End), nil
}

// loadBaselines reads the recording on which r started. For a service of which that has too little, it reads the newest one.
func (u *update) loadBaselines(ctx context.Context, r *rollout, services []string) error {
	topology, err := u.loadEffects(ctx, r)
	if err != nil || topology == nil {
		return err
	}
	started, err := loadTelemetry(ctx, topology, &u.loadedStart)
	if err != nil {
		return err
	}
	baselines := map[string]*Baseline{}
	for _, service := range services {
		var predecessors []Predecessor
		for _, other := range u.timeline.listPredecessors(r, service, started.SampleTime(0)) {
			if other.effects == nil {
				if _, err := u.loadEffects(ctx, other); err != nil {
					return err
				}
			}
			if effect, isKnown := other.effects[service]; isKnown {
				predecessors = append(predecessors, Predecessor{other.ID, other.EndedAt, effect})
			}
		}
		_, gaps := u.timeline.selectWindow(r, service)
		if baselines[service] = ReadBaseline(started, service, r.StartedAt, gaps, predecessors); baselines[service] == nil {
			baselines[service] = ReadBaseline(u.loadedLatest.Recording, service, r.StartedAt, gaps, predecessors)
		}
	}
	r.baselines = baselines
	return nil
}

// loadEffects sets r.effects, and returns the topology of its start. Without one, r has no effects.
func (u *update) loadEffects(ctx context.Context, r *rollout) (*snapshot.Snapshot, error) {
	change, topology, err := u.LoadRehearsal(ctx, r.ID)
	if err != nil || topology == nil {
		return nil, err
	}
	var policy *spec.Policy
	inferred, inferredError := u.LoadInferred(ctx, topology)
	err = u.Ledger.ReadLocal(func(view *ledger.View) (err error) {
		policy, err = u.ReadPolicy(view)
		return err
	})
	if err = cmp.Or(inferredError, err); err != nil {
		return nil, err
	}
	effects := map[string]Effect{}
	for _, service := range r.services {
		effects[service], err = ComputeEffect(EffectInput{
			Fleet: &topology.Fleet, Inferred: inferred[service], Change: change, Service: service,
			MeasuredCPUCost: r.Measurements[service].CPUCost, Tolerance: policy.Envelope,
		})
		if err != nil {
			return nil, err
		}
	}
	r.effects = effects
	return topology, nil
}
