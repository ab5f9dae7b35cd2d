package server

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// serveWorkerChunks answers a worker's calls for chunks.
func (s *Server) serveWorkerChunks(w http.ResponseWriter, r *http.Request) {
	conn, err := link.AcceptHTTP(w, r, workerlink.ChunkConfig)
	if err != nil {
		writeError(w, api.Errorf(api.CodeInvalidInput, "%v", err))
		return
	}
	go func() {
		select {
		case <-s.draining:
			conn.Close()
		case <-conn.Context().Done():
		}
	}()
	link.ServeCalls(conn.Context(), conn, func(ctx context.Context, digest []byte) ([]byte, error) {
		return s.blobs.Await(ctx, string(digest))
	})
}

// serveWorker serves a worker's session if this server leads. Otherwise it redirects the worker, or
// forwards the session if the worker cannot reach the leader.
func (s *Server) serveWorker(w http.ResponseWriter, r *http.Request) {
	// The wait for an election precedes the upgrade, after which the worker's timeout is shorter.
	unreachableAddress := r.URL.Query().Get(workerlink.UnreachableParameter)
	l, leader := s.findLeaderExcept(r.Context(), unreachableAddress)
	conn, err := link.AcceptHTTP(w, r, workerlink.LeaderSessionConfig)
	if err != nil {
		writeError(w, api.Errorf(api.CodeInvalidInput, "%v", err))
		return
	}
	if l != nil {
		go l.dispatcher.ServeSession(conn) // Returning frees the request and the write buffers of net/http.
		return
	}
	leader = cmp.Or(leader, s.ledger.GetStatus().Leader)
	if leader != "" && leader == unreachableAddress && leader != s.config.Address && s.forwardSession(conn, leader) {
		return
	}
	// The worker treats a lost Redirect as one without an address.
	redirect := &twinv1.Redirect{LeaderAddress: leader}
	conn.SendMessage(&twinv1.SessionResponse{Message: &twinv1.SessionResponse_Redirect{Redirect: redirect}})
	// Closing a socket with unread data would reset the connection, and could discard the Redirect.
	defer time.AfterFunc(workerlink.LeaderSessionConfig.Timeout, conn.Close).Stop()
	for err == nil {
		_, err = conn.Receive()
	}
}

// forwardSession connects a worker's link to the leader, which closes it when its term ends. It reports whether the leader accepted.
func (s *Server) forwardSession(conn *link.Conn, leader string) bool {
	tlsConfig := s.config.Identity.ClientTLS(pki.RoleServer)
	forwarded, err := link.DialHTTP(conn.Context(), leader, workerlink.ForwardedSessionPath, tlsConfig, workerlink.WorkerSessionConfig)
	if err != nil {
		s.logger.Debug("cannot forward a worker's session", "leader", leader, "cause", err)
		return false
	}
	go link.Splice(conn, forwarded)
	return true
}
