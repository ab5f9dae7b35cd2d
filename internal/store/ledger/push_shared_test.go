package ledger

import (
	"crypto/rand"
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/test/testsupport"
)

func newSharedValue(name string) Record {
	return Record{RecordKey: RecordKey{SharedValueKind, name}, Data: json.RawMessage(`"value ` + name + `"`)}
}

func newReferringRecord(name string, references ...string) Record {
	record := newPushRecord(name, "1")
	record.References = references
	return record
}

func (m *stateMachine) requireSharedValues(expected ...string) {
	m.Helper()
	testsupport.AssertEqual(m, "shared values", readState(m, func(view *View) (names []string) {
		for record := range view.ScanPushRecords(SharedValueKind, "") {
			testsupport.AssertEqual(m, "data", record.Data, newSharedValue(record.Name).Data)
			names = append(names, record.Name)
		}
		return names
	}), expected)
}

func TestSharedValueExistsExactlyWhileARecordNamesIt(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	commit := func(expected error, records ...Record) { m.requireDecision(Decision{Records: records}, expected) }
	commit(nil, newSharedValue("x"), newSharedValue("y"), newSharedValue("unused"), newReferringRecord("a", "x", "y"), newReferringRecord("b", "x"))
	m.requireSharedValues("x", "y")
	commit(nil, newReferringRecord("a"), newReferringRecord("c", "y"), newPushRecord("c", ""))
	m.requireSharedValues("x")
	commit(ErrConflict, newReferringRecord("a", "y"))
	commit(nil, newPushRecord("b", ""), newReferringRecord("a", "x"))
	m.requireSharedValues("x")
	commit(nil, newPushRecord("a", ""))
	m.requireSharedValues()
	keys := readState(m, func(view *View) []RecordKey {
		keys, _ := view.ListPushChanges(view.GetPushVersion() - 1)
		return keys
	})
	testsupport.AssertEqual(t, "changes", keys, []RecordKey{{"host", "a"}, {SharedValueKind, "x"}})
}

func TestReportsOfOneCommandShareTheirValues(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	newReport := func(version uint64, record Record, values ...Record) Report {
		return Report{RecordVersion{record.RecordKey, version}, append(values, record)}
	}
	reports := []Report{
		newReport(7, newReferringRecord("outdated", "x"), newSharedValue("x")), newReport(0, newReferringRecord("a", "x")),
		newReport(0, newReferringRecord("a", "x"), newSharedValue("x")), newReport(0, newReferringRecord("b", "deleted")),
	}
	refused := testsupport.RequireValue(ApplyCommand(m.store, recordReportsCommand.kind, m.wallTime, reports))
	testsupport.AssertEqual(t, "refused indexes", string(refused), "[0,3]")
	m.requireSharedValues("x")
}

func TestOversizedDecisionIsRefusedWithItsLimit(t *testing.T) {
	incompressible := make([]byte, replication.MaxCommandBytes*3/4)
	_, _ = rand.Read(incompressible)
	record := Record{RecordKey: RecordKey{"host", "a"}, Data: testsupport.RequireValue(json.Marshal(incompressible))}
	_, err := commitDecisionCommand.proposeEntry(t.Context(), nil, version5, "", Decision{Records: RecordList{record}})
	testsupport.RequireError(t, err, ErrInvalid)
	testsupport.RequireError(t, err, ErrTooLarge)
	testsupport.AssertEqual(t, "names the limit: "+err.Error(), strings.HasSuffix(err.Error(), "; the limit is 16777216"), true)
}
