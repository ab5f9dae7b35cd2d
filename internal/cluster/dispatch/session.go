package dispatch

import (
	"context"
	"errors"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// A write shows the worker that the leader is alive, so within recentWriteAge of one a HeartbeatAck can wait.
const recentWriteAge = 100 * time.Millisecond

// maxWriteGap is the time after which the leader writes without a heartbeat to answer. On a slow link the worker's heartbeats
// wait behind its data, and it would take the missing answers for a frozen leader.
const maxWriteGap = workerlink.HeartbeatInterval + recentWriteAge

var errSessionSuperseded = errors.New("the worker opened another session")

// workerSession is the leader's side of one worker's session. The Dispatcher's mutex guards it.
type workerSession struct {
	conn *link.Conn
	// flushedAt is the time of the last step that caused a write.
	flushedAt time.Time
	// hasComparedPositions is true once the worker may replace the ledger positions that it has seen.
	hasComparedPositions bool
}

// ServeSession returns when the session or the term has ended.
func (d *Dispatcher) ServeSession(conn *link.Conn) {
	defer conn.Close()
	defer context.AfterFunc(d.term, conn.Close)()
	id := scheduler.SessionID(d.lastSessionID.Add(1))
	d.enqueueInput(func(now time.Time) { d.sessions[id] = &workerSession{conn: conn, flushedAt: now.Add(-recentWriteAge)} })
	address, err := d.receiveRequests(id, conn)
	d.updateScheduler(func(time.Time) {
		delete(d.sessions, id)
		d.scheduler.CloseSession(id)
	})
	d.seenWorkers.RecordSeen(time.Now(), address)
	d.logger.Info("worker disconnected", "worker", address, "cause", err)
}

// receiveRequests feeds the scheduler until the link fails, and returns the worker's address.
func (d *Dispatcher) receiveRequests(id scheduler.SessionID, conn *link.Conn) (address string, err error) {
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
			d.logger.Info("worker connected", "worker", address, "cores", request.GetHeartbeat().GetCores())
			go d.comparePositions(id, address, request.GetHeartbeat().GetPositions())
		}
		switch message := request.GetMessage().(type) {
		case *twinv1.SessionRequest_Heartbeat:
			// This requests no step, so the acknowledgments of a whole tick are sent together.
			d.enqueueInput(func(now time.Time) { d.scheduler.ReceiveHeartbeat(now, id, message.Heartbeat) })
		case *twinv1.SessionRequest_Result:
			d.updateScheduler(func(now time.Time) { d.scheduler.ReceiveResult(now, id, message.Result) })
		case *twinv1.SessionRequest_RunRequests:
			d.updateScheduler(func(now time.Time) { d.scheduler.ReceiveRunRequests(now, id, message.RunRequests) })
		default:
			d.enqueueInput(func(now time.Time) { d.scheduler.ReceiveKeepAlive(now, id) })
		}
	}
}

func (d *Dispatcher) comparePositions(id scheduler.SessionID, address string, positions []*twinv1.LedgerPosition) {
	if d.term.RetryCall(func(ctx context.Context) error { return d.hub.ComparePositions(ctx, address, positions) }) != nil {
		return
	}
	d.enqueueInput(func(time.Time) {
		if session := d.sessions[id]; session != nil {
			session.hasComparedPositions = true
		}
	})
}

// canDelay reports whether response may wait for the next write. A ResultAck only frees memory.
func (s *workerSession) canDelay(now time.Time, response *twinv1.SessionResponse) bool {
	return response.GetResultAck() != nil || response.GetHeartbeatAck() != nil && now.Sub(s.flushedAt) < recentWriteAge
}

// sendMessages gives each worker its messages of one step in at most one write. It needs d.mutex.
func (d *Dispatcher) sendMessages(now time.Time, messages []scheduler.Message) {
	var dueSessions []*workerSession
	buildAck := sync.OnceValue(func() *twinv1.SessionResponse {
		ack := &twinv1.HeartbeatAck{Position: d.ledger.GetPosition()}
		return &twinv1.SessionResponse{Message: &twinv1.SessionResponse_HeartbeatAck{HeartbeatAck: ack}}
	})
	for _, message := range messages {
		session := d.sessions[message.Session]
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
	for _, session := range d.sessions {
		if now.Sub(session.flushedAt) > maxWriteGap {
			session.conn.Queue()
			session.flushedAt, dueSessions = now, append(dueSessions, session)
		}
	}
	for _, session := range dueSessions {
		session.conn.Flush()
	}
}
