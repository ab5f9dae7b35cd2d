package server

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

func TestWorkerThatReachesOnlyAFollowerGetsTasks(t *testing.T) {
	c := startRehearsalCluster(t, 3, Config{})
	identity := c.issueIdentity(t.TempDir(), pki.Request{Role: pki.RoleWorker, Name: "worker"})
	w := newFakeWorker(reportPass)
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	leader := c.findLeader().config.Address
	follower := c.servers[slices.IndexFunc(c.servers, func(s *testServer) bool { return s.config.Address != leader })].config.Address
	go func() {
		defer close(done)
		for path := workerlink.SessionPath + "?" + workerlink.UnreachableParameter + "=" + leader; t.Context().Err() == nil; {
			if conn, err := link.DialHTTP(t.Context(), follower, path, identity.ClientTLS(pki.RoleServer), workerlink.LeaderSessionConfig); err == nil {
				w.runSession(t.Context(), conn)
			}
		}
	}()
	c.waitForStatus(c.submitRehearsal(newRequest(40)), api.StatusPass)
}
