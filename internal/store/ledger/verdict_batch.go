package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// verdictBatchVersion is the first byte of a log entry whose remainder is a twinv1.VerdictBatch in
// one zstd frame with a checksum. All other entries are JSON objects. See journal/throughput.md.
const verdictBatchVersion = 2

// The constructors fail only for invalid options.
var (
	batchEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20))
	batchDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(replication.MaxCommandBytes))
)

// VerdictReport is one computed verdict.
type VerdictReport struct {
	// RehearsalID, if set, also records an Execution for that rehearsal, so that its progress
	// and statistics survive a leader change when the verdict was saved earlier.
	RehearsalID string  `json:"rehearsal_id"`
	Verdict     Verdict `json:"verdict"`
}

// SaveResult is what the ledger did with one VerdictReport. Exactly one field is set.
type SaveResult struct {
	Outcome SaveOutcome   `json:"outcome,omitempty"`
	Refusal *RefusalError `json:"refusal,omitempty"`
}

// SaveVerdicts returns once a majority of replicas hold a verdict for the key of each report that
// is not refused. It never overwrites, and is idempotent without a request ID. The reports form
// one command, and the results are in their order.
func (l *Ledger) SaveVerdicts(ctx context.Context, reports []VerdictReport) (results []SaveResult, err error) {
	entry, err := encodeVerdictBatch(time.Now(), reports)
	if err != nil {
		return nil, err
	}
	encoded, err := l.node.Propose(ctx, entry)
	if err == nil {
		err = json.Unmarshal(encoded, &results)
	}
	return results, err
}

func encodeVerdictBatch(now time.Time, reports []VerdictReport) ([]byte, error) {
	batch := &twinv1.VerdictBatch{UnixNanoseconds: now.UnixNano()}
	for _, report := range reports {
		verdict := &report.Verdict
		batch.Reports = append(batch.Reports, &twinv1.VerdictReport{
			ChangeDigest: verdict.Key.Change, SnapshotId: verdict.Key.Snapshot, ScenarioDigest: verdict.Key.Scenario,
			Result: verdict.Result, Canonical: verdict.Canonical, StatsJson: verdict.Stats, Reporter: verdict.Reporter,
			RehearsalId: report.RehearsalID, AlarmUnixNano: verdict.AlarmUnixNano,
		})
	}
	encoded, err := proto.Marshal(batch)
	if err != nil {
		return nil, newRefusal(ErrInvalid, "encode %d verdicts: %v", len(reports), err)
	}
	if len(encoded) > replication.MaxCommandBytes {
		return nil, newRefusal(ErrInvalid, "%d verdicts have %d bytes; the limit is %d", len(reports), len(encoded), replication.MaxCommandBytes)
	}
	return batchEncoder.EncodeAll(encoded, []byte{verdictBatchVersion}), nil
}

// applyVerdictBatch is applyEntry for the bytes that follow verdictBatchVersion.
func applyVerdictBatch(writes *storage.Batch, compressed []byte) ([]byte, error) {
	var batch twinv1.VerdictBatch
	encoded, err := batchDecoder.DecodeAll(compressed, nil)
	if err == nil {
		err = proto.Unmarshal(encoded, &batch)
	}
	if err != nil {
		return nil, fmt.Errorf("decode verdict batch: %w", err)
	}
	tx := newTransaction(writes, time.Unix(0, batch.GetUnixNanoseconds()).UTC())
	results := make([]SaveResult, len(batch.GetReports()))
	for index, report := range batch.GetReports() {
		results[index].Outcome, err = applyVerdictReport(tx, VerdictReport{RehearsalID: report.GetRehearsalId(), Verdict: Verdict{
			Key:    VerdictKey{Change: report.GetChangeDigest(), Snapshot: report.GetSnapshotId(), Scenario: report.GetScenarioDigest()},
			Result: report.GetResult(), Canonical: report.GetCanonical(), Stats: report.GetStatsJson(), Reporter: report.GetReporter(),
			AlarmUnixNano: report.GetAlarmUnixNano(),
		}})
		if err != nil && !errors.As(err, &results[index].Refusal) {
			return nil, fmt.Errorf("apply report %d of a verdict batch: %w", index, err)
		}
	}
	return tx.encodeRecord(results), nil
}

// applyVerdictReport writes nothing if it refuses, so that a refusal leaves the rest of a batch intact.
func applyVerdictReport(tx *transaction, report VerdictReport) (SaveOutcome, error) {
	if report.RehearsalID == "" {
		return applySaveVerdict(tx, report.Verdict)
	}
	if err := checkIdentifiers("rehearsal ID", report.RehearsalID); err != nil {
		return "", err
	}
	outcome, err := applySaveVerdict(tx, report.Verdict)
	if err == nil {
		tx.recordExecution(report.RehearsalID, report.Verdict)
	}
	return outcome, err
}
