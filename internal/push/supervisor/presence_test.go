package supervisor

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/test/testsupport"
)

func addTestSession(p *Presence) *relaySession {
	session := &relaySession{agents: map[agentKey]*connectedAgent{}}
	p.addSession(session)
	return session
}

func TestPresencesAreAsOldAsTheSlowestRelaysProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPresence()
		prompt, slow := addTestSession(p), addTestSession(p)
		addTestSession(p) // A relay of an older release.
		time.Sleep(10 * time.Second)
		p.updateSession(prompt, &twinv1.WatchRequest{Probe: int64(10 * time.Second)})
		p.updateSession(slow, &twinv1.WatchRequest{Probe: int64(2 * time.Second)})
		testsupport.AssertEqual(t, "delay", time.Since(p.getCompletenessTime()), 8*time.Second-pushlink.LeaderAnnouncementInterval)
		p.removeSession(slow)
		testsupport.AssertEqual(t, "delay without the slow relay", time.Since(p.getCompletenessTime()), 0)
	})
}

func TestReadersShareASnapshotOfTheAgentsUntilOneConnectsOrItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPresence()
		session := addTestSession(p)
		sendAndRead := func(host string, version uint64) uint64 {
			p.updateSession(session, &twinv1.WatchRequest{Hosts: []*twinv1.HostPresence{{Host: host, Instance: "instance", Version: version}}})
			agents, _ := p.GetRecentAgents()
			return agents.ByName[host].GetVersion()
		}
		testsupport.AssertEqual(t, "version of the first host", sendAndRead("a", 1), 1)
		testsupport.AssertEqual(t, "version of a new host", sendAndRead("b", 1), 1)
		testsupport.AssertEqual(t, "version within the snapshot's lifetime", sendAndRead("b", 2), 1)
		time.Sleep(maxSnapshotAge)
		testsupport.AssertEqual(t, "version after it", sendAndRead("b", 2), 2)
	})
}

func TestAConfirmationEndsOnceItsHostHasDroppedTheHalt(t *testing.T) {
	p := newPresence()
	prompt, slow := addTestSession(p), addTestSession(p)
	sendAndCount := func(session *relaySession, version uint64, halts ...string) int {
		p.updateSession(session, &twinv1.WatchRequest{Hosts: []*twinv1.HostPresence{{Host: "a", Instance: "instance", Version: version, Halts: halts}}})
		hosts, _ := p.confirmations.Peek("freeze")
		return len(hosts)
	}
	counts := []int{sendAndCount(prompt, 1, "freeze"), sendAndCount(prompt, 2), sendAndCount(slow, 1, "freeze"), sendAndCount(slow, 3, "freeze")}
	testsupport.AssertEqual(t, "counts of confirmations", counts, []int{1, 0, 0, 1})
}

func TestCallerKeepsItsReportsForMoreRolloutsThanFitIntoAPresence(t *testing.T) {
	const rolloutCount = 200
	p := newPresence()
	session := addTestSession(p)
	var reports []*twinv1.HealthReport
	for index := range 2 * rolloutCount {
		reports = append(reports, &twinv1.HealthReport{Rollout: fmt.Sprint(index % rolloutCount), ClockMillis: int64(index)})
		latest := slices.Clone(reports[max(0, len(reports)-rollout.MaxHealthReportCount):])
		p.updateSession(session, &twinv1.WatchRequest{Hosts: []*twinv1.HostPresence{{Host: "caller", Version: uint64(index + 1), Reports: latest}}})
	}
	testsupport.AssertEqual(t, "reports", p.Agents().ByName["caller"].GetReports(), reports[rolloutCount:])
}

func TestAgentCountFollowsConnectionsAndDisconnectedHostsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPresence()
		session := addTestSession(p)
		sendAndCount := func(presence *twinv1.HostPresence) int {
			p.updateSession(session, &twinv1.WatchRequest{Hosts: []*twinv1.HostPresence{presence}})
			return p.CountAgents()
		}
		testsupport.AssertEqual(t, "count with a host", sendAndCount(&twinv1.HostPresence{Host: "a"}), 1)
		testsupport.AssertEqual(t, "count with a controller", sendAndCount(&twinv1.HostPresence{Host: "controller", Controller: true}), 1)
		testsupport.AssertEqual(t, "controller is connected", p.IsConnected("controller") && p.GetControllers().HasMember("controller"), true)
		testsupport.AssertEqual(t, "count after a disconnection", sendAndCount(&twinv1.HostPresence{Host: "a", Disconnected: true}), 0)
		testsupport.AssertEqual(t, "host is connected", p.IsConnected("a"), false)
		testsupport.AssertEqual(t, "host is retained", p.lastSeen["a"].IsZero(), false)
		time.Sleep(hostRetention + hostExpiryInterval)
		sendAndCount(&twinv1.HostPresence{Host: "b"})
		testsupport.AssertEqual(t, "host has expired", p.lastSeen["a"].IsZero(), true)
	})
}
