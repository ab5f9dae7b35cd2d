package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/pki"
	"github.com/kobaltline/twin/internal/snapshot"
)

const (
	heartbeatInterval = 400 * time.Millisecond
	// maxUnansweredHeartbeats ends a session with a paused or unreachable server.
	maxUnansweredHeartbeats = 4
	serverTimeout           = maxUnansweredHeartbeats * heartbeatInterval
	meanReconnectDelay      = 100 * time.Millisecond
	// After promptRetryCount timeouts each further one doubles the delay, or the
	// handshakes of thousands of workers would keep an overloaded server overloaded.
	promptRetryCount    = 2
	maxBackoffDoublings = 5
)

// redirectError ends a session with a server that does not lead.
type redirectError struct{ leaderAddress string }

func (e *redirectError) Error() string {
	return fmt.Sprintf("redirected to leader %q", e.leaderAddress)
}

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
func (l *leaderLink) requestHeartbeat() {
	select {
	case l.heartbeatRequests <- struct{}{}:
	default:
	}
}

// maintainSession keeps a session with the leader until ctx ends.
func (l *leaderLink) maintainSession(ctx context.Context) {
	servers, timeoutCount, failureLog := l.servers, 0, rate.Sometimes{Interval: 5 * time.Second}
	for index := rand.IntN(len(servers)); ; index++ {
		wasAccepted, err := l.runSession(ctx, servers[index%len(servers)])
		if redirect, ok := errors.AsType[*redirectError](err); ok && redirect.leaderAddress != "" {
			wasAccepted, err = l.runSession(ctx, redirect.leaderAddress)
		}
		if networkError, ok := errors.AsType[net.Error](err); wasAccepted {
			timeoutCount = 0
		} else if ok && networkError.Timeout() {
			timeoutCount++
		}
		if ctx.Err() == nil {
			failureLog.Do(func() { l.logger.Warn("no session with the leader", "error", err) })
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(2 * meanReconnectDelay << min(max(timeoutCount-promptRetryCount, 0), maxBackoffDoublings))):
		}
	}
}

// session is one stream to one server.
type session struct {
	link                 *leaderLink
	address              string
	stream               *connect.BidiStreamForClient[twinv1.SessionRequest, twinv1.SessionResponse]
	assignmentCount      atomic.Uint64
	unansweredHeartbeats atomic.Int64
	replies              chan *twinv1.SessionRequest
	handleResponse       func(*twinv1.SessionResponse)
}

// runSession returns whether the server accepted the session, and the cause of its end.
func (l *leaderLink) runSession(ctx context.Context, address string) (wasAccepted bool, cause error) {
	// A new transport never reuses a connection that the previous session found dead.
	transport := newServerTransport(l.identity.ClientTLS(pki.RoleServer))
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &session{link: l, address: address, stream: newServerClient(transport, address).Session(ctx), replies: make(chan *twinv1.SessionRequest)}
	s.handleResponse = l.owner.newResponseHandler(ctx, s.replies)
	receiverDone := make(chan struct{})
	go func() {
		cancel(s.sendRequests(ctx))
		_ = s.stream.CloseRequest()
	}()
	go func() {
		defer close(receiverDone)
		cancel(s.receiveResponses())
		_ = s.stream.CloseResponse()
	}()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(heartbeatInterval):
			if s.unansweredHeartbeats.Add(1) > maxUnansweredHeartbeats {
				cancel(fmt.Errorf("no response for %v: %w", serverTimeout, os.ErrDeadlineExceeded))
			}
		}
	}
	<-receiverDone
	return l.hasSession.Swap(false), fmt.Errorf("server %s: %w", address, context.Cause(ctx))
}

func (s *session) sendRequests(ctx context.Context) error {
	ticker, startTime := time.NewTicker(heartbeatInterval), time.Now()
	defer ticker.Stop()
	err := s.sendHeartbeat()
	for err == nil {
		for _, result := range s.link.tasks.takeDueResults(startTime) {
			err = errors.Join(err, s.stream.Send(&twinv1.SessionRequest{Message: &twinv1.SessionRequest_Result{Result: result}}))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.link.tasks.resultReady:
		case response := <-s.replies:
			err = errors.Join(err, s.stream.Send(response))
		case <-s.link.heartbeatRequests:
			ticker.Reset(heartbeatInterval)
			err = errors.Join(err, s.sendHeartbeat())
		case <-ticker.C:
			err = errors.Join(err, s.sendHeartbeat())
		}
	}
	if errors.Is(err, io.EOF) {
		<-ctx.Done() // The receiver has the cause, such as a redirect.
	}
	return err
}

func (s *session) sendHeartbeat() error {
	// The count is read first: every assignment within it is then in the table.
	assignmentCount := s.assignmentCount.Load()
	heartbeat := s.link.owner.buildHeartbeat()
	heartbeat.AssignmentsReceived = assignmentCount
	for _, held := range s.link.tasks.listTasks() {
		heartbeat.Tasks = append(heartbeat.Tasks, held.buildProgress(heartbeat.GetAddress()))
	}
	return s.stream.Send(&twinv1.SessionRequest{Message: &twinv1.SessionRequest_Heartbeat{Heartbeat: heartbeat}})
}

func (s *session) receiveResponses() error {
	for {
		response, err := s.stream.Receive()
		if err != nil {
			return err
		}
		s.unansweredHeartbeats.Store(0)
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
