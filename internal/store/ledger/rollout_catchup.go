package ledger

import (
	"github.com/kobaltline/twin/internal/push/rollout"
)

// CatchUpVerdicts names the verdicts of a change that gives the values of Rollouts to the hosts that lack them.
type CatchUpVerdicts struct {
	rollout.VerdictSource
	Rollouts []string         `json:"rollouts"`
	BuiltIn  BuiltInScenarios `json:"built_in"`
}

var recordCatchUpVerdictsCommand = defineCommand("record_catch_up_verdicts", version3, applyRecordCatchUpVerdicts)

func applyRecordCatchUpVerdicts(tx *transaction, verdicts CatchUpVerdicts) (none struct{}, err error) {
	if err := tx.CheckRequiredVerdicts(verdicts.Change, verdicts.Snapshot, verdicts.BuiltIn); err != nil {
		return none, err
	}
	for _, id := range verdicts.Rollouts {
		if r, found := tx.GetRollout(id); found {
			r.CatchUpVerdicts = verdicts.VerdictSource
			tx.putRollout(&r)
		}
	}
	return none, nil
}

// ListCatchUpMembers returns the complete rollouts whose values a catch-up stage of r may write.
func (v *View) ListCatchUpMembers(r *rollout.Rollout) (members []rollout.Rollout) {
	for _, id := range append([]string{r.ID}, r.MergedRollouts...) {
		if member, _ := v.GetRollout(id); member.Outcome == rollout.OutcomeComplete {
			members = append(members, member)
		}
	}
	return members
}

// CheckCatchUpVerdicts refuses a catch-up stage of r unless each member has passed all scenarios that the policy now requires.
// Verdicts under a determinism alarm or a quarantine do not count.
func (v *View) CheckCatchUpVerdicts(r *rollout.Rollout, builtIn BuiltInScenarios) error {
	if r.Outcome != rollout.OutcomeComplete || !v.HasVersion3() {
		return nil
	}
	_, required, err := v.decodePolicy(builtIn)
	hasPassed := func(change, snapshotID string) bool {
		// No record says which controllers a deleted snapshot had.
		_, isStored := v.GetSnapshot(snapshotID)
		return (isStored || len(v.ListQuarantines()) == 0) && v.checkVerdicts(change, snapshotID, required) == nil
	}
	for _, member := range v.ListCatchUpMembers(r) {
		hasOwnVerdicts := hasPassed(member.ChangeDigest, v.findLastStageSnapshot(&member)) && v.checkUpgradeOfRollout(member.ID) == nil
		if !hasOwnVerdicts && !hasPassed(member.CatchUpVerdicts.Change, member.CatchUpVerdicts.Snapshot) {
			return newRefusal(ErrGateRefused, "rollout %s has not passed all scenarios that the policy now requires", member.ID)
		}
	}
	return err
}

// findLastStageSnapshot returns the snapshot of r's last stage before its end, or else that of its start.
func (v *View) findLastStageSnapshot(r *rollout.Rollout) string {
	snapshotID := r.Snapshot
	for stage := range scanRecords[rollout.Stage](v, tableStages, r.ID+keySeparator) {
		if stage.IsCatchUp {
			break
		}
		if stage.Snapshot != "" {
			snapshotID = stage.Snapshot
		}
	}
	return snapshotID
}
