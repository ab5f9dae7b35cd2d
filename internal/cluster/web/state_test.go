package web

// Tests that pages follow the cluster's state, and that an action applies only to the state that its dialog showed.

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func startConsoleWithAgents(t *testing.T) consoleTest {
	fleetDirectory := generateSmallFleet(t)
	return startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
}

func (c consoleTest) runRolloutCommand(arguments ...string) api.Rollout {
	return clustertest.RunJSON[api.Rollout](c.t, c.cluster, 0, append([]string{"rollout"}, arguments...)...)
}

// beginEndlessRollback pauses the agents, so that the rollback cannot end.
func (c consoleTest) beginEndlessRollback(id string) {
	testsupport.WaitUntil(c.t, "a host is updated", func() bool { return c.runRolloutCommand("show", id).UpdatedHostCount > 0 })
	agents := c.cluster.ListProcesses(pki.RoleAgent)
	c.signalProcesses(agents, syscall.SIGSTOP)
	c.t.Cleanup(func() { c.signalProcesses(agents, syscall.SIGCONT) })
	c.runRolloutCommand("revert", id)
}

func TestAbortIsRefusedOnceARollbackHasBegun(t *testing.T) {
	c := startConsoleWithAgents(t)
	id := c.runRolloutCommand("start", c.rehearseStagedChange("more-threads", "87600h").ID).ID
	c.openPage("rollouts/" + id)
	c.clickText("^Abort$")
	c.beginEndlessRollback(id)
	c.clickText("^Confirm$")
	c.waitForText("[role=alert]", "nothing was done, because rollout "+id+" has changed")
	testsupport.AssertEqual(t, "status", c.runRolloutCommand("show", id).Status, api.RolloutRunning)
	c.checkAppearance("abort-refused")
	c.clickText("Abort rollback")
	c.waitForText("dialog", "This ends the rollback")
	c.checkAppearance("abort-rollback")
	c.clickText("^Confirm$")
	c.waitForText(".page-header .badge", "aborted")
	if reason := c.runRolloutCommand("revert", id).Reason; !strings.HasPrefix(reason, "reverted") {
		t.Errorf("reason = %q; expected that of a revert", reason)
	}
}

func TestSupersedeIsRefusedOnceARollbackHasBegun(t *testing.T) {
	c := startConsoleWithAgents(t)
	id := c.runRolloutCommand("start", c.rehearseStagedChange("more-threads", "87600h").ID).ID
	c.writeFleetFile("changes/other.yaml", "{services: [catalog], set: {worker_threads: 17}}")
	c.openPage("rehearsals/" + c.rehearseSample("other", 0).ID)
	c.clickText("Supersede and start")
	c.beginEndlessRollback(id)
	c.clickText("^Confirm$")
	c.waitForText("[role=alert]", "This would now abort rollout "+id+", which is roll")
	testsupport.AssertEqual(t, "status", c.runRolloutCommand("show", id).Status, api.RolloutRunning)
}

func TestCatchUpShowsItsHaltAndItsFailure(t *testing.T) {
	c := startConsoleWithAgents(t)
	c.applyPolicy("{max_snapshot_age: 87600h, min_bake: 1s, max_service_percent: 100, scenarios: [{name: calm}]}")
	c.writeFleetFile("changes/fast.yaml", "{name: fast, services: [catalog], set: {worker_threads: 18}, rollout: [{budget: 100%, bake: 2s}]}")
	agentCount := clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").AgentCount
	hosts := []string{"failing-1", "failing-2", "failing-3", "healthy-1", "healthy-2", "healthy-3", "healthy-4"}
	var agents []*localcluster.Process
	for _, host := range hosts {
		agent, _ := c.startAgent("--host", host)
		agents = append(agents, agent)
	}
	testsupport.WaitUntil(t, "the agents connect", func() bool {
		return clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").AgentCount == agentCount+len(hosts)
	})
	id := c.runRolloutCommand("start", c.rehearseSample("fast", 0).ID).ID
	c.runRolloutCommand("wait", id)

	// The hosts are reimaged during a halt, and the value then makes some of them unhealthy.
	clustertest.RunJSON[any](t, c.cluster, 0, "halt", "--all")
	c.openPage("rollouts/" + id)
	for index, host := range hosts {
		agents[index].Kill()
		healthCommand := "true"
		if strings.HasPrefix(host, "failing") {
			healthCommand = `! grep -q worker_threads "$TWIN_HOST_CONFIG"`
		}
		c.startAgent("--host", host, "--health-interval=100ms", "--health-command", healthCommand)
	}
	for _, host := range hosts {
		c.waitForText("[aria-label='Hosts with problems'] tr", host+"catalogbehind")
	}
	assertContains(t, "the page", c.readText(".statistics"), "after a resume")
	c.waitForText(".page-header .badge", "catch-up halted")
	c.waitForCount("[aria-label='Halt of all rollouts']", 1)
	c.checkAppearance("catch-up-halted")

	clustertest.RunJSON[any](t, c.cluster, 0, "rollout", "resume", "--all")
	c.waitForText(".notice", "continues the catch-up")
	c.openPage("rollouts")
	c.waitForText("[aria-label='Recent rollouts'] .badge.error", "catch-up failed")
	assertContains(t, "the CLI's list", clustertest.RunCommand(t, c.cluster, "rollout", "list").Stdout, "catch-up failed")
	c.clickText("^fast$")
	c.waitForText("button", "Resume catch-up")
	c.checkAppearance("catch-up-failed")
	c.confirmAction("Resume catch-up")
	c.waitForText("[aria-label=History]", "the failed catch-up continues")
}

func TestBannerOfALateHaltEndsWithItsResume(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{WorkerCount: 1})
	c.clickText("Rollouts")
	var others []*localcluster.Process
	for _, server := range c.cluster.ListProcesses(pki.RoleServer) {
		if !strings.Contains(c.MustInfo().URL, server.Address) {
			others = append(others, server)
			server.Kill()
		}
	}
	c.clickText("Halt all rollouts")
	c.waitForText(".banner", "This page no longer sends it")
	for _, server := range others {
		testsupport.RequireNoError(t, server.Start())
	}
	c.waitForText(".banner", "The halt of all rollouts has committed")
	clustertest.RunJSON[any](t, c.cluster, 0, "rollout", "resume", "--all")
	c.waitForCount(".banner .notice", 0)
}

func TestScanIsMarkedOutdatedOnceItsInputChanges(t *testing.T) {
	c := startConsole(t, "../../../examples/incidents/slack-2022", localcluster.Options{ServerCount: 1})
	c.clickText("^Scan$")
	c.clickText("Scan the fleet")
	c.waitForText(".page-header .badge.success", "complete")
	clustertest.RunJSON[any](t, c.cluster, 0, "snapshot", "create", generateSmallFleet(t))
	c.waitForText(".notice", "This scan is outdated: another recording is now the newest")
	c.waitForCount(".page-header .badge.success", 0)
	c.checkAppearance("scan-outdated")
}

func TestClusterPageHasTheWarningsOfTheCLI(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	server, chunkName := c.cluster.ListProcesses(pki.RoleServer)[0], regexp.MustCompile(`^[0-9a-f]{60,64}$`)
	manifestID := clustertest.RunJSON[api.SnapshotList](t, c.cluster, 0, "snapshot", "list").Snapshots[0].ID
	server.Kill()
	testsupport.RequireNoError(t, filepath.WalkDir(server.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !chunkName.MatchString(entry.Name()) || strings.HasSuffix(manifestID, entry.Name()) {
			return err
		}
		testsupport.RequireNoError(t, os.Remove(path))
		return fs.SkipAll
	}))
	testsupport.RequireNoError(t, server.Start())
	var warning string
	testsupport.WaitUntil(t, "the CLI reports the lost chunk", func() bool {
		warning = regexp.MustCompile(`LOST: .*`).FindString(clustertest.RunCommand(t, c.cluster, "status").Stdout)
		return warning != ""
	})
	c.clickText("Cluster")
	c.waitForText(".notice.error", warning)
	c.checkAppearance("cluster-lost-chunk")
}

func TestHistoryKeepsTheCauseOfAHaltByTheGate(t *testing.T) {
	c := startConsoleWithAgents(t)
	c.applyPolicy("{max_snapshot_age: 87600h, min_bake: 1s, scenarios: [{name: calm}]}")
	c.writeFleetFile("changes/slow.yaml", "{services: [catalog, ads-queue], set: {worker_threads: 18}, rollout: [{budget: 1, bake: 3s}]}")
	id := c.runRolloutCommand("start", c.rehearseSample("slow", 0).ID).ID
	// The next recording lacks one of the change's services.
	testsupport.RequireNoError(t, filepath.WalkDir(c.fleetDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.WriteFile(path, []byte(strings.ReplaceAll(string(testsupport.RequireValue(os.ReadFile(path))), "ads-queue", "ads-buffer")), 0o600)
	}))
	clustertest.RunJSON[any](t, c.cluster, 0, "snapshot", "create", c.fleetDirectory)
	c.openPage("rollouts/" + id)
	c.waitForText(".page-header .badge", "halted")
	c.confirmAction("Revert")
	c.waitForText("[aria-label=History] tr", "revertedoperator")
	assertContains(t, "the history", c.readText("[aria-label=History]"), "ads-queue")
	assertContains(t, "the CLI's history", clustertest.RunCommand(t, c.cluster, "history", id).Stdout, "ads-queue")
	c.checkAppearance("history-gate-halt")
}
