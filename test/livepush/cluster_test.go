// Package livepush tests the live push with real servers, workers, relays and agents.
package livepush

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	apiHostCount, webHostCount, spareCount = 16, 8, 3
	hostCount                              = apiHostCount + webHostCount + spareCount
	inertKeyCount                          = 32

	// haltDeadline is the promised time for a halt to arrive, and for a cut-off agent to stop.
	haltDeadline = 5 * time.Second
	testTimeout  = 2 * time.Minute

	requiredScenarios = "scenarios: [{name: no-fault, change: staged}, {name: steady-state}]\n"
	fastPlan          = "rollout: [{budget: 1, bake: 0s}, {budget: 25%, bake: 0s}]\n"
	// longPlan stays in its second stage.
	longPlan = "rollout: [{budget: 25%, bake: 0s}, {budget: 25%, bake: 1h}]\n"
)

type testCluster struct {
	*testing.T
	*localcluster.Cluster
	fleetDirectory string
}

func describeFleet(apiHostCount int) snapshottest.Fleet {
	config := "defaults: {autoscaler.enabled: false, load_shedding: true, work_factor: 1}\nkeys:\n  work_factor: {effects: {cpu_cost: double(value)}}\n"
	for index := range inertKeyCount {
		config += fmt.Sprintf("  flag%d: {inert: true}\n", index)
	}
	return snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "api", HostCount: apiHostCount, CPU: 0.4}, {Name: "web", HostCount: webHostCount, CPU: 0.4}},
		ConfigYAML: config, SparesPerZone: 1, End: time.Now().Add(-time.Minute),
	}
}

// startCluster returns a cluster with a snapshot, a policy and two relays. The stand-in hosts
// are dealt to agentCount processes.
func startCluster(t *testing.T, serverCount, agentCount int) *testCluster {
	return startClusterWithRelays(t, serverCount, agentCount, 2)
}

func startClusterWithRelays(t *testing.T, serverCount, agentCount, relayCount int) *testCluster {
	t.Parallel()
	c := &testCluster{T: t, fleetDirectory: t.TempDir()}
	fleet := snapshottest.New(t, describeFleet(apiHostCount))
	c.requireNoError(fleet.WriteHosts(c.fleetDirectory))
	options := localcluster.Options{ServerCount: serverCount, WorkerCount: 1, RelayCount: relayCount, AgentCount: agentCount}
	if agentCount > 0 {
		options.AgentFleetDirectory = c.fleetDirectory
	}
	c.Cluster = clustertest.Start(t, options)
	c.Client.FailoverTimeout = testTimeout
	c.applyPolicy(requiredScenarios)
	testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), fleet))
	return c
}

func (c *testCluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testCluster) writeFile(path, content string) string {
	c.requireNoError(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			rollouts, _ := c.Client.ListRollouts(c.Context())
			c.Fatalf("timeout waiting until %s; rollouts: %+v", description, rollouts)
		}
	}
}

func (c *testCluster) applyPolicy(text string) {
	testsupport.RequireValue(c.Client.ApplyPolicy(c.Context(), testsupport.RequireValue(spec.ParsePolicy("policy.yaml", []byte("min_bake: 0s\n"+text)))))
}

func (c *testCluster) submitChange(text string, request api.RehearsalRequest) string {
	request.ChangeFile = &api.SourceFile{Name: "change.yaml", Text: text}
	return testsupport.RequireValue(c.Client.SubmitRehearsal(c.Context(), request)).ID
}

func (c *testCluster) rehearseChange(text string, request api.RehearsalRequest, expected api.RehearsalStatus) string {
	c.Helper()
	result := testsupport.RequireValue(c.Client.WaitForRehearsal(c.Context(), c.submitChange(text, request), nil))
	if result.Status != expected {
		c.Fatalf("rehearsal %+v; expected the status %s", result, expected)
	}
	return result.ID
}

func (c *testCluster) runRolloutCommand(arguments ...string) api.Rollout {
	c.Helper()
	return clustertest.RunJSON[api.Rollout](c.T, c.Cluster, 0, append([]string{"rollout"}, arguments...)...)
}

// pushChange rehearses a change and returns the ID of its rollout.
func (c *testCluster) pushChange(text string) string {
	c.Helper()
	return c.runRolloutCommand("start", c.rehearseChange(text, api.RehearsalRequest{}, api.StatusPass)).ID
}

func (c *testCluster) sendHalt(arguments ...string) api.Halt {
	c.Helper()
	return clustertest.RunJSON[api.Halt](c.T, c.Cluster, 0, append([]string{"halt"}, arguments...)...)
}

func (c *testCluster) assertRefusal(expectedMessage string, arguments ...string) {
	c.Helper()
	refusal := clustertest.RunJSON[api.ErrorDocument](c.T, c.Cluster, 1, append([]string{"rollout"}, arguments...)...).Error
	if refusal.Code != api.CodeGateRefused || !strings.Contains(refusal.Message, expectedMessage) {
		c.Errorf("rollout %q: error %#v; expected a gate refusal with %q", arguments, refusal, expectedMessage)
	}
}

func (c *testCluster) getRollout(id string) api.Rollout {
	return testsupport.RequireValue(c.Client.GetRollout(c.Context(), id, true))
}

func (c *testCluster) waitForStatus(id string, expected api.RolloutStatus) api.Rollout {
	c.Helper()
	c.waitUntil("the rollout is "+string(expected), func() bool { return c.getRollout(id).Status == expected })
	return c.getRollout(id)
}

func (c *testCluster) waitForUpdatedHosts(id string, count int) {
	c.Helper()
	c.waitUntil(fmt.Sprint(count, " hosts are updated"), func() bool { return c.getRollout(id).UpdatedHostCount >= count })
}

func (c *testCluster) waitUntilBlocked(id, expected string) api.Rollout {
	c.Helper()
	c.waitUntil("the rollout waits for "+expected, func() bool { return strings.Contains(c.getRollout(id).WaitingFor, expected) })
	return c.getRollout(id)
}

// listEvents returns the agents' records of one kind for a rollout, ordered by time.
func (c *testCluster) listEvents(kind api.AgentEventKind, rolloutID string) (events []api.AgentEvent) {
	for _, process := range c.ListProcesses(pki.RoleAgent) {
		events = append(events, testsupport.RequireValue(agent.ReadEvents(process.DataDirectory))...)
	}
	slices.SortFunc(events, func(a, b api.AgentEvent) int { return a.Time.Compare(b.Time) })
	return slices.DeleteFunc(events, func(event api.AgentEvent) bool { return event.Event != kind || event.Rollout != rolloutID })
}

func (c *testCluster) waitForHaltRecords(request api.HaltRequest, expectedCount int) {
	c.Helper()
	c.waitUntil("the hosts have recorded halt "+request.ID, func() bool {
		hasRecord := map[string]bool{}
		for _, event := range c.listEvents(api.EventHalted, request.Rollout) {
			if event.Halt == request.ID {
				hasRecord[event.Host] = true
			}
		}
		return len(hasRecord) == expectedCount
	})
}

// assertBudgets checks from the agents' records that no stage touched more than a quarter of a
// service, or a host that it does not list, and returns the number of applies.
func (c *testCluster) assertBudgets(id string) int {
	c.Helper()
	stages, events := c.getRollout(id).Stages, c.listEvents(api.EventApplied, id)
	counts, limits := map[string]int{}, map[string]int{"api": apiHostCount / 4, "web": webHostCount / 4}
	for _, event := range events {
		service, _, _ := strings.Cut(event.Host, "-")
		key := fmt.Sprint(service, event.Stage)
		if counts[key]++; event.CatchUp || counts[key] > limits[service] || !slices.Contains(stages[event.Stage].Hosts, event.Host) {
			c.Errorf("event %+v is outside its budget; stages: %+v", event, stages)
		}
	}
	for _, stage := range stages {
		if len(stage.Hosts) > stage.Budget {
			c.Errorf("stage %+v exceeds its budget", stage)
		}
	}
	return len(events)
}

// startAgent adds an agent process, and waits until it has opened its event log.
func (c *testCluster) startAgent(relays []string, arguments ...string) *localcluster.Process {
	directory := c.Directory.DataPath(pki.RoleAgent, len(c.ListProcesses(pki.RoleAgent)))
	process := &localcluster.Process{Role: pki.RoleAgent, DataDirectory: directory, LogPath: directory + ".log"}
	process.Argv = append([]string{
		clustertest.BuildExecutable(c), "agent", "--data-dir", directory, "--credentials", c.Directory.CredentialsPath(pki.RoleAgent),
		"--relays", strings.Join(relays, ","),
	}, arguments...)
	c.requireNoError(process.Start())
	c.Processes = append(c.Processes, process)
	c.waitUntil("the agent has started", func() bool {
		c.requireNoError(process.CheckRunning())
		_, err := os.Stat(filepath.Join(directory, api.AgentEventsFile))
		return err == nil
	})
	return process
}

func (c *testCluster) listRelayAddresses() (addresses []string) {
	for _, relay := range c.ListProcesses(pki.RoleRelay) {
		addresses = append(addresses, relay.Address)
	}
	return addresses
}

func (c *testCluster) waitForAgentCount(expected int) {
	c.Helper()
	c.waitUntil(fmt.Sprint(expected, " hosts are connected"), func() bool { return testsupport.RequireValue(c.Client.GetStatus(c.Context())).AgentCount == expected })
}

// listServers returns the servers, the leader first.
func (c *testCluster) listServers() []*localcluster.Process {
	servers := c.ListProcesses(pki.RoleServer)
	c.waitUntil("there is a leader", func() bool {
		leader := testsupport.RequireValue(c.Client.GetStatus(c.Context())).Leader
		index := max(0, slices.IndexFunc(servers, func(server *localcluster.Process) bool { return server.Address == leader }))
		servers[0], servers[index] = servers[index], servers[0]
		return leader != ""
	})
	return servers
}

func (c *testCluster) restartProcesses(processes ...*localcluster.Process) {
	for _, process := range processes {
		process.Kill()
	}
	for _, process := range processes {
		c.requireNoError(process.Start())
	}
}
