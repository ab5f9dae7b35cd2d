package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// gatePollInterval bounds the time in which a request that waits for the gate notices a lost majority.
const gatePollInterval = time.Second

// commitDecision is recordstore.Store.CommitDecision with ledgerTimeout for each call, so that the time for planning is not bounded.
func (s *Server) commitDecision(ctx context.Context, requestID string, decide recordstore.Decider) error {
	for {
		err := s.callLedger(ctx, func(context.Context) error { return s.push.CommitDecision(ctx, requestID, ledgerTimeout, decide) })
		// The leader's conflicts end, because the other servers forward their requests after a few.
		if !errors.Is(err, recordstore.ErrContended) || s.leaderState.Load() == nil {
			return err
		}
	}
}

// serveDecision is serveJSON for an idempotent handler that calls commitDecision. After recordstore.ErrContended the leader answers.
func serveDecision[Response any](s *Server, handle func(*http.Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := handle(r)
		if !errors.Is(err, recordstore.ErrContended) {
			writeResult(w, response, err)
			return
		}
		serveOnLeader(s, func(_ *leaderState, r *http.Request) (Response, error) { return handle(r) }).ServeHTTP(w, r)
	})
}

// waitForRollout returns the record of a rollout once isDone accepts it.
func (s *Server) waitForRollout(ctx context.Context, id string, isDone func(*ledger.View, *plan.Rollout) bool) (record *plan.Rollout, err error) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TablePushRecords, ledger.TableHalts)
	defer unsubscribe()
	for hasEnded := false; ; {
		err = s.readLedger(ctx, func(view *ledger.View) (err error) {
			record, err = records.ReadRollout(view, id)
			hasEnded = err == nil && isDone(view, record)
			return err
		})
		if err != nil || hasEnded {
			return record, err
		}
		select {
		case <-changed:
		case <-time.After(gatePollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.draining:
			return nil, s.checkNotDraining()
		}
	}
}

// serveIntervention applies command to the rollout in the path, and answers with its document.
func (s *Server) serveIntervention(command func(*http.Request, ledger.Intervention) error) http.Handler {
	return s.refuseReusedKey(s.requireRolloutState(serveDecision(s, func(r *http.Request) (api.Rollout, error) {
		if err := s.applyIntervention(r, command); err != nil {
			return api.Rollout{}, err
		}
		return s.getRollout(r)
	})))
}

// decodeIntervention takes an empty body for one that names no halts.
func decodeIntervention(r *http.Request) (ledger.Intervention, error) {
	var request api.ResumeRequest
	data, err := readBody(r, maxJSONBytes)
	if err == nil && len(data) > 0 {
		err = decodeStrictJSON(data, &request)
	}
	return ledger.Intervention{Rollout: r.PathValue("id"), Operator: getCaller(r).Name, Halts: request.Halts}, err
}

func (s *Server) applyIntervention(r *http.Request, command func(*http.Request, ledger.Intervention) error) error {
	intervention, err := decodeIntervention(r)
	if err == nil {
		err = command(r, intervention)
	}
	if err == nil {
		s.logger.Info("rollout command applied", "route", r.Pattern, "rollout", intervention.Rollout, "halts", intervention.Halts, "caller", intervention.Operator)
	}
	return err
}

func (s *Server) abortRollout(r *http.Request, intervention ledger.Intervention) error {
	return s.commitDecision(r.Context(), getRequestID(r), func(view *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		if isRetry, err := view.FindEarlierIntervention(getRequestID(r)); isRetry {
			return err
		}
		switch record, err := records.ReadRollout(view, intervention.Rollout); {
		case err != nil || record.Status == plan.StatusAborted || record.Status == plan.StatusRefused:
			return err
		case !record.Status.IsOpen():
			return api.Errorf(api.CodeConflict, "rollout %s is already %s", record.ID, record.Status)
		}
		return decision.AbortRollout(intervention.Rollout, intervention.Operator)
	})
}

// resumeRollout clears those of the named halts that are the rollout's own, or the fleet-wide ones if the path names no rollout.
// If there is none, it continues the rollout's failed catch-ups, or those of the values that no rollout has delivered.
func (s *Server) resumeRollout(r *http.Request, intervention ledger.Intervention) error {
	ctx, id, hasOwnHalt := r.Context(), intervention.Rollout, false
	err := s.callLedger(ctx, func(ctx context.Context) error { return s.ledger.ResumeRollouts(ctx, getRequestID(r), intervention) })
	if err == nil {
		err = s.ledger.ReadLocal(func(view *ledger.View) error {
			hasOwnHalt = !view.HasPushRecords() || slices.ContainsFunc(intervention.Halts, func(haltID string) bool {
				halt, _ := view.GetHalt(haltID)
				return halt.Rollout == id
			})
			return nil
		})
	}
	if err != nil || hasOwnHalt {
		return err
	}
	return s.commitDecision(ctx, getRequestID(r), func(view *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		if decision.ResumeCatchUps(id, intervention.Operator); id == "" {
			return nil
		}
		record, err := records.ReadRollout(view, id)
		if err != nil {
			return err
		}
		if decision.IsEmpty() && !record.Status.IsOpen() && record.Status != plan.StatusComplete {
			return api.Errorf(api.CodeConflict, "rollout %s is %s and cannot be resumed", id, record.Status)
		}
		return checkNotHalted(view, record)
	})
}

func checkNotHalted(view *ledger.View, record *plan.Rollout) error {
	switch halts := document.ListStoppingHalts(view, record); {
	case len(halts) == 0:
		return nil
	case halts[0].Rollout == "":
		return api.Errorf(api.CodeGateRefused, "fleet-wide halt %s is in force until `twin rollout resume --all`", halts[0].ID)
	default:
		return api.Errorf(api.CodeGateRefused, "halt %s is in force until `twin rollout resume %s`", halts[0].ID, record.ID)
	}
}

// revertRollout returns once the rollback has begun, or the gate has refused it. Only the revert of an ended rollout can wait for a rehearsal.
func (s *Server) revertRollout(r *http.Request, intervention ledger.Intervention) error {
	ctx, id := r.Context(), intervention.Rollout
	if err := s.checkRestoredControllers(ctx, id); err != nil {
		return err
	}
	err := s.commitDecision(ctx, getRequestID(r), func(view *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		if isRetry, err := view.FindEarlierIntervention(getRequestID(r)); isRetry {
			return err
		}
		if record, err := records.ReadRollout(view, id); err != nil || record.Status == plan.StatusReverted {
			return err
		}
		record, targets, err := mirror.FindRollout(view, id)
		if err != nil {
			return err
		}
		if record == nil {
			return api.Errorf(api.CodeGateRefused, "rollout %s ended too long before the upgrade of the ledger to be reverted; push the old values with a change", id)
		}
		if err := s.checkWorkloadIsConnected(record); err != nil {
			return err
		}
		var overridden []string
		for _, halt := range document.ListStoppingHalts(view, record) {
			if slices.Contains(intervention.Halts, halt.ID) {
				overridden = append(overridden, halt.ID)
			}
		}
		return decision.RevertRollout(record, targets, intervention.Operator, overridden)
	})
	if err != nil {
		return err
	}
	record, err := s.waitForRollout(ctx, id, func(_ *ledger.View, record *plan.Rollout) bool { return record.Status != plan.StatusRevertQueued })
	// StatusRefused is that of a queued start which the revert has withdrawn.
	if err == nil && record.Refusal != "" && record.Status != plan.StatusRefused {
		return api.Errorf(api.CodeGateRefused, "%s", record.Refusal)
	}
	return err
}

// checkRestoredControllers refuses a revert that puts an executable in force which an older release has collected,
// because no rehearsal could run afterwards.
func (s *Server) checkRestoredControllers(ctx context.Context, rolloutID string) error {
	var digests []string
	err := s.readLedger(ctx, func(view *ledger.View) error {
		record, err := records.ReadRollout(view, rolloutID)
		if err != nil || record.Status != plan.StatusComplete {
			return err
		}
		platform, err := records.FindEdits(view, rolloutID, "")
		if platform != nil {
			digests = mix.ListReplacedExecutables(platform.Edits)
		}
		return err
	})
	for _, digest := range digests {
		if _, err := s.blobs.Get(ctx, digest); errors.Is(err, blobstore.ErrLost) {
			return api.Errorf(api.CodeGateRefused, "no server has the earlier controller executable %s; rehearse a change with it to upload it again", digest)
		} else if err != nil {
			return api.Errorf(api.CodeUnavailable, "read the earlier controller executable: %v", err)
		}
	}
	return err
}
