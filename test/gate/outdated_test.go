package gate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// startClusterWithCaller returns a cluster in which web causes all load of callee, and the ledger knows all hosts.
func startClusterWithCaller(t *testing.T, callee snapshottest.Service, furtherConfig string) *testCluster {
	c := startCluster(t, localcluster.Options{}, "api", "web")
	c.storeRecordingWithCaller(callee, furtherConfig)
	c.completeChange("set: {mode: fast}")
	return c
}

func (c *testCluster) storeRecordingWithCaller(callee snapshottest.Service, furtherConfig string) {
	callee.Name, callee.HostCount, c.recordingEnd = "api", hostsPerService, c.recordingEnd.Add(time.Minute)
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, snapshottest.Fleet{
		ConfigYAML: fleetConfig + furtherConfig, SparesPerZone: 8, End: c.recordingEnd,
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Kind: snapshot.CallAsync, Share: 1}},
		Services: []snapshottest.Service{callee, {Name: "web", HostCount: hostsPerService, CPU: 0.1}},
	})))
}

// assertTripledCalls checks whether the stage of a change that triples web's calls starts, or fails its rehearsal.
func (c *testCluster) assertTripledCalls(isExpectedToStart bool) {
	c.assertStageDecision(c.pushCallFactor("3"), 0, isExpectedToStart)
}

// assertStageDecision checks whether the stage of a rollout with stageIndex starts, or fails its rehearsal.
func (c *testCluster) assertStageDecision(id string, stageIndex int, isExpectedToStart bool) {
	c.Helper()
	c.waitUntil("the gate decides on the stage", func() bool {
		r := c.getRollout(id)
		return len(r.Stages) > stageIndex || strings.Contains(r.WaitingFor, "the change fails")
	})
	testsupport.AssertEqual(c, "the stage starts", len(c.getRollout(id).Stages) > stageIndex, isExpectedToStart)
}

func TestStageIsAlsoRehearsedWithTheValuesOfHostsThatAreBehind(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
	for _, host := range listHosts("api")[1:] {
		c.agents[host].Kill()
	}
	c.completeChange("set: {cpu_cost: 0.2}")
	c.assertTripledCalls(false)
}

// missRollbackOfCPUCost leaves absentHosts with a cpu_cost of 2.5, and without agents.
func (c *testCluster) missRollbackOfCPUCost(absentHosts ...string) {
	id := c.pushToAllHosts("set: {cpu_cost: 2.5}")
	c.removeAgents(absentHosts...)
	c.revertRollout(id)
}

func TestStageIsAlsoRehearsedWithTheValuesOfHostsThatMissedARollback(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	c.missRollbackOfCPUCost(listHosts("api")[1:]...)
	c.assertTripledCalls(false)
}

func TestOnlyTheControllersAgentIsBehindInAnAutoscalerLimit(t *testing.T) {
	for behindHost, isExpectedToStart := range map[string]bool{"api-0002": true, "api-controllers": false} {
		t.Run(behindHost, func(t *testing.T) {
			c := startClusterWithCaller(t, snapshottest.Service{GetCPU: func(_ int, at time.Duration) float64 { return 0.15 + 0.075*at.Hours() }},
				"services: {api: {autoscaler.enabled: true, autoscaler.min_hosts: 3, autoscaler.max_hosts: 3, autoscaler.target_cpu: 0.6}}")
			c.startAgent("api-controllers", "api", "--controller")
			c.waitForValue("mode", `"fast"`, "api-controllers")
			c.completeChange("set: {autoscaler.max_hosts: 4}")
			c.waitForValue("autoscaler.max_hosts", "4", "api-controllers")
			c.writeHostConfig(behindHost, "{")
			c.completeChange("set: {autoscaler.max_hosts: 15}")
			c.assertTripledCalls(isExpectedToStart)
		})
	}
}

func TestCatchUpIsRehearsedOnlyOnTheHostsThatLackItsValues(t *testing.T) {
	const absent = "api-0002"
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {mode: fast}")
	c.agents[absent].Kill()
	id := c.completeChange("set: {first_load: 1000}")
	c.completeChange("zones: [east-1, east-2], set: {first_load: 1}")
	c.completeChange("zones: [east-1, east-2], set: {second_load: 1000}")
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", "{min_bake: 0s, scenarios: [{name: gained}]}"))
	c.startAgent(absent, "api")
	c.waitUntil("the gate decides on the catch-up", func() bool {
		return c.readValue(absent, "first_load") != "" || strings.Contains(c.getRollout(id).WaitingFor, "the change fails")
	})
	testsupport.AssertEqual(t, "first_load", c.readValue(absent, "first_load"), "1000")
}

func TestCatchUpMustPassWithTheValuesOfACalleeThatIsBehind(t *testing.T) {
	c, absentHosts := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, ""), listHosts("web")[1:]
	saving := c.completeChange("set: {cpu_cost: 0.2}")
	c.removeAgents(absentHosts...)
	id := c.waitForStatus(c.pushCallFactor("3"), api.RolloutComplete).ID
	c.runCommand("halt", saving)
	c.removeAgents(listHosts("api")...)
	for _, host := range listHosts("api") {
		testsupport.RequireNoError(t, os.RemoveAll(filepath.Dir(c.getConfigPath(host))))
		c.startAgent(host, "api")
	}
	c.waitUntil("the reimaged hosts are behind", func() bool { return c.getStatus().BehindCount == hostsPerService+len(absentHosts) })
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", "{min_bake: 0s, scenarios: [{name: gained}]}"))
	c.startAgent(absentHosts[0], "web")
	c.waitUntil("the gate decides on the catch-up", func() bool {
		return c.readValue(absentHosts[0], "call_factor") == "3" || strings.Contains(c.getRollout(id).WaitingFor, "the change fails")
	})
	testsupport.AssertEqual(t, "call_factor", c.readValue(absentHosts[0], "call_factor"), "")
}

func (c *testCluster) removeAgents(hosts ...string) {
	for _, host := range hosts {
		c.agents[host].Kill()
		delete(c.agents, host)
	}
	c.waitForAgents()
}

// statedStartupTime has the default value. Without it, a stage compares a blocked reload with the previous one, and reverses after 2.5 s.
const statedStartupTime = "services: {api: {startup_time: 20s}}"

// haltAfterStageOfAPI returns a rollout that has listed all hosts of api for setting, and has yet to triple web's calls.
// The agents of absentHosts end after their listing and before their write.
func (c *testCluster) haltAfterStageOfAPI(setting string, absentHosts ...string) string {
	c.applyPolicy(", envelope: {startup_time: 10}") // With statedStartupTime, the limit exceeds testTimeout.
	c.removeAgents(listHosts("web")...)
	c.restartWithBlockableReloads("api")
	defer c.blockReloads()()
	rehearsal := c.rehearseChange("edits: [{services: [api], set: {mode: slow, "+setting+"}}, {services: [web], set: {call_factor: 3}}]", "rollout: [{budget: 100%, bake: 0s}]")
	c.runCommand("approve", rehearsal.ID, "--reason", "test")
	for _, host := range absentHosts {
		c.agents[host].Signal(syscall.SIGSTOP)
	}
	id := c.startRollout(rehearsal.ID)
	c.waitUntil("the first stage starts", func() bool { return len(c.getRollout(id).Stages) > 0 })
	c.waitForValue("mode", `"slow"`, slices.DeleteFunc(listHosts("api"), func(host string) bool { return slices.Contains(absentHosts, host) })...)
	c.runCommand("halt", id)
	c.removeAgents(absentHosts...)
	return id
}

// assertStageOfWebFails continues a result of haltAfterStageOfAPI.
func (c *testCluster) assertStageOfWebFails(id string) {
	c.Helper()
	c.restartWithBlockableReloads("web")
	c.runCommand("rollout", "resume", id)
	c.assertStageDecision(id, 1, false)
}

func TestStageIsAlsoRehearsedWithTheOldValuesOfHostsOfEarlierStages(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, statedStartupTime)
	id := c.haltAfterStageOfAPI("threads: 8")
	c.missRollbackOfCPUCost("api-0002")
	c.assertStageOfWebFails(id)
}

func TestStageIsAlsoRehearsedWithoutItsValueOnAHostThatLeftAnEarlierStage(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, statedStartupTime)
	c.assertStageOfWebFails(c.haltAfterStageOfAPI("cpu_cost: 0.2", "api-0002"))
}
