package workerlink

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/witness"
)

// Worker is the process that a Client connects to the leader. No method may block.
type Worker interface {
	// BuildHeartbeat describes the worker, without its tasks.
	BuildHeartbeat() *twinv1.Heartbeat
	// StartTask starts an execution that eventually calls task.Finish.
	StartTask(task *Task) Execution
	StartPreload(*twinv1.Preload)
}

// Client keeps a session with the current leader. Its tasks and their results outlive sessions.
type Client struct {
	// Positions may be replaced before Run.
	Positions *witness.Positions

	worker   Worker
	servers  []string
	identity *pki.Identity
	logger   *slog.Logger

	hasSession, isHeartbeatRequested atomic.Bool
	// sendRequests has a value while a message may be due.
	sendRequests chan struct{}

	// mutex also guards the messages of each task.
	mutex sync.Mutex
	tasks map[string]*Task
}

// NewClient returns a Client that connects once Run is called.
func NewClient(worker Worker, servers []string, identity *pki.Identity, logger *slog.Logger) *Client {
	return &Client{
		Positions: &witness.Positions{}, worker: worker, servers: servers, identity: identity, logger: logger,
		sendRequests: make(chan struct{}, 1), tasks: map[string]*Task{},
	}
}

// HasSession reports whether a leader has accepted the current session.
func (c *Client) HasSession() bool { return c.hasSession.Load() }

// SendHeartbeat sends the next heartbeat at once.
func (c *Client) SendHeartbeat() {
	c.isHeartbeatRequested.Store(true)
	wakeup.Send(c.sendRequests)
}

// Run keeps a session with the leader until ctx ends.
func (c *Client) Run(ctx context.Context) {
	search, failureLog := newLeaderSearch(c.servers), rate.Sometimes{Interval: 5 * time.Second}
	for {
		err := c.runSession(ctx, search.address, search.unreachableAddress)
		err = fmt.Errorf("server %s: %w", search.address, err)
		delay := search.selectNextServer(c.hasSession.Swap(false), err)
		if ctx.Err() == nil && delay > 0 {
			failureLog.Do(func() { c.logger.Warn("no session with the leader", "error", err) })
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// session is one link to one server.
type session struct {
	*Client
	address         string
	conn            *link.Conn
	assignmentCount atomic.Uint64
}

// runSession returns the cause of the session's end.
func (c *Client) runSession(ctx context.Context, address, unreachableAddress string) error {
	path := SessionPath + "?" + url.Values{UnreachableParameter: {unreachableAddress}}.Encode()
	conn, err := link.DialHTTP(ctx, address, path, c.identity.ClientTLS(pki.RoleServer), WorkerSessionConfig)
	if err != nil {
		return err
	}
	s := &session{Client: c, address: address, conn: conn}
	var sending sync.WaitGroup
	sending.Go(s.sendMessages)
	defer sending.Wait()
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	return s.receiveMessages()
}

// sendMessages makes one write of all that is due. A heartbeat that is due within a quarter of its interval joins
// the write, so a busy worker sends no packet for it.
func (s *session) sendMessages() {
	ticker, startTime := time.NewTicker(KeepAliveInterval), time.Now()
	defer ticker.Stop()
	var heartbeatTime time.Time
	for {
		if s.isHeartbeatRequested.Swap(false) || time.Since(heartbeatTime) >= HeartbeatInterval*3/4 {
			heartbeat := s.buildHeartbeat()
			if heartbeatTime.IsZero() {
				heartbeat.GetHeartbeat().Positions = s.Positions.List()
			}
			heartbeatTime = time.Now()
			s.conn.QueueMessage(heartbeat)
		}
		messages, isBusy := s.takeDueMessages(startTime)
		for _, message := range messages {
			s.conn.QueueMessage(message)
		}
		if isBusy && len(messages) == 0 {
			s.conn.Queue()
		}
		s.conn.FlushInline()
		ticker.Reset(KeepAliveInterval)
		select {
		case <-s.conn.Context().Done():
			return
		case <-s.sendRequests:
		case <-ticker.C:
		}
	}
}

func (s *session) buildHeartbeat() *twinv1.SessionRequest {
	// The count is read first: every assignment within it is then in s.tasks.
	assignmentCount := s.assignmentCount.Load()
	heartbeat := s.worker.BuildHeartbeat()
	heartbeat.AssignmentsReceived, heartbeat.Tasks = assignmentCount, s.describeTasks()
	return &twinv1.SessionRequest{Message: &twinv1.SessionRequest_Heartbeat{Heartbeat: heartbeat}}
}

func (s *session) receiveMessages() error {
	for {
		response := &twinv1.SessionResponse{}
		if err := s.conn.ReceiveMessage(response); err != nil {
			return err
		}
		switch message := response.GetMessage().(type) {
		case *twinv1.SessionResponse_HeartbeatAck:
			s.Positions.Record(message.HeartbeatAck.GetPosition())
			if !s.hasSession.Swap(true) {
				s.logger.Info("connected to the leader", "server", s.address)
			}
		case *twinv1.SessionResponse_Redirect:
			return &redirectError{leaderAddress: message.Redirect.GetLeaderAddress()}
		case *twinv1.SessionResponse_Preload:
			s.worker.StartPreload(message.Preload)
		case *twinv1.SessionResponse_Assignment:
			s.addTask(message.Assignment)
			s.assignmentCount.Add(1)
		case *twinv1.SessionResponse_ResultAck:
			s.removeFinishedTask(message.ResultAck.GetTaskId())
		case *twinv1.SessionResponse_Cancellation:
			if execution := s.findExecution(message.Cancellation.GetTaskId()); execution != nil {
				execution.Cancel()
			}
		case *twinv1.SessionResponse_RunResult:
			s.deliverRunResult(message.RunResult)
		}
	}
}
