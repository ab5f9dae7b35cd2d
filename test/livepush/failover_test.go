package livepush

import (
	"flag"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

var isMachineIdle = flag.Bool("idle-machine", false, "enforce the 5 s of a halt, which needs spare CPU")

// replaceServers restarts process with another --servers.
func (c *testCluster) replaceServers(process *localcluster.Process, addresses ...string) {
	process.Argv[slices.Index(process.Argv, "--servers")+1] = strings.Join(addresses, ",")
	c.restartProcesses(process)
}

func cutProxy(proxy *transporttest.Proxy) {
	proxy.CutToTarget.Store(true)
	proxy.CutFromTarget.Store(true)
}

func TestHaltReachesEveryHostThroughTheOnlyWorkingRelay(t *testing.T) {
	const relayCount = 6
	for name, failRelay := range map[string]func(*localcluster.Process, *transporttest.Proxy){
		"silent":   func(relay *localcluster.Process, _ *transporttest.Proxy) { relay.Signal(syscall.SIGSTOP) },
		"isolated": func(_ *localcluster.Process, server *transporttest.Proxy) { cutProxy(server) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithRelays(t, 1, 0, relayCount)
			relays, proxies := c.ListProcesses(pki.RoleRelay), make([]*transporttest.Proxy, relayCount)
			for index, relay := range relays {
				proxies[index] = transporttest.StartProxy(t, c.listServers()[0].Address)
				c.replaceServers(relay, proxies[index].Address)
			}
			c.startAgent(c.listRelayAddresses(), "--stand-in", c.fleetDirectory, "--hosts-per-connection", "1")
			c.waitForLinkCount(2 * hostCount)

			for index, relay := range relays[1:] {
				failRelay(relay, proxies[index+1])
			}
			failedAt := time.Now()
			c.waitForHaltRecords(c.sendHalt("--all").HaltRequest, hostCount)
			records := c.listEvents(api.EventHalted, "")
			delay := records[len(records)-1].Time.Sub(failedAt)
			if t.Log("the last host halted after", delay); *isMachineIdle && delay > haltDeadline {
				t.Errorf("the last host halted after %v; the limit is %v", delay, haltDeadline)
			}

			for index, relay := range relays {
				relay.Signal(syscall.SIGCONT)
				proxies[index].CutToTarget.Store(false)
				proxies[index].CutFromTarget.Store(false)
			}
			c.waitForRelayCount(relayCount)
			c.waitForLinkCount(2 * hostCount)
		})
	}
}

func TestHaltPassesThroughAgentsToAServerThatDidNotReceiveIt(t *testing.T) {
	c := startCluster(t, 5, 0)
	servers, relays := c.listServers(), c.ListProcesses(pki.RoleRelay)
	for index, relay := range relays {
		c.replaceServers(relay, servers[3+index].Address)
	}
	c.startAgent(c.listRelayAddresses(), "--stand-in", c.fleetDirectory, "--shard", "0/2")
	c.startAgent(c.listRelayAddresses()[1:], "--stand-in", c.fleetDirectory, "--shard", "1/2")
	c.waitUntil("all hosts have reached the second relay", func() bool {
		status, _ := client.CallServer[api.Status](t.Context(), c.Client, servers[4].Address, http.MethodGet, "/v1/status", nil)
		return status.AgentCount == hostCount
	})
	// Without a leader, the two remaining servers exchange no command.
	for _, server := range servers[:3] {
		server.Kill()
	}
	request := api.HaltRequest{ID: "one-side", All: true}
	if _, err := client.CallServer[api.Halt](t.Context(), c.Client, servers[3].Address, http.MethodPost, "/v1/halts", request); !api.HasCode(err, api.CodeUnavailable) {
		t.Fatalf("halt without a majority: error %v; expected %s", err, api.CodeUnavailable)
	}
	c.waitForHaltRecords(request, hostCount)
}

func (c *testCluster) waitForRelayCount(expected int) {
	c.Helper()
	c.waitUntil("the relays are connected", func() bool { return len(testsupport.RequireValue(c.Client.GetStatus(c.Context())).Relays) == expected })
}

func (c *testCluster) waitForLinkCount(expected int) {
	c.Helper()
	c.waitUntil("each host has two links", func() bool {
		linkCount := 0
		for _, relay := range testsupport.RequireValue(c.Client.GetStatus(c.Context())).Relays {
			linkCount += relay.HostCount
		}
		return linkCount == expected
	})
}
