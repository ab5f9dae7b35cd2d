package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestExplanationIsEqualWithAndWithoutWorkers(t *testing.T) {
	const directory = "../../examples/incidents/slow-start"
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", directory)
	id := clustertest.RunJSON[api.Rehearsal](t, cluster, 1, "rehearse", directory+"/change.yaml", "--scenarios", directory+"/scenario.yaml").ID
	onWorkers := clustertest.RunJSON[any](t, cluster, 0, "explain", id)

	cluster.ListProcesses(pki.RoleWorker)[0].Stop()
	testsupport.WaitUntil(t, "no worker is connected", func() bool {
		return len(testsupport.RequireValue(cluster.Client.GetStatus(t.Context())).Workers) == 0
	})
	testsupport.AssertEqual(t, "explanation without workers", clustertest.RunJSON[any](t, cluster, 0, "explain", id), onWorkers)
}

func TestLocalReplayOfAnOpaqueKeyHasTheVerdictsDigest(t *testing.T) {
	const directory = "../../examples/incidents/slow-start"
	path := filepath.Join(t.TempDir(), "change.yaml")
	testsupport.RequireNoError(t, os.WriteFile(path, []byte("{services: [orders], set: {image: v2}}"), 0o600))
	clustertest.RunJSON[any](t, nil, 0, "replay", path, "--local", directory, "--scenario", "steady-state")
}
