package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// relaysPerHost is the number of streams of one host, and so the default relay count.
	relaysPerHost     = 2
	defaultAgentCount = 4
	maxRelayCount     = 100
	maxAgentCount     = 1000
)

// planLivePush plans the relays and the stand-in agents.
func (c *Cluster) planLivePush(options Options, serverList string) error {
	if uint(options.RelayCount) > maxRelayCount || uint(options.AgentCount) > maxAgentCount {
		return spec.Errorf("", 0, "a local cluster has at most %d relays and %d agent processes", maxRelayCount, maxAgentCount)
	}
	if options.RelayCount == 0 && options.AgentFleetDirectory == "" {
		return nil
	}
	relays := make([]string, cmp.Or(options.RelayCount, relaysPerHost))
	for index := range relays {
		address, err := c.ports.reserveAddress("")
		if err = cmp.Or(err, os.MkdirAll(c.Directory.DataPath(pki.RoleRelay, index), 0o700)); err != nil {
			return err
		}
		relays[index] = address
		c.addProcess(options, pki.RoleRelay, index, address, "--servers", serverList)
	}
	if err := c.ensureAgentCredentials(); err != nil || options.AgentFleetDirectory == "" {
		return err
	}
	return c.planAgents(options, strings.Join(relays, ","))
}

func (c *Cluster) planAgents(options Options, relayList string) error {
	fleetDirectory, err := filepath.Abs(options.AgentFleetDirectory)
	if err != nil {
		return err
	}
	fleet, err := snapshot.ReadHosts(fleetDirectory)
	if err != nil {
		return err
	}
	c.standInHostCount = fleet.HostCount()
	agentCount := cmp.Or(options.AgentCount, defaultAgentCount)
	for index := range agentCount {
		c.addProcess(options, pki.RoleAgent, index, "", "--relays", relayList, "--stand-in", fleetDirectory, "--shard", fmt.Sprintf("%d/%d", index, agentCount))
	}
	return nil
}

// checkLivePush requires every relay, and both streams of every stand-in host.
func (c *Cluster) checkLivePush(status api.Status) error {
	relays, streamCount := c.ListProcesses(pki.RoleRelay), 0
	for _, process := range relays {
		index := slices.IndexFunc(status.Relays, func(relay api.Relay) bool { return relay.Address == process.Address })
		if index < 0 {
			return fmt.Errorf("relay %s has not registered", process.Address)
		}
		streamCount += status.Relays[index].HostCount
	}
	if expected := c.standInHostCount * min(relaysPerHost, len(relays)); streamCount < expected {
		return fmt.Errorf("the relays have %d of %d streams from stand-in hosts", streamCount, expected)
	}
	return nil
}
