package ledger

// The migration to version4 rewrites no record: the fields that version4 added are zero until a command sets them.
var upgradeToVersion4Command = defineCommand("upgrade_version4", version4, applyUpgradeToVersion4)

// HasVersion4 reports whether every replica applies the rules of version4. While it is false, a command must
// write the bytes that version3 wrote, and a proposer must leave the fields that version4 added at zero.
// It never changes back to false, so a proposer may read it from a stale view.
func (v *View) HasVersion4() bool { return v.getVersion() >= version4 }

func applyUpgradeToVersion4(tx *transaction, _ struct{}) (none struct{}, err error) {
	if !tx.HasVersion4() {
		tx.putRecord(tableCounters, versionCounter, version4)
	}
	return none, nil
}
