package server

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestRateLimitsRefuseNoHaltAndNoStatusRequestOfAValidToken(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.servers[0].stop()
	s := testsupport.RequireValue(openServer(c.servers[0].config, t.Context().Done()))
	defer s.ledger.Close()
	testsupport.WaitUntil(t, "the ledger answers", func() bool {
		return s.ledger.ReadWithTimeout(t.Context(), func(*ledger.View) error { return nil }) == nil
	})
	// Each limit admits one request.
	s.invalidTokenLimits.limiters.Store("", rate.NewLimiter(rate.Every(testTimeout*100), 1))
	s.rateLimits.limiters.Store("operator", rate.NewLimiter(rate.Every(testTimeout*100), 1))
	authorize := func(token string, required routeAccess) error {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		_, err := s.authorizeToken(request, required)
		return err
	}
	c.requireCode(authorize("unknown", viewerAccess), api.CodeUnauthenticated)
	c.requireCode(authorize("other", monitorAccess), api.CodeOverloaded)
	// A halt's token gets a linearizable read, because the local replica may lack a valid one.
	c.requireCode(authorize("other", haltAccess), api.CodeUnauthenticated)
	c.requireCode(authorize(c.clientConfig.Token, viewerAccess), "")
	c.requireCode(authorize(c.clientConfig.Token, viewerAccess), api.CodeOverloaded)
	for range 2 * requestBurst {
		c.requireCode(authorize(c.clientConfig.Token, monitorAccess), "")
		c.requireCode(authorize(c.clientConfig.Token, haltAccess), "")
	}
}

func TestServerThatMissedARevocationRefusesTheTokensHalt(t *testing.T) {
	c := startCluster(t, 3, Config{})
	token := testsupport.RequireValue(c.operator.CreateToken(t.Context(), "ci", api.RoleProposer))
	testsupport.RequireValue(c.newClient(c.servers[0].config.Address).WithToken(token.Token).GetPolicy(t.Context()))
	c.servers[0].stop()
	testsupport.RequireValue(c.operator.RevokeTokens(t.Context(), token.Name))
	c.servers[1].stop()
	c.servers[2].stop()
	c.runServer(c.servers[0], testsupport.RequireValue(net.Listen("tcp", c.servers[0].config.Address)))
	response := c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/halts", token: token.Token, body: `{"id": "a", "all": true}`})
	knownbug.Expect(t, "cut-off-server-accepts-revoked-token", strings.Contains(response.body, "has broadcast the halt"), "the server broadcasts the halt")
}

func TestVerdictOfAWorkerThatSimulatesNothingIsRefused(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: time.Now().Truncate(time.Minute)})))
	// A second execution by another session of the same name repeats the invention, so it raises no alarm.
	request := newRequest(3000)
	var id string
	for _, request.NoReuse = range []bool{false, true} {
		worker := c.startWorker(reportVerdicts("invented", ""))
		id = testsupport.RequireValue(c.operator.WaitForRehearsal(t.Context(), c.submitRehearsal(request), nil)).ID
		worker.stop()
	}
	c.startWorker(reportVerdicts("invented", "")) // The start may still lack the verdict of the rollback scenario.
	_, err := c.operator.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: id, DryRun: true})
	if !api.HasCode(err, api.CodeGateRefused) {
		testsupport.RequireNoError(t, err)
	}
	knownbug.Expect(t, "workers-are-trusted", err == nil, "the invented verdicts open the gate")
}
