package ledger

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// ListRehearsedCompletions returns those rollouts whose values the forward catch-up of r writes and whose CompletionSnapshot is stored.
func (v *View) ListRehearsedCompletions(r *rollout.Rollout) (members []rollout.Rollout) {
	if !r.IsCatchingUp || r.IsReversing {
		return nil
	}
	for _, id := range append([]string{r.ID}, r.MergedRollouts...) {
		member, _ := v.GetRollout(id)
		if _, isStored := v.GetSnapshot(member.CompletionSnapshot); isStored && !member.IsReversing {
			members = append(members, member)
		}
	}
	return members
}

// checkCatchUpVerdicts requires the current policy's verdicts for a catch-up stage, unless each of its hosts has had the values before.
func (v *View) checkCatchUpVerdicts(r *rollout.Rollout, listed []rollout.HostRecord, builtIn BuiltInScenarios) error {
	if !slices.ContainsFunc(listed, func(record rollout.HostRecord) bool { return !record.HasLostValue }) {
		return nil
	}
	for _, member := range v.ListRehearsedCompletions(r) {
		if err := v.CheckRequiredVerdicts(member.ChangeDigest, member.CompletionSnapshot, builtIn); err != nil {
			return newRefusal(ErrGateRefused, "the policy has changed since rollout %s completed, and %v", member.ID, err)
		}
	}
	return nil
}
