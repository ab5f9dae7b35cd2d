package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

const (
	// rolloutLookupTimeout bounds the delay of a halt whose rollout the local replica does not know.
	rolloutLookupTimeout = 300 * time.Millisecond
	maxHostNameCount     = 1_000_000
)

// createHalt broadcasts a halt, and answers once it is committed.
func (s *Server) createHalt(r *http.Request) (api.Halt, error) {
	request, err := decodeBody[api.HaltRequest](r)
	if err != nil {
		return api.Halt{}, err
	}
	halt := ledger.HaltRecord{ID: request.ID, Rollout: request.Rollout, CreatedBy: getCaller(r).Name, Reason: schema.NormalizeHaltReason(request.Reason)}
	if err := schema.ValidateHalt(halt.GetHalt()); err != nil {
		return api.Halt{}, api.Errorf(api.CodeInvalidInput, "%v", err)
	}
	if request.All == (request.Rollout != "") {
		return api.Halt{}, api.Errorf(api.CodeInvalidInput, "the request needs exactly one of rollout and all")
	}
	if err := s.rejectUnknownRollout(r.Context(), halt.Rollout); err != nil {
		return api.Halt{}, err
	}
	if !s.describeHalt(api.HaltRequest{ID: halt.ID}).Cleared {
		s.hub.HoldHalt(halt)
	}
	var saved ledger.HaltRecord
	err = s.callLedger(r.Context(), func(ctx context.Context) (err error) {
		saved, err = s.ledger.SaveHalt(ctx, halt)
		return err
	})
	if err != nil {
		return api.Halt{}, api.Errorf(api.CodeUnavailable, "server %s has broadcast the halt and keeps proposing it, but reaches no majority: %v", s.config.Address, err)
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
func (s *Server) rejectUnknownRollout(ctx context.Context, id string) error {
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
func (s *Server) describeHalt(request api.HaltRequest) api.Halt {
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
// linearizable if a majority answers in time, and otherwise answers from the local state.
func (s *Server) collectHalts(ctx context.Context) (halts []api.Halt) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	isListed := map[string]bool{}
	listCommitted := func(view *ledger.View) error {
		for _, record := range view.ListHalts() {
			halts, isListed[record.ID] = append(halts, document.ConvertHalt(record)), true
		}
		return nil
	}
	if s.readLedger(ctx, listCommitted) != nil && len(halts) == 0 {
		_ = s.ledger.ReadUnrecovered(listCommitted) // It fails only once the replica is closed.
	}
	return append(halts, slices.DeleteFunc(s.listHeldHalts(), func(halt api.Halt) bool { return isListed[halt.ID] })...)
}

func (s *Server) listHeldHalts() (halts []api.Halt) {
	for _, held := range s.hub.ListHalts() {
		request := api.HaltRequest{ID: held.GetId(), Rollout: held.GetRollout(), All: held.GetRollout() == "", Reason: held.GetReason()}
		if halt := s.describeHalt(request); !halt.Cleared {
			halts = append(halts, halt)
		}
	}
	return halts
}

func (s *Server) addConfirmations(halts []api.Halt) []api.HaltProgress {
	progress := make([]api.HaltProgress, len(halts))
	for index, halt := range halts {
		progress[index] = s.hub.DescribeHalt(halt, 0)
	}
	return progress
}

func (s *Server) listHalts(r *http.Request) (api.HaltList, error) {
	return api.HaltList{Halts: s.addConfirmations(s.collectHalts(r.Context()))}, nil
}

func (s *Server) getHalt(r *http.Request) (api.HaltProgress, error) {
	nameLimit, err := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxHostNameCount)
	if err != nil {
		return api.HaltProgress{}, err
	}
	id := r.PathValue("id")
	if halt := s.describeHalt(api.HaltRequest{ID: id}); halt.Committed {
		return s.hub.DescribeHalt(halt, nameLimit), nil
	}
	for _, halt := range s.collectHalts(r.Context()) {
		if halt.ID == id {
			return s.hub.DescribeHalt(halt, nameLimit), nil
		}
	}
	return api.HaltProgress{}, api.Errorf(api.CodeNotFound, "server %s knows no halt %.80q", s.config.Address, id)
}

func (s *Server) resumeAllRollouts(r *http.Request) (api.HaltList, error) {
	if err := s.applyIntervention(r, s.resumeRollout); err != nil {
		return api.HaltList{}, err
	}
	return s.listHalts(r)
}
