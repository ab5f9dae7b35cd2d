package ledger

import (
	"iter"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// ScanRehearsals yields the rehearsals with a Sequence below before, newest first.
func (v *View) ScanRehearsals(before uint64) iter.Seq[Rehearsal] {
	return func(yield func(Rehearsal) bool) {
		newest := v.ListRehearsals("", 1)
		if len(newest) == 0 || before == 0 {
			return
		}
		for sequence := min(before-1, newest[0].Sequence); sequence > 0; sequence-- {
			id, _ := getRecord[string](v, tableSequenceIndex, formatIndexKey(sequence))
			if rehearsal, found := v.GetRehearsal(id); found && !yield(rehearsal) {
				return
			}
		}
	}
}

// ScanServiceEdits yields the ID of each rollout that edits service, with that edit, newest first.
func (v *View) ScanServiceEdits(service string) iter.Seq2[string, RolloutEdit] {
	return func(yield func(string, RolloutEdit) bool) {
		for id := range scanRecords[string](v, tableRolloutIndex, "") {
			if edit, found := getRecord[RolloutEdit](v, tableRolloutEdits, id+keySeparator+service); found && !yield(id, edit) {
				return
			}
		}
	}
}

// Admission says what an operator can do about a refusal of View.CheckAdmission.
type Admission struct {
	NeedsApproval bool
	// Approval is nil unless a valid one exists.
	Approval *rollout.Approval
	// LockingRollouts holds the IDs of the rollouts that RolloutStart.Supersede would abort.
	LockingRollouts []string
}

// DescribeAdmission returns the Admission of a start that View.CheckRehearsal accepts.
func (v *View) DescribeAdmission(start RolloutStart, now time.Time) (admission Admission) {
	for _, lock := range v.listLocks(start.Edits) {
		if !slices.Contains(admission.LockingRollouts, lock.Rollout) {
			admission.LockingRollouts = append(admission.LockingRollouts, lock.Rollout)
		}
	}
	if approval, found := getRecord[rollout.Approval](v, tableApprovals, start.ApprovalKey); found && !now.After(approval.ExpiresAt) {
		admission.Approval = &approval
	}
	// Apart from halts and locks, only a missing approval refuses admission.
	start.Supersede = true
	admission.NeedsApproval = v.checkNotHalted(&rollout.Rollout{Definition: start.Definition}) == nil && v.CheckAdmission(&start, now) != nil
	return admission
}
