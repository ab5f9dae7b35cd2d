package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

func newReport(scenario, canonical string) VerdictReport {
	return VerdictReport{Verdict: Verdict{Key: VerdictKey{"change", "recording", scenario}, Result: ResultPass, Canonical: []byte(canonical)}}
}

func (m *stateMachine) applyEncodedEntry(entry []byte) (outcome []byte, err error) {
	err = m.store.Apply(storage.Position{}, &storage.TableSet{}, func(batch *storage.Batch) (err error) {
		outcome, err = applyEntry(batch, entry)
		return err
	})
	return outcome, err
}

func (m *stateMachine) saveVerdicts(reports ...VerdictReport) (results []SaveResult) {
	outcome, err := m.applyEncodedEntry(testsupport.RequireValue(encodeVerdictBatch(m.wallTime, reports)))
	m.requireError(errors.Join(err, json.Unmarshal(outcome, &results)), nil)
	return results
}

func (m *stateMachine) getVerdicts() map[string]Verdict {
	return readState(m, func(view *View) map[string]Verdict { return view.GetVerdicts("change", "recording") })
}

func (m *stateMachine) hasExecution(scenario string) bool {
	return readState(m, func(view *View) bool {
		_, found := view.GetExecution("rehearsal", scenario)
		return found
	})
}

func TestBatchNeverOverwritesAndRefusesReportsSeparately(t *testing.T) {
	// Accepting a rehearsal caches the absence of its verdicts.
	for _, isAccepted := range []bool{false, true} {
		m := newStateMachine(t, "{}")
		if isAccepted {
			m.requireError(commitCommand(m, acceptRehearsalCommand, Rehearsal{
				ID: "rehearsal", Submitter: "alice", Change: "change", Snapshot: "recording", Scenarios: []ScenarioReference{{Name: "a", Digest: "earlier"}, {Name: "b", Digest: "new"}},
			}), nil)
		}
		m.saveVerdicts(newReport("earlier", "first"))
		invalid, executed := newReport("invalid", "first"), newReport("new", "first")
		invalid.RehearsalID, invalid.Verdict.Stats, executed.RehearsalID = "rehearsal", json.RawMessage("{} {"), "rehearsal"
		reports := []VerdictReport{newReport("new", "first"), invalid, newReport("new", "second"), executed, newReport("earlier", "second")}
		results := m.saveVerdicts(reports...)
		for index, expected := range []SaveOutcome{VerdictCreated, "", VerdictMismatch, VerdictConfirmed, VerdictMismatch} {
			testsupport.AssertEqual(t, fmt.Sprint("outcome ", index), results[index].Outcome, expected)
		}
		m.requireError(results[1].Refusal, ErrInvalid)
		testsupport.AssertEqual(t, "verdict count", len(m.getVerdicts()), 2)
		for scenario, saved := range m.getVerdicts() {
			testsupport.AssertEqual(t, "verdict of "+scenario, string(saved.Canonical), "first")
		}
		testsupport.AssertEqual(t, "executions", []bool{m.hasExecution("new"), m.hasExecution("invalid")}, []bool{true, false})
	}
}

func TestLogAndVerdictsOfEarlierReleasesStayReadable(t *testing.T) {
	const verdict = `{"key":{"change":"change","snapshot":"recording","scenario":%q},"result":"fail","canonical":"e30=","stats":{"runs":2},"reporter":"w:1"}`
	const entry = `{"version":1,"kind":%q,"time":"2026-01-02T03:04:05.000000006Z","input":%s}`
	const stored = `{"result":"fail","stats":{"runs":2},"reporter":"w:1","saved_at":"2026-01-02T03:04:05.000000006Z"}` + "\n{}"
	m := newStateMachine(t, "{}")
	testsupport.RequireValue(m.applyEncodedEntry(fmt.Appendf(nil, entry, "save_verdict", fmt.Sprintf(verdict, "saved"))))
	testsupport.RequireValue(m.applyEncodedEntry(fmt.Appendf(nil, entry, "save_execution", fmt.Sprintf(`{"rehearsal_id":"rehearsal","verdict":`+verdict+"}", "executed"))))
	for _, scenario := range []string{"saved", "executed"} {
		expected := Verdict{
			Key: VerdictKey{"change", "recording", scenario}, Result: ResultFail, Canonical: []byte("{}"),
			Stats: json.RawMessage(`{"runs":2}`), Reporter: "w:1", SavedAt: time.Date(2026, 1, 2, 3, 4, 5, 6, time.UTC),
		}
		testsupport.AssertEqual(t, "stored value", readState(m, func(view *View) string {
			value, _ := view.reader.Get(TableVerdicts, expected.Key.encode())
			return string(value)
		}), stored)
		testsupport.AssertEqual(t, "verdict", m.getVerdicts()[scenario], expected)
		testsupport.AssertEqual(t, "execution", m.hasExecution(scenario), scenario == "executed")
	}
}

// FuzzVerdictBatch checks that no report stops a replica or leaves an unreadable verdict, and that no entry causes a panic.
func FuzzVerdictBatch(f *testing.F) {
	f.Add("scenario", "rehearsal", []byte("{\n\"runs\": 2}"))
	f.Add("a\x00b", "", []byte("[1]]"))
	f.Fuzz(func(t *testing.T, scenario, rehearsalID string, data []byte) {
		m, report := newStateMachine(t, "{}"), newReport(scenario, string(data))
		report.RehearsalID, report.Verdict.Stats = rehearsalID, data
		if _, err := encodeVerdictBatch(m.wallTime, []VerdictReport{report}); err == nil && m.saveVerdicts(report)[0].Refusal == nil {
			testsupport.AssertEqual(t, "saved verdict", m.getVerdicts()[scenario].Canonical, data)
		}
		_, _ = m.applyEncodedEntry(append([]byte{verdictBatchVersion}, data...))
		_, _ = m.applyEncodedEntry(batchEncoder.EncodeAll(data, []byte{verdictBatchVersion}))
	})
}
