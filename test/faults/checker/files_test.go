package checker

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyAnUnappliedStageExplainsTheCommittedValueAfterAReimage(t *testing.T) {
	for name, alterHistory := range map[string]func(*fixture){
		"explained":     func(*fixture) {},
		"no reimage":    func(f *fixture) { f.Faults[0].LosesData = false },
		"not listed":    func(f *fixture) { f.rollout.Stages[0].Hosts = f.hosts[1:2] },
		"rollout ended": func(f *fixture) { f.rollout.EndedAt = convertSeconds(35) },
		"stage applied": func(f *fixture) { f.ConfigFiles[1].Values[history.UniqueKey] = "new" },
		"host reverted": func(f *fixture) {
			f.rollout.Stages = append(f.rollout.Stages, api.RolloutStage{Direction: api.DirectionReverse, StartedAt: convertSeconds(15), Hosts: f.hosts[:1]})
		},
	} {
		f := newFixture(t)
		host := rehearsedHost{f.hosts[0], f.rollout.Edits[0].Service, spec.Settings{history.UniqueKey: "new"}}
		f.Faults = []history.Fault{{Target: "agent", LosesData: true, StartTime: convertSeconds(20), EndTime: convertSeconds(21)}}
		f.addFileVersion(11, host.name, "committed")
		f.addFileVersion(20, host.name, "")
		f.addFileVersion(30, host.name, "committed")
		alterHistory(f)
		c := &checker{History: &f.History}
		c.agentsByHost = map[string]string{host.name: "agent"}
		c.rollouts, c.fileVersions = map[string]api.Rollout{f.rollout.ID: f.rollout}, map[string][]history.ConfigFile{host.name: f.ConfigFiles}
		values := c.listHeldValues(host.name, history.UniqueKey)
		testsupport.AssertEqual(t, name, c.hasUnappliedStage(host, history.UniqueKey, values[len(values)-1], convertSeconds(40)), name == "explained")
	}
}

func TestOnlyCurrentPassesCountForAStage(t *testing.T) {
	c := &checker{}
	for second, rehearsed := range []api.RehearsalSummary{
		{Snapshot: "stale", Status: api.StatusPass}, {Snapshot: "stage", Status: api.StatusPass}, {Snapshot: "failed", Status: api.StatusFail},
		{Snapshot: "other change", Status: api.StatusPass, Change: "other"}, {Snapshot: "current", Status: api.StatusPass}, {Snapshot: "late", Status: api.StatusPass},
	} {
		rehearsed.SubmittedAt = convertSeconds(second)
		c.rehearsals = append(c.rehearsals, reply[api.Rehearsal]{document: api.Rehearsal{RehearsalSummary: rehearsed}})
	}
	snapshotIDs := c.listPassedSnapshots(api.Rollout{}, api.RolloutStage{Snapshot: "stage", StartedAt: convertSeconds(4)})
	testsupport.AssertEqual(t, "snapshots", strings.Join(snapshotIDs, ","), "stage,current")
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
