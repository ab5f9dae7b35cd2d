package supervisor

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// planningInterval is the longest time between two observations.
	planningInterval = 200 * time.Millisecond
	// Pausing for observationPauseFactor times an observation's duration batches confirmations.
	observationPauseFactor = 4
)

// StageGate rehearses forward stages.
type StageGate interface {
	// SubmitStage commits a proposal once the mix that it creates has passing verdicts. It does not block:
	// until then it returns what the stage waits for, and the caller repeats it.
	SubmitStage(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) (waitingFor string, err error)
}

// Supervisor drives the open rollouts during one term of leadership. All that it needs after
// a failover is in the ledger.
type Supervisor struct {
	Hub     *Hub
	Gate    StageGate
	BuiltIn ledger.BuiltInScenarios
	// GetTopology returns a stored snapshot without its telemetry.
	GetTopology func(ctx context.Context, snapshotID string) (*snapshot.Snapshot, error)
	ReadPolicy  func(*ledger.View) (*spec.Policy, error)
	// Controllers runs the pushers that snapshots pin as processes.
	Controllers *process.Host

	drivers   map[string]*driver
	running   sync.WaitGroup
	recording *rollout.Recording
}

// Run returns once ctx has ended and every driver has stopped.
func (s *Supervisor) Run(ctx context.Context) {
	defer s.running.Wait()
	changed, unsubscribe := s.Hub.ledger.Subscribe(ledger.TableRollouts, ledger.TableHalts)
	defer unsubscribe()
	s.drivers, s.recording = map[string]*driver{}, &rollout.Recording{}
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		start := time.Now()
		if err := s.observeRollouts(ctx); err != nil && ctx.Err() == nil {
			warnings.Do(func() { s.Hub.logger.Warn("cannot observe the rollouts", "error", err) })
		}
		time.Sleep(min(planningInterval, observationPauseFactor*time.Since(start)))
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(planningInterval):
		}
	}
}

// observeRollouts gives each open rollout's driver an observation from one view of the ledger.
func (s *Supervisor) observeRollouts(ctx context.Context) error {
	var observations []*observation
	var latest ledger.Snapshot
	err := s.Hub.ledger.ReadLocal(func(view *ledger.View) (err error) {
		if observations, err = s.readObservations(view); len(observations) > 0 {
			latest, _ = view.GetLatestRecording()
		}
		return err
	})
	if err == nil && len(observations) > 0 {
		err = s.loadRecording(ctx, latest.ID)
	}
	if err != nil {
		return err
	}
	closed := maps.Clone(s.drivers)
	for _, current := range observations {
		id := current.Rollout.ID
		current.Recording, current.Connected = s.recording, s.Hub.Presence.GetConnected()
		if delete(closed, id); s.drivers[id] == nil {
			started := newDriver(s)
			s.drivers[id] = started
			s.running.Go(func() { started.run(ctx) })
		}
		s.drivers[id].submitObservation(current)
	}
	for id, stopped := range closed {
		delete(s.drivers, id)
		close(stopped.observations)
		// The hosts learn that the rollout has ended, and those that missed it catch up.
		s.Hub.Presence.inviteHosts("", 0, s.Hub.Presence.GetConnected().ListTargets(stopped.submitted.Rollout))
	}
	return nil
}

func (s *Supervisor) readObservations(view *ledger.View) ([]*observation, error) {
	policy, err := s.ReadPolicy(view)
	if err != nil || !view.HasCurrentConfig() {
		return nil, err
	}
	open := view.ListOpenRollouts()
	observations := make([]*observation, len(open))
	for index := range open {
		r := &open[index]
		current := &observation{Observation: rollout.Observation{Rollout: r, Open: open, Policy: policy}, isHalted: len(view.ListStoppingHalts(r)) > 0}
		if running := s.drivers[r.ID]; running != nil && running.submitted.Rollout.Revision == r.Revision {
			current.Records = running.submitted.Records
		} else {
			current.Records = view.ListRolloutHosts(r.ID)
		}
		observations[index] = current
	}
	return observations, nil
}

// loadRecording sets s.recording to the membership of a snapshot; the ID may be empty.
func (s *Supervisor) loadRecording(ctx context.Context, snapshotID string) error {
	if snapshotID == "" {
		s.recording = &rollout.Recording{}
	}
	if snapshotID == s.recording.ID {
		return nil
	}
	topology, err := s.GetTopology(ctx, snapshotID)
	if err == nil {
		s.recording = ReadRecording(topology)
	}
	return err
}

// ReadRecording returns the membership at the end of a recording, and its fleet.yaml.
func ReadRecording(topology *snapshot.Snapshot) *rollout.Recording {
	recording := &rollout.Recording{ID: topology.ID, End: topology.EndTime(), IsDown: map[string]bool{}, Config: topology.Config}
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
