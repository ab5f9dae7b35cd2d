package ledger

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// Tables of the live push.
const (
	TableRollouts Table = 'R'
	TableHalts    Table = 'H'

	tableActiveHaltIndex  Table = 'A'
	tableStageHosts       Table = 'L'
	tableRolloutHosts     Table = 'M'
	tableRolloutIndex     Table = 'N'
	tableOpenRolloutIndex Table = 'O'
	tableStages           Table = 'S'
)

func formatStageKey(rolloutID string, index int) string {
	return fmt.Sprintf("%s%s%08x", rolloutID, keySeparator, index)
}

// GetRollout returns the rollout with the given ID.
func (v *View) GetRollout(id string) (rollout.Rollout, bool) {
	return getRecord[rollout.Rollout](v, TableRollouts, id)
}

// FindRollout is GetRollout with an ErrNotFound refusal.
func (v *View) FindRollout(id string) (*rollout.Rollout, error) {
	r, found := v.GetRollout(id)
	if !found {
		return nil, newRefusal(ErrNotFound, "rollout %.80q does not exist", id)
	}
	return &r, nil
}

// ListRollouts returns at most limit rollouts, newest first.
func (v *View) ListRollouts(limit int) (rollouts []rollout.Rollout) {
	for id := range scanRecords[string](v, tableRolloutIndex, "") {
		if len(rollouts) >= limit {
			break
		}
		r, _ := v.GetRollout(id)
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// ListOpenRollouts returns the rollouts that are under way, catching up or still charged to the budgets.
func (v *View) ListOpenRollouts() (rollouts []rollout.Rollout) {
	for id := range scanRecords[string](v, tableOpenRolloutIndex, "") {
		r, _ := v.GetRollout(id)
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// ListStages returns a rollout's stages in the order of their start.
func (v *View) ListStages(rolloutID string) []rollout.Stage {
	return slices.Collect(scanRecords[rollout.Stage](v, tableStages, rolloutID+keySeparator))
}

// ListStageHosts returns the sorted host list of one stage.
func (v *View) ListStageHosts(rolloutID string, index int) []string {
	hosts, _ := getRecord[[]string](v, tableStageHosts, formatStageKey(rolloutID, index))
	return hosts
}

// GetRolloutHost returns a host's record in a rollout.
func (v *View) GetRolloutHost(rolloutID, host string) (rollout.HostRecord, bool) {
	return getRecord[rollout.HostRecord](v, tableRolloutHosts, rolloutID+keySeparator+host)
}

// ListRolloutHosts returns all host records of a rollout by name.
func (v *View) ListRolloutHosts(rolloutID string) map[string]rollout.HostRecord {
	records := map[string]rollout.HostRecord{}
	for record := range scanRecords[rollout.HostRecord](v, tableRolloutHosts, rolloutID+keySeparator) {
		records[record.Name] = record
	}
	return records
}

// putRollout stores r under its next revision.
func (tx *transaction) putRollout(r *rollout.Rollout) {
	r.Revision++
	tx.putRecord(TableRollouts, r.ID, r)
	if r.HasEnded() && len(r.Charged) == 0 && !r.IsCatchingUp {
		tx.batch.Delete(tableOpenRolloutIndex, r.ID)
	} else {
		tx.putRecord(tableOpenRolloutIndex, r.ID, r.ID)
	}
}

func (tx *transaction) putRolloutHost(rolloutID string, record rollout.HostRecord) {
	tx.putRecord(tableRolloutHosts, rolloutID+keySeparator+record.Name, record)
}
