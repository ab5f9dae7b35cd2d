package livepush

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// startRealAgent returns the agent's process and the path of its config file.
func (c *testCluster) startRealAgent(arguments ...string) (*localcluster.Process, string) {
	path := c.writeFile(filepath.Join(c.TempDir(), "config.json"), "{}")
	return c.startAgent(c.listRelayAddresses(), append(arguments, "--config-file", path, "--cgroup", clustertest.CreateIdleCgroup(c))...), path
}

func TestCloneGetsNoPermitUntilItsOriginalHasLeft(t *testing.T) {
	c := startCluster(t, 1, 1)
	original, originalPath := c.startRealAgent("--host=machine", "--service=web")
	c.waitForStatus(c.pushChange("services: [web]\nset: {flag0: a}\n"+fastPlan), api.RolloutComplete)
	c.waitForConfig(originalPath, map[string]any{"flag0": "a"})
	_, clonePath := c.startRealAgent("--host=machine", "--service=web")
	_, secondServicePath := c.startRealAgent("--host=machine/api", "--service=api")
	c.waitUntil("the status names the clone", func() bool {
		return slices.Equal(testsupport.RequireValue(c.Client.GetStatus(t.Context())).DuplicateHosts, []string{"machine"})
	})
	c.waitForStatus(c.pushChange("services: all\nset: {flag1: b}\n"+fastPlan), api.RolloutComplete)
	c.waitForConfig(originalPath, map[string]any{"flag0": "a", "flag1": "b"})
	c.waitForConfig(secondServicePath, map[string]any{"flag1": "b"})
	testsupport.AssertEqual(t, "config of the clone", string(testsupport.RequireValue(os.ReadFile(clonePath))), "{}")
	original.Kill()
	c.waitForConfig(clonePath, map[string]any{"flag0": "a", "flag1": "b"})
}

func TestControllerAgentJoinsNoStageAndFollowsTheCommittedConfig(t *testing.T) {
	c := startCluster(t, 1, 1)
	_, path := c.startRealAgent("--host=autoscaler", "--service=web", "--controller")
	id := c.pushChange("services: [web]\nset: {flag0: a}\n" + fastPlan)
	testsupport.AssertEqual(t, "target hosts", c.waitForStatus(id, api.RolloutComplete).TargetHostCount, webHostCount)
	c.waitForConfig(path, map[string]any{"flag0": "a"})
	c.runRolloutCommand("revert", id)
	c.waitForConfig(path, map[string]any{})
}

func TestProgressShowsTheBakeTheComingStagesAndTheEvidence(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.startRealAgent("--host=unchecked", "--service=api")
	c.waitForAgentCount(hostCount + 1)
	id := c.pushChange("services: [api]\nset: {flag0: a}\nrollout: [{budget: 1, bake: 1h}, {budget: 50%, bake: 1m}]")
	c.waitUntil("the canary has given evidence", func() bool {
		return slices.Contains(c.getRollout(id).Health, api.HealthCheck{Check: "hosts_without_evidence", Allowed: 0.5})
	})
	progress := c.getRollout(id).RolloutProgress
	if !slices.Equal(progress.ComingStages, []api.ComingStage{{StageCount: 4, HostCount: 4, BakeSeconds: 60}}) ||
		*progress.NextStageInSeconds < 3000 || progress.UncheckedHostCount != 1 || !slices.Contains(progress.Unmeasured, "error_rate") {
		t.Errorf("progress %+v", progress)
	}
}

func TestHaltExpectsADeadAgentAfterTheServerRestartsAndActsOnlyOnce(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.waitForAgentCount(hostCount)
	c.waitForStatus(c.pushChange("services: all\nset: {flag0: a}\n"+fastPlan), api.RolloutComplete)
	c.ListProcesses(pki.RoleAgent)[1].Kill()
	c.sendHalt("--all", "--id=runbook")
	c.restartProcesses(c.listServers()...)
	c.waitUntil("half of all agents have confirmed", func() bool {
		halts := testsupport.RequireValue(c.Client.GetStatus(t.Context())).Halts
		return len(halts) == 1 && halts[0].AgentCount == hostCount && halts[0].ConfirmedCount == (hostCount+1)/2
	})
	clustertest.RunJSON[any](t, c.Cluster, 0, "rollout", "resume", "--all")
	clustertest.RunJSON[any](t, c.Cluster, api.CodeConflict.ExitCode(), "halt", "--all", "--id=runbook")
}
