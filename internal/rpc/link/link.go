// Package link is the framed transport of all links between nodes: worker to leader, worker to worker,
// agent to relay and relay to server.
//
// A link is one TLS connection. A frame is a varint length and that many bytes, and an empty frame is a
// heartbeat. Delivery is reliable and ordered, and a failed link is never repaired. Sending does not wait for
// the peer, and the frames that are queued during one write share the next. An idle link has no goroutine and
// no write buffer.
package link

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	defaultMaxFrameBytes = 16 << 20
	// readBufferBytes is small because TLS buffers whole records, and larger reads bypass the buffer.
	readBufferBytes = 512
	// maxReusedFrameBytes bounds the receive buffer that a link keeps between frames.
	maxReusedFrameBytes = 128 << 10
)

// ErrClosed reports that this side closed the link.
var ErrClosed = errors.New("link is closed")

// Config describes one side of a link.
type Config struct {
	// Protocol names the frames' format and its version. Both sides must agree on it.
	Protocol string
	// HelloNames are further ALPN names, which the listener can read before the key exchange.
	HelloNames []string
	// Timeout fails the link when Receive gets no data for this long, or a write is blocked for eight times as
	// long. It also bounds connecting.
	Timeout time.Duration
	// HandshakeTimeout bounds the TLS handshake. The default is Timeout.
	HandshakeTimeout time.Duration
	// SendsHeartbeats sends an empty frame in each quarter of Timeout.
	SendsHeartbeats bool
	// MaxFrameBytes bounds a received frame. The default is 16 MiB.
	MaxFrameBytes int
	// DialSocket opens the connection below TLS. The default is TCP.
	DialSocket func(ctx context.Context, network, address string) (net.Conn, error)
}

// Conn is one side of a link. Its methods may be called concurrently, except that only one goroutine may receive.
type Conn struct {
	config Config
	socket *tls.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc

	reader   *bufio.Reader
	frame    []byte
	liveness liveness

	mutex sync.Mutex
	// queued holds the encoded frames that await a write, or is nil.
	queued    *[]byte
	isWriting bool
	// isClosing closes the link once queued is written.
	isClosing bool
}

// newConn returns a link over an established socket. input yields the socket's plaintext.
func newConn(socket *tls.Conn, input io.Reader, config Config) *Conn {
	config.MaxFrameBytes = cmp.Or(config.MaxFrameBytes, defaultMaxFrameBytes)
	c := &Conn{config: config, socket: socket}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.reader = bufio.NewReaderSize(progressReader{input, &c.liveness}, readBufferBytes)
	c.scheduleLivenessCheck()
	return c
}

// Context is canceled when the link ends, with the reason as its cause.
func (c *Conn) Context() context.Context { return c.ctx }

// ConnectionState returns the TLS state, which has the peer's certificates.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.socket.ConnectionState() }

// Fail ends the link and any blocked call. It sends no TLS alert, whose write could block.
func (c *Conn) Fail(cause error) {
	c.cancel(cause)
	_ = c.socket.NetConn().Close()
}

// Close ends the link at once, and discards the queued frames.
func (c *Conn) Close() { c.Fail(ErrClosed) }

// Receive returns the next frame, which is valid until the next call. A heartbeat is returned as an empty
// frame. An error ends the link.
func (c *Conn) Receive() ([]byte, error) {
	c.liveness.isReceiving.Store(true)
	defer c.liveness.isReceiving.Store(false)
	frame, err := readFrame(c.reader, c.frame, c.config.MaxFrameBytes)
	if err != nil {
		c.Fail(err)
		return nil, context.Cause(c.ctx)
	}
	if cap(frame) <= maxReusedFrameBytes {
		c.frame = frame
	}
	return frame, nil
}

// ReceiveMessage decodes the next frame into message. A heartbeat is an empty message.
func (c *Conn) ReceiveMessage(message proto.Message) error {
	frame, err := c.Receive()
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(frame, message); err != nil {
		c.Fail(err)
		return err
	}
	return nil
}

// readFrame reads one frame into buffer, which it grows if necessary.
func readFrame(reader *bufio.Reader, buffer []byte, maxBytes int) ([]byte, error) {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if size > uint64(maxBytes) {
		return nil, fmt.Errorf("frame has %d bytes: expected at most %d", size, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err = io.ReadFull(reader, buffer)
	return buffer, err
}
