package outcome

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// maxListedCount bounds the services and the harms of one outcome.
	maxListedCount = 20
	// summarizedCount outcomes, the newest, give the fleet's precision.
	summarizedCount = 1000
)

// NewPending returns the outcome of a completed rollout without any comparison.
func NewPending(completed *plan.Rollout) api.Outcome {
	return api.Outcome{Rollout: completed.ID, ChangeName: records.DecodeDetails(completed).ChangeName, CompletedAt: completed.EndedAt, Status: api.OutcomePending}
}

// buildOutcome returns stored, which may be nil, with results. Without any, it keeps the earlier ones.
func buildOutcome(r *rollout, stored *api.Outcome, results []Result, recording *snapshot.Snapshot) api.Outcome {
	built := *cmp.Or(stored, new(NewPending(r.Rollout)))
	if len(results) == 0 {
		return built
	}
	getError := func(result Result) float64 { return cmp.Or(result.Utilization, &api.Comparison{}).Error }
	slices.SortStableFunc(results, func(a, b Result) int { return cmp.Compare(getError(b), getError(a)) })
	built.Recording, built.ComparedUntil, built.Precision, built.Services, built.Status = recording.ID, recording.EndTime(), api.Precision{}, nil, api.OutcomeNoHarm
	for _, result := range results {
		if built.Precision = MergePrecisions(built.Precision, result.GetPrecision()); len(built.Services) < maxListedCount {
			built.Services = append(built.Services, result.ServiceOutcome)
		}
		for _, harm := range result.Harms {
			isKnown := slices.ContainsFunc(built.Harms, func(known api.LateHarm) bool { return known.Service == harm.Service && known.Check == harm.Check })
			if !isKnown && len(built.Harms) < maxListedCount {
				built.Harms = append(slices.Clip(built.Harms), harm)
			}
		}
	}
	if len(built.Harms) > 0 {
		built.Status = api.OutcomeHarmed
	}
	return built
}

// shouldStore bounds the writes of one rollout to a few dozen: without news, the compared time must have grown by a tenth.
func shouldStore(stored, next *api.Outcome, isLast bool) bool {
	if stored == nil || stored.Status != next.Status || len(stored.Harms) != len(next.Harms) {
		return true
	}
	return stored.Recording != next.Recording && (isLast || next.ComparedUntil.Sub(stored.ComparedUntil) >= stored.ComparedUntil.Sub(stored.CompletedAt)/10)
}

// storeOutcome raises the event of the first harm in the same decision, so that no leader repeats or omits it.
func storeOutcome(view *ledger.View, decision *plan.Decision, completed *plan.Rollout, next api.Outcome) error {
	stored, err := records.ReadOutcome(view, completed)
	knownCount := len(cmp.Or(stored, &api.Outcome{}).Harms)
	if err != nil || knownCount > len(next.Harms) { // An earlier leader's decision has committed since.
		return err
	}
	decision.Attachments = []plan.Attachment{records.EncodeOutcome(completed, next)}
	if knownCount == 0 && len(next.Harms) > 0 {
		decision.Events = []plan.Event{{Kind: api.EventHarmDetected, Rollout: completed.ID, Detail: next.Harms[0].Description}}
	}
	return nil
}

// IsWithdrawn reports whether the revert of a rollout has ended the comparisons of its outcome before they showed harm.
func IsWithdrawn(record *plan.Rollout, stored *api.Outcome) bool {
	return record.IsReversed && stored.Status != api.OutcomeHarmed
}

// ListOutcomes returns at most limit outcomes, and the summary of the newest. It omits those for which IsWithdrawn is true.
func ListOutcomes(view *ledger.View, limit int) (api.OutcomeList, error) {
	outcomes, err := records.ListOutcomes(view, max(limit, summarizedCount), func(stored *api.Outcome) bool {
		record, err := records.ReadRollout(view, stored.Rollout)
		return err != nil || !IsWithdrawn(record, stored)
	})
	list := api.OutcomeList{Outcomes: []api.Outcome{}, Counts: map[api.OutcomeStatus]int{api.OutcomePending: 0, api.OutcomeNoHarm: 0, api.OutcomeHarmed: 0}}
	for index, listed := range outcomes {
		if index < summarizedCount {
			list.Precision = MergePrecisions(list.Precision, listed.Precision)
			list.Counts[listed.Status]++
		}
		if listed.Services = nil; index < limit {
			list.Outcomes = append(list.Outcomes, listed)
		}
	}
	return list, err
}
