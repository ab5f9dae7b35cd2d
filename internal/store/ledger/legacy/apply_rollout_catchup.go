package legacy

import "github.com/kobaltline/twin/internal/store/ledger/schema"

// CatchUpVerdicts names the verdicts of a change that gives the values of Rollouts to the hosts that lack them.
type CatchUpVerdicts struct {
	VerdictSource
	Rollouts []string                `json:"rollouts"`
	BuiltIn  schema.BuiltInScenarios `json:"built_in"`
}

func applyRecordCatchUpVerdicts(tx *Transaction, verdicts CatchUpVerdicts) (none struct{}, err error) {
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
func (v *View) ListCatchUpMembers(r *Rollout) (members []Rollout) {
	for _, id := range append([]string{r.ID}, r.MergedRollouts...) {
		if member, _ := v.GetRollout(id); member.Outcome == OutcomeComplete {
			members = append(members, member)
		}
	}
	return members
}

// CheckCatchUpVerdicts refuses a catch-up stage of r unless each member has passed all scenarios that the policy now requires.
// Verdicts under a determinism alarm or a quarantine do not count.
func (v *View) CheckCatchUpVerdicts(r *Rollout, builtIn schema.BuiltInScenarios) error {
	if r.Outcome != OutcomeComplete || !v.HasVersion3() {
		return nil
	}
	required, err := v.ListRequiredScenarios(builtIn)
	hasPassed := func(change, snapshotID string) bool {
		// No record says which controllers a deleted snapshot had.
		_, isStored := v.GetSnapshot(snapshotID)
		return (isStored || !v.HasQuarantine()) && v.CheckVerdicts(change, snapshotID, required) == nil
	}
	for _, member := range v.ListCatchUpMembers(r) {
		hasOwnVerdicts := hasPassed(member.ChangeDigest, v.findLastStageSnapshot(&member)) && v.checkUpgradeOfRollout(member.ID) == nil
		if !hasOwnVerdicts && !hasPassed(member.CatchUpVerdicts.Change, member.CatchUpVerdicts.Snapshot) {
			return schema.NewRefusal(schema.ErrGateRefused, "rollout %s has not passed all scenarios that the policy now requires", member.ID)
		}
	}
	return err
}

// findLastStageSnapshot returns the snapshot of r's last stage before its end, or else that of its start.
func (v *View) findLastStageSnapshot(r *Rollout) string {
	snapshotID := r.Snapshot
	for stage := range scanRecords[Stage](v, tableStages, r.ID+keySeparator) {
		if stage.IsCatchUp {
			break
		}
		if stage.Snapshot != "" {
			snapshotID = stage.Snapshot
		}
	}
	return snapshotID
}
