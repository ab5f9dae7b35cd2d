package livepush

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

const slowChange = "services: all\nset: {flag0: a}\nrollout: [{budget: 1, bake: 500ms}]"

// assertStopped checks that no host applies a rollout for longer than two of its stages would take.
func (c *testCluster) assertStopped(id string, since time.Time) {
	c.Helper()
	time.Sleep(2 * time.Second)
	for _, event := range c.listEvents(api.EventApplied, id) {
		if event.Time.After(since) {
			c.Errorf("%+v follows the halt at %v", event, since)
		}
	}
}

func TestHaltReachesEveryHostPastADeadLeaderAndAPausedRelay(t *testing.T) {
	c := startCluster(t, 3, 2)
	id := c.pushChange(slowChange)
	c.waitForUpdatedHosts(id, 1)
	clustertest.RunJSON[any](t, c.Cluster, 2, "halt", "mistyped")
	c.ListProcesses(pki.RoleRelay)[0].Signal(syscall.SIGSTOP)
	c.listServers()[0].Kill()
	halt := c.sendHalt(id)
	c.waitForHaltRecords(halt.HaltRequest, hostCount)
	haltedAt := time.Now()
	c.waitUntil("every host has confirmed", func() bool {
		return len(testsupport.RequireValue(c.Client.GetHalt(t.Context(), halt.ID)).ConfirmedHosts) == hostCount
	})
	c.assertStopped(id, haltedAt)
	halted := c.waitForStatus(id, api.RolloutHalted)
	c.runRolloutCommand("resume", id)
	c.waitForUpdatedHosts(id, halted.UpdatedHostCount+2)

	// A revert clears a fleet-wide halt for this rollout's reverse direction only.
	c.sendHalt("--all")
	c.assertRefusal("resume --all", "resume", id)
	c.runRolloutCommand("revert", id)
	if reverted := c.waitForStatus(id, api.RolloutReverted); reverted.UpdatedHostCount != 0 || len(testsupport.RequireValue(c.Client.ListHalts(t.Context())).Halts) != 1 {
		t.Errorf("rollout %+v; expected no updated host, and the fleet-wide halt in force", reverted)
	}
}

func TestHaltWithoutAMajoritySurvivesInTheAgentsAlone(t *testing.T) {
	c := startCluster(t, 3, 2)
	id := c.pushChange(slowChange)
	c.waitForUpdatedHosts(id, 1)
	servers := c.listServers()
	servers[0].Kill()
	servers[1].Kill()
	request := api.HaltRequest{ID: "uncommitted", Rollout: id, Reason: "errors in zone 1"}
	if _, err := client.CallServer[api.Halt](t.Context(), c.Client, servers[2].Address, http.MethodPost, "/v1/halts", request); !api.HasCode(err, api.CodeUnavailable) {
		t.Fatalf("halt without a majority: %v", err)
	}
	c.waitForHaltRecords(request, hostCount)
	haltedAt := time.Now()
	c.waitUntil("the hosts have the halt on disk", func() bool {
		progress, _ := client.CallServer[api.HaltProgress](t.Context(), c.Client, servers[2].Address, http.MethodGet, "/v1/halts/uncommitted", nil)
		return progress.ConfirmedCount == hostCount && !progress.Committed
	})
	c.restartProcesses(c.Processes...)
	c.waitForStatus(id, api.RolloutHalted)
	c.assertStopped(id, haltedAt)
	c.waitUntil("the halt is committed with its reason", func() bool {
		halt, _ := client.Call[api.HaltProgress](t.Context(), c.Client, http.MethodGet, "/v1/halts/uncommitted", nil)
		return halt.Committed && halt.Reason == request.Reason
	})
}

func TestHaltResumeHaltThroughALaggingServer(t *testing.T) {
	c := startCluster(t, 3, 2)
	id := c.pushChange(slowChange)
	c.waitForUpdatedHosts(id, 1)
	lagging := c.listServers()[1]
	lagging.Signal(syscall.SIGSTOP)
	first := c.sendHalt(id)
	testsupport.RequireValue(c.Client.ResumeRollout(t.Context(), id))
	second := c.sendHalt(id)
	c.waitForHaltRecords(second.HaltRequest, hostCount)
	haltedAt := time.Now()
	lagging.Signal(syscall.SIGCONT)
	replayRequest := func(path string, body any) {
		c.waitUntil("the lagging server answers", func() bool {
			_, err := client.CallServer[any](t.Context(), c.Client, lagging.Address, http.MethodPost, path, body)
			return err == nil
		})
	}
	replayRequest("/v1/halts", first.HaltRequest)
	replayRequest("/v1/rollouts/"+id+"/resume", api.ResumeRequest{Halts: []string{first.ID}})
	c.assertStopped(id, haltedAt)
	halted := c.getRollout(id)
	if len(halted.Halts) != 1 || halted.Halts[0].ID != second.ID {
		t.Fatalf("halts = %+v; expected only the second", halted.Halts)
	}
	c.runRolloutCommand("resume", id)
	replayRequest("/v1/halts", second.HaltRequest)
	c.waitForUpdatedHosts(id, halted.UpdatedHostCount+2)
}

func TestCutOffAgentsStopAndObeyNoStaleOrder(t *testing.T) {
	c := startCluster(t, 1, 0)
	// One process keeps a path in each direction. The clock of one is a day behind, of the other a day ahead.
	var proxies []*transporttest.Proxy
	for shard, clockOffset := range map[string]string{"0/2": "-24h", "1/2": "24h"} {
		proxy := transporttest.StartProxy(t, c.listRelayAddresses()[len(proxies)])
		proxies = append(proxies, proxy)
		c.startAgent([]string{proxy.Address}, "--stand-in", c.fleetDirectory, "--shard", shard, "--clock-offset="+clockOffset)
	}
	c.waitForAgentCount(hostCount)
	id := c.pushChange(slowChange)
	c.waitForUpdatedHosts(id, 2)
	proxies[0].CutToTarget.Store(true)
	proxies[1].CutFromTarget.Store(true)
	cutAt := time.Now()
	time.Sleep(haltDeadline)
	halt := c.sendHalt(id)
	// The proxies now deliver the invitations and requests that they held.
	proxies[0].CutToTarget.Store(false)
	proxies[1].CutFromTarget.Store(false)
	c.waitForHaltRecords(halt.HaltRequest, hostCount)
	time.Sleep(time.Second)
	for _, event := range c.listEvents(api.EventApplied, id) {
		if sinceCut := event.Time.Sub(cutAt); sinceCut-sinceCut.Round(24*time.Hour) >= haltDeadline {
			t.Errorf("%+v follows the cut at %v", event, cutAt)
		}
	}
	halted := c.getRollout(id)
	c.runRolloutCommand("resume", id)
	c.waitForUpdatedHosts(id, halted.UpdatedHostCount+2)
	c.assertBudgets(id)
}
