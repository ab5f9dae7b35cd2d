package ledger

// The migration to version5 rewrites no record.
var upgradeToVersion5Command = defineCommand("upgrade_version5", version5, applyUpgradeToVersion5)

// HasVersion5 reports whether every replica applies the rules of version5. While it is false, a command must
// write the bytes that version4 wrote, and a proposer must use no field or format that version5 added.
// It never changes back to false, so a proposer may read it from a stale view.
func (v *View) HasVersion5() bool { return v.getVersion() >= version5 }

func applyUpgradeToVersion5(tx *transaction, _ struct{}) (none struct{}, err error) {
	if !tx.HasVersion5() {
		tx.putRecord(tableCounters, versionCounter, version5)
	}
	return none, nil
}
