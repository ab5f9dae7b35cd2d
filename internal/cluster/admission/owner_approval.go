package admission

import (
	"context"
	"math"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// pendingApprovalAge is how long the list of approvals has a rehearsal.
const pendingApprovalAge = 7 * 24 * time.Hour

// ApproveAsOwner records one owner's approval. The gate gets its own once no risk lacks one.
// An error of decodeRequest counts only if the caller may approve.
func (s *Service) ApproveAsOwner(
	ctx context.Context, call rollouts.Call, id string, decodeRequest func() (api.ApprovalRequest, error),
) (result api.ApprovalResult, err error) {
	result.HasManifests = len(s.readBindings(id)) > 0
	rules, err := s.ledger.ReadRules()
	if err != nil {
		return result, err
	}
	request, decodeError := decodeRequest()
	if !rules.HasTeams() {
		if err = decodeError; err == nil {
			result.Approval, err = s.approveRehearsal(ctx, call, id, request)
		}
		return result, err
	}
	caller := access.GetCaller(ctx)
	owned, err := s.readOwnedAdmission(ctx, id)
	if err == nil {
		err = rules.CheckApproval(owned.proposal, caller)
	}
	if err != nil {
		return result, err
	}
	if owned.ApprovalKey == "" {
		return result, api.Errorf(api.CodeGateRefused, "%s", owned.Refusal)
	}
	if decodeError != nil {
		return result, decodeError
	}
	owned.proposal.Approvers = append(owned.proposal.Approvers, caller)
	result.AwaitedTeams = owned.listAwaitedTeams()
	var event *ledger.Event
	// Without a risk, the gate's approval would cover whatever the start's own rehearsal finds.
	if len(owned.proposal.RiskedServices) > 0 && len(rules.ListUnapprovedRisks(owned.proposal)) == 0 {
		result.Approval, err = s.approveRehearsal(ctx, call, id, request)
	} else {
		result.Approval, err = s.describePartialApproval(ctx, call, id, request)
		event = &ledger.Event{Kind: ledger.EventApproved, Actor: caller.Name, Rehearsal: id, Detail: result.Reason}
		if len(result.AwaitedTeams) > 0 {
			event.Kind = ledger.EventConsented
		}
	}
	if err != nil {
		return result, err
	}
	consent := ledger.Consent{Key: owned.ApprovalKey, Name: caller.Name, Role: string(caller.Role), Teams: caller.Teams, ExpiresAt: result.ExpiresAt}
	return result, s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error { return s.ledger.SaveConsent(ctx, call.RequestID, consent, event) })
}

func (s *Service) describePartialApproval(ctx context.Context, call rollouts.Call, id string, request api.ApprovalRequest) (api.Approval, error) {
	if err := checkReason(request.Reason); err != nil {
		return api.Approval{}, err
	}
	approval := api.Approval{Rehearsal: id, Reason: request.Reason, ApprovedBy: access.GetToken(ctx).Name, ExpiresAt: time.Now().Add(approvalLifetime).UTC()}
	return approval, s.checkAdmissionState(ctx, call, approval.Rehearsal)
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
		owned, err := s.readOwnedAdmission(ctx, pending.Rehearsal.ID)
		if err != nil {
			return list, err
		}
		if !owned.rules.HasTeams() && owned.Approval != nil {
			continue
		}
		pending.AwaitedTeams, pending.Scope = owned.listAwaitedTeams(), owned.ApprovalScope
		isAwaited := owned.rules.IsAwaited(owned.proposal, caller) || includesOthers && len(pending.AwaitedTeams) > 0
		if isAwaited && owned.ApprovalKey != "" && owned.ActiveRollout == nil {
			list.Approvals = append(list.Approvals, pending)
		}
	}
	return list, nil
}
