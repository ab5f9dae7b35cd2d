package ledger

import (
	"iter"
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
