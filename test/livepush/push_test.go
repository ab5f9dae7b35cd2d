package livepush

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestPushKeepsItsBudgetsAndBakesAcrossALeaderCrash(t *testing.T) {
	c := startCluster(t, 3, 2)
	const bake = 700 * time.Millisecond
	id := c.pushChange(fmt.Sprintf("services: all\nset: {flag0: a}\nrollout: [{budget: 1, bake: %[1]v}, {budget: 50%%, bake: %[1]v}]", bake))
	c.waitForUpdatedHosts(id, 2)
	c.listServers()[0].Kill()
	c.runRolloutCommand("wait", id)
	if applyCount := c.assertBudgets(id); applyCount != apiHostCount+webHostCount {
		t.Errorf("%d applies; expected one on each host of a service", applyCount)
	}
	events := c.listEvents(api.EventApplied, id)
	for index, event := range events[1:] {
		if previous := events[index]; event.Stage != previous.Stage && event.Time.Sub(previous.Time) < bake {
			t.Errorf("%+v follows %+v within the bake", event, previous)
		}
	}
}

func TestUnhealthyStageRollsBackWithinBudget(t *testing.T) {
	c := startCluster(t, 1, 1)
	rulesPath := filepath.Join(c.ListProcesses(pki.RoleAgent)[0].DataDirectory, agent.UnhealthyRulesFile)
	id := c.pushChange("services: [api]\nset: {flag0: a}\n" + longPlan)
	c.waitForUpdatedHosts(id, apiHostCount/2)
	c.writeFile(rulesPath, c.getRollout(id).Stages[1].Hosts[0]+"\nflag1=broken\n")
	if reverted := c.waitForStatus(id, api.RolloutReverted); !strings.Contains(reverted.Reason, `service "api" turned unhealthy`) || c.assertBudgets(id) != apiHostCount {
		t.Errorf("rollout %+v; expected half of api to apply and to revert", reverted)
	}
	id = c.pushChange("services: all\nset: {flag1: broken}\n" + fastPlan)
	if c.waitForStatus(id, api.RolloutReverted); c.assertBudgets(id) != 2 {
		t.Errorf("events %+v; expected only the canary", c.listEvents(api.EventApplied, id))
	}
}

func TestPercentagesFollowAShrinkingService(t *testing.T) {
	c := startCluster(t, 1, 0)
	id := c.pushChange("services: [api]\nset: {flag0: a}\nrollout: [{budget: 25%, bake: 0s}]")
	c.waitUntilBlocked(id, "no host is connected")
	c.startAgent(c.listRelayAddresses(), "--stand-in", c.fleetDirectory, "--shard=0/2")
	completed := c.waitForStatus(id, api.RolloutComplete)
	for _, stage := range completed.Stages {
		if stage.HostCount > apiHostCount/2/4 {
			t.Errorf("stage %+v exceeds a quarter of the hosts that exist", stage)
		}
	}
	if completed.HostProblemCount != apiHostCount/2 || completed.HostProblems[0].Problem != api.HostDisconnected {
		t.Errorf("problems %+v; expected the other half of the hosts", completed.HostProblems)
	}
	c.startAgent(c.listRelayAddresses(), "--stand-in", c.fleetDirectory, "--shard=1/2")
	c.waitUntil("the other hosts have caught up", func() bool { return len(c.listEvents(api.EventApplied, id)) == apiHostCount })
	c.waitUntil("no host lacks the value", func() bool { return c.getRollout(id).HostProblemCount == 0 })
}

func TestSnapshotsPusherProcessProposesTheStages(t *testing.T) {
	c := startCluster(t, 1, 1)
	fleet := describeFleet(apiHostCount)
	fleet.ConfigYAML += "controllers: {pusher: {executable: ./pusher, args: [controller, serve, pusher]}}\n"
	fleet.Executables = map[spec.ControllerName][]byte{spec.Pusher: testsupport.RequireValue(os.ReadFile(clustertest.BuildExecutable(t)))}
	testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), snapshottest.New(t, fleet)))
	c.waitForStatus(c.pushChange("services: [web]\nset: {flag0: a}\n"+fastPlan), api.RolloutComplete)
	paths := testsupport.RequireValue(filepath.Glob(c.Directory.Join("*", "controllers", "*", "pusher")))
	if len(paths) == 0 || slices.ContainsFunc(paths, func(path string) bool { return !strings.Contains(path, "/worker-") }) {
		t.Errorf("the pusher is installed at %q; expected workers only", paths)
	}
}

func (c *testCluster) waitForConfig(path string, expected map[string]any) {
	c.Helper()
	c.waitUntil(fmt.Sprintf("the config is %v", expected), func() bool {
		var actual map[string]any
		content, _ := os.ReadFile(path)
		return json.Unmarshal(content, &actual) == nil && reflect.DeepEqual(actual, expected)
	})
}

func TestRealAgentAppliesReloadsAndRestores(t *testing.T) {
	c := startCluster(t, 1, 1)
	change := "services: [web]\nset: {flag0: 7}\nmultiply: {cpu_cost: 0.5, autoscaler.max_hosts: 2}\n" + fastPlan
	unverified := c.rehearseChange(change, api.RehearsalRequest{}, api.StatusPass)
	clustertest.RunJSON[any](t, c.Cluster, 0, "approve", unverified, "--reason=test")
	completed := c.runRolloutCommand("start", unverified).ID
	c.waitForStatus(completed, api.RolloutComplete)
	configPath := c.writeFile(filepath.Join(t.TempDir(), "config.json"), `{"flag1": "original", "local": true}`)
	// The service loads the file on a reload. It hangs on the value "hang" while a marker exists.
	loadedPath, markerPath := configPath+".loaded", c.writeFile(configPath+".marker", "")
	process := c.startAgent(c.listRelayAddresses(), "--host=web-new", "--service=web", "--config-file", configPath, "--health-interval=50ms",
		"--cgroup", clustertest.CreateIdleCgroup(c),
		`--reload-command=f=$TWIN_HOST_CONFIG; while grep -q hang $f && [ -e $f.marker ]; do sleep 0.1; hung=1; done; [ "$hung" ] || cp $f $f.loaded`,
		`--health-command=! grep -qs broken $TWIN_HOST_CONFIG.loaded`)
	expected := map[string]any{"flag0": 7.0, "cpu_cost": 0.5, "autoscaler.max_hosts": 4.0 * webHostCount, "flag1": "original", "local": true}
	c.waitForConfig(loadedPath, expected)
	c.waitForAgentCount(hostCount + 1)

	c.waitForStatus(c.pushChange("services: [web]\nset: {flag1: broken}\n"+fastPlan), api.RolloutReverted)
	c.waitForConfig(loadedPath, expected)

	interrupted := c.pushChange("services: [web]\nset: {flag1: hang}\nrollout: [{budget: 2, bake: 0s}]")
	expected["flag1"] = "hang"
	c.waitForConfig(configPath, expected)
	process.Kill()
	c.requireNoError(os.Remove(markerPath))
	c.requireNoError(process.Start())
	c.waitForStatus(interrupted, api.RolloutComplete)
	c.waitForConfig(loadedPath, expected)

	c.runRolloutCommand("revert", completed)
	c.waitForStatus(completed, api.RolloutReverted)
	c.waitForConfig(loadedPath, map[string]any{"flag1": "hang", "local": true})
	events := slices.DeleteFunc(c.listEvents(api.EventApplied, completed), func(event api.AgentEvent) bool { return event.Host != "web-new" })
	if len(events) != 2 || !events[0].CatchUp || events[1].CatchUp {
		t.Errorf("events %+v; expected a catch-up and a reverse stage", events)
	}
	if process.Stop(); !strings.Contains(process.CheckRunning().Error(), "exit status 0") {
		t.Errorf("after SIGTERM: %v", process.CheckRunning())
	}
}
