package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/searches"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

type rawRequest struct {
	method, path, token, requestID, body string
	identity                             *pki.Identity
}

type rawResponse struct {
	api.ErrorDocument
	ID         string `json:"id"`
	statusCode int
	body       string
	tlsState   *tls.ConnectionState
}

// sendRequest sends one request to the first server, on a new connection.
func (c *testCluster) sendRequest(r rawRequest) rawResponse {
	tlsConfig := testsupport.RequireValue(pki.NewTokenClientTLS(c.authority.EncodeCertificate()))
	if r.identity != nil {
		tlsConfig = r.identity.ClientTLS(pki.RoleServer)
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig, TLSHandshakeTimeout: testTimeout, ForceAttemptHTTP2: true, DisableCompression: true}
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	request := testsupport.RequireValue(http.NewRequestWithContext(ctx, r.method, "https://"+c.servers[0].config.Address+r.path, strings.NewReader(r.body)))
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set(api.RequestIDHeader, r.requestID)
	response, err := transport.RoundTrip(request)
	c.requireCode(err, "")
	defer response.Body.Close()
	result := rawResponse{statusCode: response.StatusCode, body: string(testsupport.RequireValue(io.ReadAll(response.Body))), tlsState: response.TLS}
	_ = json.Unmarshal([]byte(result.body), &result)
	return result
}

const (
	everyone  = "anonymous revoked importer admitter server worker relay agent " + viewers
	viewers   = "viewer " + proposers
	proposers = "proposer stranger owner operator"
)

// expectedCallers states, independently of the route table, who may use each route. The first expression that matches a route's
// pattern applies. The proposer has no team, the owner's has the service of the route's rehearsal or rollout, and the stranger's has another.
var expectedCallers = []struct{ expression, callers, callersWithTeams string }{
	{`^GET /(healthz|readyz)$`, everyone, everyone},
	{`^GET /(\{\$\}|assets/)|^\w+ /v1/sign-(in|in/authorizations|out)$`, everyone, everyone},
	{`^POST /v1/sign-in-codes$`, viewers, viewers},
	{`^GET /v1/identity$`, "importer " + viewers, "importer " + viewers},
	{`^GET /v1/backup$|^\w+ /v1/tokens|^GET /debug/`, "operator", "operator"},
	{`^GET /v1/rollouts/\{id\}$`, "admitter " + viewers, "admitter " + viewers},
	{`^POST /v1/kubernetes/`, "admitter " + proposers, "admitter " + proposers},
	{`^GET /(v1/|metrics$)|^/v1/$`, viewers, viewers},
	{`^POST /v1/(config/\w+|rollouts/resume|leadership|revocations)$`, "operator", "operator"},
	{`^POST /v1/(rehearsals/\{id\}/approve|rollouts/\{id\}/(resume|abort|revert)|enrollment-tokens)$`, "operator", "owner operator"},
	{`^POST /v1/rollouts$`, proposers, "owner operator"},
	{`^POST /v1/rehearsals/(\{id\}/)?cancel$`, "operator", "operator"}, // The submitter may too.
	{`^POST /v1/(rehearsals|rehearsals/\{id\}/suggestions|halts|scans)$`, proposers, proposers},
	{`^(POST|PUT) /v1/(chunks|snapshots)`, "importer operator", "importer operator"},
	{`^(PUT /v1/policy|DELETE /v1/snapshots/)`, "operator", "operator"},
	{`^GET /relay/v1/(watch|leader-watch|permits|trust|enrollment|revocations)$`, "relay", "relay"},
	{`^GET /relay/v1/forwarded-watch$|^(GET )?/peer/`, "server", "server"},
	{`^GET /worker/`, "worker", "worker"},
}

func listExpectedCallers(pattern string, hasTeams bool) []string {
	for _, rule := range expectedCallers {
		if isMatch := regexp.MustCompile(rule.expression).MatchString(pattern); isMatch && hasTeams {
			return strings.Fields(rule.callersWithTeams)
		} else if isMatch {
			return strings.Fields(rule.callers)
		}
	}
	return nil
}

// listRoutePatterns returns the patterns of the route table.
func (c *testCluster) listRoutePatterns() (patterns []string) {
	config := c.servers[0].config
	config.DataDirectory = c.TempDir()
	unserved := testsupport.RequireValue(openServer(config, nil))
	defer func() { c.requireCode(unserved.close(), "") }()
	for _, entry := range unserved.listRoutes() {
		patterns = append(patterns, entry.pattern)
	}
	return patterns
}

func (c *testCluster) applyPolicyFields(fields string) {
	testsupport.RequireValue(c.operator.ApplyPolicy(c.Context(), testsupport.RequireValue(spec.ParsePolicy("", []byte(testPolicy+fields)))))
}

func (c *testCluster) createToken(request api.TokenRequest) string {
	return testsupport.RequireValue(client.Call[api.Token](c.Context(), c.operator, http.MethodPost, "/v1/tokens", request)).Token
}

const testTeams = "max_snapshot_age: 87600h\nteams: {shop: {services: [check*], groups: [shop-engineers]}, data: {services: [db]}}\n"

func TestEveryRouteEnforcesItsRoleAndItsTeam(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(reportPass)
	c.applyPolicyFields(testTeams)
	callers := map[string]rawRequest{"anonymous": {}}
	for _, request := range []api.TokenRequest{
		{Name: "viewer", Role: "viewer", Teams: []string{"shop"}}, {Name: "proposer", Role: "proposer"}, {Name: "importer", Role: "importer"},
		{Name: "owner", Role: "proposer", Teams: []string{"shop"}}, {Name: "stranger", Role: "proposer", Teams: []string{"data"}},
		{Name: "operator", Role: "operator"}, {Name: "revoked", Role: "operator"}, {Name: "admitter", Role: "admitter"},
	} {
		callers[request.Name] = rawRequest{token: c.createToken(request)}
	}
	testsupport.RequireValue(c.operator.RevokeTokens(t.Context(), "revoked"))
	for _, role := range []pki.Role{pki.RoleServer, pki.RoleWorker, pki.RoleRelay, pki.RoleAgent} {
		callers[string(role)] = rawRequest{identity: c.issueIdentity(t.TempDir(), pki.Request{Role: role, Name: "peer", Hosts: []string{"host"}})}
	}
	rehearsalID := testsupport.RequireValue(c.newClientWithRole("author", api.RoleProposer).SubmitRehearsal(t.Context(), newRequest(10))).ID
	c.waitForStatus(rehearsalID, api.StatusPass)
	testsupport.RequireValue(c.operator.ApproveRehearsal(t.Context(), rehearsalID, "test"))
	rolloutID := testsupport.RequireValue(client.Call[api.Rollout](t.Context(), c.operator, http.MethodPost, "/v1/rollouts", api.RolloutRequest{Rehearsal: rehearsalID})).ID
	bodies := map[string]string{
		"POST /v1/rollouts": `{"dry_run": true, "rehearsal": "` + rehearsalID + `"}`, "POST /v1/rehearsals/cancel": `{"submitter": "author"}`,
		"POST /v1/enrollment-tokens": `{"service": "checkout"}`,
	}
	identifiers := strings.NewReplacer("rehearsals/{id}", "rehearsals/"+rehearsalID, "rollouts/{id}", "rollouts/"+rolloutID)
	wildcard := regexp.MustCompile(`\{\w+(\.\.\.)?\}`)
	for _, hasTeams := range []bool{true, false} {
		for _, pattern := range c.listRoutePatterns() {
			method, path, _ := strings.Cut(strings.TrimSuffix(wildcard.ReplaceAllString(identifiers.Replace(pattern), "x"), "{$}"), "/")
			for name, request := range callers {
				request.method, request.path, request.body = cmp.Or(strings.TrimSpace(method), http.MethodPost), "/"+path+"?seconds=1", bodies[pattern]
				statusCode := c.sendRequest(request).statusCode
				isAdmitted := statusCode != http.StatusUnauthorized && statusCode != http.StatusForbidden
				if expected := listExpectedCallers(pattern, hasTeams); isAdmitted != slices.Contains(expected, name) {
					t.Errorf("%s as %s, with teams %t: status %d; the expected callers are %v", pattern, name, hasTeams, statusCode, expected)
				}
			}
		}
		c.applyPolicyFields("")
	}
}

func TestTokensOfATeamShareTheLimitOfSearches(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{}) // Without a worker, no scan ends.
	c.applyPolicyFields(testTeams)
	startScan := func(index int, team string) int {
		// Each policy makes the scan differ from the earlier ones.
		c.applyPolicyFields(testTeams + fmt.Sprintf("max_stage_hosts: %d\n", 100+index))
		token := c.createToken(api.TokenRequest{Name: fmt.Sprint("bot-", index), Role: api.RoleProposer, Teams: []string{team}})
		return c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/scans", token: token, body: "{}"}).statusCode
	}
	for index := range searches.MaxSearchesPerCaller {
		testsupport.AssertEqual(t, "status within the limit", startScan(index, "shop"), http.StatusOK)
	}
	testsupport.AssertEqual(t, "status beyond the limit", startScan(searches.MaxSearchesPerCaller, "shop"), http.StatusTooManyRequests)
	testsupport.AssertEqual(t, "status of another team", startScan(searches.MaxSearchesPerCaller+1, "data"), http.StatusOK)
}

func TestOnlyAnOperatorReadsTheCredentialsOfSignals(t *testing.T) {
	c := startCluster(t, 1, Config{})
	policy := spec.NewDefaultPolicy()
	policy.Signals = &spec.Signals{Prometheus: "http://user:hunter2@prometheus.invalid/base", ErrorRate: "errors", RequestsPerSecond: "requests"}
	testsupport.RequireValue(c.operator.ApplyPolicy(t.Context(), policy))
	for _, role := range []api.Role{api.RoleViewer, api.RoleProposer} {
		token := testsupport.RequireValue(c.operator.CreateToken(t.Context(), string(role), role)).Token
		var read spec.Policy
		testsupport.RequireNoError(t, json.Unmarshal([]byte(c.sendRequest(rawRequest{method: http.MethodGet, path: "/v1/policy", token: token}).body), &read))
		testsupport.AssertEqual(t, "URL for a "+string(role), read.Signals.Prometheus, "http://prometheus.invalid/base")
	}
	testsupport.AssertEqual(t, "signals for an operator", testsupport.RequireValue(c.operator.GetPolicy(t.Context())).Signals, policy.Signals)
}

func TestRevocationTakesEffectOnEveryServerAtOnce(t *testing.T) {
	c := startCluster(t, 3, Config{})
	token := testsupport.RequireValue(c.operator.CreateToken(t.Context(), "ci/deploy", api.RoleProposer))
	requireEveryServer := func(expected api.ErrorCode) {
		for _, address := range c.clientConfig.Servers {
			_, err := c.newClient(address).WithToken(token.Token).GetPolicy(t.Context())
			c.requireCode(err, expected)
		}
	}
	requireEveryServer("")
	testsupport.RequireValue(c.operator.RevokeTokens(t.Context(), token.Name))
	requireEveryServer(api.CodeUnauthenticated)
	if tokens := testsupport.RequireValue(c.operator.ListTokens(t.Context())).Tokens; len(tokens) != 1 || tokens[0].Token != "" {
		t.Fatalf("tokens: %+v", tokens)
	}
}

func TestTokenIsRefusedAfterItsValidity(t *testing.T) {
	c := startCluster(t, 1, Config{})
	createClient := func(validity spec.Duration) *client.Client {
		request := api.TokenRequest{Name: "temporary", Role: api.RoleOperator, Validity: validity}
		token := testsupport.RequireValue(client.Call[api.Token](t.Context(), c.operator, http.MethodPost, "/v1/tokens", request))
		return c.operator.WithToken(token.Token)
	}
	valid, expired := createClient(spec.Hour), createClient(spec.Millisecond)
	time.Sleep(2 * time.Millisecond)
	_, err := expired.GetPolicy(t.Context())
	c.requireCode(err, api.CodeUnauthenticated)
	testsupport.AssertEqual(t, "valid token count", len(testsupport.RequireValue(valid.ListTokens(t.Context())).Tokens), 2)
	_, err = valid.RevokeTokens(t.Context(), "bootstrap")
	c.requireCode(err, api.CodeConflict)
}

func TestCertificateRenewalNeedsNoRestart(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	worker := c.startWorker(reportNothing)
	id := c.submitRehearsal(newRequest(30))
	c.issueIdentity(c.servers[0].credentialsDirectory, pki.Request{Role: pki.RoleServer, Name: "server-0", Validity: 2 * pki.DefaultValidity})
	c.waitUntil("new connections get the new certificate", func() bool {
		return time.Until(c.sendRequest(rawRequest{path: "/healthz"}).tlsState.PeerCertificates[0].NotAfter) > pki.DefaultValidity+time.Hour
	})
	worker.setEvaluate(reportPass)
	c.waitForStatus(id, api.StatusPass)
}

func TestRateLimitIsPerSubmitter(t *testing.T) {
	var limits rateLimits
	now := time.Now()
	for range requestBurst {
		if err := limits.admitRequest(now, "flood"); err != nil {
			t.Fatal(err)
		}
	}
	if err := limits.admitRequest(now, "flood"); !api.HasCode(err, api.CodeOverloaded) {
		t.Errorf("request beyond the burst: %v", err)
	}
	if err := cmp.Or(limits.admitRequest(now, "other"), limits.admitRequest(now.Add(time.Second), "flood")); err != nil {
		t.Error(err)
	}
}

func FuzzRehearsalRequest(f *testing.F) {
	f.Add(testsupport.RequireValue(json.Marshal(newRequest(30))))
	f.Add([]byte(`{"change": {"services": "all", "multiply": {"cpu_cost": 1.1}}, "scenarios": [{"name": "a"}], "scenario_names": ["a"], "speed": 60}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request api.RehearsalRequest
		err := decodeStrictJSON(data, &request)
		if err == nil {
			err = rehearsals.NormalizeRequest(&request)
		}
		if err == nil {
			_, err = scenarioset.Select(request, scenarioset.GetBuiltIn())
		}
		if err != nil && !api.HasCode(err, api.CodeInvalidInput) || err == nil && request.Change.Digest() == "" {
			t.Fatalf("request %+v, error %#v", request, err)
		}
	})
}
