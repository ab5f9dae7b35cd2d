package checker

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyAnEarlierPassOfALiveMixForTheSameHostsExplainsAValue(t *testing.T) {
	f := newFixture(t)
	source := testsupport.RequireValue(f.Snapshots[0].Generate(t.Context()))
	service, host, stage := f.rollout.Edits[0].Service, f.hosts[1], api.RolloutStage{Snapshot: "stage", StartedAt: convertSeconds(10)}
	deriveFleet := func(value spec.Value, stagedHosts []string) *rehearsal.Fleet {
		return &rehearsal.Fleet{Snapshot: testsupport.RequireValue(source.DeriveMix(snapshot.Mix{
			Pushes: []snapshot.Push{{Service: service, Hosts: []string{host}, Edit: spec.Edit{Set: spec.Settings{history.ModelledKey: value}}}},
			Stage:  []snapshot.Push{{Service: service, Hosts: stagedHosts}},
		}))}
	}
	c := &checker{History: &f.History}
	c.changes, c.fileVersions = map[string]*spec.Change{f.rollout.Change: f.request.Change}, map[string][]history.ConfigFile{host: {{}}}
	c.policies = []reply[spec.Policy]{{f.addExchange(0, "PUT /v1/policy", f.policy, nil), f.policy}}
	c.fleets = map[string]*rehearsal.Fleet{
		"stage": deriveFleet("1", f.hosts[:1]), "live": deriveFleet("2", f.hosts[:1]), "committed": deriveFleet("2", nil), "other value": deriveFleet("3", f.hosts[:1]),
	}
	for name, alterRehearsal := range map[string]func(*api.Rehearsal){
		"explained":        func(*api.Rehearsal) {},
		"committed mix":    func(r *api.Rehearsal) { r.Snapshot = "committed" },
		"other value":      func(r *api.Rehearsal) { r.Snapshot = "other value" },
		"other change":     func(r *api.Rehearsal) { r.Change = "other" },
		"failed":           func(r *api.Rehearsal) { r.Status = api.StatusFail },
		"missing scenario": func(r *api.Rehearsal) { r.Verdicts = nil },
		"late":             func(r *api.Rehearsal) { r.SubmittedAt = convertSeconds(11) },
	} {
		rehearsed := f.result
		rehearsed.Snapshot = "live"
		alterRehearsal(&rehearsed)
		c.rehearsals = []reply[api.Rehearsal]{{document: rehearsed}}
		c.indexPasses()
		testsupport.AssertEqual(t, name, c.hasPassedWithValue(f.rollout, stage, host, history.ModelledKey, "2"), name == "explained")
	}
}

func TestOnlyARollbackAfterItsPlanningExplainsTheMixOfAStage(t *testing.T) {
	// The rollout starts at second 10, and its stage at 60. The fixture's halt lasts from 20 to 30.
	for name, c := range map[string]struct {
		submissionSecond, rollbackSecond int
		hasServerFault, isExplained      bool
	}{
		"during the rehearsal":          {50, 55, false, true},
		"while the mix is built":        {50, 48, false, true},
		"while a fault delays the mix":  {50, 40, true, true},
		"long before the rehearsal":     {50, 40, false, false},
		"under a halt, with an old mix": {15, 25, false, false},
		"after the start":               {50, 61, false, false},
	} {
		f := newFixture(t)
		host := rehearsedHost{f.hosts[0], f.rollout.Edits[0].Service, spec.Settings{history.UniqueKey: "new"}}
		f.Processes = []history.Process{{Name: "server", Role: "server"}}
		if c.hasServerFault {
			f.addFault("server", 40, 49)
		}
		reversed, stage := f.rollout, api.RolloutStage{StartedAt: convertSeconds(60), Snapshot: f.result.Snapshot}
		reversed.Stages = []api.RolloutStage{{Direction: api.DirectionReverse, StartedAt: convertSeconds(c.rollbackSecond), Hosts: f.hosts[:1]}}
		f.result.SubmittedAt = convertSeconds(c.submissionSecond)
		judge := &checker{History: &f.History}
		judge.rollouts, judge.rehearsals = map[string]api.Rollout{"reversed": reversed}, []reply[api.Rehearsal]{{document: f.result}}
		judge.halts = judge.listHalts()
		testsupport.AssertEqual(t, name, judge.wasRolledBackDuringRehearsal(f.rollout, stage, host, history.UniqueKey), c.isExplained)
	}
}

func TestRemovalRestoresOnlyAnAbsenceSinceTheLastCompletion(t *testing.T) {
	for status, isRestorable := range map[api.RolloutStatus]bool{api.RolloutComplete: false, api.RolloutReverted: true} {
		f := newFixture(t)
		f.rollout.Status = status
		f.addFileVersion(11, f.hosts[0], "new")
		c := &checker{History: &f.History}
		c.rollouts, c.completionTimes = map[string]api.Rollout{f.rollout.ID: f.rollout}, map[string]time.Time{f.rollout.ID: convertSeconds(30)}
		c.fileVersions = map[string][]history.ConfigFile{f.hosts[0]: f.ConfigFiles}
		testsupport.AssertEqual(t, string(status), c.wasAbsent(f.hosts[0], history.UniqueKey, convertSeconds(40)), isRestorable)
	}
}

func TestReimageExplainsAMixOnlyUntilItsReport(t *testing.T) {
	f := newFixture(t)
	f.Faults = []history.Fault{{Kind: "empty-disk", Target: "agent", LosesData: true, StartTime: convertSeconds(39), EndTime: convertSeconds(41)}}
	c, emptied := &checker{History: &f.History}, heldValue{possible: interval{convertSeconds(39), endOfTime}, certain: interval{convertSeconds(40), endOfTime}}
	c.agentsByHost = map[string]string{f.hosts[0]: "agent"}
	for second, isExplained := range map[int]bool{45: true, 90: false} {
		testsupport.AssertEqual(t, "is explained", c.isUnreportedReimage(f.hosts[0], emptied, convertSeconds(second)), isExplained)
	}
}
