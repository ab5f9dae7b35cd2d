package supervisor

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// The table of agents, the lifecycles and the presences follow only the changed hosts. Each must equal what a visit of all hosts gives.
func TestIncrementalViewsOfTheAgentsEqualFullOnes(t *testing.T) {
	for seed := range uint64(40) {
		random, presence, session := rand.New(rand.NewPCG(seed, 0)), newPresence(), &relaySession{agents: map[agentKey]*connectedAgent{}}
		connected, published, recording := map[string]*twinv1.HostPresence{}, map[string]recordstore.HostPresence{}, &rollout.Recording{}
		disconnectedAt, now, previous := map[string]time.Time{}, time.Unix(1, 0), presence.Agents()
		var tracker ConnectionTracker
		var lifecycles rollout.Lifecycles
		for version := range uint64(60) {
			now = now.Add(time.Duration(random.IntN(4)) * time.Second)
			for change := range uint64(random.IntN(4)) {
				update := &twinv1.HostPresence{
					Host: fmt.Sprint("host-", random.IntN(8)), Service: fmt.Sprint("service-", random.IntN(2)), Instance: "instance", Version: 4*version + change + 1,
					DiskId: fmt.Sprint(random.IntN(2)), Unavailable: random.IntN(4) == 0, Stopping: random.IntN(3) == 0,
					Controller: random.IntN(8) == 0, Disconnected: random.IntN(3) == 0, CertificateExpirySeconds: int64(random.IntN(3)) * 200_000,
				}
				if connected[update.GetHost()] = update; update.GetDisconnected() {
					delete(connected, update.GetHost())
				}
				presence.updateSession(session, &twinv1.WatchRequest{Hosts: []*twinv1.HostPresence{update}})
			}
			agentCount, snapshot := presence.CountAgents(), presence.selectAgents()
			testsupport.AssertEqual(t, "count of agents", agentCount, len(snapshot.agents.ByName))
			checkAgents(t, snapshot, connected)
			checkIndexes(t, presence, connected, time.Unix(int64(version)*10_000, 0))

			expected, _ := lifecycles.ObserveAgents(snapshot.agents, "recording", now.UnixMilli())
			lifecycles, _ = lifecycles.ObserveChanges(previous, snapshot.agents, "recording", now.UnixMilli())
			testsupport.AssertEqual(t, fmt.Sprint("lifecycles of seed ", seed), lifecycles, expected)
			previous = snapshot.agents

			maps.Copy(published, tracker.UpdatePresences(snapshot.agents, snapshot.controllers, recording, now))
			for host, actual := range published {
				testsupport.AssertEqual(t, fmt.Sprint("presence of ", host, " in seed ", seed), actual.Presence, computePresence(connected[host], disconnectedAt, host, now))
			}
			if slices.ContainsFunc(slices.Collect(maps.Keys(connected)), func(host string) bool { return published[host].Service != connected[host].GetService() }) {
				t.Fatalf("seed %d: published = %v, connected = %v", seed, published, connected)
			}
		}
	}
}

// computePresence keeps in disconnectedAt the first time at which it had no agent for a host.
func computePresence(agent *twinv1.HostPresence, disconnectedAt map[string]time.Time, host string, now time.Time) plan.Presence {
	if agent != nil {
		if delete(disconnectedAt, host); agent.GetUnavailable() && !agent.GetController() {
			return plan.PresenceUnhealthy
		}
		return plan.PresenceHealthy
	}
	if disconnectedAt[host] = cmp.Or(disconnectedAt[host], now); now.Sub(disconnectedAt[host]) < rollout.ReconnectTimeout {
		return plan.PresenceReconnecting
	}
	return plan.PresenceAbsent
}

func checkAgents(t *testing.T, snapshot *agentSnapshot, connected map[string]*twinv1.HostPresence) {
	t.Helper()
	listedCount := 0
	for _, presences := range snapshot.agents.ByService {
		listedCount += len(presences)
	}
	testsupport.AssertEqual(t, "hosts by service", listedCount, len(snapshot.agents.ByName))
	testsupport.AssertEqual(t, "hosts and controllers", listedCount+snapshot.controllers.CountMembers(), len(connected))
	for host, expected := range connected {
		isListed := snapshot.agents.ByName[host] == expected && slices.Contains(snapshot.agents.ByService[expected.GetService()], expected)
		if expected.GetController() {
			isListed = snapshot.controllers.IsMemberOf(host, expected.GetService())
		}
		if !isListed {
			t.Fatalf("the snapshot lacks %v", expected)
		}
	}
}

func checkIndexes(t *testing.T, presence *Presence, connected map[string]*twinv1.HostPresence, deadline time.Time) {
	t.Helper()
	disconnected, expiringCount := map[string]bool{}, 0
	for host := range presence.lastSeen {
		if agent := connected[host]; agent == nil {
			disconnected[host] = true
		} else if seconds := agent.GetCertificateExpirySeconds(); seconds > 0 && seconds < deadline.Unix() {
			expiringCount++
		}
	}
	testsupport.AssertEqual(t, "disconnected hosts", presence.disconnected, disconnected)
	testsupport.AssertEqual(t, "expiring certificates", len(presence.ListExpiringCertificates(deadline)), expiringCount)
}
