package server

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// pendingApprovalAge is how long the list of approvals has a rehearsal.
const pendingApprovalAge = 7 * 24 * time.Hour

// approveAsOwner records one owner's approval. The gate gets its own once no risk lacks one.
func (l *leaderState) approveAsOwner(r *http.Request) (result api.ApprovalResult, err error) {
	result.HasManifests = len(l.readBindings(r.PathValue("id"))) > 0
	rules, err := l.readRules()
	if err != nil {
		return result, err
	}
	if !rules.HasTeams() {
		result.Approval, err = l.approveIfUnchanged(r)
		return result, err
	}
	id, caller := r.PathValue("id"), convertCaller(getCaller(r))
	owned, err := l.readOwnedAdmission(r.Context(), id)
	if err == nil {
		err = rules.CheckApproval(owned.proposal, caller)
	}
	if err != nil {
		return result, err
	}
	if owned.ApprovalKey == "" {
		return result, api.Errorf(api.CodeGateRefused, "%s", owned.Refusal)
	}
	owned.proposal.Approvers = append(owned.proposal.Approvers, caller)
	result.AwaitedTeams = owned.listAwaitedTeams()
	var event *ledger.Event
	// Without a risk, the gate's approval would cover whatever the start's own rehearsal finds.
	if len(owned.proposal.RiskedServices) > 0 && len(rules.ListUnapprovedRisks(owned.proposal)) == 0 {
		result.Approval, err = l.approveIfUnchanged(r)
	} else {
		result.Approval, err = l.describePartialApproval(r)
		event = &ledger.Event{Kind: ledger.EventApproved, Actor: caller.Name, Rehearsal: id, Detail: result.Reason}
		if len(result.AwaitedTeams) > 0 {
			event.Kind = ledger.EventConsented
		}
	}
	if err != nil {
		return result, err
	}
	consent := ledger.Consent{Key: owned.ApprovalKey, Name: caller.Name, Role: string(caller.Role), Teams: caller.Teams, ExpiresAt: result.ExpiresAt}
	return result, l.callLedger(r.Context(), func(ctx context.Context) error { return l.ledger.SaveConsent(ctx, getRequestID(r), consent, event) })
}

func (l *leaderState) describePartialApproval(r *http.Request) (api.Approval, error) {
	request, err := decodeBody[api.ApprovalRequest](r)
	if err != nil {
		return api.Approval{}, err
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > maxReasonBytes {
		return api.Approval{}, api.Errorf(api.CodeInvalidInput, "reason must have 1 to %d bytes", maxReasonBytes)
	}
	approval := api.Approval{Rehearsal: r.PathValue("id"), Reason: request.Reason, ApprovedBy: getCaller(r).Name, ExpiresAt: time.Now().Add(approvalLifetime).UTC()}
	return approval, l.checkAdmissionState(r, approval.Rehearsal)
}

// findPendingApproval returns what a rehearsal's change and verdicts alone say about its approval, or nil if it needs none.
func findPendingApproval(view *ledger.View, record *rehearsalRecord, policy *decodedPolicy) (*api.PendingApproval, error) {
	if record.Status != ledger.StatusPass || record.Submitter == gateSubmitter || record.isPartial(policy.required) {
		return nil, nil
	}
	proposal, rules := newProposal(record), access.Rules{Access: policy.Access}
	if record.summary.NeedsApproval {
		var encodedVerdicts [][]byte
		for _, saved := range record.readVerdicts(view) {
			encodedVerdicts = append(encodedVerdicts, saved.Canonical)
		}
		assessment, err := record.assessVerdicts(encodedVerdicts)
		if err != nil {
			return nil, err
		}
		if change, err := record.decodeChange(); err == nil {
			proposal.RiskedServices = access.ListRiskedServices(change, assessment.Unverified)
		}
	}
	teams := rules.ListOwners(rules.ListAwaitedServices(proposal, proposal.Submitter))
	if len(teams) == 0 {
		return nil, nil
	}
	return &api.PendingApproval{Rehearsal: record.buildSummary(view, scheduler.Progress{}, policy.required), AwaitedTeams: teams}, nil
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
func (l *leaderState) listApprovalCandidates(ctx context.Context) (candidates []api.PendingApproval, err error) {
	err = l.readLedger(ctx, func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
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
			record, err := decodeRehearsal(stored)
			if err != nil {
				return err
			}
			pending, err := findPendingApproval(view, record, policy)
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

// listPendingApprovals returns the changes that wait for the caller, or with ?all=true for anyone.
func (l *leaderState) listPendingApprovals(r *http.Request) (api.PendingApprovalList, error) {
	list, caller := api.PendingApprovalList{Approvals: []api.PendingApproval{}}, convertCaller(getCaller(r))
	candidates, err := l.listApprovalCandidates(r.Context())
	if err != nil {
		return list, err
	}
	for _, pending := range candidates {
		owned, err := l.readOwnedAdmission(r.Context(), pending.Rehearsal.ID)
		if err != nil {
			return list, err
		}
		if !owned.rules.HasTeams() && owned.Approval != nil {
			continue
		}
		pending.AwaitedTeams, pending.Scope = owned.listAwaitedTeams(), owned.ApprovalScope
		isAwaited := owned.rules.IsAwaited(owned.proposal, caller) || r.URL.Query().Get("all") == "true" && len(pending.AwaitedTeams) > 0
		if isAwaited && owned.ApprovalKey != "" && owned.ActiveRollout == nil {
			list.Approvals = append(list.Approvals, pending)
		}
	}
	return list, nil
}

// formatApprovalText returns the chat line of pending.
func formatApprovalText(pending *api.PendingApproval) string {
	teams := slices.Clone(pending.AwaitedTeams)
	if index := slices.Index(teams, spec.OperatorsTeam); index >= 0 {
		teams[index] = "an operator"
	}
	return "rehearsal " + pending.Rehearsal.ID + " by " + pending.Rehearsal.Submitter + " waits for the approval of " + strings.Join(teams, ", ")
}
