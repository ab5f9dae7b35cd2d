package ledger

import (
	"context"
	"iter"
)

// tableLifecycles maps a service and a host to their HostLifecycle.
const tableLifecycles Table = 'f'

// Lifecycle is the stored form of health.Lifecycle, which describes the fields.
type Lifecycle struct {
	DiskID      string `json:"disk_id,omitempty"`
	IsConnected bool   `json:"connected,omitempty"`
	JoinedAt    int64  `json:"joined_at,omitempty"`
	ReimagedAt  int64  `json:"reimaged_at,omitempty"`
	StoppedAt   int64  `json:"stopped_at,omitempty"`
	VanishedAt  int64  `json:"vanished_at,omitempty"`
	RecordingID string `json:"recording,omitempty"`
}

// HostLifecycle is the lifecycle of one host of one service.
type HostLifecycle struct {
	Service string `json:"service"`
	Host    string `json:"host"`
	// ObservedAt is the time of the observation that the record reflects, on the clock of Lifecycle.
	ObservedAt int64 `json:"observed_at"`
	Lifecycle
}

var recordLifecyclesCommand = defineCommand("record_lifecycles", version4, applyRecordLifecycles)

// RecordLifecycles stores records, and deletes those with a zero Lifecycle. It ignores one whose ObservedAt
// is not above the stored one's, so a delayed or repeated entry changes nothing.
func (l *Ledger) RecordLifecycles(ctx context.Context, records []HostLifecycle) error {
	_, err := recordLifecyclesCommand.executeIdempotent(ctx, l, records)
	return err
}

func applyRecordLifecycles(tx *transaction, records []HostLifecycle) (none struct{}, err error) {
	for _, record := range records {
		key := record.Service + keySeparator + record.Host
		switch stored, _ := getRecord[HostLifecycle](tx.View, tableLifecycles, key); {
		case record.ObservedAt <= stored.ObservedAt:
		case record.Lifecycle == Lifecycle{}:
			tx.batch.Delete(tableLifecycles, key)
		default:
			tx.putRecord(tableLifecycles, key, record)
		}
	}
	return none, nil
}

// ScanLifecycles yields all stored lifecycles.
func (v *View) ScanLifecycles() iter.Seq[HostLifecycle] {
	return scanRecords[HostLifecycle](v, tableLifecycles, "")
}
