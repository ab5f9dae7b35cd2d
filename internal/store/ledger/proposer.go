package ledger

import "slices"

// tableProposers maps a change's digest and one of the Proposers of any of its rehearsals to that name.
const tableProposers Table = '='

func (tx *transaction) indexProposers(rehearsal *Rehearsal) {
	for _, name := range rehearsal.Proposers {
		tx.putRecord(tableProposers, rehearsal.Change+keySeparator+name, name)
	}
}

// ListProposers returns the Proposers of all rehearsals of a change.
func (v *View) ListProposers(changeDigest string) []string {
	return slices.Collect(scanRecords[string](v, tableProposers, changeDigest+keySeparator))
}
