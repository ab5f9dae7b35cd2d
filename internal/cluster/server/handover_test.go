package server

import (
	"net/http"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestARehearsalEndsUnderTheLeaderOfAHandover(t *testing.T) {
	c := startRehearsalCluster(t, 3, Config{})
	transfer := func(request api.LeadershipTransfer) (api.LeadershipTransfer, error) {
		return client.Call[api.LeadershipTransfer](t.Context(), c.operator, http.MethodPost, "/v1/leadership", request)
	}
	id, first := c.submitRehearsal(newRequest(10)), c.findLeader()
	result := testsupport.RequireValue(transfer(api.LeadershipTransfer{From: first.config.Address}))
	successorIndex := slices.Index(c.clientConfig.Servers, result.To)
	if successorIndex < 0 || c.servers[successorIndex] == first {
		t.Fatalf("the result is %+v; expected another leader than %s", result, first.config.Address)
	}
	testsupport.AssertEqual(t, "leader after a repetition", testsupport.RequireValue(transfer(api.LeadershipTransfer{From: first.config.Address})).To, result.To)
	first.stop()
	_, err := transfer(api.LeadershipTransfer{To: first.config.Address})
	c.requireCode(err, api.CodeConflict)
	c.startWorker(reportPass)
	c.waitForStatus(id, api.StatusPass)
}
