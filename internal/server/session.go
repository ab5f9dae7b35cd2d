package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/blobstore"
	"github.com/kobaltline/twin/internal/scheduler"
)

const (
	maxWorkerMessageBytes = 16 << 20
	// sessionQueueLength exceeds the messages that the largest worker can have outstanding.
	sessionQueueLength = 2048
)

var (
	errSessionExpired   = errors.New("the worker missed its heartbeats or opened another session")
	errSessionCongested = errors.New("the worker does not read its messages")
)

type sessionStream = connect.BidiStream[twinv1.SessionRequest, twinv1.SessionResponse]

// workerService implements twinv1connect.WorkerServiceHandler.
type workerService struct{ server *Server }

// workerSession is the leader's end of one worker's stream.
type workerSession struct {
	responses chan *twinv1.SessionResponse
	close     context.CancelCauseFunc
	closed    <-chan struct{}
}

func (s *Server) newWorkerHandler() (path string, handler http.Handler) {
	// Chunks are already compressed, and the other messages are small.
	withoutCompression := connect.WithCompression("gzip", nil, nil)
	return twinv1connect.NewWorkerServiceHandler(workerService{s}, connect.WithReadMaxBytes(maxWorkerMessageBytes), withoutCompression)
}

// FetchChunk returns one chunk.
func (w workerService) FetchChunk(ctx context.Context, request *connect.Request[twinv1.FetchChunkRequest]) (*connect.Response[twinv1.FetchChunkResponse], error) {
	data, err := w.server.blobs.Get(ctx, request.Msg.GetDigest())
	switch {
	case errors.Is(err, blobstore.ErrNotFound):
		return nil, connect.NewError(connect.CodeNotFound, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&twinv1.FetchChunkResponse{Data: data}), nil
}

// Session serves a worker while this server leads, and then redirects it.
func (w workerService) Session(ctx context.Context, stream *sessionStream) error {
	c, leader := w.server.findLeader(ctx)
	if c != nil {
		if err := c.serveSession(ctx, stream); err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return stream.Send(&twinv1.SessionResponse{Message: &twinv1.SessionResponse_Redirect{Redirect: &twinv1.Redirect{LeaderAddress: leader}}})
}

// serveSession returns nil when the term ends, or the error that ended the session earlier.
func (c *coordinator) serveSession(ctx context.Context, stream *sessionStream) error {
	ctx, closeSession := context.WithCancelCause(ctx)
	defer closeSession(nil)
	session := &workerSession{responses: make(chan *twinv1.SessionResponse, sessionQueueLength), close: closeSession, closed: ctx.Done()}
	var id scheduler.SessionID
	c.updateScheduler(func(time.Time) {
		c.lastSessionID++
		id = c.lastSessionID
		c.sessions[id] = session
	})
	context.AfterFunc(ctx, func() {
		c.updateScheduler(func(now time.Time) {
			delete(c.sessions, id)
			c.scheduler.CloseSession(now, id)
		})
	})
	// The return of this handler closes the request body, which ends the receiver.
	go func() {
		address, err := c.receiveRequests(id, stream)
		closeSession(err)
		c.logger.Info("worker disconnected", "worker", address, "cause", context.Cause(ctx))
	}()
	for {
		select {
		case <-c.term.Done():
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case response := <-session.responses:
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

// receiveRequests feeds the scheduler until the stream fails, and returns the worker's address.
func (c *coordinator) receiveRequests(id scheduler.SessionID, stream *sessionStream) (address string, err error) {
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions[id] != nil {
		c.scheduler.ReceiveHeartbeat(time.Now(), id, heartbeat)
	}
}

func (s *workerSession) enqueueResponse(response *twinv1.SessionResponse) {
	select {
	case s.responses <- response:
	default:
		s.close(errSessionCongested)
	}
}
