package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func (m *stateMachine) completeWithOldValue(id string, old rollout.Value) {
	start := m.prepareStart(id, "[{budget: 1}]")
	start.Edits[0].Settings[0].Old = old
	m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
	m.requireError(commitCommand(m, startRolloutCommand, start), nil)
	m.requireError(m.commitProposal(m.buildProposal(id, rollout.ActionFinish)), nil)
}

func (m *stateMachine) revertWithoutStages(id string) {
	m.requireError(commitCommand(m, revertRolloutCommand, Intervention{Rollout: id}), nil)
	m.requireError(m.commitProposal(m.buildProposal(id, rollout.ActionFinish)), nil)
}

func (m *stateMachine) commitHostReport(service string, revision uint64, report rollout.Report) {
	config := rollout.HostConfig{Member: rollout.Member{Name: "host", Service: service}, Revision: revision}
	m.requireError(commitCommand(m, updateHostsCommand, []rollout.HostUpdate{{Config: config, Reports: []rollout.Report{report}}}), nil)
}

func getAPIConfig(view *View) rollout.ServiceConfig { return view.GetServiceConfig("api") }

func TestRevertRestoresAdoptedHostValues(t *testing.T) {
	m := newStateMachine(t, "{}")
	adoption := rollout.Adoption{Service: "api", Keys: []string{"a"}}
	adoption.Layers = []rollout.Layer{{Settings: []rollout.Setting{{Key: "a", Value: "7"}}, Hosts: map[string]int64{"api-0": 0}}}
	m.requireError(commitCommand(m, adoptCommand, adoptInput{Adoption: adoption}), nil)
	m.completeWithOldValue("a", "8")
	m.revertWithoutStages("a")
	config := readState(m, getAPIConfig)
	testsupport.AssertEqual(t, "value of api-0", config.ResolveHost("api-0", "")["a"].Value, "7")
}

func TestSecondRevertRedirectsTheFirstCorrection(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.completeWithOldValue("a-1", "8")
	m.completeWithOldValue("a-2", `"a-1"`)
	m.revertWithoutStages("a-2")
	m.revertWithoutStages("a-1")
	var values []rollout.Value
	for _, correction := range readState(m, getAPIConfig).Committed {
		values = append(values, correction.Value)
	}
	testsupport.AssertEqual(t, "corrected values", values, []rollout.Value{"8", "8"})
}

func TestHaltStopsAReverseCatchUp(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.completeWithOldValue("a", "8")
	m.revertWithoutStages("a")
	m.commitHostReport("api", 1, rollout.Report{Rollout: "a", IsReverse: true})
	m.requireError(commitCommand(m, haltCommand, rollout.HaltRecord{ID: "halt", Rollout: "a", CreatedBy: "operator"}), nil)
	testsupport.AssertEqual(t, "halts in force", len(readState(m, (*View).ListHalts)), 1)
}

func TestCatchUpRecordFollowsAMovedHost(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.completeWithOldValue("a", "8")
	m.commitHostReport("web", 1, rollout.Report{Rollout: "a"})
	m.commitHostReport("api", 2, rollout.Report{Rollout: "a"})
	service := readState(m, func(view *View) string { return view.ListRolloutHosts("a")["host"].Service })
	testsupport.AssertEqual(t, "service", service, "api")
}
