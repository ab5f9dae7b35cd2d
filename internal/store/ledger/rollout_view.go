package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// Tables of the live push.
const (
	TableRollouts Table = 'R'
	TableHalts    Table = 'H'

	tableActiveHaltIndex  Table = 'A'
	tableEndIndex         Table = 'E'
	tableStageHosts       Table = 'L'
	tableRolloutHosts     Table = 'M'
	tableRolloutIndex     Table = 'N'
	tableOpenRolloutIndex Table = 'O'
	tableStages           Table = 'S'
	tableUnconfirmedIndex Table = 'U'
	tableMultipliedValues Table = 'V'
)

// Key prefixes in tableEndIndex. Service names follow serviceScope.
const (
	anyRolloutScope = "any"
	fleetWideScope  = "fleet"
	serviceScope    = "service/"
)

// rolloutEnd is an entry of tableEndIndex, which sorts later ends first.
type rolloutEnd struct {
	ID       string    `json:"id"`
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
}

func formatStageKey(rolloutID string, index int) string {
	return fmt.Sprintf("%s%s%08x", rolloutID, keySeparator, index)
}

// listEndKeys returns the keys of an ended rollout in tableEndIndex.
func listEndKeys(r *rollout.Rollout) []string {
	suffix := fmt.Sprintf("%s%016x", keySeparator, ^r.EndSequence)
	keys := []string{anyRolloutScope + suffix}
	if r.Change.Services.IsAll() {
		keys = append(keys, fleetWideScope+suffix)
	}
	for _, service := range r.Change.Services.Names {
		keys = append(keys, serviceScope+service+suffix)
	}
	return keys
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

// ListOpenRollouts returns the rollouts that are under way or still charged to the budgets.
func (v *View) ListOpenRollouts() (rollouts []rollout.Rollout) {
	for id := range scanRecords[string](v, tableOpenRolloutIndex, "") {
		r, _ := v.GetRollout(id)
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// listRolloutsActiveAfter returns the rollouts that are under way or ended after cutoff.
func (v *View) listRolloutsActiveAfter(cutoff time.Time) []rollout.Rollout {
	rollouts := slices.DeleteFunc(v.ListOpenRollouts(), func(r rollout.Rollout) bool { return r.HasEnded() })
	for end := range scanRecords[rolloutEnd](v, tableEndIndex, anyRolloutScope+keySeparator) {
		if end.Time.Before(cutoff) {
			break
		}
		r, _ := v.GetRollout(end.ID)
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// ListEndedRollouts implements rollout.View.
func (v *View) ListEndedRollouts(service string, endSequence uint64) (ids []string) {
	var ends []rolloutEnd
	for _, scope := range []string{fleetWideScope, serviceScope + service} {
		for end := range scanRecords[rolloutEnd](v, tableEndIndex, scope+keySeparator) {
			if end.Sequence <= endSequence {
				break
			}
			ends = append(ends, end)
		}
	}
	slices.SortFunc(ends, func(a, b rolloutEnd) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, end := range ends {
		ids = append(ids, end.ID)
	}
	return ids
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

// ListUnconfirmedRollouts implements rollout.View.
func (v *View) ListUnconfirmedRollouts(host string) []string {
	return slices.Collect(scanRecords[string](v, tableUnconfirmedIndex, host+keySeparator))
}

// GetRolloutSettings implements rollout.View.
func (v *View) GetRolloutSettings(r *rollout.Rollout, service string) map[string]string {
	multiplied, _ := getRecord[spec.Settings](v, tableMultipliedValues, r.ID+keySeparator+service)
	settings := map[string]string{}
	for _, values := range []spec.Settings{r.Change.GetEdit(service, "").Set, multiplied} {
		for key, value := range values {
			settings[key] = string(value)
		}
	}
	return settings
}

// putRollout stores r under its next revision.
func (tx *transaction) putRollout(r *rollout.Rollout) {
	r.Revision++
	tx.putRecord(TableRollouts, r.ID, r)
	if r.HasEnded() && len(r.Charged) == 0 {
		tx.batch.Delete(tableOpenRolloutIndex, r.ID)
	} else {
		tx.putRecord(tableOpenRolloutIndex, r.ID, r.ID)
	}
}

func (tx *transaction) putRolloutHost(rolloutID string, record rollout.HostRecord) {
	tx.putRecord(tableRolloutHosts, rolloutID+keySeparator+record.Name, record)
	if indexKey := record.Name + keySeparator + rolloutID; record.Status == rollout.HostListed {
		tx.putRecord(tableUnconfirmedIndex, indexKey, rolloutID)
	} else {
		tx.batch.Delete(tableUnconfirmedIndex, indexKey)
	}
}

// endRollout sets r's outcome. End times never decrease, so that a scan by time can stop early.
func (tx *transaction) endRollout(r *rollout.Rollout, outcome rollout.Outcome) {
	r.Outcome, r.WaitingFor, r.EndedAt, r.EndSequence = outcome, "", tx.now, tx.advanceSequence("rollout_ends")
	for previous := range scanRecords[rolloutEnd](tx.View, tableEndIndex, anyRolloutScope+keySeparator) {
		if previous.Time.After(r.EndedAt) {
			r.EndedAt = previous.Time
		}
		break
	}
	if outcome == rollout.OutcomeComplete {
		r.CompletedAt = r.EndedAt
	}
	for _, key := range listEndKeys(r) {
		tx.putRecord(tableEndIndex, key, rolloutEnd{ID: r.ID, Sequence: r.EndSequence, Time: r.EndedAt})
	}
}
