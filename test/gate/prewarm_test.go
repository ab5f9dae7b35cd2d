package gate

import (
	"net/http"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestNewCommittedConfigIsPinnedBeforeTheNextSubmission(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	endedAt := c.getRollout(c.completeChange("set: {threads: 20}")).EndedAt
	c.waitUntil("a snapshot follows the completion", func() bool {
		list := testsupport.RequireValue(client.Call[api.SnapshotList](t.Context(), c.Client, http.MethodGet, "/v1/snapshots?derived=true", nil))
		return slices.ContainsFunc(list.Snapshots, func(stored api.Snapshot) bool { return !stored.CreatedAt.Before(endedAt) })
	})
}
