package gate

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

// postWithKey repeats a request with an idempotency key until it succeeds, and returns the response body.
func (c *testCluster) postWithKey(key, path, body string) (responseBody string) {
	c.waitUntil("POST "+path+" succeeds", func() bool {
		var status int
		status, responseBody = c.sendWithKey(key, http.MethodPost, path, body)
		return status == http.StatusOK
	})
	return responseBody
}

// sendWithKey repeats a request with an idempotency key while the server is unavailable.
func (c *testCluster) sendWithKey(key, method, path, body string) (status int, responseBody string) {
	config := testsupport.RequireValue(client.LoadConfig(c.ClientConfigPath))
	transport := client.NewTransport(testsupport.RequireValue(pki.NewTokenClientTLS([]byte(config.CACertificate))))
	defer transport.CloseIdleConnections()
	c.waitUntil("the server answers "+path, func() bool {
		request := testsupport.RequireValue(http.NewRequestWithContext(c.Context(), method, "https://"+config.Servers[0]+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+config.Token)
		request.Header.Set(api.RequestIDHeader, key)
		response, err := transport.RoundTrip(request)
		testsupport.RequireNoError(c.T, err)
		defer response.Body.Close()
		responseBody = string(testsupport.RequireValue(io.ReadAll(response.Body)))
		status = response.StatusCode
		return status != http.StatusServiceUnavailable
	})
	return status, responseBody
}

func TestRetriedAdoptionAdoptsNoLaterDrift(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const path, body = "/v1/config/adopt", `{"service": "api"}`
	host, empty := listHosts("api")[0], c.postWithKey("empty", path, body)
	c.writeHostConfig(host, `{"threads": 20}`)
	c.waitForDriftCount(1)
	first := c.postWithKey("first", path, body)
	c.waitForDriftCount(0)
	c.writeHostConfig(host, `{"threads": 7}`)
	c.waitForDriftCount(1)
	testsupport.AssertEqual(t, "retry of the empty adoption", c.postWithKey("empty", path, body), empty)
	testsupport.AssertEqual(t, "retry of the first adoption", c.postWithKey("first", path, body), first)
	testsupport.AssertEqual(t, "hosts with drift", c.getStatus().DriftCount, 1)
}

func TestRetriedRevertDoesNotUndoAnAbort(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.completeChange("set: {mode: first}")
	c.completeChange("set: {banner: later}") // The revert must now be rehearsed.
	c.runCommand("halt", "--all")            // The revert names no halt, so it cannot finish before the abort.
	c.postWithKey("revert", "/v1/rollouts/"+id+"/revert", "")
	c.runCommand("rollout", "abort", id)
	c.postWithKey("revert", "/v1/rollouts/"+id+"/revert", "")
	testsupport.AssertEqual(t, "status", c.getRollout(id).Status, api.RolloutAborted)
}

func TestRetryOfARefusalIsDecidedAgain(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	assertStatus := func(method, path, body string, expected int) {
		t.Helper()
		status, response := c.sendWithKey("build-4711", method, path, body)
		testsupport.AssertEqual(t, "status of "+response, status, expected)
	}
	// Without a relay, the start waits for the hosts' reports until the halt refuses it.
	body, relay := `{"rehearsal": "`+member{c, nil}.rehearseFile("services: [api], set: {banner: new}, "+fastPlan)+`"}`, c.ListProcesses(pki.RoleRelay)[0]
	relay.Signal(syscall.SIGSTOP)
	var start sync.WaitGroup
	start.Go(func() { assertStatus(http.MethodPost, "/v1/rollouts", body, http.StatusPreconditionFailed) })
	c.waitUntil("the start is queued", func() bool { return strings.Contains(c.runCommand("rollout", "list", "--json"), `"id"`) })
	c.sendWithKey("halt", http.MethodPost, "/v1/halts", `{"id": "first", "all": true}`)
	start.Wait()
	relay.Signal(syscall.SIGCONT)
	c.runCommand("rollout", "resume", "--all")
	assertStatus(http.MethodPost, "/v1/rollouts", body, http.StatusOK)

	assertStatus(http.MethodDelete, "/v1/tokens/operator", "", http.StatusConflict)
	c.newMember("successor", "--role", "operator")
	assertStatus(http.MethodDelete, "/v1/tokens/operator", "", http.StatusOK)
}
