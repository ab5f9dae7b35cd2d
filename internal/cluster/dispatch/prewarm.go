package dispatch

import (
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// runPrewarmer starts the control runs of the latest recording with the committed config, and again when either changes.
func (d *Dispatcher) runPrewarmer() {
	snapshotsChanged, unsubscribe := d.ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	recordsChanged, unsubscribeRecords := d.ledger.Subscribe(ledger.TablePushRecords)
	defer unsubscribeRecords()
	for prewarmedID := ""; d.term.Err() == nil; {
		version := d.catalog.ReadConfigVersion()
		// A submission reports the error, and starts the runs itself.
		if pinned, err := d.catalog.PinCommitted(d.term); err == nil && pinned.ID != prewarmedID {
			prewarmedID = pinned.ID
			_ = d.startControls(pinned.Snapshot, (*scheduler.Scheduler).Prewarm)
		}
		for hasChanged := false; !hasChanged; {
			select {
			case <-snapshotsChanged:
				hasChanged = true
			case <-recordsChanged:
				hasChanged = d.catalog.ReadConfigVersion() != version
			case <-d.term.Done():
				return
			}
		}
	}
}

// NewInput returns the input of a task on target that has no change.
func NewInput(target *snapshot.Snapshot) scheduler.Input {
	return scheduler.Input{SnapshotID: target.ID, BaseID: target.Manifest.BaseID, HostCount: target.Manifest.HostCount}
}
