// Package gate tests the desired config and the gate from outside, and judges them by the files of real agents.
package gate

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	hostsPerService = 3
	testTimeout     = 3 * time.Minute

	policy = "{min_bake: 0s, max_service_percent: 100, scenarios: [{name: steady-state}]"
	// A value of 1000 or more raises the CPU cost. A service bears that from one key, and not from both.
	fleetConfig = `
defaults: {autoscaler.enabled: false, threads: 16}
keys:
  threads: {inert: true}
  mode: {inert: true}
  level: {inert: true}
  level.org.example: {inert: true}
  level.org.example.sql: {inert: true}
  db_password: {inert: true}
  first_load: {effects: {cpu_cost: "value >= 1000 ? 1.8 : 1.0"}}
  second_load: {effects: {cpu_cost: "value >= 1000 ? 1.8 : 1.0"}}
`
	initialConfig = `{"threads": 16, "local": true}`

	fastPlan = "rollout: [{budget: 2, bake: 0s}]"
	// canaryPlan stays in its first stage.
	canaryPlan = "rollout: [{budget: 1, bake: 1h}, {budget: 2, bake: 0s}]"
)

var services = []string{"api", "web"}

type testCluster struct {
	*testing.T
	*localcluster.Cluster
	agents map[string]*localcluster.Process
	// recordingEnd is that of the newest recording.
	recordingEnd time.Time
}

// startCluster returns a cluster with a policy, a recording, and a real agent for each host of agentServices.
func startCluster(t *testing.T, options localcluster.Options, agentServices ...string) *testCluster {
	t.Parallel()
	options.ServerCount, options.WorkerCount, options.RelayCount = 1, 1, 1
	c := &testCluster{
		T: t, Cluster: clustertest.Start(t, options), agents: map[string]*localcluster.Process{}, recordingEnd: time.Now().Add(-30 * time.Minute),
	}
	c.Client.FailoverTimeout = testTimeout
	c.applyPolicy("")
	c.storeRecording(fleetConfig)
	for _, service := range agentServices {
		for _, host := range listHosts(service) {
			c.startAgent(host, service)
		}
	}
	c.waitForAgents()
	return c
}

func listHosts(service string) (hosts []string) {
	for index := range hostsPerService {
		hosts = append(hosts, fmt.Sprintf("%s-%04d", service, index))
	}
	return hosts
}

func (c *testCluster) writeFile(name, content string) string {
	path := c.Directory.Join(name)
	testsupport.RequireNoError(c, os.MkdirAll(filepath.Dir(path), 0o700))
	testsupport.RequireNoError(c, durable.WriteFile(path, []byte(content), 0o600))
	return path
}

func (c *testCluster) applyPolicy(furtherFields string) {
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", policy+furtherFields+"}"))
}

// storeRecording stores one that ends after the previous one.
func (c *testCluster) storeRecording(config string) string {
	c.recordingEnd = c.recordingEnd.Add(30 * time.Second)
	fleet := snapshottest.Fleet{ConfigYAML: config, SparesPerZone: 1, End: c.recordingEnd}
	for _, service := range services {
		fleet.Services = append(fleet.Services, snapshottest.Service{Name: service, HostCount: hostsPerService, CPU: 0.4})
	}
	return testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, fleet))).ID
}

func (c *testCluster) getConfigPath(host string) string {
	return c.Directory.Join("hosts/" + host + "/config.json")
}

// startAgent starts an agent whose reload command appends the time and the config to the file `reloads`.
// It keeps the files of a previous agent of the host.
func (c *testCluster) startAgent(host, service string, arguments ...string) {
	directory := filepath.Dir(c.getConfigPath(host))
	if _, err := os.Stat(directory); err != nil {
		c.writeHostConfig(host, initialConfig)
	}
	process := &localcluster.Process{Role: pki.RoleAgent, DataDirectory: filepath.Join(directory, "data"), LogPath: directory + ".log"}
	relays := c.ListProcesses(pki.RoleRelay)
	relayList := relays[0].Address + "," + relays[len(relays)-1].Address
	// The agent is of the same release as the relays. That of bc927a7 measures no CPU.
	if relays[0].Argv[0] != *releasedExecutable || hasReleasedLedgerVersion2() {
		arguments = append(arguments, "--cgroup", clustertest.CreateIdleCgroup(c))
	}
	process.Argv = append([]string{
		relays[0].Argv[0], "agent", "--data-dir", process.DataDirectory, "--credentials", c.Directory.CredentialsPath(pki.RoleAgent),
		"--relays", relayList, "--host", host, "--service", service, "--config-file", c.getConfigPath(host),
		"--reload-command", `cd $(dirname $TWIN_HOST_CONFIG); echo "{\"time\": $(date +%s%N), \"config\": $(cat config.json)}" >>reloads`,
	}, arguments...)
	testsupport.RequireNoError(c, process.Start())
	c.Processes, c.agents[host] = append(c.Processes, process), process
}

func (c *testCluster) waitForAgents() {
	c.waitUntil("all agents are connected", func() bool { return c.getStatus().AgentCount == len(c.agents) })
}

func (c *testCluster) writeHostConfig(host, content string) {
	c.writeFile("hosts/"+host+"/config.json", content)
}

// readValue returns the JSON text of a key in a host's file, without white space.
func (c *testCluster) readValue(host, key string) string {
	var config map[string]json.RawMessage
	testsupport.RequireNoError(c, json.Unmarshal(testsupport.RequireValue(os.ReadFile(c.getConfigPath(host))), &config))
	return strings.Join(strings.Fields(string(config[key])), "")
}

func (c *testCluster) waitForValue(key, expected string, hosts ...string) {
	c.Helper()
	c.waitUntil(fmt.Sprintf("%v have %s = %q", hosts, key, expected), func() bool {
		return !slices.ContainsFunc(hosts, func(host string) bool { return c.readValue(host, key) != expected })
	})
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			rollouts, _ := c.Client.ListRollouts(c.Context())
			c.Fatalf("timeout waiting until %s; hosts: %+v; rollouts: %+v", description, c.getStatus().HostDifferences, rollouts)
		}
	}
}

func (c *testCluster) getStatus() api.Status {
	return testsupport.RequireValue(c.Client.GetStatus(c.Context()))
}

func (c *testCluster) getRollout(id string) api.Rollout {
	return testsupport.RequireValue(c.Client.GetRollout(c.Context(), id, true))
}

func (c *testCluster) runCommand(arguments ...string) string {
	c.Helper()
	output := clustertest.RunCommand(c, c.Cluster, arguments...)
	if output.ExitCode != 0 {
		c.Fatalf("twin %q: %+v", arguments, output)
	}
	return output.Stdout
}

func (c *testCluster) assertRefusal(expectedMessage string, arguments ...string) {
	c.Helper()
	refusal := clustertest.RunJSON[api.ErrorDocument](c, c.Cluster, 1, arguments...).Error
	if refusal.Code != api.CodeGateRefused || !strings.Contains(refusal.Message, expectedMessage) {
		c.Errorf("twin %q: error %#v; expected a gate refusal with %q", arguments, refusal, expectedMessage)
	}
}

// rehearseChange takes the fields of a change in YAML's flow style.
func (c *testCluster) rehearseChange(fields ...string) api.Rehearsal {
	request := api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: "{" + strings.Join(fields, ", ") + "}"}}
	id := testsupport.RequireValue(c.Client.SubmitRehearsal(c.Context(), request)).ID
	return testsupport.RequireValue(c.Client.WaitForRehearsal(c.Context(), id, nil))
}

func (c *testCluster) startRollout(rehearsalID string, arguments ...string) string {
	c.Helper()
	return clustertest.RunJSON[api.Rollout](c, c.Cluster, 0, append([]string{"rollout", "start", rehearsalID}, arguments...)...).ID
}

// pushChange starts a change of api. It approves it, because the fleet has no metrics with which to verify a modelled key.
func (c *testCluster) pushChange(edit, plan string) string {
	c.Helper()
	id := c.rehearseChange("services: [api]", edit, plan).ID
	c.runCommand("approve", id, "--reason", "test")
	return c.startRollout(id)
}

func (c *testCluster) completeChange(edit string) string {
	c.Helper()
	return c.waitForStatus(c.pushChange(edit, fastPlan), api.RolloutComplete).ID
}

// pushCanary returns a rollout that stays on one host of api, and that host.
func (c *testCluster) pushCanary(edit string) (id, host string) {
	c.Helper()
	id = c.pushChange(edit, canaryPlan)
	c.waitUntil("the canary is updated", func() bool { return c.getRollout(id).UpdatedHostCount == 1 })
	return id, c.getRollout(id).Stages[0].Hosts[0]
}

func (c *testCluster) revertRollout(id string) {
	c.Helper()
	c.runCommand("rollout", "revert", id)
	c.waitForStatus(id, api.RolloutReverted)
}

func (c *testCluster) waitForStatus(id string, expected api.RolloutStatus) api.Rollout {
	c.Helper()
	c.waitUntil("the rollout is "+string(expected), func() bool {
		current := c.getRollout(id)
		if current.Status != expected && current.Status.IsFinal() {
			c.Fatalf("rollout %+v; expected the status %s", current, expected)
		}
		return current.Status == expected
	})
	return c.getRollout(id)
}

// restoreBackup replaces the server's ledger.
func (c *testCluster) restoreBackup(path string) {
	c.restoreServer(path)
	c.waitForAgents()
}

func (c *testCluster) restoreServer(path string, arguments ...string) {
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(c, os.RemoveAll(server.DataDirectory))
	c.runCommand(append([]string{"backup", "restore", path, "--data-dir", server.DataDirectory}, arguments...)...)
	testsupport.RequireNoError(c, server.Start())
}
