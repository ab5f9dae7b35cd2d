package gate

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func startVersion2Cluster(t *testing.T) *rollingUpgrade {
	if *releasedExecutable == "" || !hasReleasedLedgerVersion2() {
		t.Skip("needs -released with a binary of a6dcb8e; scripts/check-upgrade passes it")
	}
	u := startReleasedCluster(t, 0)
	u.Client.FailoverTimeout = testTimeout
	u.writeFile("fleet/fleet.yaml", "{defaults: {threads: 16}, keys: {threads: {inert: true}, mode: {inert: true}}}")
	testsupport.RequireNoError(t, u.runReleased("snapshot", "create", u.Directory.Join("fleet")))
	return u
}

// upgradeAll restarts every process with this release, and waits for the migration of the live push.
func (u *rollingUpgrade) upgradeAll() {
	for _, process := range slices.Backward(u.Processes) {
		process.Stop()
	}
	for _, process := range u.Processes {
		process.Argv[0] = clustertest.BuildExecutable(u)
		testsupport.RequireNoError(u, process.Start())
	}
	u.waitUntil("a command can be decided", func() bool { return clustertest.RunCommand(u, u.Cluster, "config", "adopt", "catalog").ExitCode == 0 })
	u.waitUntil("all processes are connected", func() bool {
		status := u.getStatus()
		return status.AgentCount == len(u.agents) && len(status.Workers) == len(u.ListProcesses(pki.RoleWorker))
	})
}

func (u *rollingUpgrade) pushToWeb(edit, plan string) string {
	return u.startRollout(u.rehearseChange("services: [web]", edit, plan).ID)
}

func TestRevertAfterAnUpgradeLosesNoAdoptedHostValue(t *testing.T) {
	const plan = "rollout: [{budget: 50%, bake: 0s}]"
	u := startVersion2Cluster(t)
	host := u.hosts["web"][0]
	u.waitForStatus(u.pushToWeb("set: {mode: first}", plan), api.RolloutComplete)
	u.writeHostConfig(host, `{"threads": 7, "mode": "8"}`)
	u.waitForDriftCount(1)
	testsupport.RequireNoError(t, u.runReleased("config", "adopt", "web"))
	id := u.waitForStatus(u.pushToWeb("set: {mode: second, threads: 12}", plan), api.RolloutComplete).ID
	u.upgradeAll()
	u.assertRefusal("the ledger lacks the old values of mode", "rollout", "revert", id)
}

// The idempotency keys of a6dcb8e do not outlast the upgrade.
func TestReusedKeySkipsNoRequestAfterAnUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	var requests [2][][3]string
	var rolloutIDs []string
	for index, name := range []string{"mode", "threads"} {
		u.runCommand("token", "create", "--name", name, "--role", "viewer")
		rehearsalID := u.rehearseChange("services: [web]", "set: {"+name+": 2}", "accept: [{service: web, check: cost, up_to: 100}]").ID
		id := u.pushToWeb("set: {"+name+": 1}", canaryPlan)
		u.runCommand("halt", id, "--id", name)
		rolloutIDs = append(rolloutIDs, id)
		requests[index] = [][3]string{
			{http.MethodDelete, "/v1/tokens/" + name, ""},
			{http.MethodPost, "/v1/rehearsals/" + rehearsalID + "/approve", `{"reason": "test"}`},
			{http.MethodPost, "/v1/rollouts/" + id + "/resume", `{"halts": ["` + name + `"]}`},
			{http.MethodPost, "/v1/rollouts/" + id + "/abort", ""},
			{http.MethodPost, "/v1/rollouts/" + id + "/revert", ""},
			{http.MethodPut, "/v1/policy", fmt.Sprintf(`{"scenarios": [{"name": "steady-state"}], "max_stage_hosts": %d}`, 100+index)},
		}
	}
	sendRequests := func(index, expectedStatus int) {
		for _, request := range requests[index] {
			if status, body := u.sendWithKey("key", request[0], request[1], request[2]); status != expectedStatus {
				t.Errorf("%q = %d %s; expected %d", request, status, body, expectedStatus)
			}
		}
	}
	sendRequests(0, http.StatusOK)
	u.upgradeAll()
	for index := range requests {
		requests[index] = slices.Delete(requests[index], 1, 2) // The gate refuses any approval of a rehearsal of an older model version.
	}
	sendRequests(1, http.StatusOK)
	for _, id := range rolloutIDs {
		u.waitForStatus(id, api.RolloutReverted)
	}
	testsupport.AssertEqual(t, "revocations since the upgrade", strings.Count(u.runCommand("history"), "token_revoked"), 1)
	testsupport.AssertEqual(t, "the second policy is in force", strings.Contains(u.getDocument("/v1/policy"), `"max_stage_hosts":101`), true)
	sendRequests(0, http.StatusConflict)
}

func TestStatusMarksAnOldWorkerAfterAnUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	u.upgradeAll()
	worker := u.ListProcesses(pki.RoleWorker)[0]
	worker.Stop()
	worker.Argv[0] = *releasedExecutable
	testsupport.RequireNoError(t, worker.Start())
	u.waitUntil("the old worker is connected", func() bool {
		workers := u.getStatus().Workers
		return len(workers) == 2 && workers[0].ModelVersion != workers[1].ModelVersion
	})
	testsupport.AssertEqual(t, "marked workers", strings.Count(u.runCommand("status"), "gets no task"), 1)
}
