package injector

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/faults/workload"
)

// fileReadInterval is far below the time between two stages.
const fileReadInterval = 25 * time.Millisecond

// splitRealServices removes the services that get real agents from fleet, and returns them.
func splitRealServices(fleet *snapshot.Fleet) (removed []snapshot.Service) {
	var kept []snapshot.Service
	for _, service := range fleet.Services {
		if slices.Contains(workload.RealAgentServices, service.Name) {
			removed = append(removed, service)
		} else {
			kept = append(kept, service)
		}
	}
	fleet.Services = kept
	return removed
}

// planRealAgents adds a stopped agent for each host of service.
func (c *Cluster) planRealAgents(service snapshot.Service) error {
	var relays []string
	for _, relay := range c.ListProcesses(pki.RoleRelay) {
		relays = append(relays, relay.Address)
	}
	for _, slot := range service.Slots {
		directory := c.Directory.Join("agent-" + slot.Name)
		added := &node{name: filepath.Base(directory), host: slot.Name}
		added.Process = &localcluster.Process{Role: pki.RoleAgent, DataDirectory: directory, LogPath: directory + ".log"}
		added.Argv = []string{
			c.options.Executable, "agent", "--data-dir", directory, "--credentials", c.Directory.CredentialsPath(pki.RoleAgent),
			"--relays", strings.Join(relays, ","), "--host", slot.Name, "--service", service.Name, "--config-file", added.getConfigPath(),
			"--reload-command", "true", "--health-command", workload.HealthCommand, "--health-attempts", "1",
		}
		if err := added.resetConfigFile(); err != nil {
			return err
		}
		c.Processes, c.nodes = append(c.Processes, added.Process), append(c.nodes, added)
	}
	return nil
}

// getConfigPath lies outside the data directory, so that an old disk leaves a real agent with an outdated cache.
func (n *node) getConfigPath() string { return n.DataDirectory + ".json" }

// resetConfigFile does what a reimage does to the file of a real agent. It ignores other nodes.
func (n *node) resetConfigFile() error {
	if n.host == "" {
		return nil
	}
	return durable.WriteFile(n.getConfigPath(), []byte("{}"), 0o600)
}

// watchConfigFile records each version of a real agent's file, until ctx has ended.
func (c *Cluster) watchConfigFile(ctx context.Context, agent *node) {
	var previous []byte
	var previousReadTime time.Time
	for isLast := false; !isLast; time.Sleep(fileReadInterval) {
		isLast = ctx.Err() != nil
		readTime := c.recorder.ReadClock()
		content, err := os.ReadFile(agent.getConfigPath())
		if err == nil && !bytes.Equal(content, previous) {
			version := history.ConfigFile{Host: agent.host, WrittenAfter: previousReadTime, WrittenBefore: c.recorder.ReadClock()}
			err = json.Unmarshal(content, &version.Values)
			c.recorder.Append(history.History{ConfigFiles: []history.ConfigFile{version}})
		}
		if err != nil {
			c.recorder.AppendViolation(history.CheckConfigFiles, "the file of host %s is missing or partly written: %v", agent.host, err)
			return
		}
		previous, previousReadTime = content, readTime
	}
}
