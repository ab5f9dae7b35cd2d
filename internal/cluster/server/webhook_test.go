package server

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/webhook"
	"github.com/kobaltline/twin/internal/store/backup"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestWebhookSendsTheCredentialsOfItsURLAndAStableID(t *testing.T) {
	var received atomic.Pointer[api.WebhookMessage]
	var isAuthenticated atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message api.WebhookMessage
		if json.NewDecoder(r.Body).Decode(&message) == nil && message.History != nil {
			user, password, _ := r.BasicAuth()
			isAuthenticated.Store(user == "twin" && password == "p@ss")
			received.Store(&message)
		}
	}))
	defer receiver.Close()
	c := startCluster(t, 1, Config{Webhook: webhook.Receiver{URL: strings.Replace(receiver.URL, "//", "//twin:p%40ss@", 1)}})
	operator := c.newClientWithRole("alice", api.RoleOperator)
	// Messages begin once the leader has saved its first position.
	c.waitUntil("a message arrives", func() bool {
		testsupport.RequireValue(operator.SendHalt(t.Context(), api.HaltRequest{All: true}))
		return received.Load() != nil
	})
	message := received.Load()
	testsupport.AssertEqual(t, "has the credentials", isAuthenticated.Load(), true)
	testsupport.AssertEqual(t, "ID", message.ID, fmt.Sprint("event-", message.History.Sequence))
}

func TestWebhookSendsATimedIDAfterARestore(t *testing.T) {
	var received atomic.Pointer[api.WebhookMessage]
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message api.WebhookMessage
		if json.NewDecoder(r.Body).Decode(&message) == nil && message.History != nil && message.History.Actor == "alice" {
			received.Store(&message)
		}
	}))
	defer receiver.Close()
	c := startCluster(t, 1, Config{Webhook: webhook.Receiver{URL: receiver.URL}})
	archive := testsupport.RequireValue(os.Create(filepath.Join(t.TempDir(), "backup")))
	c.requireCode(c.operator.DownloadBackup(t.Context(), archive), "")
	c.requireCode(archive.Close(), "")
	s := c.servers[0]
	s.stop()
	s.config.DataDirectory = t.TempDir()
	testsupport.RequireValue(backup.Restore(archive.Name(), s.config.DataDirectory))
	c.runServer(s, testsupport.RequireValue(net.Listen("tcp", s.config.Address)))

	operator := c.newClientWithRole("alice", api.RoleOperator)
	c.waitUntil("a message arrives", func() bool {
		testsupport.RequireValue(operator.SendHalt(t.Context(), api.HaltRequest{All: true}))
		return received.Load() != nil
	})
	message := received.Load()
	testsupport.AssertEqual(t, "ID", message.ID, fmt.Sprintf("event-%d-%d", message.History.Sequence, message.Time.UnixMilli()))
}

func TestWebhookDeliversABacklogInOrder(t *testing.T) {
	var isDown atomic.Bool
	events := make(chan string, 1000)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var message api.WebhookMessage
		if isDown.Load() || json.NewDecoder(r.Body).Decode(&message) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		events <- message.Event
	}))
	defer receiver.Close()
	c := startRehearsalCluster(t, 1, Config{Webhook: webhook.Receiver{URL: receiver.URL}})
	c.startWorker(reportPass)
	// Messages begin once the leader has saved its first position.
	c.waitUntil("a message arrives", func() bool {
		c.applyPolicyFields("")
		return len(events) > 0
	})
	isDown.Store(true)
	id := c.waitForStatus(c.submitRehearsal(newRequest(1)), api.StatusPass).ID
	testsupport.RequireValue(c.operator.ApproveRehearsal(t.Context(), id, "test"))
	isDown.Store(false)
	var received []string
	c.waitUntil("both messages have arrived", func() bool {
		for len(events) > 0 {
			if event := <-events; event == api.EventRehearsalFinished || event == "approved" {
				received = append(received, event)
			}
		}
		return len(received) >= 2
	})
	testsupport.AssertEqual(t, "order", received[:2], []string{api.EventRehearsalFinished, "approved"})
}
