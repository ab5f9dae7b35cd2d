package legacy

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// MigrateToVersion2 computes the desired config and the history from the rollouts of version1, by repeating
// their starts and ends in the order of their starts. Rollouts of one key never overlapped, so that is
// also the order in which they took effect.
func (tx *Transaction) MigrateToVersion2(fleetServices []string) {
	ids := slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, ""))
	var events []schema.Event
	for _, id := range slices.Backward(ids) {
		r := tx.migrateRollout(id, fleetServices)
		events = append(events, schema.Event{
			Time: r.StartedAt, Kind: schema.EventStarted, Actor: r.StartedBy, Rollout: id, Rehearsal: r.Rehearsal, Detail: r.ChangeName,
		})
		if r.HasEnded() {
			events = append(events, schema.Event{Time: r.EndedAt, Kind: endEventKinds[r.Outcome], Rollout: id, Detail: r.Reason})
		}
	}
	for halt := range scanRecords[schema.HaltRecord](tx.View, schema.TableHalts, "") {
		events = append(events, schema.Event{Time: halt.CreatedAt, Kind: schema.EventHalted, Actor: halt.CreatedBy, Rollout: halt.Rollout, Halt: halt.ID})
	}
	if policy, found := tx.GetPolicy(); found {
		detail := fmt.Sprint("revision ", policy.Revision)
		events = append(events, schema.Event{Time: policy.AppliedAt, Kind: schema.EventPolicyChanged, Actor: policy.AppliedBy, Detail: detail})
	}
	slices.SortStableFunc(events, func(a, b schema.Event) int { return a.Time.Compare(b.Time) })
	for _, event := range events {
		tx.RecordEvent(event)
	}
	for _, table := range []Table{tableEndIndex, tableUnconfirmedIndex, tableMultipliedValues} {
		for key := range maps.Collect(tx.reader.Scan(table, "")) {
			tx.batch.Delete(table, key)
		}
	}
}

func (tx *Transaction) migrateRollout(id string, fleetServices []string) *Rollout {
	old, _ := tx.getRolloutV1(id)
	// The other fields have kept their names.
	r, _ := tx.GetRollout(id)
	r.ChangeName, r.Stages, r.Keys = old.Change.Name, old.Change.listStages(), slices.Sorted(slices.Values(old.Change.listKeys()))
	r.Services = old.Change.listServices()
	if r.Services == nil {
		r.Services = slices.Clone(fleetServices)
	}
	var holders []HostRecord
	if !r.CanCatchUp() {
		for _, record := range tx.ListRolloutHosts(id) {
			r.Services = append(r.Services, record.Service)
			if !record.IsReverse {
				holders = append(holders, record)
			}
		}
	}
	slices.Sort(r.Services)
	r.Services = slices.Compact(r.Services)
	tx.putRecord(TableRollouts, id, r)
	if r.Outcome == OutcomeReverted {
		return &r
	}
	for _, service := range r.Services {
		tx.addRolloutLayer(&r, service, tx.listSettingsV1(old, service))
	}
	tx.updateLayerHosts(id, holders, true)
	if r.HasEnded() {
		tx.closeRolloutLayers(&r)
	}
	return &r
}

// listSettingsV1 returns the values that r gives to a service. Version1 did not record the old ones.
func (tx *Transaction) listSettingsV1(r *rolloutV1, service string) (settings []Setting) {
	multiplied, _ := getRecord[map[string]json.RawMessage](tx.View, tableMultipliedValues, r.ID+keySeparator+service)
	values := map[string]json.RawMessage{}
	maps.Copy(values, r.Change.Set)
	maps.Copy(values, multiplied)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		settings = append(settings, Setting{Key: key, Value: Value(values[key]), IsOldUnknown: true})
	}
	return settings
}
