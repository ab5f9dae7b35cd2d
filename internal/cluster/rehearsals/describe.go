package rehearsals

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// DescribeRehearsal builds a rehearsal's document. Its final status and its
// verdicts come from a linearizable read of the ledger, never from the scheduler.
func (s *Service) DescribeRehearsal(ctx context.Context, id string) (document rehearsalrecord.Document, err error) {
	fleet, err := s.catalog.GetRedactionConfig(ctx)
	if err != nil {
		return document, err
	}
	progress := s.dispatcher.GetProgress(id)
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		record, err := rehearsalrecord.Read(view, id)
		if err != nil {
			return err
		}
		policy, err := s.ledger.ReadPolicy(view)
		if err != nil {
			return err
		}
		document, err = record.BuildDocument(view, fleet, policy.Required, progress)
		return err
	})
	document.Approved = document.NeedsApproval && s.findApprovedChanges()[document.Change]
	return document, err
}

// SummarizeRehearsals describes the records that selectRecords finds in a linearizable read.
func (s *Service) SummarizeRehearsals(ctx context.Context, selectRecords func(*ledger.View) []ledger.Rehearsal) (api.RehearsalList, error) {
	list := api.RehearsalList{Rehearsals: []api.RehearsalSummary{}}
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
		if err != nil {
			return err
		}
		for _, stored := range selectRecords(view) {
			record, err := rehearsalrecord.Decode(stored)
			if err != nil {
				return err
			}
			list.Rehearsals = append(list.Rehearsals, s.summarizeRecord(view, record, policy.Required))
		}
		return nil
	})
	s.markApproved(list.Rehearsals)
	return list, err
}

// markApproved sets Approved in each of summaries. It sets none if the records of the live push cannot be read, because verdicts must stay readable without them.
func (s *Service) markApproved(summaries []api.RehearsalSummary) {
	if !slices.ContainsFunc(summaries, func(summary api.RehearsalSummary) bool { return summary.NeedsApproval }) {
		return
	}
	isApproved := s.findApprovedChanges()
	_ = s.ledger.ReadLocal(func(view *ledger.View) error {
		for index := range summaries {
			setApproved(view, &summaries[index], isApproved)
		}
		return nil
	})
}

// setApproved takes the result of findApprovedChanges. A change that was pushed has consumed its approval, and needs no other.
func setApproved(view *ledger.View, summary *api.RehearsalSummary, isApproved map[string]bool) {
	if summary.NeedsApproval {
		pushed, _ := records.FindRolloutAfter(view, summary.ID, summary.Change, summary.SubmittedAt)
		summary.Approved = isApproved[summary.Change] || pushed != nil && pushed.Status == plan.StatusComplete
	}
}

// findApprovedChanges returns the digests of the changes whose risks were all approved when the last owner saw them, or with an unfinished rollout.
func (s *Service) findApprovedChanges() map[string]bool {
	isApproved := map[string]bool{}
	_ = s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		policy, _ := s.ledger.ReadPolicy(view) // One that does not decode has no teams.
		rules := access.Rules{Access: policy.Access}
		for _, consents := range view.MapConsents(time.Now()) {
			latest := slices.MaxFunc(consents, func(a, b ledger.Consent) int { return a.ExpiresAt.Compare(b.ExpiresAt) })
			rehearsal, _ := view.GetRehearsal(latest.Rehearsal)
			proposal := &access.Proposal{Proposers: view.ListProposers(&rehearsal), Risks: latest.Risks, Consents: consents}
			isApproved[rehearsal.Change] = isApproved[rehearsal.Change] || len(rules.ListUnapprovedRisks(proposal)) == 0
		}
		for _, open := range mirror.State.ListRollouts() {
			isApproved[records.DecodeDetails(open).ChangeDigest] = true
		}
		return nil
	})
	return isApproved
}

// summarizeRecord locks the scheduler only for an unfinished rehearsal.
func (s *Service) summarizeRecord(view *ledger.View, record *rehearsalrecord.Record, required scenarioset.Set) api.RehearsalSummary {
	var progress scheduler.Progress
	if record.Status == ledger.StatusAccepted {
		progress = s.dispatcher.GetProgress(record.ID)
	}
	return record.BuildSummary(view, progress, required)
}

// ReadInput returns what a client needs to repeat the runs of rehearsal id. Any server can answer.
func ReadInput(ctx context.Context, local *replica.Replica, snapshots *catalog.Catalog, id string) (input api.RehearsalInput, err error) {
	var record *rehearsalrecord.Record
	var target api.Snapshot
	err = local.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		if record, err = rehearsalrecord.Read(view, id); err == nil {
			target, _ = catalog.FindSnapshot(view, record.Snapshot) // It may have been deleted.
		}
		return err
	})
	if err != nil {
		return input, err
	}
	input = api.RehearsalInput{Snapshot: record.Snapshot, Scenarios: make([]spec.Scenario, len(record.Scenarios))}
	decodeError := input.Change.UnmarshalStored(record.Submission.Change)
	for index, reference := range record.Scenarios {
		encoded, err := record.GetScenarioDefinition(reference, target.ModelVersion)
		if err != nil {
			return input, err
		}
		decodeError = cmp.Or(decodeError, json.Unmarshal(encoded, &input.Scenarios[index]))
	}
	if decodeError != nil {
		return input, api.Errorf(api.CodeInternal, "decode the input of rehearsal %s: %v", record.ID, decodeError)
	}
	if err := snapshots.RequireRecording(ctx); err != nil {
		return api.RehearsalInput{}, err
	}
	// An older release stored secret values in the change itself.
	input.Change = *snapshots.GetRecording().Config.RedactChange(&input.Change)
	return input, nil
}
