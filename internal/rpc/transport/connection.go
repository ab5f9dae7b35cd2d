package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// Connection is a shared, reference-counted connection to one peer.
type Connection struct {
	node        *Node
	socket      *tls.Conn
	reader      frameReader
	peerAddress string
	outbound    bool
	ctx         context.Context
	cancel      context.CancelCauseFunc

	userCount int // Guarded by node.mutex.
	// retiredByPeer is set once the peer has promised to start no new use.
	retiredByPeer atomic.Bool

	idleTicks atomic.Int64

	writeSignal chan struct{}
	// fragmentSlots holds one element per stream fragment that awaits writing.
	fragmentSlots chan struct{}

	mutex            sync.Mutex
	pending          []byte
	pendingFragments int
	streams          map[uint64]*Stream
	nextStreamID     uint64
	liveness         livenessState
}

const maxPendingFragments = 8

func newConnection(node *Node, socket *tls.Conn, dialedAddress string) *Connection {
	connection := &Connection{
		node:          node,
		socket:        socket,
		reader:        frameReader{source: bufio.NewReader(socket)},
		peerAddress:   dialedAddress,
		outbound:      dialedAddress != "",
		writeSignal:   make(chan struct{}, 1),
		fragmentSlots: make(chan struct{}, maxPendingFragments),
		streams:       map[uint64]*Stream{},
	}
	if connection.outbound {
		connection.nextStreamID = 1 // The two sides use odd and even IDs.
	}
	connection.ctx, connection.cancel = context.WithCancelCause(node.ctx)
	context.AfterFunc(connection.ctx, func() { _ = socket.NetConn().Close() })
	return connection
}

// Context is canceled when the connection fails, with a *PeerError or ErrClosed
// as its cause. Batches sent on the connection may then have been lost.
func (c *Connection) Context() context.Context { return c.ctx }

// Release ends a use that Node.Connect began. Queued batches are still sent.
func (c *Connection) Release() { c.addUsers(-1) }

// SendBatch queues a copy of batch. It never blocks: flow control is the job of
// the simulation engine, which knows which messages must not wait.
func (c *Connection) SendBatch(route Route, batch []byte) {
	encodedRoute := route.encode()
	c.enqueueFrame(frameBatch, encodedRoute[:], batch)
}

func (c *Connection) addUsers(delta int) (userCount int) {
	c.node.mutex.Lock()
	defer c.node.mutex.Unlock()
	c.userCount += delta
	if delta != 0 {
		c.idleTicks.Store(0)
	}
	return c.userCount
}

func (c *Connection) fail(cause error) {
	c.cancel(&PeerError{Address: c.peerAddress, Cause: cause})
}

func (c *Connection) exchangeHello(ctx context.Context) error {
	if err := c.socket.HandshakeContext(ctx); err != nil {
		return err
	}
	hello := appendFrame(nil, frameHello, []byte{protocolVersion}, []byte(c.node.config.Address))
	if _, err := c.socket.Write(hello); err != nil {
		return err
	}
	kind, payload, err := c.reader.readFrame()
	if err != nil {
		return err
	}
	if kind != frameHello || payload[0] != protocolVersion {
		return fmt.Errorf("first frame is not a hello of protocol version %d", protocolVersion)
	}
	if !c.outbound {
		c.peerAddress = string(payload[1:])
	}
	return nil
}

func (c *Connection) enqueueFrame(kind frameType, prefix, body []byte) {
	if c.ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	c.pending = appendFrame(c.pending, kind, prefix, body)
	if kind == frameStreamFragment {
		c.pendingFragments++
	}
	if kind == frameBatch {
		c.liveness.sentBatches++
	}
	c.mutex.Unlock()
	wakeup.Send(c.writeSignal)
}

// writeFrames writes everything that was queued during the previous write at once.
func (c *Connection) writeFrames() {
	var buffer []byte
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.writeSignal:
		}
		c.mutex.Lock()
		buffer, c.pending = c.pending, buffer[:0]
		fragmentCount := c.pendingFragments
		c.pendingFragments = 0
		c.mutex.Unlock()
		if err := writeCoalesced(c.socket, buffer); err != nil {
			c.fail(err)
			return
		}
		c.node.sentBytes.Add(int64(len(buffer)))
		for range fragmentCount {
			<-c.fragmentSlots
		}
	}
}

func (c *Connection) readFrames() {
	for {
		kind, payload, err := c.reader.readFrame()
		if err == nil {
			err = c.handleFrame(kind, payload)
		}
		if err != nil {
			c.fail(err)
			return
		}
	}
}

func (c *Connection) handleFrame(kind frameType, payload []byte) error {
	switch kind {
	case frameBatch:
		c.node.config.HandleBatch(decodeRoute(payload), payload[routeBytes:])
	case framePing:
		c.enqueueFrame(framePong, payload[:pingBytes], nil)
	case framePong:
		c.recordPong(binary.LittleEndian.Uint64(payload))
	case frameRetire:
		c.node.unregisterConnection(c)
		c.retiredByPeer.Store(true)
	case frameHello:
		return errors.New("second hello frame")
	case frameStreamOpen, frameStreamFragment, frameStreamMessage, frameStreamClose, frameStreamSize:
		return c.handleStreamFrame(kind, binary.LittleEndian.Uint64(payload), payload[streamIDBytes:])
	}
	return nil
}
