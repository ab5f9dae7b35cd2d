package legacy

import (
	"fmt"
	"iter"
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// Tables of the live push.
const (
	TableRollouts Table = 'R'

	tableStageHosts       Table = 'L'
	tableRolloutHosts     Table = 'M'
	tableRolloutIndex     Table = 'N'
	TableOpenRolloutIndex Table = 'O'
	tableStages           Table = 'S'
)

func formatStageKey(rolloutID string, index int) string {
	return fmt.Sprintf("%s%s%08x", rolloutID, keySeparator, index)
}

// GetRollout returns the rollout with the given ID.
func (v *View) GetRollout(id string) (Rollout, bool) {
	return getRecord[Rollout](v, TableRollouts, id)
}

// FindRollout is GetRollout with an schema.ErrNotFound refusal.
func (v *View) FindRollout(id string) (*Rollout, error) {
	r, found := v.GetRollout(id)
	if !found {
		return nil, schema.NewRefusal(schema.ErrNotFound, "rollout %.80q does not exist", id)
	}
	return &r, nil
}

// ListRollouts returns at most limit rollouts, newest first.
func (v *View) ListRollouts(limit int) (rollouts []Rollout) {
	for id := range scanRecords[string](v, tableRolloutIndex, "") {
		if len(rollouts) >= limit {
			break
		}
		r, _ := v.GetRollout(id)
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// ScanRollouts yields all rollouts.
func (v *View) ScanRollouts() iter.Seq[Rollout] {
	return func(yield func(Rollout) bool) {
		for id := range scanRecords[string](v, tableRolloutIndex, "") {
			if r, _ := v.GetRollout(id); !yield(r) {
				return
			}
		}
	}
}

// ListOpenRollouts returns the rollouts that are under way, catching up or still charged to the budgets.
func (v *View) ListOpenRollouts() (rollouts []Rollout) {
	for id := range scanRecords[string](v, TableOpenRolloutIndex, "") {
		r, _ := v.GetRollout(id)
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// ListStages returns a rollout's stages in the order of their start.
func (v *View) ListStages(rolloutID string) []Stage {
	return slices.Collect(scanRecords[Stage](v, tableStages, rolloutID+keySeparator))
}

// ListStageHosts returns the sorted host list of one stage.
func (v *View) ListStageHosts(rolloutID string, index int) []string {
	hosts, _ := getRecord[[]string](v, tableStageHosts, formatStageKey(rolloutID, index))
	return hosts
}

// GetRolloutHost returns a host's record in a rollout.
func (v *View) GetRolloutHost(rolloutID, host string) (HostRecord, bool) {
	return getRecord[HostRecord](v, tableRolloutHosts, rolloutID+keySeparator+host)
}

// ListRolloutHosts returns all host records of a rollout by name.
func (v *View) ListRolloutHosts(rolloutID string) map[string]HostRecord {
	records := map[string]HostRecord{}
	for record := range scanRecords[HostRecord](v, tableRolloutHosts, rolloutID+keySeparator) {
		records[record.Name] = record
	}
	return records
}

// putRollout stores r under its next revision.
func (tx *Transaction) putRollout(r *Rollout) {
	r.Revision++
	tx.putRecord(TableRollouts, r.ID, r)
	if r.HasEnded() && len(r.Charged) == 0 && !r.IsCatchingUp {
		tx.batch.Delete(TableOpenRolloutIndex, r.ID)
	} else {
		tx.putRecord(TableOpenRolloutIndex, r.ID, r.ID)
	}
}

func (tx *Transaction) putRolloutHost(rolloutID string, record HostRecord) {
	tx.putRecord(tableRolloutHosts, rolloutID+keySeparator+record.Name, record)
}

// ListRolloutSnapshots returns the IDs of the snapshots on which a rollout and its stages passed.
func (v *View) ListRolloutSnapshots(r *Rollout) []string {
	ids := []string{r.Snapshot}
	for _, stage := range v.ListStages(r.ID) {
		ids = append(ids, stage.Snapshot)
	}
	return ids
}

// ListRolloutSettings returns the settings that a rollout gives to a service.
func (v *View) ListRolloutSettings(rolloutID, service string) []Setting {
	edit, _ := getRecord[RolloutEdit](v, tableRolloutEdits, rolloutID+keySeparator+service)
	return edit.Settings
}

// ScanRolloutIDs yields the IDs of the rollouts, newest first.
func (v *View) ScanRolloutIDs() iter.Seq[string] {
	return scanRecords[string](v, tableRolloutIndex, "")
}
