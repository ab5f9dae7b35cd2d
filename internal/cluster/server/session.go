package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/internal/store/blobstore"
)

const (
	maxChunkRequestBytes = 1 << 20
	// sessionQueueLength exceeds the messages that the largest worker can have outstanding.
	sessionQueueLength = 8192
	// A write shows the worker that the leader is alive, so within recentWriteAge of one a HeartbeatAck can wait.
	recentWriteAge = 200 * time.Millisecond
)

var (
	errSessionExpired   = errors.New("the worker missed its heartbeats or opened another session")
	errSessionCongested = errors.New("the worker does not read its messages")
)

// workerService implements twinv1connect.WorkerServiceHandler.
type workerService struct{ server *Server }

// workerSession is the leader's end of one worker's stream.
type workerSession struct {
	close  context.CancelCauseFunc
	closed <-chan struct{}
	// flushRequests holds a value while responses are due to be written.
	flushRequests chan struct{}
	// flushedAt is the time of the last step that caused a write. The coordinator's mutex guards it.
	flushedAt time.Time

	mutex     sync.Mutex
	responses []*twinv1.SessionResponse
}

func (s *Server) newWorkerHandler() (path string, handler http.Handler) {
	// Chunks are already compressed.
	withoutCompression := connect.WithCompression("gzip", nil, nil)
	return twinv1connect.NewWorkerServiceHandler(workerService{s}, connect.WithReadMaxBytes(maxChunkRequestBytes), withoutCompression)
}

// FetchChunk returns one chunk.
func (w workerService) FetchChunk(ctx context.Context, request *connect.Request[twinv1.FetchChunkRequest]) (*connect.Response[twinv1.FetchChunkResponse], error) {
	data, err := w.server.blobs.Await(ctx, request.Msg.GetDigest())
	switch {
	case errors.Is(err, blobstore.ErrNotFound):
		return nil, connect.NewError(connect.CodeNotFound, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&twinv1.FetchChunkResponse{Data: data}), nil
}

// serveWorker serves a worker's session if this server leads, and otherwise redirects the worker.
func (s *Server) serveWorker(w http.ResponseWriter, r *http.Request) {
	stream, err := workerlink.Accept(w, r)
	if err != nil {
		writeError(w, api.Errorf(api.CodeInvalidInput, "%v", err))
		return
	}
	c, leader := s.findLeaderExcept(r.Context(), r.Header.Get(workerlink.UnreachableHeader))
	if c != nil {
		go c.serveSession(stream) // Returning frees the request and the write buffers of net/http.
		return
	}
	defer stream.Close()
	leader = cmp.Or(leader, s.ledger.GetStatus().Leader)
	// The worker treats a lost Redirect as one without an address.
	_ = stream.Send(&twinv1.SessionResponse{Message: &twinv1.SessionResponse_Redirect{Redirect: &twinv1.Redirect{LeaderAddress: leader}}})
	// Closing a socket with unread data would reset the connection, and could discard the Redirect.
	defer time.AfterFunc(scheduler.HeartbeatTimeout, stream.Close).Stop()
	for err == nil {
		_, err = stream.Receive()
	}
}

// serveSession closes stream and returns when the session or the term has ended.
func (c *coordinator) serveSession(stream *workerlink.ServerStream) {
	ctx, closeSession := context.WithCancelCause(c.term)
	defer closeSession(nil)
	session := &workerSession{flushRequests: make(chan struct{}, 1), close: closeSession, closed: ctx.Done()}
	id := scheduler.SessionID(c.lastSessionID.Add(1))
	c.enqueueInput(func(time.Time) { c.sessions[id] = session })
	context.AfterFunc(ctx, func() {
		c.updateScheduler(func(now time.Time) {
			delete(c.sessions, id)
			c.scheduler.CloseSession(now, id)
		})
		stream.Close()
	})
	go func() { closeSession(session.sendResponses(stream)) }()
	address, err := c.receiveRequests(id, stream)
	closeSession(err)
	c.logger.Info("worker disconnected", "worker", address, "cause", context.Cause(ctx))
}

// receiveRequests feeds the scheduler until the stream fails, and returns the worker's address.
func (c *coordinator) receiveRequests(id scheduler.SessionID, stream *workerlink.ServerStream) (address string, err error) {
	for {
		request, err := stream.Receive()
		if err != nil {
			return address, err
		}
		if address == "" {
			if address = request.GetHeartbeat().GetAddress(); address == "" {
				return "", errors.New("the first message of a session must be a heartbeat with an address")
			}
			c.logger.Info("worker connected", "worker", address, "cores", request.GetHeartbeat().GetCores())
		}
		if heartbeat := request.GetHeartbeat(); heartbeat != nil {
			c.receiveHeartbeat(id, heartbeat)
		} else if result := request.GetResult(); result != nil {
			c.updateScheduler(func(now time.Time) { c.scheduler.ReceiveResult(now, id, result) })
		} else if response := request.GetAnalysisResponse(); response != nil {
			c.analyses.deliverResponse(response)
		}
	}
}

// receiveHeartbeat requests no step, so the acknowledgments of a whole tick are sent together.
func (c *coordinator) receiveHeartbeat(id scheduler.SessionID, heartbeat *twinv1.Heartbeat) {
	c.enqueueInput(func(now time.Time) {
		if c.sessions[id] != nil {
			c.scheduler.ReceiveHeartbeat(now, id, heartbeat)
		}
	})
}

// canDelay reports whether response may wait for the next write. A ResultAck only frees memory.
func (s *workerSession) canDelay(now time.Time, response *twinv1.SessionResponse) bool {
	return response.GetResultAck() != nil || response.GetHeartbeatAck() != nil && now.Sub(s.flushedAt) < recentWriteAge
}

// sendMessages gives each worker its messages of one step in at most one write. It needs c.mutex.
func (c *coordinator) sendMessages(now time.Time, messages []scheduler.Message) {
	var dueSessions []*workerSession
	for _, message := range messages {
		if session := c.sessions[message.Session]; session != nil {
			if session.enqueueResponse(message.Response); !session.canDelay(now, message.Response) {
				dueSessions, session.flushedAt = append(dueSessions, session), now
			}
		}
	}
	for _, session := range dueSessions {
		session.requestFlush()
	}
}

// enqueueResponse holds response until the next requestFlush.
func (s *workerSession) enqueueResponse(response *twinv1.SessionResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.responses = append(s.responses, response); len(s.responses) > sessionQueueLength {
		s.close(errSessionCongested)
	}
}

func (s *workerSession) requestFlush() { wakeup.Send(s.flushRequests) }

// sendResponses returns when the session has ended or a write has failed.
func (s *workerSession) sendResponses(stream *workerlink.ServerStream) (err error) {
	for err == nil {
		select {
		case <-s.closed:
			return nil
		case <-s.flushRequests:
		}
		s.mutex.Lock()
		responses := s.responses
		s.responses = nil
		s.mutex.Unlock()
		err = stream.Send(responses...)
	}
	return err
}
