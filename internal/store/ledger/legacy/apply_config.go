package legacy

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// Tables of the desired config. The first two are keyed by service, and the empty name is the platform.
const (
	TableCommitted    Table = 'C'
	tableLayers       Table = 'Y'
	tableRolloutEdits Table = 'D'
)

const (
	rolloutSequenceCounter   = "rollouts"
	committedRevisionCounter = "committed_revision"
	mixRevisionCounter       = "mix_revision"
)

// RolloutEdit is what one rollout does to one service.
type RolloutEdit struct {
	Service  string    `json:"service"`
	Settings []Setting `json:"settings"`
	// Replaced holds the committed settings that the rollout's completion replaced, and that a revert restores.
	Replaced []Setting `json:"replaced,omitempty"`
	// ReplacedLayers holds the adopted and aborted values of single hosts that the completion replaced. It is empty before version3.
	ReplacedLayers []Layer `json:"replaced_layers,omitempty"`
}

// CommittedRevision returns a number that rises with each change of the committed config.
func (v *View) CommittedRevision() uint64 { return v.getCounter(committedRevisionCounter) }

// MixRevision returns a number that rises with each change of any host's desired config.
func (v *View) MixRevision() uint64 { return v.getCounter(mixRevisionCounter) }

// GetServiceConfig returns a service's committed settings and layers.
func (v *View) GetServiceConfig(service string) (config ServiceConfig) {
	config.Committed, _ = getRecord[[]Setting](v, TableCommitted, service)
	config.Layers, _ = getRecord[[]Layer](v, tableLayers, service)
	return config
}

// ScanCommitted yields the committed settings of each service that has some.
func (v *View) ScanCommitted() iter.Seq2[string, []Setting] {
	return scanKeyedRecords[[]Setting](v, TableCommitted)
}

// ScanLayers yields the layers of each service that has some.
func (v *View) ScanLayers() iter.Seq2[string, []Layer] {
	return scanKeyedRecords[[]Layer](v, tableLayers)
}

func scanKeyedRecords[Record any](view *View, table Table) iter.Seq2[string, Record] {
	return func(yield func(string, Record) bool) {
		for key, data := range view.reader.Scan(table, "") {
			if !yield(key, decodeRecord[Record](view, data)) {
				return
			}
		}
	}
}

// ListRolloutEdits returns a rollout's edits, sorted by service.
func (v *View) ListRolloutEdits(rolloutID string) []RolloutEdit {
	return slices.Collect(scanRecords[RolloutEdit](v, tableRolloutEdits, rolloutID+keySeparator))
}

func (tx *Transaction) putRolloutEdit(rolloutID string, edit RolloutEdit) {
	tx.putRecord(tableRolloutEdits, rolloutID+keySeparator+edit.Service, edit)
}

// putList stores no record for an empty list, so that scans visit only the services that have content.
func putList[Element any](tx *Transaction, table Table, key string, list []Element) {
	if len(list) == 0 {
		tx.batch.Delete(table, key)
	} else {
		tx.putRecord(table, key, list)
	}
}

func (tx *Transaction) putServiceConfig(service string, config ServiceConfig) {
	config.RemoveEmptyLayers()
	putList(tx, TableCommitted, service, config.Committed)
	putList(tx, tableLayers, service, config.Layers)
}

// advanceCommittedRevision returns the new revision.
func (tx *Transaction) advanceCommittedRevision() uint64 {
	tx.incrementCounter(mixRevisionCounter)
	return tx.incrementCounter(committedRevisionCounter)
}

// addRolloutLayer locks the keys of settings for r. The layer has no host yet.
func (tx *Transaction) addRolloutLayer(r *Rollout, service string, settings []Setting) {
	settings = slices.Clone(settings)
	for index := range settings {
		settings[index].Rollout, settings[index].Sequence = r.ID, r.Sequence
	}
	tx.putRolloutEdit(r.ID, RolloutEdit{Service: service, Settings: settings})
	layers, _ := getRecord[[]Layer](tx.View, tableLayers, service)
	layer := Layer{Rollout: r.ID, Settings: settings, Hosts: map[string]int64{}, IsLocked: true}
	putList(tx, tableLayers, service, append(layers, layer))
}

// updateLayerHosts adds the hosts of records to a rollout's layers, or removes them.
func (tx *Transaction) updateLayerHosts(rolloutID string, records []HostRecord, isAdded bool) {
	byService := map[string][]HostRecord{}
	for _, record := range records {
		byService[record.Service] = append(byService[record.Service], record)
	}
	hasChanges := false
	for _, service := range slices.Sorted(maps.Keys(byService)) {
		var config ServiceConfig
		config.Layers, _ = getRecord[[]Layer](tx.View, tableLayers, service)
		layer := config.FindLayer(rolloutID)
		if layer == nil {
			continue
		}
		previousCount := len(layer.Hosts)
		for _, record := range byService[service] {
			switch {
			case !isAdded:
				delete(layer.Hosts, record.Name)
			case layer.HasHost(record.Name):
			case record.Status == HostConfirmed:
				layer.Hosts[record.Name] = record.ListedAt.UnixMilli()
			default:
				layer.Hosts[record.Name] = tx.now.UnixMilli()
			}
		}
		hasChanges = hasChanges || len(layer.Hosts) != previousCount
		config.RemoveEmptyLayers()
		putList(tx, tableLayers, service, config.Layers)
	}
	if hasChanges {
		tx.incrementCounter(mixRevisionCounter)
	}
}

// closeRolloutLayers unlocks the keys of an ended rollout. A complete rollout's values become the
// committed ones, and an aborted one's stay on its hosts.
func (tx *Transaction) closeRolloutLayers(r *Rollout) {
	var revision uint64
	if r.Outcome == OutcomeComplete {
		revision = tx.advanceCommittedRevision()
		tx.requestCompletionRehearsals(&r.Definition)
	}
	if r.Outcome == OutcomeReverted {
		tx.incrementCounter(mixRevisionCounter)
	}
	for _, edit := range tx.ListRolloutEdits(r.ID) {
		config := tx.GetServiceConfig(edit.Service)
		if layer := config.FindLayer(r.ID); layer != nil {
			layer.IsLocked = false
			if r.Outcome != OutcomeAborted {
				layer.Hosts = nil
			}
		}
		if r.Outcome == OutcomeComplete {
			for index := range edit.Settings {
				edit.Settings[index].CommitRevision, edit.Settings[index].CommittedAt = revision, r.CompletedAt
			}
			var corrections []Setting
			if tx.HasVersion3() {
				_, isAccepted := slices.BinarySearch(r.AcceptedServices, edit.Service)
				config.SetBaselines(edit.Settings, isAccepted)
				r.SetStartupTimes(edit.Service, edit.Settings)
				edit.ReplacedLayers, corrections = config.ListCoveredLayers(edit.Settings), config.ListCoveredCorrections(edit.Settings)
			}
			edit.Replaced = append(config.CommitSettings(edit.Settings), corrections...)
			tx.putRolloutEdit(r.ID, edit)
		}
		tx.putServiceConfig(edit.Service, config)
	}
}

// reopenRolloutLayers prepares the revert of an ended rollout. A complete rollout's values leave the
// committed config for a layer of all hosts that may hold them, from which reverse stages then remove hosts.
func (tx *Transaction) reopenRolloutLayers(r *Rollout) {
	isComplete := r.Outcome == OutcomeComplete
	for _, edit := range tx.ListRolloutEdits(r.ID) {
		config := tx.GetServiceConfig(edit.Service)
		if config.FindLayer(r.ID) == nil {
			config.Layers = append(config.Layers, Layer{Rollout: r.ID, Hosts: map[string]int64{}})
		}
		if isComplete {
			config.UncommitSettings(edit.Settings, edit.Replaced)
			if tx.HasVersion3() {
				config.RedirectCorrections(edit.Settings)
				tx.RestoreReplacedLayers(&config, edit)
			}
		}
		layer := config.FindLayer(r.ID)
		layer.Settings, layer.IsLocked = edit.Settings, true
		tx.putServiceConfig(edit.Service, config)
	}
	if isComplete {
		tx.advanceCommittedRevision()
		tx.requestCompletionRehearsals(&r.Definition)
		tx.updateLayerHosts(r.ID, tx.recordHolders(r), true)
	}
}

// RestoreReplacedLayers adds edit.ReplacedLayers to config, without the hosts that now run another service or that
// have left the layer's rollout.
func (v *View) RestoreReplacedLayers(config *ServiceConfig, edit RolloutEdit) {
	for _, layer := range edit.ReplacedLayers {
		maps.DeleteFunc(layer.Hosts, func(name string, _ int64) bool {
			host, isKnown := v.GetHostConfig(name)
			record, _ := v.GetRolloutHost(layer.Rollout, name)
			hasLeft := layer.Rollout != "" && (record.IsReverse || record.Status == "" || record.HasLostValue)
			return isKnown && host.Service != edit.Service || hasLeft
		})
		if r, _ := v.GetRollout(layer.Rollout); r.Outcome != OutcomeReverted {
			config.RestoreLayer(layer)
		}
	}
}

// recordHolders returns the hosts that may hold the values of a complete rollout, and gives a record to
// those that got them outside its stages.
func (tx *Transaction) recordHolders(r *Rollout) (holders []HostRecord) {
	records := tx.ListRolloutHosts(r.ID)
	for _, service := range r.Services {
		for host := range tx.scanServiceHosts(service) {
			// The host may have moved here from another service of r.
			if previous, found := records[host.Name]; found && previous.Service != service && host.HasValueOf(r.ID) && tx.HasVersion3() {
				tx.deleteRolloutHost(r, previous)
				delete(records, host.Name)
			}
			status := records[host.Name].Status
			if (status == "" || status == HostBehind) && !host.IsController && host.HasValueOf(r.ID) {
				record := HostRecord{
					Member: host.Member, Status: HostConfirmed, Stage: -1, ListedAt: r.CompletedAt, IsUpdated: true,
				}
				tx.putRolloutHost(r.ID, record)
				records[host.Name] = record
				r.UpdatedHostCount++
			}
		}
	}
	for _, record := range records {
		host, isKnown := tx.GetHostConfig(record.Name)
		if record.Status == HostBehind || isKnown && host.Service != record.Service {
			tx.deleteRolloutHost(r, record)
		} else {
			holders = append(holders, record)
		}
	}
	return holders
}

// FormatAdoptionID returns the ID under which ListRolloutEdits has the settings that the adoption with sequence replaced, from version3 on.
func FormatAdoptionID(sequence uint64) string { return "adoption " + strconv.FormatUint(sequence, 10) }

type adoptInput struct {
	Adoption Adoption `json:"adoption"`
	Operator string   `json:"operator"`
	// MixRevision is that of the view from which Adoption was planned.
	MixRevision uint64 `json:"mix_revision"`
}

// adoptOutput has no keys before version3.
type adoptOutput struct {
	Keys []string `json:"keys,omitempty"`
}

func applyAdopt(tx *Transaction, input adoptInput) (none adoptOutput, err error) {
	adoption := input.Adoption
	if len(adoption.Keys) == 0 && tx.HasVersion3() {
		return none, nil
	}
	if input.MixRevision != tx.MixRevision() {
		return none, schema.NewRefusal(schema.ErrConflict, "the desired config has changed during the adoption")
	}
	config := tx.GetServiceConfig(adoption.Service)
	for _, key := range adoption.Keys {
		for _, lock := range config.ListLocks([]Setting{{Key: key}}) {
			return none, schema.NewRefusal(schema.ErrGateRefused, "rollout %s owns key %s of service %s until it ends; abort or revert it first",
				lock.Rollout, key, adoption.Service)
		}
	}
	revision, sequence := tx.advanceCommittedRevision(), tx.advanceSequence(rolloutSequenceCounter)
	firstSequence := sequence
	tx.requestCompletionRehearsals(&Definition{IsUnmodelled: len(adoption.Committed) == 0})
	for index := range adoption.Committed {
		setting := &adoption.Committed[index]
		setting.Sequence, setting.CommitRevision, setting.CommittedAt = sequence, revision, tx.now
		// An adoption approves no harm, so it moves no baseline.
		if previous, found := config.FindBaselineSetting(setting.Key, ""); found && tx.HasVersion3() && setting.Corrects == nil && !setting.IsSecret {
			setting.Baseline = config.GetBaseline(previous)
			if setting.Baseline.IsRestoredBy(setting, setting.Baseline.Given) && !setting.Baseline.IsGivenReverted {
				setting.Baseline = Baseline{Original: setting.Baseline.Original, Given: setting.Baseline.Given}
			} else if previous.Zone == "" && len(adoption.Committed) == 1 {
				setting.Baseline.AddReplacedValue(previous.Value)
			}
		}
	}
	if replaced := config.CommitSettings(adoption.Committed); len(replaced) > 0 && tx.HasVersion3() {
		tx.putRolloutEdit(FormatAdoptionID(sequence), RolloutEdit{Service: adoption.Service, Replaced: replaced})
	}
	// The values of the other hosts are exceptions from the committed one, so they follow it.
	sequence = tx.advanceSequence(rolloutSequenceCounter)
	for _, layer := range adoption.Layers {
		for index := range layer.Settings {
			layer.Settings[index].Sequence = sequence
		}
		for host := range layer.Hosts {
			layer.Hosts[host] = tx.now.UnixMilli()
		}
		config.Layers = append(config.Layers, layer)
	}
	tx.putServiceConfig(adoption.Service, config)
	tx.RecordEvent(schema.Event{Kind: schema.EventAdopted, Actor: input.Operator, Detail: adoption.Service + ": " + strings.Join(adoption.Keys, ", ")})
	if tx.HasVersion3() {
		tx.clearAdoptedDrift(adoption.Service, &config, firstSequence)
		return adoptOutput{adoption.Keys}, nil
	}
	return none, nil
}
