package admission

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// StartRollout rehearses a start, queues it, and waits until the gate has taken or refused it. A refusal before the second step
// leaves no rollout. A request with Queue returns at once if it must wait for locks, and is rehearsed when it gets them.
func (s *Service) StartRollout(ctx context.Context, call rollouts.Call, request api.RolloutRequest) (api.Rollout, error) {
	if request.Queue && request.Supersede {
		return api.Rollout{}, api.Errorf(api.CodeInvalidInput, "a start either waits for the owners of its keys (queue) or aborts them (supersede)")
	}
	if err := checkIncidentText(request); err != nil {
		return api.Rollout{}, err
	}
	id, err := s.skipRefusedStarts(ctx, call.RolloutID)
	if err != nil {
		return api.Rollout{}, err
	}
	call.RolloutID = id
	previous, err := s.rollouts.DescribeRollout(ctx, id, rollouts.DocumentOptions{})
	if err == nil && (previous.Rehearsal != request.Rehearsal || request.DryRun) {
		return api.Rollout{}, api.Errorf(api.CodeConflict, "the %s was already used for rollout %s", api.RequestIDHeader, id)
	}
	if errors.Is(err, ledger.ErrNotFound) {
		var a *startAttempt
		if a, err = s.admitRequest(ctx, call, request); err == nil && request.DryRun {
			return a.describeDryRun(), nil
		}
		if err == nil {
			err = a.queueRollout(ctx)
		} else if _, readError := s.rollouts.DescribeRollout(ctx, id, rollouts.DocumentOptions{}); readError == nil {
			err = nil // An earlier attempt has committed meanwhile. Its locks or its use of the approvals have refused this one.
		}
	}
	if err == nil {
		err = s.waitForStart(ctx, id)
	}
	if err != nil {
		return api.Rollout{}, err
	}
	return s.rollouts.DescribeRollout(ctx, id, rollouts.DocumentOptions{})
}

// skipRefusedStarts returns the rollout ID of a request's current attempt. An attempt that the gate has answered with a refusal
// determines the ID of the next, so a retry is decided again, and concurrent retries select the same one.
func (s *Service) skipRefusedStarts(ctx context.Context, firstID string) (id string, err error) {
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		for id = firstID; ; id = fmt.Sprintf("%x", sha256.Sum256([]byte(id)))[:len(firstID)] {
			// The caller reads the record again, and reports an error.
			if record, err := records.ReadRollout(view, id); err != nil || record.Status != plan.StatusRefused || record.Refusal == "" || record.WaitsForLocks {
				return nil
			}
		}
	})
	return id, err
}

func (s *Service) admitRequest(ctx context.Context, call rollouts.Call, request api.RolloutRequest) (*startAttempt, error) {
	if err := s.checkStarter(ctx, request); err != nil {
		return nil, err
	}
	a, err := s.newStartAttempt(ctx, request)
	if err == nil && !request.DryRun {
		err = RefuseUnauthorizedStarts(ctx, s.ledger, s.rollouts)
	}
	if err == nil {
		err = s.checkAdmissionState(ctx, call, request.Rehearsal)
	}
	if err != nil {
		return nil, err
	}
	a.queued.ID, a.queued.Actor, a.details.IsProposer = call.RolloutID, access.GetToken(ctx).Name, access.GetToken(ctx).Role != ledger.RoleOperator
	a.details.Starter = new(records.Starter(access.GetCaller(ctx)))
	if err = a.passGateOrRefit(ctx); err == nil && request.Supersede {
		err = s.checkAdmissionState(ctx, call, request.Rehearsal) // A superseded rollout may have been halted or reversed during the rehearsal.
	}
	if err == nil && request.Supersede {
		err = a.restrictToOwnedLocks(access.GetCaller(ctx))
	}
	if err == nil && !request.DryRun {
		err = a.checkHasHosts()
	} else if err == nil && a.describeLockWait() == "" && len(a.targets) > 0 { // A review of unrecorded workloads has none.
		if err := s.rollouts.CollectMultipliedValues(ctx, a.targets); err != nil {
			return nil, err
		}
		err = s.rollouts.ReadDocuments(ctx, func(reader *document.Reader) error {
			return reader.Mirror.State.CheckStart(a.buildRequest(), a.targets)
		})
	}
	return a, err
}

func (a *startAttempt) describeDryRun() api.Rollout {
	return api.Rollout{Stages: []api.RolloutStage{}, RolloutSummary: api.RolloutSummary{
		Direction: api.DirectionForward, Rehearsal: a.details.Rehearsal, Change: a.details.ChangeDigest, ChangeName: a.details.ChangeName,
		Snapshot: a.details.Snapshot, WaitingFor: a.describeLockWait(), Incident: a.request.Incident, Halts: []api.Halt{},
	}}
}

func (a *startAttempt) describeLockWait() string {
	if !a.request.Queue || len(a.locks) == 0 {
		return ""
	}
	return document.DescribeLockWait(a.locks[0].Rollout)
}

// passGate checks the admission before and after the rehearsal of the change on the committed config and the newest recording.
// It rehearses nothing for a request that is about to wait for locks.
func (a *startAttempt) passGate(ctx context.Context) error {
	if err := a.resolveStart(ctx); err != nil {
		return err
	}
	if err := a.selectWorkload(ctx); err != nil {
		return err
	}
	if err := a.rollouts.ReadDocuments(ctx, a.checkAdmission); err != nil || a.describeLockWait() != "" {
		return err
	}
	rehearsals, err := a.rehearse(ctx, rehearsals.GateRehearsal{
		Change: a.change, SnapshotID: a.details.Snapshot, Submitter: a.queued.Actor, Attempt: a.queued.ID, NeedsRollback: true, IsIncident: a.queued.Incident != nil,
		ApprovedRisks: a.rules.ListApprovedRisks(a.proposal),
	})
	if err == nil {
		err = a.rollouts.ReadDocuments(ctx, func(reader *document.Reader) error {
			a.queued.FixedServices = mix.ListFixedServices(reader.View.GetVerdicts(a.details.ChangeDigest, a.details.Snapshot), a.targets)
			return cmp.Or(a.checkAdmission(reader), reader.View.CheckStartVerdicts(a.details.ChangeDigest, a.details.Snapshot, scenarioset.GetBuiltInReferences()))
		})
	}
	if _, isInvalid := errors.AsType[*spec.InputError](err); isInvalid {
		return api.Errorf(api.CodeGateRefused, "with the current config and the newest recording, %v", err)
	}
	if isGateRefusal(err) && len(rehearsals) > 0 {
		return api.Errorf(api.CodeGateRefused, "rehearsal %s, with the current config and the newest recording: %v", strings.Join(rehearsals, " and "), err)
	}
	return err
}

func isGateRefusal(err error) bool {
	return errors.Is(err, ledger.ErrGateRefused) || errors.Is(err, plan.ErrRefused) || api.HasCode(err, api.CodeGateRefused)
}

// isRefusal is isGateRefusal that includes a refusal by the owners' rules.
func isRefusal(err error) bool { return isGateRefusal(err) || api.HasCode(err, api.CodeForbidden) }

func (a *startAttempt) queueRollout(ctx context.Context) error {
	err := a.rollouts.CommitDecision(ctx, "", func(view *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		if _, err := records.ReadRollout(view, a.queued.ID); err == nil {
			return nil // A concurrent retry has queued it.
		}
		if err := a.checkAdmission(a.rollouts.NewDocumentReader(view, mirror)); err != nil {
			return err
		}
		decision.Attachments = records.EncodeEdits(a.queued.ID, a.edits.GroupByService())
		if wait := a.describeLockWait(); wait != "" {
			decision.Events = append(decision.Events, plan.Event{Kind: string(ledger.EventQueued), Actor: a.queued.Actor, Rollout: a.queued.ID, Detail: "waits for " + wait})
		}
		return decision.QueueRollout(a.buildRequest(), a.targets)
	})
	if err == nil {
		a.logger.Info("rollout admitted", "rollout", a.queued.ID, "rehearsal", a.details.Rehearsal, "snapshot", a.details.Snapshot, "caller", a.queued.Actor)
	}
	return err
}

// buildRequest follows a successful checkAdmission.
func (a *startAttempt) buildRequest() plan.Request {
	request := a.queued
	request.WaitsForLocks, request.Details = a.describeLockWait() != "", a.details.Encode()
	for _, lock := range a.locks {
		if a.request.Supersede {
			request.Supersedes = append(request.Supersedes, lock.Rollout.ID)
		}
	}
	return request
}

// waitForStart returns the gate's refusal of a queued start. Unless the start waits for locks, it waits for that answer, and withdraws one that a halt stops.
func (s *Service) waitForStart(ctx context.Context, id string) error {
	var haltRefusal error
	record, err := s.rollouts.WaitForRollout(ctx, id, func(view *ledger.View, record *plan.Rollout) bool {
		haltRefusal = rollouts.CheckNotHalted(view, record)
		return record.Status != plan.StatusQueued || record.WaitsForLocks || haltRefusal != nil
	})
	if err != nil || record.Status != plan.StatusRefused && (record.Status != plan.StatusQueued || record.WaitsForLocks) {
		return err
	}
	if record.Status == plan.StatusRefused {
		return api.Errorf(api.CodeGateRefused, "%s", record.Reason)
	}
	err = s.rollouts.CommitDecision(ctx, "", func(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		decision.RefuseStart(id, haltRefusal.Error())
		return nil
	})
	if err != nil {
		return err
	}
	return s.waitForStart(ctx, id)
}

// RehearseStart answers the gate's rehearsal of a queued start: it repeats the admission on the config of this moment.
// The rehearsed change is the submitter's own, so a start needs no further verdict if nothing has changed since its request.
func (s *Service) RehearseStart(ctx context.Context, rolloutID string) gate.Result {
	a, err := s.resumeStartAttempt(ctx, rolloutID)
	if err == nil {
		err = a.passGateOrRefit(ctx)
	}
	if err == nil {
		var evidence []plan.Rehearsed
		if evidence, err = a.shortenBakes(ctx); err == nil {
			return gate.Result{Evidence: append(evidence, plan.Rehearsed{Change: a.details.ChangeDigest, Snapshot: a.details.Snapshot}), Start: a.buildStart()}
		}
	}
	if isRefusal(err) {
		return gate.Result{Failure: err.Error()}
	}
	if ctx.Err() == nil {
		s.logger.Warn("cannot rehearse the start of a rollout", "rollout", rolloutID, "error", err)
	}
	return gate.Result{}
}

func (s *Service) resumeStartAttempt(ctx context.Context, rolloutID string) (*startAttempt, error) {
	var record *plan.Rollout
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		record, err = records.ReadRollout(view, rolloutID)
		return err
	})
	if err != nil {
		return nil, err
	}
	details := records.DecodeDetails(record)
	a, err := s.newStartAttempt(ctx, api.RolloutRequest{Rehearsal: details.Rehearsal, Supersede: len(record.Supersedes) > 0, SupersedeOnly: record.Supersedes})
	if err == nil {
		a.queued.ID, a.queued.Actor, a.details.IsProposer, a.admitted = record.ID, record.Actor, details.IsProposer, record
		a.details.Workload, a.details.Starter = details.Workload, details.Starter
		a.queued.Incident = record.Incident
	}
	return a, err
}

// buildStart returns the request, the targets and the edits as they are on the config of the start.
func (a *startAttempt) buildStart() *plan.Start {
	return &plan.Start{
		Request: a.buildRequest(), Targets: a.targets, Attachments: records.EncodeEdits(a.queued.ID, a.edits.GroupByService()),
		Drift: a.judgedDrift, SupersededHalts: a.supersededHalts,
	}
}
