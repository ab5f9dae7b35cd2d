package ledger

import "context"

// version3Input holds what the migration to version3 cannot compute from the state.
type version3Input struct{}

var upgradeToVersion3Command = defineCommand("upgrade_version3", version3, applyUpgradeToVersion3)

// HasVersion3 reports whether every replica applies the rules of version3. While it is false, a command must
// write the bytes that version2 wrote, and a proposer must leave the fields that version3 added at zero.
// It never changes back to false, so a proposer may read it from a stale view.
func (v *View) HasVersion3() bool { return v.getVersion() >= version3 }

func (l *Ledger) upgradeToVersion3(ctx context.Context) error {
	var isUpgraded bool
	err := l.Read(ctx, func(view *View) error {
		isUpgraded = view.HasVersion3()
		return nil
	})
	if err != nil || isUpgraded {
		return err
	}
	if err := checkVersionSupport(l.ListReplicas(ctx), version3); err != nil {
		return err
	}
	_, err = upgradeToVersion3Command.proposeEntry(ctx, l, version3, "", version3Input{})
	return err
}

func applyUpgradeToVersion3(tx *transaction, _ version3Input) (none struct{}, err error) {
	if tx.HasVersion3() {
		return none, nil
	}
	tx.putRecord(tableCounters, versionCounter, version3)
	tx.repairMigratedRollouts()
	return none, nil
}
