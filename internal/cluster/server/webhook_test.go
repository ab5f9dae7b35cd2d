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
