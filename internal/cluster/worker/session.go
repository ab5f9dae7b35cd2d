package worker

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

const (
	heartbeatInterval = 400 * time.Millisecond
	// maxUnansweredHeartbeats ends a session with a paused or unreachable server.
	maxUnansweredHeartbeats = 4
	serverTimeout           = maxUnansweredHeartbeats * heartbeatInterval
)

func newServerTransport(config *tls.Config) *http.Transport {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	return &http.Transport{
		TLSClientConfig:     config,
		Protocols:           protocols,
		DialContext:         (&net.Dialer{Timeout: serverTimeout}).DialContext,
		TLSHandshakeTimeout: serverTimeout,
		IdleConnTimeout:     10 * time.Second,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: heartbeatInterval + serverTimeout/2, PingTimeout: serverTimeout, MaxReadFrameSize: 1 << 20},
	}
}

func newServerClient(transport *http.Transport, address string) twinv1connect.WorkerServiceClient {
	const framingBytes = 1024
	return twinv1connect.NewWorkerServiceClient(&http.Client{Transport: transport}, "https://"+address,
		connect.WithReadMaxBytes(snapshot.MaxChunkBytes+framingBytes),
		connect.WithAcceptCompression("gzip", nil, nil)) // Chunks are already compressed.
}

// linkOwner is the part of a worker that a leaderLink calls. No method may block.
type linkOwner interface {
	// buildHeartbeat describes the worker, without its tasks.
	buildHeartbeat() *twinv1.Heartbeat
	startTask(*twinv1.Assignment)
	// newResponseHandler returns the handler of the messages that the link does not
	// interpret, for the session that ends with ctx and sends replies.
	newResponseHandler(ctx context.Context, replies chan<- *twinv1.SessionRequest) func(*twinv1.SessionResponse)
}

// leaderLink connects a task table to the current leader.
type leaderLink struct {
	owner    linkOwner
	tasks    *taskTable
	servers  []string
	identity *pki.Identity
	logger   *slog.Logger

	hasSession atomic.Bool
	// heartbeatRequests has a value while a heartbeat is due before its interval ends.
	heartbeatRequests chan struct{}
}

func newLeaderLink(owner linkOwner, tasks *taskTable, servers []string, identity *pki.Identity, logger *slog.Logger) *leaderLink {
	return &leaderLink{owner: owner, tasks: tasks, servers: servers, identity: identity, logger: logger, heartbeatRequests: make(chan struct{}, 1)}
}

// requestHeartbeat makes the session send a heartbeat at once.
func (l *leaderLink) requestHeartbeat() { wakeup.Send(l.heartbeatRequests) }

// maintainSession keeps a session with the leader until ctx ends.
func (l *leaderLink) maintainSession(ctx context.Context) {
	search, failureLog := newLeaderSearch(l.servers), rate.Sometimes{Interval: 5 * time.Second}
	for {
		wasAccepted, err := l.runSession(ctx, search.address, search.unreachableAddress)
		delay := search.selectNextServer(wasAccepted, err)
		if ctx.Err() == nil && delay > 0 {
			failureLog.Do(func() { l.logger.Warn("no session with the leader", "error", err) })
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// session is one stream to one server.
type session struct {
	link                 *leaderLink
	address              string
	stream               *workerlink.WorkerStream
	assignmentCount      atomic.Uint64
	unansweredHeartbeats atomic.Int64
	// skipCount is the number of periodic heartbeats still to omit, if positive.
	skipCount      atomic.Int64
	replies        chan *twinv1.SessionRequest
	handleResponse func(*twinv1.SessionResponse)
}

// runSession returns whether the server accepted the session, and the cause of its end.
func (l *leaderLink) runSession(ctx context.Context, address, unreachableAddress string) (wasAccepted bool, cause error) {
	dialContext, cancelDial := context.WithTimeout(ctx, serverTimeout)
	defer cancelDial()
	stream, err := workerlink.Dial(dialContext, address, unreachableAddress, l.identity.ClientTLS(pki.RoleServer))
	if err != nil {
		return false, fmt.Errorf("server %s: %w", address, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &session{link: l, address: address, stream: stream, replies: make(chan *twinv1.SessionRequest)}
	s.handleResponse = l.owner.newResponseHandler(ctx, s.replies)
	var running sync.WaitGroup
	running.Go(func() { cancel(s.sendRequests(ctx)) })
	running.Go(func() { cancel(s.receiveResponses()) })
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(heartbeatInterval):
			if s.unansweredHeartbeats.Add(1) > maxUnansweredHeartbeats {
				cancel(fmt.Errorf("no response for %v: %w", serverTimeout, os.ErrDeadlineExceeded))
			}
		}
	}
	stream.Close()
	running.Wait()
	return l.hasSession.Swap(false), fmt.Errorf("server %s: %w", address, context.Cause(ctx))
}

// sendRequests makes one write of all that is due. A heartbeat that is due within a quarter of its interval joins
// the write, so a busy worker sends no packet for it.
func (s *session) sendRequests(ctx context.Context) error {
	timer, startTime := time.NewTimer(heartbeatInterval), time.Now()
	defer timer.Stop()
	var heartbeatTime time.Time
	var requests []*twinv1.SessionRequest
	for {
		if time.Since(heartbeatTime) >= heartbeatInterval*3/4 {
			heartbeatTime, requests = time.Now(), append(requests, s.buildHeartbeatRequest())
			timer.Reset(heartbeatInterval)
		}
		for _, result := range s.link.tasks.takeDueResults(startTime) {
			requests = append(requests, &twinv1.SessionRequest{Message: &twinv1.SessionRequest_Result{Result: result}})
		}
		if err := s.stream.Send(requests...); err != nil {
			return err
		}
		requests = nil
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.link.tasks.resultReady:
		case reply := <-s.replies:
			requests = append(requests, reply)
		case <-s.link.heartbeatRequests:
			heartbeatTime = time.Time{}
		case <-timer.C:
			if s.skipCount.Add(-1) >= 0 {
				heartbeatTime = time.Now()
				timer.Reset(heartbeatInterval)
			}
		}
	}
}

func (s *session) buildHeartbeatRequest() *twinv1.SessionRequest {
	// The count is read first: every assignment within it is then in the table.
	assignmentCount := s.assignmentCount.Load()
	heartbeat := s.link.owner.buildHeartbeat()
	heartbeat.AssignmentsReceived = assignmentCount
	for _, held := range s.link.tasks.listTasks() {
		heartbeat.Tasks = append(heartbeat.Tasks, held.buildProgress(heartbeat.GetAddress()))
	}
	return &twinv1.SessionRequest{Message: &twinv1.SessionRequest_Heartbeat{Heartbeat: heartbeat}}
}

func (s *session) receiveResponses() error {
	for {
		response, err := s.stream.Receive()
		if err != nil {
			return err
		}
		skipCount := int64(response.GetHeartbeatAck().GetSkipCount())
		s.skipCount.Store(skipCount)
		s.unansweredHeartbeats.Store(-skipCount)
		switch message := response.GetMessage().(type) {
		case *twinv1.SessionResponse_HeartbeatAck:
			if !s.link.hasSession.Swap(true) {
				s.link.logger.Info("connected to the leader", "server", s.address)
			}
		case *twinv1.SessionResponse_Probe:
			s.link.requestHeartbeat()
		case *twinv1.SessionResponse_Redirect:
			return &redirectError{leaderAddress: message.Redirect.GetLeaderAddress()}
		case *twinv1.SessionResponse_Assignment:
			s.link.owner.startTask(message.Assignment)
			s.assignmentCount.Add(1)
		case *twinv1.SessionResponse_Cancellation:
			s.link.tasks.cancelTask(message.Cancellation.GetTaskId())
		case *twinv1.SessionResponse_ResultAck:
			s.link.tasks.acknowledgeResult(message.ResultAck.GetTaskId())
		default:
			s.handleResponse(response)
		}
	}
}
