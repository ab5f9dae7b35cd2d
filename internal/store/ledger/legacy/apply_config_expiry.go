package legacy

import (
	"maps"
	"slices"
)

// tableExpiredCorrections holds, by recording and service, the corrections that the recording's deletion restores.
const tableExpiredCorrections Table = 'k'

// CorrectionExpiry holds, by service, the committed corrections of values that the fleet.yaml of Recording does not state.
type CorrectionExpiry struct {
	Recording   string               `json:"recording"`
	Corrections map[string][]Setting `json:"corrections"`
}

func applyExpireCorrections(tx *Transaction, expiry CorrectionExpiry) (none struct{}, err error) {
	if latest, _ := tx.getLatestRecording(); latest.ID != expiry.Recording {
		return none, nil
	}
	for _, service := range slices.Sorted(maps.Keys(expiry.Corrections)) {
		committed, _ := getRecord[[]Setting](tx.View, TableCommitted, service)
		isExpired := func(setting Setting) bool {
			return slices.ContainsFunc(expiry.Corrections[service], func(expired Setting) bool {
				isSame := setting.Key == expired.Key && setting.Zone == expired.Zone && setting.Sequence == expired.Sequence
				return isSame && setting.Corrects != nil && expired.Corrects != nil && *setting.Corrects == *expired.Corrects
			})
		}
		expired := slices.DeleteFunc(slices.Clone(committed), func(setting Setting) bool { return !isExpired(setting) })
		tx.addExpiredCorrections(expiry.Recording, service, expired)
		putList(tx, TableCommitted, service, slices.DeleteFunc(committed, isExpired))
	}
	tx.advanceCommittedRevision()
	return none, nil
}

type expiredCorrections struct {
	Service  string    `json:"service"`
	Settings []Setting `json:"settings"`
}

func (tx *Transaction) addExpiredCorrections(recordingID, service string, settings []Setting) {
	key := recordingID + keySeparator + service
	record, _ := getRecord[expiredCorrections](tx.View, tableExpiredCorrections, key)
	tx.putRecord(tableExpiredCorrections, key, expiredCorrections{service, append(record.Settings, settings...)})
}

// UndoCorrectionExpiry precedes the deletion of a snapshot. The corrections that the newest recording expired return. Those of
// an older one pass to its successor, which may repeat its mistake, unless no earlier recording is left to which they could apply.
func (tx *Transaction) UndoCorrectionExpiry(id string) {
	records := slices.Collect(scanRecords[expiredCorrections](tx.View, tableExpiredCorrections, id+keySeparator))
	if len(records) == 0 {
		return
	}
	recordings := slices.Collect(tx.ScanRecordings())
	index := slices.IndexFunc(recordings, func(recording Snapshot) bool { return recording.ID == id })
	for _, record := range records {
		tx.batch.Delete(tableExpiredCorrections, id+keySeparator+record.Service)
		if index == 0 {
			tx.restoreCorrections(record)
		} else if index > 0 && index < len(recordings)-1 {
			tx.addExpiredCorrections(recordings[index-1].ID, record.Service, record.Settings)
		}
	}
	if index == 0 {
		tx.advanceCommittedRevision()
	}
}

// restoreCorrections commits those of record.Settings that no rollout, revert or adoption has replaced since.
func (tx *Transaction) restoreCorrections(record expiredCorrections) {
	committed, _ := getRecord[[]Setting](tx.View, TableCommitted, record.Service)
	for _, expired := range record.Settings {
		if !slices.ContainsFunc(committed, func(later Setting) bool {
			isCovering := ContainsKey(later.Key, expired.Key) && (later.Zone == expired.Zone || later.Zone == "" && later.Sequence > expired.Sequence)
			return isCovering && later.Sequence >= expired.Sequence && (later.Corrects == nil || *later.Corrects == *expired.Corrects)
		}) {
			committed = append(committed, expired)
		}
	}
	putList(tx, TableCommitted, record.Service, committed)
}

// RestoreHeldAdoptions commits the adopted values that a recording expired and that most hosts still hold, because a later
// recording may have corrected its mistake. The caller then expires those that the newest recording outdates.
func (tx *Transaction) RestoreHeldAdoptions(recordingID string) {
	for _, record := range slices.Collect(scanRecords[expiredCorrections](tx.View, tableExpiredCorrections, recordingID+keySeparator)) {
		record.Settings = slices.DeleteFunc(record.Settings, func(setting Setting) bool {
			hostCount, holderCount := 0, 0
			for host := range tx.scanServiceHosts(record.Service) {
				if _, isReported := host.Keys[setting.Key]; isReported && !host.IsController {
					if hostCount++; host.GetDriftValue(setting.Key) == setting.Value {
						holderCount++
					}
				}
			}
			return setting.Sequence == 0 || 2*holderCount <= hostCount
		})
		if len(record.Settings) > 0 {
			tx.restoreCorrections(record)
			tx.advanceCommittedRevision()
		}
	}
}
