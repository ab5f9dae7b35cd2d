package client

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

// startServers serves each handler on a loopback port, and returns a configuration that lists them.
func startServers(t *testing.T, handlers ...http.HandlerFunc) Config {
	authority, credentialsDirectory := testsupport.RequireValue(pki.CreateAuthority(filepath.Join(t.TempDir(), "authority"))), t.TempDir()
	if err := authority.Issue(credentialsDirectory, pki.Request{Role: pki.RoleServer, Name: "server"}); err != nil {
		t.Fatal(err)
	}
	config := Config{Token: "file-token", CACertificate: string(authority.EncodeCertificate())}
	for _, handler := range handlers {
		listener := testsupport.RequireValue(tls.Listen("tcp", "127.0.0.1:0", testsupport.RequireValue(pki.Load(credentialsDirectory)).ServerTLS()))
		server := &http.Server{Handler: handler}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		config.Servers = append(config.Servers, listener.Addr().String())
	}
	return config
}

// respondWithError records each request ID, and answers with code.
func respondWithError(code api.ErrorCode, requestIDs chan<- string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		requestIDs <- r.Header.Get(api.RequestIDHeader)
		w.WriteHeader(code.HTTPStatus())
		_ = json.NewEncoder(w).Encode(api.ErrorDocument{Error: api.Errorf(code, "scripted %s", code)})
	}
}

func TestFailoverKeepsTheRequestIDAndStopsAtARefusal(t *testing.T) {
	unavailable, overloaded := make(chan string, 1000), make(chan string, 1000)
	c := testsupport.RequireValue(New(startServers(t, respondWithError(api.CodeUnavailable, unavailable), respondWithError(api.CodeOverloaded, overloaded))))
	_, err := c.SubmitRehearsal(t.Context(), api.RehearsalRequest{})
	if !api.HasCode(err, api.CodeOverloaded) || len(unavailable) == 0 || len(overloaded) != 1 {
		t.Fatalf("error %v after %d and %d requests", err, len(unavailable), len(overloaded))
	}
	if first, second := <-unavailable, <-overloaded; first == "" || first != second {
		t.Fatalf("request IDs %q and %q", first, second)
	}
}

func TestFailoverTimeoutReportsTheServersExplanation(t *testing.T) {
	c := testsupport.RequireValue(New(startServers(t, respondWithError(api.CodeUnavailable, make(chan string, 1000)))))
	c.FailoverTimeout = 4 * retryDelay
	if _, err := c.GetPolicy(t.Context()); !api.HasCode(err, api.CodeUnavailable) || !strings.Contains(err.Error(), "scripted unavailable") {
		t.Fatalf("error %v", err)
	}
}

// A leader change ends each long poll, but the cluster answers every other request.
func TestWaitForRehearsalOutlastsSeparateLeaderChanges(t *testing.T) {
	var answerCount atomic.Int64
	failLongPoll := respondWithError(api.CodeUnavailable, make(chan string, 1000))
	c := testsupport.RequireValue(New(startServers(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("wait") {
			failLongPoll(w, r)
			return
		}
		status := api.StatusRunning
		if answerCount.Add(1) > maxWaitFailures {
			status = api.StatusPass
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"status": status})
	})))
	c.FailoverTimeout = 0
	if result, err := c.WaitForRehearsal(t.Context(), "0123456789abcdef", nil); err != nil || result.Status != api.StatusPass {
		t.Fatalf("status %q, error %v", result.Status, err)
	}
}

func TestWaitForRehearsalEndsInAnOutage(t *testing.T) {
	requestIDs := make(chan string, 1000)
	c := testsupport.RequireValue(New(startServers(t, respondWithError(api.CodeUnavailable, requestIDs))))
	c.FailoverTimeout = 0
	if _, err := c.WaitForRehearsal(t.Context(), "0123456789abcdef", nil); !api.HasCode(err, api.CodeUnavailable) || len(requestIDs) != maxWaitFailures {
		t.Fatalf("error %v after %d requests", err, len(requestIDs))
	}
}

func TestEnvironmentSelectsConfigAndToken(t *testing.T) {
	config := startServers(t, func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Snapshot{ID: r.Header.Get("Authorization")})
	})
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "ca.pem"), []byte(config.CACertificate), 0o600); err != nil {
		t.Fatal(err)
	}
	config.CACertificate, config.CAFile = "", "ca.pem"
	t.Setenv(ConfigVariable, filepath.Join(directory, "client.yaml"))
	if _, err := NewFromEnvironment(); !api.HasCode(err, api.CodeInvalidInput) {
		t.Fatalf("error for a missing file: %v", err)
	}
	if err := config.Save(os.Getenv(ConfigVariable)); err != nil {
		t.Fatal(err)
	}
	for override, expected := range map[string]string{"": "Bearer file-token", "other\n": "Bearer other"} {
		t.Setenv(TokenVariable, override)
		if echoed := testsupport.RequireValue(testsupport.RequireValue(NewFromEnvironment()).GetSnapshot(t.Context(), "latest")).ID; echoed != expected {
			t.Errorf("%s=%q: Authorization %q; expected %q", TokenVariable, override, echoed, expected)
		}
	}
}

func TestHaltSucceedsWithAnyServerAndAnyCredential(t *testing.T) {
	refuse := respondWithError(api.CodeUnauthenticated, make(chan string, 1000))
	config := startServers(t, refuse, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer file-token" {
			refuse(w, r)
			return
		}
		time.Sleep(2 * retryDelay)
		_ = json.NewEncoder(w).Encode(api.Halt{Committed: true})
	})
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv(ConfigVariable, filepath.Join(t.TempDir(), "client.yaml"))
	testsupport.RequireNoError(t, errors.Join(config.Save(os.Getenv(ConfigVariable)), config.SaveSignIn(api.Token{Token: "revoked", ExpiresAt: time.Now().Add(time.Hour)})))
	c := testsupport.RequireValue(NewFromEnvironment())
	testsupport.AssertEqual(t, "commit", testsupport.RequireValue(c.SendHalt(t.Context(), api.HaltRequest{All: true})).Committed, true)
	if _, err := c.GetPolicy(t.Context()); !api.HasCode(err, api.CodeUnauthenticated) || !strings.Contains(err.Error(), "twin logout") {
		t.Errorf("error %v; expected a refusal that names the saved sign-in", err)
	}
}

func TestHaltWithAReasonReachesAServerThatLacksTheField(t *testing.T) {
	refuse := respondWithError(api.CodeInvalidInput, make(chan string, 1000))
	c := testsupport.RequireValue(New(startServers(t, func(w http.ResponseWriter, r *http.Request) {
		var request api.HaltRequest
		if json.NewDecoder(r.Body).Decode(&request) != nil || request.Reason != "" {
			refuse(w, r)
			return
		}
		_ = json.NewEncoder(w).Encode(api.Halt{Committed: true})
	})))
	testsupport.AssertEqual(t, "commit", testsupport.RequireValue(c.SendHalt(t.Context(), api.HaltRequest{All: true, Reason: "errors"})).Committed, true)
}

func TestListHaltsSkipsAServerWithoutAMajority(t *testing.T) {
	respondWithList := func(list api.HaltList) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(list) }
	}
	c := testsupport.RequireValue(New(startServers(t, respondWithList(api.HaltList{IsStale: true}), respondWithList(api.HaltList{Halts: []api.HaltProgress{{}}}))))
	testsupport.AssertEqual(t, "halt count", len(testsupport.RequireValue(c.ListHalts(t.Context())).Halts), 1)
}

func TestFailoverTimeoutStartsAgainAfterALongAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{FailoverTimeout: DefaultFailoverTimeout, servers: []string{"server"}, preferredIndex: new(atomic.Int64)}
		attemptDurations := []time.Duration{0, time.Minute, 0}
		_, err := callWithFailover(t.Context(), c, func(string) (none struct{}, err error) {
			if len(attemptDurations) > 0 {
				time.Sleep(attemptDurations[0])
				attemptDurations, err = attemptDurations[1:], api.Errorf(api.CodeUnavailable, "the leader has changed")
			}
			return none, err
		})
		testsupport.RequireNoError(t, err)
	})
}

func TestAnApprovalNamesTheStateThatItHasRead(t *testing.T) {
	var readCount atomic.Int32
	c := testsupport.RequireValue(New(startServers(t, func(w http.ResponseWriter, r *http.Request) {
		switch state := r.URL.Query().Get(api.ExpectedStateParameter); {
		case r.Method == http.MethodGet:
			_ = json.NewEncoder(w).Encode(api.Admission{State: fmt.Sprint("state", readCount.Add(1))})
		case state == "state1":
			respondWithError(api.CodeConflict, make(chan string, 1))(w, r)
		default:
			_ = json.NewEncoder(w).Encode(api.ApprovalResult{Scope: []string{state}})
		}
	})))
	testsupport.AssertEqual(t, "approved state", testsupport.RequireValue(c.ApproveRehearsal(t.Context(), "id", "reason")).Scope, []string{"state2"})
}
