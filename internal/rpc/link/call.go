package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// A call's request and its response are one frame each: the call's ID (8 bytes), a status byte and the body.
const (
	callHeaderBytes = 9
	statusOK        = 0
	// statusError marks a response whose body is an error message.
	statusError = 1
	// statusCanceled marks a request that cancels the call with its ID.
	statusCanceled = 2

	// callerIdleTimeout closes a Caller's link after its last call.
	callerIdleTimeout = 10 * time.Second
	// maxConcurrentCalls bounds the handlers of one link.
	maxConcurrentCalls = 256
)

// RemoteError is the error that the peer's handler returned.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

func sendCallFrame(conn *Conn, id uint64, status byte, body []byte) {
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, callHeaderBytes), id)
	conn.Send(append(header, status), body)
}

// receiveCallFrame skips heartbeats. The caller owns body.
func receiveCallFrame(conn *Conn) (id uint64, status byte, body []byte, err error) {
	var frame []byte
	for len(frame) == 0 {
		frame, err = conn.Receive()
		if err != nil {
			return 0, 0, nil, err
		}
	}
	if len(frame) < callHeaderBytes {
		conn.Fail(fmt.Errorf("call frame has %d bytes: expected at least %d", len(frame), callHeaderBytes))
		return 0, 0, nil, context.Cause(conn.ctx)
	}
	return binary.LittleEndian.Uint64(frame), frame[callHeaderBytes-1], bytes.Clone(frame[callHeaderBytes:]), nil
}

// ServeCalls answers the calls of a Caller concurrently, until ctx or the link ends. It closes conn and waits for
// the handlers. Both sides need Config.SendsHeartbeats.
func ServeCalls(ctx context.Context, conn *Conn, handle func(ctx context.Context, request []byte) ([]byte, error)) {
	defer context.AfterFunc(ctx, conn.Close)()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	slots := make(chan struct{}, maxConcurrentCalls)
	// cancelFunctions holds the context.CancelFunc of each running handler, by call ID.
	var cancelFunctions sync.Map
	cancelCall := func(id uint64) {
		if cancel, isRunning := cancelFunctions.LoadAndDelete(id); isRunning {
			cancel.(context.CancelFunc)()
		}
	}
	for {
		id, status, request, err := receiveCallFrame(conn)
		if err != nil {
			return
		}
		if status == statusCanceled {
			cancelCall(id)
			continue
		}
		slots <- struct{}{}
		callContext, cancel := context.WithCancel(conn.ctx)
		cancelFunctions.Store(id, cancel)
		handlers.Go(func() {
			defer func() { <-slots }()
			defer cancelCall(id)
			if response, err := handle(callContext, request); err != nil {
				sendCallFrame(conn, id, statusError, []byte(err.Error()))
			} else {
				sendCallFrame(conn, id, statusOK, response)
			}
		})
	}
}

// Caller makes concurrent calls to one peer that runs ServeCalls. It opens its link on demand, and closes it
// when it is idle.
type Caller struct {
	ctx  context.Context
	dial func(context.Context) (*Conn, error)

	// mutex also guards the calls and the idleTimer of each session.
	mutex   sync.Mutex
	session *callSession
	lastID  uint64
}

// callSession is one link of a Caller. ctx ends when the dial fails or the link ends.
type callSession struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// connected is closed after conn is set.
	connected chan struct{}
	conn      *Conn
	calls     map[uint64]chan callResponse
	idleTimer *time.Timer
}

type callResponse struct {
	status byte
	body   []byte
}

// NewCaller returns a Caller that works until ctx ends.
func NewCaller(ctx context.Context, dial func(context.Context) (*Conn, error)) *Caller {
	return &Caller{ctx: ctx, dial: dial}
}

// Call returns the peer's response. The error is a *RemoteError if the peer's handler failed.
func (c *Caller) Call(ctx context.Context, request []byte) ([]byte, error) {
	responses := make(chan callResponse, 1)
	session, id := c.registerCall(responses)
	defer c.unregisterCall(session, id)
	for connected := session.connected; ; connected = nil {
		select {
		case <-ctx.Done():
			if connected == nil {
				sendCallFrame(session.conn, id, statusCanceled, nil)
			}
			return nil, context.Cause(ctx)
		case <-session.ctx.Done():
			return nil, context.Cause(session.ctx)
		case <-connected:
			sendCallFrame(session.conn, id, statusOK, request)
		case response := <-responses:
			if response.status != statusOK {
				return nil, &RemoteError{Message: string(response.body)}
			}
			return response.body, nil
		}
	}
}

// CallMessage is Call for protobuf messages.
func (c *Caller) CallMessage(ctx context.Context, request, response proto.Message) error {
	encodedRequest, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	encodedResponse, err := c.Call(ctx, encodedRequest)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encodedResponse, response)
}

func (c *Caller) registerCall(responses chan callResponse) (*callSession, uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session == nil || c.session.ctx.Err() != nil {
		session := &callSession{connected: make(chan struct{}), calls: map[uint64]chan callResponse{}}
		session.ctx, session.cancel = context.WithCancelCause(c.ctx)
		session.idleTimer = time.AfterFunc(callerIdleTimeout, func() { c.closeIfIdle(session) })
		c.session = session
		go func() { session.cancel(c.runSession(session)) }()
	}
	c.lastID++
	c.session.calls[c.lastID] = responses
	return c.session, c.lastID
}

func (c *Caller) unregisterCall(session *callSession, id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(session.calls, id)
	session.idleTimer.Reset(callerIdleTimeout)
}

func (c *Caller) closeIfIdle(session *callSession) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(session.calls) == 0 {
		session.cancel(ErrClosed)
	}
}

// runSession dials, and then delivers responses until the link ends.
func (c *Caller) runSession(session *callSession) error {
	conn, err := c.dial(session.ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(session.ctx, conn.Close)
	session.conn = conn
	close(session.connected)
	for {
		id, status, body, err := receiveCallFrame(conn)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		responses := session.calls[id]
		delete(session.calls, id)
		c.mutex.Unlock()
		if responses != nil {
			responses <- callResponse{status, body}
		}
	}
}
