package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// A write shows the worker that the leader is alive, so within recentWriteAge of one a HeartbeatAck can wait.
const recentWriteAge = 100 * time.Millisecond

var errSessionSuperseded = errors.New("the worker opened another session")

// workerSession is the leader's side of one worker's session. The leaderState's mutex guards it.
type workerSession struct {
	conn *link.Conn
	// flushedAt is the time of the last step that caused a write.
	flushedAt time.Time
	// hasComparedPositions is true once the worker may replace the ledger positions that it has seen.
	hasComparedPositions bool
}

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
		go l.serveSession(conn) // Returning frees the request and the write buffers of net/http.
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

// serveSession returns when the session or the term has ended.
func (l *leaderState) serveSession(conn *link.Conn) {
	defer conn.Close()
	defer context.AfterFunc(l.term, conn.Close)()
	id := scheduler.SessionID(l.lastSessionID.Add(1))
	l.enqueueInput(func(time.Time) { l.sessions[id] = &workerSession{conn: conn} })
	address, err := l.receiveRequests(id, conn)
	l.updateScheduler(func(time.Time) {
		delete(l.sessions, id)
		l.scheduler.CloseSession(id)
	})
	l.seenWorkers.RecordSeen(time.Now(), address)
	l.logger.Info("worker disconnected", "worker", address, "cause", err)
}

// receiveRequests feeds the scheduler until the link fails, and returns the worker's address.
func (l *leaderState) receiveRequests(id scheduler.SessionID, conn *link.Conn) (address string, err error) {
	for {
		request := &twinv1.SessionRequest{}
		if err := conn.ReceiveMessage(request); err != nil {
			return address, err
		}
		if address == "" {
			address = request.GetHeartbeat().GetAddress()
			if address == "" {
				return "", errors.New("the first message of a session must be a heartbeat with an address")
			}
			l.logger.Info("worker connected", "worker", address, "cores", request.GetHeartbeat().GetCores())
			go l.comparePositions(id, address, request.GetHeartbeat().GetPositions())
		}
		switch message := request.GetMessage().(type) {
		case *twinv1.SessionRequest_Heartbeat:
			// This requests no step, so the acknowledgments of a whole tick are sent together.
			l.enqueueInput(func(now time.Time) { l.scheduler.ReceiveHeartbeat(now, id, message.Heartbeat) })
		case *twinv1.SessionRequest_Result:
			l.updateScheduler(func(now time.Time) { l.scheduler.ReceiveResult(now, id, message.Result) })
		case *twinv1.SessionRequest_RunRequests:
			l.updateScheduler(func(now time.Time) { l.scheduler.ReceiveRunRequests(now, id, message.RunRequests) })
		default:
			l.enqueueInput(func(now time.Time) { l.scheduler.ReceiveKeepAlive(now, id) })
		}
	}
}

func (l *leaderState) comparePositions(id scheduler.SessionID, address string, positions []*twinv1.LedgerPosition) {
	if l.retryLedger(func(ctx context.Context) error { return l.hub.ComparePositions(ctx, address, positions) }) != nil {
		return
	}
	l.enqueueInput(func(time.Time) {
		if session := l.sessions[id]; session != nil {
			session.hasComparedPositions = true
		}
	})
}

// canDelay reports whether response may wait for the next write. A ResultAck only frees memory.
func (s *workerSession) canDelay(now time.Time, response *twinv1.SessionResponse) bool {
	return response.GetResultAck() != nil || response.GetHeartbeatAck() != nil && now.Sub(s.flushedAt) < recentWriteAge
}

// sendMessages gives each worker its messages of one step in at most one write. It needs c.mutex.
func (l *leaderState) sendMessages(now time.Time, messages []scheduler.Message) {
	var dueSessions []*workerSession
	buildAck := sync.OnceValue(func() *twinv1.SessionResponse {
		ack := &twinv1.HeartbeatAck{Position: l.ledger.GetPosition()}
		return &twinv1.SessionResponse{Message: &twinv1.SessionResponse_HeartbeatAck{HeartbeatAck: ack}}
	})
	for _, message := range messages {
		session := l.sessions[message.Session]
		if session == nil {
			continue
		}
		if session.hasComparedPositions && message.Response.GetHeartbeatAck() != nil {
			message.Response = buildAck()
		}
		session.conn.QueueMessage(message.Response)
		if !session.canDelay(now, message.Response) {
			session.flushedAt = now
			dueSessions = append(dueSessions, session)
		}
	}
	for _, session := range dueSessions {
		session.conn.Flush()
	}
}
