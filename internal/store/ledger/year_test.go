package ledger

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

var historyDayCount = flag.Int("history-days", 365, "days of history in BenchmarkYearOfHistory")

// Each rollout has a rehearsal before its start, and a derived snapshot and a rehearsal for each stage.
const (
	rolloutsPerDay, recordingsPerDay = 200, 96
	stagesPerRollout, scenarioCount  = 8, 50
	// ownChunkCount is that of a derived snapshot: its manifest, the mix and the stage.
	ownChunkCount = 3
	// YearKeyCount is how many keys, key0 and so on, the year's rollouts change in each service.
	YearKeyCount = 5
)

// AddYearOfHistory applies a year's commands to the ledger of a stopped server, without its log. The ledger
// must have a recording of services. It is exported for BenchmarkYearOfHistory.
func AddYearOfHistory(b *testing.B, dataDirectory string, services []string) {
	options := getStorageOptions(dataDirectory)
	options.Logger = slog.New(slog.DiscardHandler)
	store := testsupport.RequireValue(storage.Open(options))
	duration := time.Duration(*historyDayCount) * 24 * time.Hour
	start := time.Now().Add(-duration)
	rolloutCount, recordingCount := *historyDayCount*rolloutsPerDay, *historyDayCount*recordingsPerDay
	applyUpdate := func(index, count int, update func(*transaction)) {
		testsupport.RequireNoError(b, store.Apply(store.Applied(), &storage.TableSet{}, func(batch *storage.Batch) error {
			update(newTransaction(batch, start.Add(duration/time.Duration(count)*time.Duration(index))))
			return nil
		}))
	}
	var chunks []string
	for index := range recordingCount {
		applyUpdate(index-100, recordingCount, func(tx *transaction) {
			record, _ := tx.GetLatestRecording()
			chunks, _ = getRecord[[]string](tx.View, tableSnapshotChunks, record.ID)
			record.ID, record.RecordingEnd = computeTestDigest("snapshot", index), tx.now
			testsupport.RequireValue(applyAddSnapshot(tx, addSnapshotInput{Snapshot: record, Chunks: chunks}))
		})
	}
	for index := range rolloutCount {
		applyUpdate(index, rolloutCount, func(tx *transaction) {
			tx.addCompletedRollout(index, services[index/YearKeyCount%len(services)], chunks[:ownChunkCount])
		})
	}
	testsupport.RequireNoError(b, store.Close())
}

func computeTestDigest(parts ...any) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, parts...)))
}

var getYearScenarios = sync.OnceValue(func() (builtIn BuiltInScenarios) {
	for scenario := range scenarioCount {
		builtIn.Rollback = ScenarioReference{Name: fmt.Sprint("scenario-", scenario), Digest: computeTestDigest(scenario)}
		builtIn.Required = append(builtIn.Required, builtIn.Rollback)
	}
	return builtIn
})

// addPassedRehearsal returns the rehearsal's ID.
func (tx *transaction) addPassedRehearsal(change, snapshotID string) string {
	id, scenarios := computeTestDigest(change, snapshotID)[:16], getYearScenarios().Required
	var reports []VerdictReport
	for _, scenario := range scenarios {
		reports = append(reports, VerdictReport{Verdict: Verdict{
			Key: VerdictKey{change, snapshotID, scenario.Digest}, Result: ResultPass,
			Canonical: fmt.Appendf(nil, `{"trace_digest":"%s","scenario":%500q}`, computeTestDigest(id, scenario.Name), scenario.Name),
		}})
	}
	testsupport.RequireValue(applyAcceptRehearsal(tx, Rehearsal{ID: id, Submitter: "ci", Change: change, Snapshot: snapshotID, Scenarios: scenarios}))
	testsupport.RequireValue(applyEntry(tx.batch, testsupport.RequireValue(encodeVerdictBatch(tx.now, reports))))
	testsupport.RequireValue(applyFinishRehearsal(tx, Completion{ID: id}))
	return id
}

// addCompletedRollout rehearses a change of one key, and stores the records that remain of its rollout in stages of one host each.
func (tx *transaction) addCompletedRollout(index int, service string, ownChunks []string) {
	recording, _ := tx.GetLatestRecording()
	change := computeTestDigest("change", index)
	id := tx.addPassedRehearsal(change, recording.ID)
	var decision Decision
	addRecord := func(kind, name, format string, arguments ...any) {
		decision.Records = append(decision.Records, Record{RecordKey: RecordKey{kind, name}, Data: fmt.Appendf(nil, format, arguments...)})
	}
	addRecord("rollout_index", fmt.Sprintf("%016x%s", ^uint64(0), id), "true")
	addRecord("ended_rollout", id, `{"id": %q, "status": "complete", "details": {"rehearsal": %[1]q, "change_digest": %q}}`, id, change)
	addRecord("edits", id+keySeparator+service, `{"service": %q, "edits": [{"key": "key%d", "value": "%d"}]}`, service, index%YearKeyCount, index)
	for stage := range stagesPerRollout {
		derived := recording
		derived.ID, derived.Parent = computeTestDigest(id, stage), recording.ID
		testsupport.RequireValue(applyAddSnapshot(tx, addSnapshotInput{Snapshot: derived, Chunks: ownChunks}))
		tx.addPassedRehearsal(change, derived.ID)
		name := fmt.Sprint(id, keySeparator, stage)
		addRecord("stage_summary", name, `{"id": "%d", "owner": %q, "budget": 1, "host_count": 1, "snapshots": [%q]}`, stage, id, derived.ID)
		addRecord("closed_stage", name, `{"id": "%d", "rollout": %q, "writes": [{"host": "departed", "service": %q}]}`, stage, id, service)
	}
	decision.Events = []Event{{Kind: EventStarted, Rollout: id}, {Kind: EventCompleted, Rollout: id}}
	testsupport.RequireValue(applyCommitDecision(tx, decision))
}
