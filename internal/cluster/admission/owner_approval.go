package admission

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	approvalLifetime = 24 * time.Hour
	// pendingApprovalAge is how long the list of approvals has a rehearsal.
	pendingApprovalAge = 7 * 24 * time.Hour
)

// ApproveRehearsal records the caller's consent to the old values and the risks that a start has now. It is idempotent by call.RequestID.
// An error of decodeRequest counts only if the caller may approve.
func (s *Service) ApproveRehearsal(
	ctx context.Context, call rollouts.Call, id string, decodeRequest func() (api.ApprovalRequest, error),
) (result api.ApprovalResult, err error) {
	described, err := s.describeAdmission(ctx, id)
	if err != nil {
		return result, err
	}
	// The mutex only lets the history and the result say who is still awaited. A start derives that from the consents.
	s.approvalMutex.Lock()
	defer s.approvalMutex.Unlock()
	var approval ledger.Approval
	isRetry := false
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		if record, err := rehearsalrecord.Read(view, id); err == nil { // describeAdmission has reported an error.
			result.HasManifests = record.IsAppliedByDeployer()
		}
		described.proposal.Consents = view.ListConsents(described.approvalKey, time.Now())
		approval, isRetry, err = view.FindConsent(call.RequestID)
		return err
	})
	if err == nil && !isRetry {
		approval, err = s.saveConsent(ctx, call, id, described, decodeRequest)
		result.Scope = described.ApprovalScope
	}
	if result.Approval = api.Approval(approval); err == nil && described.rules.HasTeams() && described.approvalKey != "" {
		result.AwaitedTeams = described.listAwaitedTeams()
	}
	return result, err
}

// saveConsent also adds the consent to described.
func (s *Service) saveConsent(
	ctx context.Context, call rollouts.Call, id string, described describedAdmission, decodeRequest func() (api.ApprovalRequest, error),
) (approval ledger.Approval, err error) {
	if described.approvalKey == "" {
		return approval, api.Errorf(api.CodeGateRefused, "%s", described.Refusal)
	}
	caller := access.GetCaller(ctx)
	request, decodeError := decodeRequest()
	if err := cmp.Or(described.rules.CheckApproval(described.proposal, caller), decodeError, checkExpectedState(call, described.Admission), checkReason(request.Reason)); err != nil {
		return approval, err
	}
	for _, service := range slices.Sorted(maps.Keys(described.Drift)) {
		if request.DriftOnly != nil && !slices.Contains(request.DriftOnly, service) {
			return approval, api.Errorf(api.CodeGateRefused, "this would now also cover the drift of %s: %s", service, described.Drift[service])
		}
	}
	consent := ledger.Consent{
		Key: described.approvalKey, Name: caller.Name, Role: string(caller.Role), Teams: caller.Teams, ExpiresAt: time.Now().Add(approvalLifetime).UTC(),
		ID: rand.Text(), Rehearsal: id, Reason: request.Reason, Credential: caller.Credential, Risks: described.proposal.Risks,
	}
	isReplaced := func(earlier ledger.Consent) bool { return earlier.Name == caller.Name }
	described.proposal.Consents = append(slices.DeleteFunc(described.proposal.Consents, isReplaced), consent)
	eventKind := ledger.EventApproved
	if described.rules.HasTeams() && len(described.listAwaitedTeams()) > 0 {
		eventKind = ledger.EventConsented
	}
	err = s.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
		approval, err = s.ledger.SaveConsent(ctx, call.RequestID, consent, eventKind)
		return err
	})
	return approval, err
}

func checkReason(reason string) error {
	if strings.TrimSpace(reason) == "" || len(reason) > maxReasonBytes {
		return api.Errorf(api.CodeInvalidInput, "reason must have 1 to %d bytes", maxReasonBytes)
	}
	return nil
}

// mapLatestStarts returns the time of the latest start, queued start or admission of each change, within pendingApprovalAge.
func mapLatestStarts(view *ledger.View) map[string]time.Time {
	startTimes := map[string]time.Time{}
	for event := range view.ScanHistory("") {
		if time.Since(event.Time) > pendingApprovalAge {
			break
		}
		if event.Kind != ledger.EventStarted && event.Kind != ledger.EventQueued && event.Kind != ledger.EventAdmitted {
			continue
		}
		if started, _ := view.GetRehearsal(event.Rehearsal); startTimes[started.Change].IsZero() {
			startTimes[started.Change] = event.Time
		}
	}
	return startTimes
}

// listApprovalCandidates returns the newest passed rehearsal of each recent change that has needed an approval, and has not started since.
func (s *Service) listApprovalCandidates(ctx context.Context) (candidates []api.PendingApproval, err error) {
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
		if err != nil {
			return err
		}
		isDecided, startTimes := map[string]bool{}, mapLatestStarts(view)
		for stored := range view.ScanRehearsals(math.MaxInt) {
			if time.Since(stored.AcceptedAt) > pendingApprovalAge {
				break
			}
			if stored.Status != ledger.StatusPass || isDecided[stored.Change] || stored.AcceptedAt.Before(startTimes[stored.Change]) {
				continue
			}
			record, err := rehearsalrecord.Decode(stored)
			if err != nil {
				return err
			}
			pending, err := rehearsalrecord.FindPendingApproval(view, record, policy)
			if err != nil {
				return err
			}
			if pending != nil {
				candidates, isDecided[stored.Change] = append(candidates, *pending), true
			}
		}
		return nil
	})
	return candidates, err
}

// ListPendingApprovals returns the changes that wait for the caller, or with includesOthers for anyone.
func (s *Service) ListPendingApprovals(ctx context.Context, includesOthers bool) (api.PendingApprovalList, error) {
	list, caller := api.PendingApprovalList{Approvals: []api.PendingApproval{}}, access.GetCaller(ctx)
	candidates, err := s.listApprovalCandidates(ctx)
	if err != nil {
		return list, err
	}
	for _, pending := range candidates {
		owned, err := s.describeAdmission(ctx, pending.Rehearsal.ID)
		if err != nil {
			return list, err
		}
		pending.AwaitedTeams, pending.Scope = owned.listAwaitedTeams(), owned.ApprovalScope
		isAwaited := owned.rules.IsAwaited(owned.proposal, caller) || includesOthers && len(pending.AwaitedTeams) > 0
		if isAwaited && owned.approvalKey != "" && owned.ActiveRollout == nil {
			list.Approvals = append(list.Approvals, pending)
		}
	}
	return list, nil
}
