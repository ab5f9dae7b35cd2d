package ledger

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/test/testsupport"
)

const decisionPolicy = `{"max_stage_hosts": 4, "max_active_hosts": 6, "max_service_percent": 50, "scenarios": [{"name": "steady-state"}]}`

func newPushRecord(name, data string) Record {
	return Record{RecordKey: RecordKey{"host", name}, Data: json.RawMessage(data)}
}

func (m *stateMachine) requireDecision(decision Decision, expected error) {
	m.Helper()
	m.requireError(commitCommand(m, commitDecisionCommand, decision), expected)
}

func (m *stateMachine) getPushRecord(name string) Record {
	return readState(m, func(view *View) Record {
		record, _ := view.GetPushRecord(RecordKey{"host", name})
		return record
	})
}

// saveEvidence saves a verdict for each scenario of the policy.
func (m *stateMachine) saveEvidence(change, result string) *Evidence {
	for _, scenario := range readState(m, (*View).GetPolicyRules).Scenarios {
		m.saveVerdicts(VerdictReport{Verdict: Verdict{Key: VerdictKey{change, "recording", scenario.Digest}, Result: result, Canonical: []byte(result)}})
	}
	return &Evidence{Rehearsed: []Rehearsed{{change, "recording"}}, BuiltIn: BuiltInScenarios{Rollback: ScenarioReference{Name: "rollback", Digest: "rollback"}}}
}

func (m *stateMachine) saveHalt(id, rolloutID string) (isCleared bool) {
	output := testsupport.RequireValue(ApplyCommand(m.store, "halt", m.wallTime, map[string]string{"id": id, "rollout": rolloutID}))
	return strings.Contains(string(output), `"cleared":true`)
}

func TestDecisionWithAnOutdatedVersionChangesNothing(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	absent := []RecordVersion{{RecordKey{"host", "a"}, 0}}
	m.requireDecision(Decision{Expected: absent, Records: RecordList{newPushRecord("a", "1")}}, nil)
	m.requireDecision(Decision{Expected: absent, Records: RecordList{newPushRecord("a", "2"), newPushRecord("b", "2")}}, ErrConflict)
	testsupport.AssertEqual(t, "record a", m.getPushRecord("a"), Record{RecordKey: RecordKey{"host", "a"}, Version: 1, Data: json.RawMessage("1")})
	testsupport.AssertEqual(t, "version of record b", m.getPushRecord("b").Version, 0)
	m.requireDecision(Decision{Expected: []RecordVersion{{RecordKey{"host", "a"}, 1}}, Records: RecordList{newPushRecord("a", "")}}, nil)
	testsupport.AssertEqual(t, "version of the deleted record", m.getPushRecord("a").Version, 0)
}

func TestEachReportIsAcceptedOrRefusedByItself(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	newReport := func(name, data string) Report {
		return Report{RecordVersion{RecordKey: RecordKey{"host", name}}, []Record{newPushRecord(name, data)}}
	}
	reports := []Report{newReport("a", "1"), newReport("a", "2"), newReport("a", "1"), newReport("b", "3")}
	refused := testsupport.RequireValue(ApplyCommand(m.store, recordReportsCommand.kind, m.wallTime, reports))
	testsupport.AssertEqual(t, "refused indexes", string(refused), "[1]")
	testsupport.AssertEqual(t, "records", string(m.getPushRecord("a").Data)+string(m.getPushRecord("b").Data), "13")
}

func TestChangesAreListedUntilTheyExpire(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	m.writeRecords(func(tx *transaction) {
		for index := range retainedChangeCount + 1 {
			tx.recordPushChanges([]RecordKey{{"host", fmt.Sprint(index % 2)}})
		}
	})
	listChanges := func(sinceVersion uint64) string {
		return readState(m, func(view *View) string { return fmt.Sprint(view.ListPushChanges(sinceVersion)) })
	}
	testsupport.AssertEqual(t, "changes since version 0", listChanges(0), "[] false")
	testsupport.AssertEqual(t, "changes since version 1", listChanges(1), "[{host 1} {host 0}] true")
	testsupport.AssertEqual(t, "changes since the last version", listChanges(retainedChangeCount+1), "[] true")
}

func TestForwardStageNeedsAPassingVerdictOfEveryScenario(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	charge, passed := &Charge{Stage: "1", HostCount: 1}, m.saveEvidence("safe", ResultPass)
	m.requireDecision(Decision{Charge: charge}, ErrNeedsVerdicts)
	m.requireDecision(Decision{Charge: charge, Evidence: &Evidence{}}, ErrNeedsVerdicts)
	mixed := m.saveEvidence("harmful", ResultFail)
	mixed.Rehearsed = append(passed.Rehearsed[:1:1], mixed.Rehearsed...)
	m.requireDecision(Decision{Charge: charge, Evidence: mixed}, ErrNeedsVerdicts)
	m.requireDecision(Decision{Evidence: &Evidence{Rehearsed: passed.Rehearsed, BuiltIn: passed.BuiltIn, NeedsRollback: true}}, ErrNeedsVerdicts)
	m.requireDecision(Decision{Charge: charge, Evidence: passed}, nil)
	m.setPolicy(`{"scenarios": [{"name": "steady-state"}, {"name": "restart", "faults": [{"kind": "mass_restart", "services": "changed", "fraction": 0.2, "at": "30m"}]}]}`)
	m.requireDecision(Decision{Charge: &Charge{Stage: "2", HostCount: 1}, Evidence: passed}, ErrNeedsVerdicts)
	m.requireDecision(Decision{Charge: &Charge{Stage: "2", HostCount: 1, IsReverse: true}}, nil)
}

func TestDeterminismAlarmStopsTheNextForwardStage(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	passed := m.saveEvidence("safe", ResultPass)
	m.requireDecision(Decision{Charge: &Charge{Stage: "1", HostCount: 1}, Evidence: passed}, nil)
	m.saveEvidence("safe", ResultFail)
	m.requireDecision(Decision{Charge: &Charge{Stage: "2", HostCount: 1}, Evidence: passed}, ErrNeedsVerdicts)
	m.requireDecision(Decision{Charge: &Charge{Stage: "2", HostCount: 1, IsReverse: true}}, nil)
}

func TestStagesShareTheLimitsOfThePolicy(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	newStage := func(id string, hostCount int, service string, released ...string) Decision {
		charge := &Charge{Stage: id, IsReverse: true, HostCount: hostCount, ActiveCount: hostCount, Services: []ServiceCharge{{service, hostCount, 8}}}
		return Decision{Charge: charge, ReleasedStages: released}
	}
	m.requireDecision(Decision{Charge: &Charge{Stage: "large", IsReverse: true, HostCount: 5}}, ErrGateRefused)
	m.requireDecision(newStage("1", 3, "web"), nil)
	m.requireDecision(newStage("1", 1, "web"), ErrConflict)
	m.requireDecision(newStage("2", 2, "web"), ErrGateRefused)
	m.requireDecision(newStage("2", 4, "api"), ErrGateRefused)
	m.requireDecision(newStage("2", 3, "api"), nil)
	m.requireDecision(newStage("3", 4, "web", "1"), ErrGateRefused)
	m.requireDecision(newStage("3", 1, "web"), ErrGateRefused)
	m.requireDecision(newStage("3", 4, "web", "1", "2", "2"), nil)
}

func TestHaltsStopDecisionsUntilARevertOverridesThem(t *testing.T) {
	m := newStateMachine(t, decisionPolicy)
	testsupport.AssertEqual(t, "the halt of an unknown rollout is cleared", m.saveHalt("early", "a"), true)
	m.requireDecision(Decision{OpenedRollouts: []string{"a"}, GateHalts: []HaltReference{{Halt: "gate", Rollout: "a"}}}, nil)
	forward, reverse, other := []Direction{{"a", false}}, []Direction{{"a", true}}, []Direction{{"b", false}, {"", false}}
	m.requireDecision(Decision{Directions: other}, nil)
	m.requireDecision(Decision{Directions: reverse}, ErrGateRefused)
	m.requireDecision(Decision{OverriddenHalts: []HaltReference{{Halt: "gate", Rollout: "a"}}}, nil)
	m.requireDecision(Decision{Directions: reverse}, nil)
	m.requireDecision(Decision{Directions: forward}, ErrGateRefused)
	testsupport.AssertEqual(t, "the halt of an open rollout is cleared", m.saveHalt("later", "a"), false)
	m.requireDecision(Decision{Directions: reverse}, ErrGateRefused)
	m.requireDecision(Decision{ClosedRollouts: []string{"a"}}, nil)
	m.requireDecision(Decision{Directions: forward}, nil)
	m.saveHalt("all", "")
	m.requireDecision(Decision{Directions: other[1:]}, ErrGateRefused)
}

func TestFleetWideDecisionFitsIntoOneCommand(t *testing.T) {
	var decision Decision
	for index := range 3000 {
		decision.Records = append(decision.Records, newPushRecord(fmt.Sprint(index), fmt.Sprintf("%q", strings.Repeat(fmt.Sprint("setting ", index), 1000))))
	}
	m := newStateMachine(t, decisionPolicy)
	if entry := testsupport.RequireValue(commitDecisionCommand.encodeEntry(version4, "", m.wallTime, decision)); len(entry) > replication.MaxCommandBytes {
		t.Fatalf("the command has %d bytes", len(entry))
	}
	m.requireDecision(decision, nil)
	testsupport.AssertEqual(t, "last record", m.getPushRecord("2999").Data, decision.Records[2999].Data)
}
