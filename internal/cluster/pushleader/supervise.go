// Package pushleader runs the live push on the leader: the migration of its records, the supervisor with each rollout's
// pusher, and the comparison of outcomes.
package pushleader

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/steprehearsal"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/outcome"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Config holds the dependencies of a Service.
type Config struct {
	Term       *replica.Term
	Ledger     *replica.Replica
	Catalog    *catalog.Catalog
	Hub        *supervisor.Hub
	Dispatcher *dispatch.Dispatcher
	Rollouts   *rollouts.Service
	Steps      *steprehearsal.Service
	Logger     *slog.Logger
}

// Service serves one term of the leader.
type Service struct {
	term       *replica.Term
	ledger     *replica.Replica
	catalog    *catalog.Catalog
	hub        *supervisor.Hub
	dispatcher *dispatch.Dispatcher
	rollouts   *rollouts.Service
	steps      *steprehearsal.Service
	logger     *slog.Logger

	outcomes *outcome.Monitor
}

// New starts no goroutine.
func New(config Config) *Service {
	s := &Service{
		term: config.Term, ledger: config.Ledger, catalog: config.Catalog, hub: config.Hub, dispatcher: config.Dispatcher,
		rollouts: config.Rollouts, steps: config.Steps, logger: config.Logger,
	}
	s.outcomes = s.newOutcomeMonitor()
	return s
}

// loadRolloutRehearsal returns the change of an open or an ended rollout, and the snapshot of its start without telemetry.
// If that is deleted, it returns the result of mix.DerivePrevious, or a nil snapshot if there is none.
func (s *Service) loadRolloutRehearsal(ctx context.Context, id string) (change *spec.Change, topology *snapshot.Snapshot, err error) {
	var details records.Details
	var started, latest ledger.Snapshot
	var edits []records.ServiceEdits
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := records.ReadRollout(view, id)
		if err != nil {
			return err
		}
		details = records.DecodeDetails(record)
		if started, _ = view.GetSnapshot(cmp.Or(record.Snapshot, details.Snapshot)); started.ID == "" {
			latest, _ = view.GetLatestRecording()
			edits, err = records.ListEdits(view, id)
		}
		return err
	})
	if err == nil {
		change, err = s.rollouts.ReadRolloutChange(details)
	}
	if err != nil || started.ID == "" && latest.ID == "" {
		return change, nil, err
	}
	if started.ID != "" {
		topology, err = s.catalog.GetTopology(ctx, started.ID)
		return change, topology, err
	}
	pinned, err := s.catalog.PinCommitted(ctx)
	if err != nil {
		return change, nil, err
	}
	if topology, err = mix.DerivePrevious(pinned.Snapshot, change, edits); err != nil {
		s.logger.Warn("a catch-up has only the envelope as its limit, because its change does not fit the newest recording", "rollout", id, "error", err)
	}
	return change, topology, nil
}

// Start leaves goroutines that end with the term.
func (s *Service) Start() {
	s.term.Go(s.superviseRollouts)
	s.term.Go(func() { s.outcomes.Run(s.term) })
}

// superviseRollouts runs the gate until the term ends.
func (s *Service) superviseRollouts() {
	if s.migrateLivePush() != nil {
		return
	}
	s.term.Go(s.repairMigration)
	supervisor := supervisor.Supervisor{
		Hub: s.hub, BuiltIn: scenarioset.GetBuiltInReferences(), RehearseStep: s.steps.RehearseStep, LoadRehearsal: s.loadSupervisedRehearsal, OpenPusher: s.openPusher,
		ReadPolicy: s.ledger.ReadPolicyFields,
	}
	supervisor.Run(s.term)
}

// loadSupervisedRehearsal is for supervisor.Supervisor.LoadRehearsal.
func (s *Service) loadSupervisedRehearsal(ctx context.Context, rolloutID string) (rehearsal *supervisor.Rehearsal, err error) {
	rehearsal = &supervisor.Rehearsal{}
	if rolloutID == "" {
		if s.catalog.GetRecording().ID == "" {
			return rehearsal, nil
		}
		pinned, err := s.catalog.PinCommitted(ctx)
		rehearsal.Topology = pinned.Snapshot
		return rehearsal, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := records.ReadRollout(view, rolloutID)
		if err == nil {
			rehearsal.Details = records.DecodeDetails(record)
			rehearsal.Edits, err = records.ListEdits(view, rolloutID)
		}
		return err
	})
	if err == nil {
		rehearsal.Change, rehearsal.Topology, err = s.loadRolloutRehearsal(ctx, rolloutID)
	}
	if err == nil && rehearsal.Topology == nil {
		pinned, _ := s.catalog.PinCommitted(ctx) // Without any recording, no caller is known.
		rehearsal.Committed = pinned.Snapshot
	}
	return rehearsal, err
}
