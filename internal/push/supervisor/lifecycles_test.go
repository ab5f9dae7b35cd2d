package supervisor

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

// newAgentsWithDisks returns agents of the service api, from their disk IDs by host.
func newAgentsWithDisks(diskIDs map[string]string) *rollout.Agents {
	agents := rollout.NewAgents(len(diskIDs))
	for host, diskID := range diskIDs {
		agents.AddAgent(&twinv1.HostPresence{Host: host, Service: "api", DiskId: diskID})
	}
	return agents
}

func TestNewLeaderContinuesFromTheCommittedLifecycles(t *testing.T) {
	replica := ledgertest.Start(t, 1).Servers[0].Ledger
	read := func(action func(*ledger.View)) {
		testsupport.RequireNoError(t, replica.Read(t.Context(), func(view *ledger.View) error {
			action(view)
			return nil
		}))
	}
	newRecorder := func() (recorder *lifecycleRecorder) {
		read(func(view *ledger.View) { recorder = newLifecycleRecorder(view, nil) })
		return recorder
	}
	observe := func(recorder *lifecycleRecorder, agents *rollout.Agents) rollout.Lifecycles {
		recorder.observeAgents(agents, "recording")
		return recorder.getView().lifecycles
	}
	// The first leader's clock is an hour ahead.
	ahead := ledger.HostLifecycle{Service: "web", Host: "w", ObservedAt: time.Now().Add(time.Hour).UnixMilli()}
	ahead.StoppedAt = ahead.ObservedAt
	testsupport.RequireNoError(t, replica.RecordLifecycles(t.Context(), []ledger.HostLifecycle{ahead}))

	first := newRecorder()
	term, endTerm := context.WithCancel(t.Context())
	defer endTerm()
	go first.commitChanges(term, NewHub(replica, nil, slog.New(slog.DiscardHandler)))
	start := observe(first, newAgentsWithDisks(map[string]string{"stopped": "1", "hung": "2", "reimaged": "3", "rebooted": "4", "upgraded": ""})).Clock
	remaining := newAgentsWithDisks(map[string]string{"joined": "5"})
	remaining.IsStopped = map[string]bool{"stopped": true}
	end := observe(first, remaining).Clock
	testsupport.WaitUntil(t, "the lifecycles are committed", func() bool {
		var records []ledger.HostLifecycle
		read(func(view *ledger.View) { records = slices.Collect(view.ScanLifecycles()) })
		return len(slices.DeleteFunc(records, func(record ledger.HostLifecycle) bool { return record.ObservedAt != end })) == 6
	})
	endTerm()
	delayed := ledger.HostLifecycle{Service: "api", Host: "stopped", ObservedAt: start}
	testsupport.RequireNoError(t, replica.RecordLifecycles(t.Context(), []ledger.HostLifecycle{delayed}))

	lifecycles := observe(newRecorder(), newAgentsWithDisks(map[string]string{"joined": "5", "reimaged": "6", "rebooted": "4", "upgraded": "7"}))
	actual := map[string][4]bool{}
	for host, lifecycle := range lifecycles.ByService["api"] {
		actual[host] = [4]bool{lifecycle.JoinedAt > start, lifecycle.HasLeftSince(start), lifecycle.IsStopped(), lifecycle.ReimagedAt > end}
	}
	testsupport.AssertEqual(t, "whether each host has joined, left, stopped and been reimaged", actual, map[string][4]bool{
		"joined": {true}, "hung": {false, true}, "stopped": {false, true, true}, "reimaged": {3: true}, "rebooted": {}, "upgraded": {},
	})
}

func TestLifecycleExpiresADayAfterItsHostLeft(t *testing.T) {
	const day = int64(24 * time.Hour / time.Millisecond)
	lifecycles, _ := rollout.Lifecycles{}.ObserveAgents(newAgentsWithDisks(map[string]string{"left": "1", "connected": "2"}), "", 1)
	remaining := newAgentsWithDisks(map[string]string{"connected": "2"})
	lifecycles, _ = lifecycles.ObserveAgents(remaining, "", day)
	lifecycles, changed := lifecycles.ObserveAgents(remaining, "", 2*day)
	testsupport.AssertEqual(t, "changes after a day", len(changed), 0)
	expired, changed := lifecycles.ObserveAgents(remaining, "", 2*day+1)
	testsupport.AssertEqual(t, "changes", changed, []rollout.Member{{Name: "left", Service: "api"}})
	testsupport.AssertEqual(t, "host counts before and after", []int{len(lifecycles.ByService["api"]), len(expired.ByService["api"])}, []int{2, 1})
}
