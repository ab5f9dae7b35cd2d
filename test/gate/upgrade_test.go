package gate

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The archive holds what a cluster of commit bc927a7 had on disk when it was killed: the directory of its server,
// those of its six hosts, its operator's token, and its answers to GET /v1/rollouts/ID?hosts=true.
//
//	complete  all  multiply threads by 1.5
//	reverted  api  first_load: 1
//	aborted   web  second_load: 2, on one host
//	halted    web  mode: halted, on one host
//	running   api  mode: running, on one host
const releasedArchive = "testdata/bc927a7.zip"

func (c *testCluster) openReleasedData(archivePath string) (rollouts map[string]api.Rollout) {
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(c, os.RemoveAll(server.DataDirectory))
	archive := testsupport.RequireValue(zip.OpenReader(archivePath))
	defer archive.Close()
	testsupport.RequireNoError(c, os.CopyFS(string(c.Directory), archive))
	var recorded struct {
		Token    string
		Rollouts map[string]api.Rollout
	}
	testsupport.RequireNoError(c, json.Unmarshal(testsupport.RequireValue(fs.ReadFile(archive, "recorded.json")), &recorded))
	config := testsupport.RequireValue(client.LoadConfig(c.ClientConfigPath))
	config.Token = recorded.Token
	testsupport.RequireNoError(c, config.Save(c.ClientConfigPath))
	c.Client.Close()
	c.Client = testsupport.RequireValue(client.New(config))
	c.Client.FailoverTimeout = testTimeout
	testsupport.RequireNoError(c, server.Start())
	return recorded.Rollouts
}

func TestClusterOfTheLastReleaseUpgradesWithNothingLost(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	rollouts := c.openReleasedData(releasedArchive)
	c.waitUntil("the ledger is migrated", func() bool { return len(c.getRollout(rollouts["complete"].ID).Edits) > 0 })
	for name, expected := range rollouts {
		actual := c.getRollout(expected.ID)
		testsupport.AssertEqual(t, name, []any{actual.Status, actual.ChangeName, actual.UpdatedHostCount, actual.Halts, actual.Stages},
			[]any{expected.Status, name, expected.UpdatedHostCount, expected.Halts, expected.Stages})
		c.runCommand("rehearsal", "show", expected.Rehearsal)
	}
	if output := c.runCommand("rollout", "show", rollouts["complete"].ID); !strings.Contains(output, "threads of api from (unknown) to 24") {
		t.Errorf("rollout show printed %q; expected an unknown old value", output)
	}
	for _, listed := range testsupport.RequireValue(c.Client.ListRehearsals(t.Context(), "", 0)).Rehearsals {
		input := testsupport.RequireValue(c.Client.GetRehearsalInput(t.Context(), listed.ID))
		testsupport.AssertEqual(t, "digest of an old change", input.Change.Digest(), listed.Change)
	}
	c.assertCommitted("threads", api.ConfigValue{Value: "24", Origin: spec.OriginPushed})
	c.applyPolicy(", max_snapshot_age: 1000000h")
	for _, service := range services {
		for _, host := range listHosts(service) {
			c.startAgent(host, service)
		}
	}
	c.waitForAgents()
	c.waitForStatus(rollouts["running"].ID, api.RolloutComplete)
	c.waitForValue("mode", `"running"`, listHosts("api")...)
	for _, host := range listHosts("web") {
		testsupport.AssertEqual(t, "reloads of "+host, len(c.readReloads(host)), 0)
	}
	c.runCommand("rollout", "resume", rollouts["halted"].ID)
	c.waitForStatus(rollouts["halted"].ID, api.RolloutComplete)
	c.waitForValue("second_load", "2", rollouts["aborted"].Stages[0].Hosts...)
	c.revertRollout(rollouts["aborted"].ID)
	c.revertRollout(rollouts["complete"].ID)
	c.waitForValue("second_load", "", listHosts("web")...)
	c.waitForValue("threads", "16", append(listHosts("api"), listHosts("web")...)...)
	testsupport.AssertEqual(t, "differences", c.getStatus().HostDifferences, api.HostDifferences{})

	oldID := rollouts["complete"].Snapshot
	path := c.writeFile("change.yaml", "{services: [api], set: {mode: new}}")
	if result := clustertest.RunJSON[api.Rehearsal](t, c.Cluster, 0, "rehearse", path, "--snapshot", oldID); result.Snapshot == oldID {
		t.Errorf("snapshot %s kept its ID under a new model version", oldID)
	}
}

// bc927a7 did not know drain_time, so its digest covers the spelling "60s" and not the canonical one.
func TestMigratedRolloutIsRehearsedUnderItsStoredDigest(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.openReleasedData("testdata/drain-time-bc927a7.zip")
	id := testsupport.RequireValue(c.Client.ListRollouts(t.Context())).Rollouts[0].ID
	c.waitUntil("the ledger is migrated", func() bool { return len(c.getRollout(id).Edits) > 0 })
	service := c.getRollout(id).Edits[0].Service
	recording := snapshottest.New(t, snapshottest.Fleet{End: c.recordingEnd, Services: []snapshottest.Service{{Name: service, HostCount: hostsPerService, CPU: 0.4}}})
	testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), recording))
	c.applyPolicy("")
	for _, host := range listHosts(service) {
		c.startAgent(host, service)
	}
	c.waitForStatus(id, api.RolloutComplete)
	testsupport.AssertEqual(t, "updated hosts", c.getRollout(id).UpdatedHostCount, hostsPerService)
}
