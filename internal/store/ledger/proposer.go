package ledger

import (
	"cmp"
	"slices"
)

// tableProposers maps the Change or the StatedChange of a rehearsal and one of its Proposers to that name.
const tableProposers Table = '='

func (tx *transaction) indexProposers(rehearsal *Rehearsal) {
	for _, name := range rehearsal.Proposers {
		for _, digest := range rehearsal.listChangeDigests() {
			tx.putRecord(tableProposers, digest+keySeparator+name, name)
		}
	}
}

func (r *Rehearsal) listChangeDigests() []string {
	return slices.Compact([]string{r.Change, cmp.Or(r.StatedChange, r.Change)})
}

// ListProposers returns the Proposers of all rehearsals of the change of rehearsal, with any fit. A name may occur twice.
func (v *View) ListProposers(rehearsal *Rehearsal) (names []string) {
	for _, digest := range rehearsal.listChangeDigests() {
		names = slices.AppendSeq(names, scanRecords[string](v, tableProposers, digest+keySeparator))
	}
	return names
}
