package legacy

import (
	"cmp"
	"iter"
	"maps"
	"reflect"
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// Tables of what the hosts hold.
const (
	TableHostConfigs  Table = 'K'
	tableServiceHosts Table = 'J'
	tableDriftIndex   Table = 'W'
	tableBehindIndex  Table = 'B'
)

// GetHostConfig returns the record of a host whose agent has ever asked for a permit.
func (v *View) GetHostConfig(host string) (HostConfig, bool) {
	return getRecord[HostConfig](v, TableHostConfigs, host)
}

// scanServiceHosts yields the records of a service's hosts, including those that have left the fleet.
func (v *View) scanServiceHosts(service string) iter.Seq[HostConfig] {
	return func(yield func(HostConfig) bool) {
		for name := range scanRecords[string](v, tableServiceHosts, service+keySeparator) {
			if host, _ := v.GetHostConfig(name); !yield(host) {
				return
			}
		}
	}
}

// hostReport is a report with its sender.
type hostReport struct {
	Report
	host Member
}

func applyUpdateHosts(tx *Transaction, updates []HostUpdate) (refusedHosts []string, err error) {
	byRollout := map[string][]hostReport{}
	for _, update := range updates {
		host := update.Config
		previous, isKnown := tx.GetHostConfig(host.Name)
		if tx.HasVersion3() {
			host.RecordEditTimes(&previous, tx.now.UnixMilli())
		}
		// A request travels through two relays, so two servers may compute the same update.
		if reflect.DeepEqual(previous, host) {
			continue
		}
		if schema.CheckIdentifiers("host", host.Name) != nil || host.Revision != previous.Revision+1 {
			refusedHosts = append(refusedHosts, host.Name)
			continue
		}
		if isKnown && previous.Service != host.Service {
			tx.removeFromService(previous.Member)
		}
		if !isKnown || previous.Service != host.Service {
			tx.putRecord(tableServiceHosts, host.Service+keySeparator+host.Name, host.Name)
		}
		tx.putRecord(TableHostConfigs, host.Name, host)
		if host.HasDrift() {
			tx.putRecord(tableDriftIndex, host.Name, host.Name)
		} else if previous.HasDrift() {
			tx.batch.Delete(tableDriftIndex, host.Name)
		}
		if len(host.LackingKeys)+len(host.BlockedReverts) > 0 {
			tx.putRecord(tableBehindIndex, host.Name, BehindHost{
				Member: host.Member, LackingKeys: host.LackingKeys, HaltedKeys: host.HaltedKeys,
				CatchUpRollout: host.CatchUpRollout, BlockedReverts: host.BlockedReverts,
			})
		} else if len(previous.LackingKeys)+len(previous.BlockedReverts) > 0 {
			tx.batch.Delete(tableBehindIndex, host.Name)
		}
		for _, report := range update.Reports {
			byRollout[report.Rollout] = append(byRollout[report.Rollout], hostReport{report, host.Member})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byRollout)) {
		if r, found := tx.GetRollout(id); found {
			tx.recordReports(&r, byRollout[id])
		}
	}
	return refusedHosts, nil
}

// clearAdoptedDrift applies ServiceConfig.ClearAdoptedDrift to the hosts of service.
func (tx *Transaction) clearAdoptedDrift(service string, config *ServiceConfig, minSequence uint64) {
	for _, host := range slices.Collect(tx.scanServiceHosts(service)) {
		if !host.HasDrift() || !config.ClearAdoptedDrift(&host, minSequence) {
			continue
		}
		host.Revision++
		tx.putRecord(TableHostConfigs, host.Name, host)
		if !host.HasDrift() {
			tx.batch.Delete(tableDriftIndex, host.Name)
		}
	}
}

// removeFromService takes a host that now runs another service out of the rollouts of its previous one.
func (tx *Transaction) removeFromService(host Member) {
	tx.batch.Delete(tableServiceHosts, host.Service+keySeparator+host.Name)
	for _, layer := range tx.GetServiceConfig(host.Service).Layers {
		if record, found := tx.GetRolloutHost(layer.Rollout, host.Name); found {
			r, _ := tx.GetRollout(layer.Rollout)
			tx.updateLayerHosts(r.ID, []HostRecord{record}, false)
			tx.deleteRolloutHost(&r, record)
			tx.putRollout(&r)
		}
	}
}

// deleteRolloutHost adjusts the counts of r, which the caller stores.
func (tx *Transaction) deleteRolloutHost(r *Rollout, record HostRecord) {
	adjustHostCounts(r, record, -1)
	tx.batch.Delete(tableRolloutHosts, r.ID+keySeparator+record.Name)
}

func adjustHostCounts(r *Rollout, record HostRecord, delta int) {
	if record.IsUpdated {
		r.UpdatedHostCount += delta
	}
	if record.IsUnhealthy {
		r.UnhealthyHostCount += delta
	}
}

func (tx *Transaction) recordReports(r *Rollout, reports []hostReport) {
	stageKey := formatStageKey(r.ID, r.CountStages()-1)
	stage, hasStage := getRecord[Stage](tx.View, tableStages, stageKey)
	var lacking []HostRecord
	hasChanges := false
	for _, report := range reports {
		previous, found := tx.GetRolloutHost(r.ID, report.host.Name)
		hasMoved := found && tx.HasVersion3() && r.CanCatchUp() && previous.Status != HostListed && previous.Member != report.host
		if !found || hasMoved {
			previous.Member = report.host
		}
		record, isChanged := ApplyReport(r, previous, report.Report)
		isChanged = isChanged || tx.HasVersion3() && report.RemovesDepartedHost(r, previous)
		if (r.CanCatchUp() || !r.HasEnded() && !r.IsReversing) && report.ExtendsCatchUp(r) {
			r.CatchUpBake, isChanged = max(r.CatchUpBake, report.MinBake), true
			if report.MaxBudget > 0 {
				r.CatchUpBudget = min(cmp.Or(r.CatchUpBudget, report.MaxBudget), report.MaxBudget)
			}
			r.MergedRollouts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.MergedRollouts, report.MergedRollouts))))
		}
		if !isChanged && !hasMoved {
			continue
		}
		if previous.Status == HostListed && record.Status == HostConfirmed {
			stage.ConfirmedCount++
		}
		if record.Status == HostDeparted {
			lacking = append(lacking, record)
		}
		r.IsCatchingUp = r.IsCatchingUp || r.CanCatchUp() && !report.IsApplied
		adjustHostCounts(r, previous, -1)
		adjustHostCounts(r, record, 1)
		tx.putRolloutHost(r.ID, record)
		hasChanges = true
	}
	if !hasChanges {
		return
	}
	// A host that lacks the values gets them again only from a stage, which is rehearsed.
	tx.updateLayerHosts(r.ID, lacking, false)
	if !r.HasEnded() && !r.IsReversing {
		stage.Bake = max(stage.Bake, r.CatchUpBake)
	}
	if hasStage {
		tx.putRecord(tableStages, stageKey, stage)
	}
	tx.putRollout(r)
}
