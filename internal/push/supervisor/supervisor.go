package supervisor

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// planningInterval is the longest time between two observations.
	planningInterval = 200 * time.Millisecond
	// Pausing for observationPauseFactor times an observation's duration batches confirmations.
	observationPauseFactor = 4
	warningInterval        = 10 * time.Second
)

// StageGate rehearses forward stages.
type StageGate interface {
	// SubmitStage commits a proposal once the mix that it creates has passing verdicts. It does not block:
	// until then it returns what the stage waits for, and the caller repeats it.
	SubmitStage(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) (waitingFor string, err error)
	// NeedsCompletionVerdicts reports whether the completion of r must be rehearsed for a cause that the ledger cannot read.
	NeedsCompletionVerdicts(ctx context.Context, r *rollout.Rollout) bool
}

// Supervisor drives the open rollouts during one term of leadership. All that it needs after
// a failover is in the ledger.
type Supervisor struct {
	Hub        *Hub
	Gate       StageGate
	BuiltIn    ledger.BuiltInScenarios
	ReadPolicy func(*ledger.View) (*spec.Policy, error)
	// LoadRehearsal returns r's change, and the snapshot of its start without telemetry. If that is deleted, it returns
	// the result of mix.DerivePrevious, or a nil snapshot if there is none.
	LoadRehearsal func(ctx context.Context, r *rollout.Rollout) (*spec.Change, *snapshot.Snapshot, error)
	// OpenPusher returns, without blocking, the pusher of r's rehearsal. It is used until ctx ends, and only
	// to choose the hosts of forward stages. Its Decide may block for a few seconds, and may fail.
	OpenPusher func(ctx context.Context, r *rollout.Rollout) controller.Pusher

	drivers    map[string]runningDriver
	running    sync.WaitGroup
	lifecycles lifecycleRecorder
	// observationRequests holds a value while a driver has input that no observation has followed.
	observationRequests chan struct{}
}

type runningDriver struct {
	*driver
	stop context.CancelFunc
}

// Run returns once ctx has ended and every driver has stopped.
func (s *Supervisor) Run(ctx context.Context) {
	defer s.running.Wait()
	changed, unsubscribe := s.Hub.ledger.Subscribe(ledger.TableRollouts, ledger.TableHalts)
	defer unsubscribe()
	s.drivers, s.observationRequests = map[string]runningDriver{}, make(chan struct{}, 1)
	s.running.Go(func() { s.Hub.remindHosts(ctx) })
	s.running.Go(func() { s.lifecycles.commitChanges(ctx, s.Hub) })
	warnings := rate.Sometimes{Interval: warningInterval}
	for ctx.Err() == nil {
		start := time.Now()
		if err := s.observeRollouts(ctx); err != nil && ctx.Err() == nil {
			warnings.Do(func() { s.Hub.logger.Warn("cannot observe the rollouts", "error", err) })
		}
		time.Sleep(min(planningInterval, observationPauseFactor*time.Since(start)))
		select {
		case <-ctx.Done():
		case <-changed:
		case <-s.observationRequests:
		case <-time.After(planningInterval):
		}
	}
}

// observeRollouts gives each open rollout's driver an observation from one view of the ledger.
func (s *Supervisor) observeRollouts(ctx context.Context) error {
	var observations []*rollout.Observation
	err := s.Hub.ledger.ReadLocal(func(view *ledger.View) (err error) {
		observations, err = s.readObservations(view)
		return err
	})
	if err != nil {
		return err
	}
	closed := maps.Clone(s.drivers)
	for _, current := range observations {
		id := current.Rollout.ID
		delete(closed, id)
		running, found := s.drivers[id]
		// The revert of a rollout that is catching up finds its driver running.
		if current.Rollout.IsReversing && (!found || !running.submitted.Load().Rollout.IsReversing) {
			s.Hub.Presence.sendInvitation(&twinv1.Invitation{Hosts: s.Hub.Presence.GetControllers().ListTargets(current.Rollout)})
		}
		if found {
			running.submitObservation(current)
			continue
		}
		driverContext, stop := context.WithCancel(ctx)
		started := newDriver(s, current)
		s.drivers[id] = runningDriver{started, stop}
		s.running.Go(func() { started.run(driverContext) })
	}
	for id, stopped := range closed {
		delete(s.drivers, id)
		stopped.stop()
		// The hosts learn that the rollout has ended, and those that missed it catch up.
		ended := stopped.submitted.Load().Rollout
		hosts := append(s.Hub.Presence.Connected().ListTargets(ended), s.Hub.Presence.GetControllers().ListTargets(ended)...)
		s.Hub.Presence.sendInvitation(&twinv1.Invitation{Hosts: hosts})
	}
	return nil
}

func (s *Supervisor) readObservations(view *ledger.View) ([]*rollout.Observation, error) {
	policy, err := s.ReadPolicy(view)
	if err != nil || !view.HasCurrentConfig() {
		return nil, err
	}
	open := view.ListOpenRollouts()
	observations := make([]*rollout.Observation, len(open))
	blocked, stranded := view.FindBlockedHosts(open)
	agents := s.Hub.Presence.Agents()
	lifecycles := s.lifecycles.observeAgents(view, agents, s.Hub.GetRecording().ID)
	for index := range open {
		r := &open[index]
		current := &rollout.Observation{Rollout: r, Open: open, Policy: policy, IsHalted: len(view.ListStoppingHalts(r)) > 0}
		if running, found := s.drivers[r.ID]; found && running.submitted.Load().Rollout.Revision == r.Revision {
			current.Records = running.submitted.Load().Records
		} else {
			current.Records = view.ListRolloutHosts(r.ID)
		}
		for _, id := range r.MergedRollouts {
			merged, _ := view.GetRollout(id)
			current.MergedKeys = append(current.MergedKeys, merged.Keys...)
		}
		current.Recording, current.Agents, current.Lifecycles = s.Hub.GetRecording(), agents, lifecycles
		current.IsExcluded = current.FindExcludedHosts(view)
		current.IsOverwritten, current.UninvolvedRollouts = current.FindOverwrittenHosts(view), current.ListUninvolvedRollouts(view)
		observations[index], current.IsBlocked, current.IsStranded = current, blocked[index], stranded[index]
	}
	return observations, nil
}

// ReadRecording returns the membership at the end of a recording, and its fleet.yaml.
func ReadRecording(topology *snapshot.Snapshot) *rollout.Recording {
	recording := &rollout.Recording{ID: topology.ID, End: topology.EndTime(), IsDown: map[string]bool{}, Zones: topology.Zones, Config: topology.Config}
	for _, spare := range topology.Spares {
		recording.Spares = append(recording.Spares, spare.Name)
	}
	lastSample := topology.SampleCount - 1
	for _, service := range topology.Services {
		for _, slot := range service.Slots {
			if slot.IsMember(lastSample) {
				recording.AddMember(rollout.Member{Name: slot.Name, Service: service.Name, Zone: topology.Zones[slot.Zone].Name})
			}
		}
		for _, failure := range service.Failures {
			if failure.LastSample == lastSample {
				recording.IsDown[service.Slots[failure.Slot].Name] = true
			}
		}
	}
	return recording
}
