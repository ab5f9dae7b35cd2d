package gate

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestControllerStaysInForceAfterAnUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	const controllers = "controllers: {autoscaler: {executable: ./scaler, args: [controller, serve, autoscaler]}}"
	executable := testsupport.RequireValue(os.ReadFile(*releasedExecutable))
	testsupport.RequireNoError(t, os.WriteFile(u.Directory.Join("fleet/scaler"), executable, 0o700))
	testsupport.RequireNoError(t, u.runReleased("rehearse", u.writeFile("fleet/upgrade.yaml", "services: all\n"+controllers)))
	rehearsalID := testsupport.RequireValue(u.Client.ListRehearsals(t.Context(), "", 1)).Rehearsals[0].ID
	u.revertRollout(u.waitForStatus(u.startRollout(rehearsalID), api.RolloutComplete).ID)
	u.writeFile("fleet/fleet.yaml", controllers)
	testsupport.RequireNoError(t, u.runReleased("snapshot", "create", u.Directory.Join("fleet")))
	hasExecutable := func() bool { return strings.Contains(u.runCommand("config", "export"), "./scaler") }
	testsupport.AssertEqual(t, "the executable is in force under a6dcb8e", hasExecutable(), true)

	servers := u.ListProcesses(pki.RoleServer)
	for _, process := range slices.Backward(u.Processes) {
		process.Stop()
	}
	for _, server := range servers {
		server.Argv[0] = clustertest.BuildExecutable(t)
		testsupport.RequireNoError(t, server.Start())
	}
	testsupport.AssertEqual(t, "the executable is in force after the upgrade", hasExecutable(), true)
}

// A server of the earlier release that leads again cannot rehearse on such a recording, and halts every rollout.
func TestNoRecordingGetsTheNewModelVersionDuringARollingUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	server := u.ListProcesses(pki.RoleServer)[0]
	u.upgradeServer(server)
	recordings := testsupport.RequireValue(client.CallServer[api.SnapshotList](t.Context(), u.Client, server.Address, http.MethodGet, "/v1/snapshots", nil))
	testsupport.RequireValue(client.CallServer[api.Config](t.Context(), u.Client, server.Address, http.MethodGet, "/v1/config", nil))
	_, err := client.CallServer[api.Snapshot](t.Context(), u.Client, server.Address, http.MethodPost, "/v1/snapshots", api.SnapshotRequest{ID: recordings.Snapshots[0].ID})
	testsupport.AssertEqual(t, "an upload is refused for the upgrade", api.HasCode(err, api.CodeConflict), true)
	testsupport.AssertEqual(t, "recordings", testsupport.RequireValue(client.CallServer[api.SnapshotList](t.Context(), u.Client, server.Address, http.MethodGet, "/v1/snapshots", nil)), recordings)
}

// One worker precedes the servers, so that each release has one.
func TestRevertIsRehearsedAndImportsContinueDuringARollingUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	worker := u.ListProcesses(pki.RoleWorker)[0]
	worker.Stop()
	worker.Argv[0] = clustertest.BuildExecutable(t)
	testsupport.RequireNoError(t, worker.Start())
	first := u.completeOnWeb("set: {mode: first}", false)
	u.completeOnWeb("set: {threads: 9}", false)
	for _, server := range u.ListProcesses(pki.RoleServer) {
		u.upgradeServer(server)
	}
	u.writeFile("fleet/fleet.yaml", "{defaults: {threads: 16}, keys: {threads: {inert: true}, mode: {inert: true}, other: {inert: true}}}")
	u.waitUntil("the earlier release stores a recording", func() bool { return u.runReleased("snapshot", "create", u.Directory.Join("fleet")) == nil })
	u.waitUntil("a command can be decided", func() bool { return clustertest.RunCommand(u, u.Cluster, "config", "adopt", "catalog").ExitCode == 0 })
	u.revertRollout(first)
	u.waitForValue("mode", "", u.hosts["web"]...)
	u.completeOnWeb("set: {other: 1}", false)
}

func TestServerNamesTheRemedyAfterAnUpgradeOfOnlyThatServer(t *testing.T) {
	u := startVersion2Cluster(t)
	server := u.ListProcesses(pki.RoleServer)[0]
	u.upgradeServer(server)
	_, err := client.CallServer[api.Token](t.Context(), u.Client, server.Address, http.MethodPost, "/v1/tokens", api.TokenRequest{Name: "new", Role: api.RoleViewer})
	if !api.HasCode(err, api.CodeConflict) || !strings.Contains(err.Error(), "stop all processes") {
		t.Errorf("error = %v; expected a conflict that names the remedy", err)
	}
}

// a6dcb8e stored no key of an adoption, so the first request with that key after the upgrade is a new one.
func TestKeyOfAnAdoptionCountsOnlyAfterAnUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	u.waitForStatus(u.pushToWeb("set: {threads: 9}", "rollout: [{budget: 50%, bake: 0s}]"), api.RolloutComplete)
	adoptEdit := func(content string) {
		u.writeHostConfig(u.hosts["web"][0], content)
		u.waitForDriftCount(1)
		if status, body := u.sendWithKey("key", http.MethodPost, "/v1/config/adopt", `{"service": "web"}`); status != http.StatusOK && status != http.StatusConflict {
			t.Fatalf("adoption = %d %s", status, body)
		}
	}
	adoptEdit(`{"threads": 7}`)
	u.waitForDriftCount(0)
	u.upgradeAll()
	adoptEdit(`{"threads": 8}`)
	u.waitForDriftCount(0)
	adoptEdit(`{"threads": 6}`)
	testsupport.AssertEqual(t, "adoptions", strings.Count(u.runCommand("history"), "adopted"), 2)
}

func TestRolloutOfAKeyThatIsNowBuiltInContinuesAfterAnUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	id := u.pushToWeb("set: {mode: first, live_before_ready: strict}", "rollout: [{budget: 1, bake: 5s}, {budget: 100%, bake: 0s}]")
	u.runCommand("halt", id)
	u.upgradeAll()
	u.runCommand("rollout", "resume", id)
	u.waitForStatus(id, api.RolloutComplete)
	u.waitForValue("live_before_ready", `"strict"`, u.hosts["web"]...)
}
