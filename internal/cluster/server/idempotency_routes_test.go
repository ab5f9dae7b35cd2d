package server

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// keylessRoutes states, independently of the route table, the routes for which docs/reference/api.md promises no conflict.
var keylessRoutes = []string{
	"POST /v1/halts", "POST /v1/chunks/missing", "PUT /v1/chunks/{digest}", "POST /v1/snapshots/announce", "POST /v1/snapshots/warm", "POST /v1/scans",
	"POST /v1/rehearsals/{id}/suggestions", "POST /v1/rehearsals/{id}/cancel",
	"POST /v1/sign-in", "POST /v1/sign-in/authorizations", "POST /v1/sign-in-codes", "POST /v1/sign-out",
}

func TestEveryMutatingRouteBindsItsKeyAndActsOnce(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	deleted := c.uploadRecording(1)
	latest := testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: time.Now().Truncate(time.Minute)}))).ID
	c.startWorker(reportPass)
	rehearsals := []string{c.submitRehearsal(newRequest(1)), c.submitRehearsal(newRequest(2))}
	for _, id := range rehearsals {
		c.waitForStatus(id, api.StatusPass)
	}
	rollout := testsupport.RequireValue(c.operator.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: rehearsals[0]})).ID
	testsupport.RequireValue(c.operator.CreateToken(t.Context(), "revoked", api.RoleViewer))
	// Each request has the same key. otherBody differs from body.
	requests := []struct{ pattern, id, body, otherBody string }{
		{"POST /v1/rehearsals", "", `{"change": {"services": ["checkout"], "set": {"max_retries": 1}}}`, `{"change": {"services": ["checkout"], "set": {"max_retries": 2}}}`},
		{"POST /v1/rehearsals/cancel", "", `{"submitter": "nobody"}`, ""},
		{"POST /v1/rehearsals/{id}/approve", rehearsals[1], `{"reason": "test"}`, ""},
		{"POST /v1/rollouts", "", `{"rehearsal": "` + rehearsals[1] + `", "queue": true}`, `{"rehearsal": "` + rehearsals[1] + `", "queue": true, "incident": "outage"}`},
		{"POST /v1/rollouts/resume", "", `{"halts": []}`, ""},
		{"POST /v1/rollouts/{id}/resume", rollout, `{"halts": []}`, ""},
		{"POST /v1/config/adopt", "", `{"service": "checkout"}`, ""},
		{"POST /v1/rollouts/{id}/revert", rollout, `{"halts": []}`, ""},
		{"POST /v1/rollouts/{id}/abort", "", `{"halts": []}`, ""},
		{"POST /v1/config/release", "", `{"service": "checkout", "key": "unmanaged"}`, ""},
		{"POST /v1/kubernetes/admissions", "", `{"rehearsal": "unknown"}`, ""},
		{"POST /v1/kubernetes/rollouts/{id}/abort", "unknown", `{}`, ""},
		{"POST /v1/kubernetes/steps", "", `{}`, ""},
		{"POST /v1/snapshots", "", `{"id": "` + latest + `"}`, ""},
		{"DELETE /v1/snapshots/{id}", deleted, `{}`, ""},
		{"POST /v1/snapshots/prune", "", `{"older_than_seconds": 86400}`, ""},
		{"PUT /v1/policy", "", `{"max_stage_hosts": 7}`, ""},
		{"POST /v1/tokens", "", `{"name": "ci", "role": "viewer"}`, ""},
		{"DELETE /v1/tokens/{id}", "revoked", `{}`, ""},
		{"POST /v1/enrollment-tokens", "", `{"service": "checkout"}`, ""},
		{"POST /v1/revocations", "", `{"host": "checkout-0"}`, ""},
		{"POST /v1/leadership", "", `{"to": "` + c.servers[0].config.Address + `"}`, ""},
	}
	untested := slices.DeleteFunc(c.listRoutePatterns(), func(pattern string) bool {
		return strings.HasPrefix(pattern, "GET ") || strings.HasPrefix(pattern, "/") || slices.Contains(keylessRoutes, pattern)
	})
	var retries []rawRequest
	var firstResponses []rawResponse
	for _, tested := range requests {
		untested = slices.DeleteFunc(untested, func(pattern string) bool { return pattern == tested.pattern })
		if tested.pattern == "POST /v1/rollouts/{id}/abort" {
			tested.id = firstResponses[3].ID
		}
		method, path, _ := strings.Cut(strings.Replace(tested.pattern, "{id}", tested.id, 1), " ")
		request := rawRequest{method: method, path: path, token: c.clientConfig.Token, requestID: "build-4711", body: tested.body}
		retries, firstResponses = append(retries, request), append(firstResponses, c.sendRequest(request))
		request.body = cmp.Or(tested.otherBody, `{"other": true}`)
		testsupport.AssertEqual(t, tested.pattern+" with another body", c.sendRequest(request).statusCode, http.StatusConflict)
	}
	testsupport.AssertEqual(t, "routes without a request in this test", untested, []string{})

	// The gate may add events of its own meanwhile.
	countEvents := func() int {
		history := testsupport.RequireValue(client.Call[api.History](t.Context(), c.operator, http.MethodGet, "/v1/history", nil))
		return len(slices.DeleteFunc(history.Events, func(event api.HistoryEvent) bool { return event.Actor != "operator" }))
	}
	c.applyPolicyFields("")
	eventCount := countEvents()
	for index, request := range retries {
		first, retried := firstResponses[index], c.sendRequest(request)
		description := fmt.Sprint("the retry of ", request.method, " ", request.path)
		testsupport.AssertEqual(t, description, []any{retried.statusCode, retried.ID}, []any{first.statusCode, first.ID})
		if isDescribedAgain := strings.HasSuffix(request.path, "tokens") || request.path == "/v1/rehearsals"; !isDescribedAgain && first.statusCode == http.StatusOK {
			testsupport.AssertEqual(t, description, retried.body, first.body)
		}
	}
	testsupport.AssertEqual(t, "count of events", countEvents(), eventCount)
}
