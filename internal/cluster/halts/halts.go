// Package halts accepts and lists halts. Every server does so, also without a majority.
package halts

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// Config holds the dependencies of a Service.
type Config struct {
	Ledger *replica.Replica
	Hub    *supervisor.Hub
	Logger *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	ledger *replica.Replica
	hub    *supervisor.Hub
	logger *slog.Logger
}

// New starts no goroutine.
func New(config Config) *Service {
	return &Service{
		ledger: config.Ledger, hub: config.Hub, logger: config.Logger,
	}
}

const (
	// rolloutLookupTimeout bounds the delay of a halt whose rollout the local replica does not know.
	rolloutLookupTimeout = 300 * time.Millisecond
	// listTimeout bounds the wait for a majority, after which a list comes from the local state.
	listTimeout = time.Second
)

// CreateHalt broadcasts a halt, and answers once it is committed.
func (s *Service) CreateHalt(ctx context.Context, request api.HaltRequest) (api.Halt, error) {
	halt := ledger.HaltRecord{ID: request.ID, Rollout: request.Rollout, CreatedBy: access.GetToken(ctx).Name, Reason: schema.NormalizeHaltReason(request.Reason)}
	if err := schema.ValidateHalt(halt.GetHalt()); err != nil {
		return api.Halt{}, api.Errorf(api.CodeInvalidInput, "%v", err)
	}
	if request.All == (request.Rollout != "") {
		return api.Halt{}, api.Errorf(api.CodeInvalidInput, "the request needs exactly one of rollout and all")
	}
	if schema.IsRestoreHalt(halt.GetHalt()) {
		return api.Halt{}, api.Errorf(api.CodeInvalidInput, "halt ID %s has the form of those that a restore generates; choose another", halt.ID)
	}
	if err := s.rejectUnknownRollout(ctx, halt.Rollout); err != nil {
		return api.Halt{}, err
	}
	if !s.describeHalt(api.HaltRequest{ID: halt.ID}).Cleared {
		s.hub.HoldHalt(halt)
	}
	var saved ledger.HaltRecord
	err := s.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
		saved, err = s.ledger.SaveHalt(ctx, halt)
		return err
	})
	if err != nil {
		return api.Halt{}, api.Errorf(api.CodeUnavailable, "server %s has broadcast the halt and keeps proposing it, but reaches no majority: %v", s.ledger.Address, err)
	}
	if saved.Rollout != halt.Rollout {
		return api.Halt{}, api.Errorf(api.CodeConflict, "halt ID %s was already used for another scope", halt.ID)
	}
	if !saved.IsCleared && len(saved.RevertedRollouts) > 0 {
		return api.Halt{}, api.Errorf(api.CodeConflict, "a revert has overridden halt %s for rollout %s; halt again with a new ID",
			halt.ID, strings.Join(saved.RevertedRollouts, ", "))
	}
	if !saved.IsCleared && len(saved.IncidentRollouts) > 0 {
		return api.Halt{}, api.Errorf(api.CodeConflict, "an incident has overridden halt %s for rollout %s; halt again with a new ID",
			halt.ID, strings.Join(saved.IncidentRollouts, ", "))
	}
	s.logger.Info("halt committed", "halt", halt.ID, "rollout", halt.Rollout, "caller", halt.CreatedBy)
	return document.ConvertHalt(saved), nil
}

// rejectUnknownRollout fails only if a linearizable read proves in time that no rollout has the ID.
func (s *Service) rejectUnknownRollout(ctx context.Context, id string) error {
	findRollout := func(view *ledger.View) error {
		_, err := records.ReadRollout(view, id)
		return err
	}
	if id == "" || s.ledger.ReadLocal(findRollout) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rolloutLookupTimeout)
	defer cancel()
	if err := s.ledger.Read(ctx, findRollout); errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	return nil
}

// describeHalt returns a halt as the local replica has it, or else as uncommitted.
func (s *Service) describeHalt(request api.HaltRequest) api.Halt {
	described := api.Halt{HaltRequest: request}
	// A recovering replica knows of no commit.
	_ = s.ledger.ReadLocal(func(view *ledger.View) error {
		if record, found := view.GetHalt(request.ID); found {
			described = document.ConvertHalt(record)
		}
		return nil
	})
	return described
}

// collectHalts returns the uncleared halts that this server or the ledger has. It is
// linearizable if a majority answers in time, and otherwise answers from the local state, with isStale.
func (s *Service) collectHalts(ctx context.Context) (halts []api.Halt, isStale bool) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	isListed := map[string]bool{}
	listCommitted := func(view *ledger.View) error {
		for _, record := range view.ListHalts() {
			halts, isListed[record.ID] = append(halts, document.ConvertHalt(record)), true
		}
		return nil
	}
	if isStale = s.ledger.ReadWithTimeout(ctx, listCommitted) != nil; isStale && len(halts) == 0 {
		_ = s.ledger.ReadUnrecovered(listCommitted) // It fails only once the replica is closed.
	}
	return append(halts, slices.DeleteFunc(s.listHeldHalts(), func(halt api.Halt) bool { return isListed[halt.ID] })...), isStale
}

func (s *Service) listHeldHalts() (halts []api.Halt) {
	for _, held := range s.hub.ListHalts() {
		request := api.HaltRequest{ID: held.GetId(), Rollout: held.GetRollout(), All: held.GetRollout() == "", Reason: held.GetReason()}
		if halt := s.describeHalt(request); !halt.Cleared {
			halts = append(halts, halt)
		}
	}
	return halts
}

func (s *Service) addConfirmations(halts []api.Halt) []api.HaltProgress {
	progress := make([]api.HaltProgress, len(halts))
	for index, halt := range halts {
		progress[index] = s.hub.DescribeHalt(halt, 0)
	}
	return progress
}

// ListHalts returns the result of collectHalts with the agents' confirmations.
func (s *Service) ListHalts(ctx context.Context) api.HaltList {
	halts, isStale := s.collectHalts(ctx)
	return api.HaltList{Halts: s.addConfirmations(halts), IsStale: isStale}
}

// GetHalt names at most nameLimit of the hosts that have not confirmed the halt.
func (s *Service) GetHalt(ctx context.Context, id string, nameLimit int) (api.HaltProgress, error) {
	if halt := s.describeHalt(api.HaltRequest{ID: id}); halt.Committed {
		return s.hub.DescribeHalt(halt, nameLimit), nil
	}
	halts, isStale := s.collectHalts(ctx)
	for _, halt := range halts {
		if halt.ID == id {
			return s.hub.DescribeHalt(halt, nameLimit), nil
		}
	}
	if isStale {
		return api.HaltProgress{}, api.Errorf(api.CodeUnavailable, "server %s knows no halt %.80q, and reaches no majority", s.ledger.Address, id)
	}
	// The read has brought the replica up to date, and the list omits a cleared halt.
	if halt := s.describeHalt(api.HaltRequest{ID: id}); halt.Committed {
		return s.hub.DescribeHalt(halt, nameLimit), nil
	}
	return api.HaltProgress{}, api.Errorf(api.CodeNotFound, "server %s knows no halt %.80q", s.ledger.Address, id)
}

// ListLocalHalts returns the uncleared halts that this server broadcasts. It needs no majority.
func (s *Service) ListLocalHalts() []api.HaltProgress { return s.addConfirmations(s.listHeldHalts()) }
