package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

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

// maintainSession keeps a session with the leader until the worker stops.
func (w *Worker) maintainSession() {
	servers, timeoutCount := w.config.Servers, 0
	for index := rand.IntN(len(servers)); ; index++ {
		wasAccepted, err := w.runSession(servers[index%len(servers)])
		if redirect, ok := errors.AsType[*redirectError](err); ok && redirect.leaderAddress != "" {
			wasAccepted, err = w.runSession(redirect.leaderAddress)
		}
		if networkError, ok := errors.AsType[net.Error](err); wasAccepted {
			timeoutCount = 0
		} else if ok && networkError.Timeout() {
			timeoutCount++
		}
		if w.ctx.Err() == nil {
			w.sessionFailureLog.Do(func() { w.config.Logger.Warn("no session with the leader", "error", err) })
		}
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(rand.N(2 * meanReconnectDelay << min(max(timeoutCount-promptRetryCount, 0), maxBackoffDoublings))):
		}
	}
}

// session is one stream to one server.
type session struct {
	worker               *Worker
	address              string
	stream               *connect.BidiStreamForClient[twinv1.SessionRequest, twinv1.SessionResponse]
	assignmentCount      atomic.Uint64
	unansweredHeartbeats atomic.Int64
	analyzer             *analyzer
	// probes has a value while a probe of the leader is unanswered.
	probes chan struct{}
}

// runSession returns whether the server accepted the session, and the cause of its end.
func (w *Worker) runSession(address string) (wasAccepted bool, cause error) {
	// A new transport never reuses a connection that the previous session found dead.
	transport := newServerTransport(w.config.Identity.ClientTLS(pki.RoleServer))
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithCancelCause(w.ctx)
	defer cancel(nil)
	s := &session{worker: w, address: address, stream: newServerClient(transport, address).Session(ctx), probes: make(chan struct{}, 1)}
	s.analyzer = newAnalyzer(ctx, w)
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
	return w.hasSession.Swap(false), fmt.Errorf("server %s: %w", address, context.Cause(ctx))
}

func (s *session) sendRequests(ctx context.Context) error {
	ticker, startTime := time.NewTicker(heartbeatInterval), time.Now()
	defer ticker.Stop()
	err := s.sendHeartbeat()
	for err == nil {
		for _, result := range s.worker.tasks.takeDueResults(startTime) {
			err = errors.Join(err, s.stream.Send(&twinv1.SessionRequest{Message: &twinv1.SessionRequest_Result{Result: result}}))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.worker.tasks.resultReady:
		case response := <-s.analyzer.responses:
			err = errors.Join(err, s.stream.Send(response))
		case <-s.probes:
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
	heartbeat := s.worker.buildHeartbeat()
	heartbeat.AssignmentsReceived = assignmentCount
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
			if !s.worker.hasSession.Swap(true) {
				s.worker.config.Logger.Info("connected to the leader", "server", s.address)
			}
		case *twinv1.SessionResponse_Probe:
			select {
			case s.probes <- struct{}{}:
			default:
			}
		case *twinv1.SessionResponse_Redirect:
			return &redirectError{leaderAddress: message.Redirect.GetLeaderAddress()}
		case *twinv1.SessionResponse_Assignment:
			s.worker.startTask(message.Assignment)
			s.assignmentCount.Add(1)
		case *twinv1.SessionResponse_Cancellation:
			s.worker.tasks.cancelTask(message.Cancellation.GetTaskId())
		case *twinv1.SessionResponse_AnalysisRequest:
			s.analyzer.receiveRequest(message.AnalysisRequest)
		case *twinv1.SessionResponse_ResultAck:
			s.worker.tasks.acknowledgeResult(message.ResultAck.GetTaskId())
		}
	}
}
