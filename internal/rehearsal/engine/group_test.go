package engine

import (
	"sync"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// testGroup is three workers with the log of a candidate's control. The first coordinates.
type testGroup struct {
	members      []*Engine
	candidate    model.RunSpec
	options      Options
	releaseCount int
}

func startTestGroup(t *testing.T, change string) *testGroup {
	identity := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker])
	g := &testGroup{candidate: newTestRun()}
	*g.candidate.Change = testsupport.RequireValue(spec.ParseChange("change", []byte(change)))
	group := &Group{LogID: "control", Release: func() { g.releaseCount++ }}
	group.Log = testsupport.RequireValue(new(Engine).Execute(t.Context(), getTestFleet(), ToControl(g.candidate), Options{KeepLog: true})).Log
	for index := range 3 {
		member := startWorker(t, identity)
		member.FindLog = func(string) (*Log, error) { return group.Log, nil }
		if g.members = append(g.members, member); index > 0 {
			group.Peers = append(group.Peers, member.Node.Address())
		}
	}
	g.options.TakeGroup = func() *Group { return group }
	return g
}

func TestGroupSendsOnlyWhatDiffersFromItsLog(t *testing.T) {
	countBytes := func(change string) int64 {
		g := startTestGroup(t, change)
		stats := executeChecked(t, g.members[0], g.candidate, g.options).Stats
		if stats.Workers != 3 || stats.MultiWorkerEvents != stats.EventsCommitted || g.releaseCount != 1 {
			t.Errorf("stats = %+v after %d releases; expected all events on 3 workers, and one release", stats, g.releaseCount)
		}
		return g.members[0].Node.SentBytes()
	}
	inertBytes, wideBytes := countBytes("{services: [catalog], multiply: {cpu_cost: 1}}"), countBytes("{services: all, multiply: {cpu_cost: 1.05}}")
	if inertBytes > wideBytes/20 {
		t.Errorf("an inert candidate sent %d bytes and a fleet-wide one %d; expected under a twentieth", inertBytes, wideBytes)
	}
}

func TestGroupThatLosesAMemberGivesTheSameResult(t *testing.T) {
	g := startTestGroup(t, "{services: [catalog], multiply: {cpu_cost: 1.5}}")
	closeMember := sync.OnceFunc(g.members[1].Node.Close)
	g.options.OnProgress = func(committed spec.Duration, _ []string) {
		if committed > 0 {
			closeMember()
		}
	}
	if stats := executeChecked(t, g.members[0], g.candidate, g.options).Stats; stats.Attempts < 2 || stats.Partitions != 3 {
		t.Errorf("stats = %+v; expected a second attempt on 3 shards", stats)
	}
}
