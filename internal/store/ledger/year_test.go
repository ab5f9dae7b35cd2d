package ledger

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// A year has 200 changes a day with 50 verdicts each, and a recording every 15 minutes.
const (
	yearRolloutCount, yearRecordingCount = 73_000, 35_000
	scenarioCount                        = 50
	// YearKeyCount is how many keys, key0 and so on, the year's rollouts change in each service.
	YearKeyCount = 5
)

// AddYearOfHistory applies a year's commands to the ledger of a stopped server, without its log. The ledger
// must have a recording of services. It is exported for BenchmarkYearOfHistory.
func AddYearOfHistory(b *testing.B, dataDirectory string, services []string) {
	options := getStorageOptions(dataDirectory)
	options.Logger = slog.New(slog.DiscardHandler)
	store := testsupport.RequireValue(storage.Open(options))
	start := time.Now().AddDate(-1, 0, 0)
	applyUpdate := func(index, count int, update func(*transaction)) {
		testsupport.RequireNoError(b, store.Apply(store.Applied(), &storage.TableSet{}, func(batch *storage.Batch) error {
			update(newTransaction(batch, start.Add(365*24*time.Hour/time.Duration(count)*time.Duration(index))))
			return nil
		}))
	}
	for index := range yearRecordingCount {
		applyUpdate(index-100, yearRecordingCount, func(tx *transaction) {
			record, _ := tx.GetLatestRecording()
			chunks, _ := getRecord[[]string](tx.View, tableSnapshotChunks, record.ID)
			record.ID, record.RecordingEnd = computeTestDigest("snapshot", index), tx.now
			testsupport.RequireValue(applyAddSnapshot(tx, addSnapshotInput{Snapshot: record, Chunks: chunks}))
		})
	}
	for index := range yearRolloutCount {
		applyUpdate(index, yearRolloutCount, func(tx *transaction) {
			tx.addCompletedRollout(index, services[index/YearKeyCount%len(services)])
		})
	}
	testsupport.RequireNoError(b, store.Close())
}

func computeTestDigest(parts ...any) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, parts...)))
}

// addCompletedRollout rehearses a change of one key, and takes it through a stage of one host.
func (tx *transaction) addCompletedRollout(index int, service string) {
	recording, _ := tx.GetLatestRecording()
	change := computeTestDigest("change", index)
	id, host := change[:16], rollout.Member{Name: service + "-departed", Service: service}
	var builtIn BuiltInScenarios
	var reports []VerdictReport
	for scenario := range scenarioCount {
		builtIn.Rollback = ScenarioReference{fmt.Sprint("scenario-", scenario), computeTestDigest(scenario)}
		builtIn.Required = append(builtIn.Required, builtIn.Rollback)
		reports = append(reports, VerdictReport{Verdict: Verdict{
			Key: VerdictKey{change, recording.ID, builtIn.Rollback.Digest}, Result: ResultPass,
			Canonical: fmt.Appendf(nil, `{"trace_digest":%q,"scenario":%500q}`, computeTestDigest(index, scenario), builtIn.Rollback.Name),
		}})
	}
	testsupport.RequireValue(applyAcceptRehearsal(tx, Rehearsal{ID: id, Submitter: "ci", Change: change, Snapshot: recording.ID, Scenarios: builtIn.Required}))
	testsupport.RequireValue(applyEntry(tx.batch, testsupport.RequireValue(encodeVerdictBatch(tx.now, reports))))
	testsupport.RequireValue(applyFinishRehearsal(tx, Completion{ID: id}))
	setting := rollout.Setting{Key: fmt.Sprint("key", index%YearKeyCount), Value: rollout.Value(fmt.Sprint(index))}
	testsupport.RequireValue(applyStartRollout(tx, RolloutStart{
		Definition: rollout.Definition{
			ID: id, Rehearsal: id, ChangeDigest: change, Snapshot: recording.ID, Services: []string{service},
			Stages: []spec.Stage{{Budget: spec.Budget{Hosts: 1}}},
		},
		Edits: []ServiceEdit{{[]string{service}, []rollout.Setting{setting}}}, BuiltIn: builtIn, CommittedRevision: tx.CommittedRevision(),
	}))
	for _, action := range []rollout.Action{rollout.ActionStage, rollout.ActionFinish} {
		r, _ := tx.GetRollout(id)
		tx.recordReports(&r, []hostReport{{rollout.Report{IsApplied: true}, host}})
		testsupport.RequireValue(applyAdvanceRollout(tx, advanceRolloutInput{
			BuiltIn: builtIn, Mix: RehearsedMix{recording.ID, tx.MixRevision()},
			Proposal: rollout.Proposal{
				Rollout: id, Action: action, ExpectedStage: r.CountStages(), ExpectedRevision: r.Revision,
				Recording: recording.ID, Hosts: []rollout.Member{host},
			},
		}))
	}
}
