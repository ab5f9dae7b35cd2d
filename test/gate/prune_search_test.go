package gate

import (
	"net/http"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestPruneKeepsTheSnapshotOfARunningScan(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.ListProcesses(pki.RoleWorker)[0].Kill()
	testsupport.RequireValue(client.Call[api.Scan](t.Context(), c.Client, http.MethodPost, "/v1/scans", api.ScanRequest{}))
	unused := c.storeRecording(fleetConfig)
	c.storeRecording(fleetConfig)
	var pruned []string
	for _, stored := range clustertest.RunJSON[api.SnapshotList](t, c.Cluster, 0, "snapshot", "prune", "--older-than", "1m").Snapshots {
		pruned = append(pruned, stored.ID)
	}
	testsupport.AssertEqual(t, "pruned", pruned, []string{unused})
}
