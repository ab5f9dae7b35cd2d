package ledger

import (
	"strings"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// version3Input holds what the migration to version3 cannot compute from the state.
type version3Input struct{}

var upgradeToVersion3Command = defineCommand("upgrade_version3", version3, applyUpgradeToVersion3)

// HasVersion3 reports whether every replica applies the rules of version3. While it is false, a command must
// write the bytes that version2 wrote, and a proposer must leave the fields that version3 added at zero.
// It never changes back to false, so a proposer may read it from a stale view.
func (v *View) HasVersion3() bool { return v.getVersion() >= version3 }

// version2EventCounter holds the number of events at the migration to version3.
const version2EventCounter = "version2_events"

// PrecedesVersion3 reports whether a server of version2 may have seen event.
func (v *View) PrecedesVersion3(event Event) bool {
	isFromRestore := strings.HasPrefix(event.Halt, schema.RestoreHaltPrefix) && event.Kind == EventHalted
	return !isFromRestore && (!v.HasVersion3() || event.Sequence <= v.getCounter(version2EventCounter))
}

func applyUpgradeToVersion3(tx *transaction, _ version3Input) (none struct{}, err error) {
	if tx.HasVersion3() {
		return none, nil
	}
	tx.putRecord(tableCounters, versionCounter, version3)
	tx.putRecord(tableCounters, version2EventCounter, tx.getCounter(eventCounter))
	tx.openLegacy().MigrateToVersion3()
	return none, nil
}
