package checker

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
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
