package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

var errStreamClosed = errors.New("stream is closed")

// Stream is a two-way sequence of messages. Its methods may be called
// concurrently, except that only one goroutine may Receive.
type Stream struct {
	connection *Connection
	id         uint64
	ctx        context.Context
	cancel     context.CancelCauseFunc
	closeOnce  sync.Once
	sendMutex  sync.Mutex

	// partial collects fragments. Only the connection's read goroutine uses it.
	partial []byte

	receiveSignal chan struct{}
	receiveMutex  sync.Mutex
	received      [][]byte
}

// PeerAddress returns the advertised address of the other side.
func (s *Stream) PeerAddress() string { return s.connection.peerAddress }

// Context is canceled when either side closes the stream or its connection fails.
func (s *Stream) Context() context.Context { return s.ctx }

// Send queues a copy of message. It blocks only for a message of over 64 KiB,
// until most of it is written or the stream ends.
func (s *Stream) Send(message []byte) error {
	if len(message) > maxMessageBytes {
		return fmt.Errorf("message has %d bytes, the limit is %d", len(message), maxMessageBytes)
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if len(message) > fragmentBytes {
		s.enqueueFrame(frameStreamSize, binary.LittleEndian.AppendUint32(nil, uint32(len(message))))
	}
	for ; len(message) > fragmentBytes; message = message[fragmentBytes:] {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case s.connection.fragmentSlots <- struct{}{}:
		}
		s.enqueueFrame(frameStreamFragment, message[:fragmentBytes])
	}
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	s.enqueueFrame(frameStreamMessage, message)
	return nil
}

// Receive returns the next message. Messages that arrived before the stream
// ended are returned first; after them the error is a *PeerError or ErrClosed.
func (s *Stream) Receive(ctx context.Context) ([]byte, error) {
	for {
		ended := s.ctx.Err() != nil
		if message, exists := s.popMessage(); exists {
			return message, nil
		}
		if ended {
			return nil, context.Cause(s.ctx)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-s.ctx.Done():
		case <-s.receiveSignal:
		}
	}
}

// Close ends the stream in both directions. Queued messages are still delivered.
func (s *Stream) Close() {
	s.closeOnce.Do(func() {
		s.end()
		s.enqueueFrame(frameStreamClose, nil)
		s.connection.Release()
	})
}

func (s *Stream) end() {
	s.connection.mutex.Lock()
	delete(s.connection.streams, s.id)
	s.connection.mutex.Unlock()
	s.cancel(&PeerError{Address: s.PeerAddress(), Cause: errStreamClosed})
}

func (s *Stream) enqueueFrame(kind frameType, body []byte) {
	var id [streamIDBytes]byte
	binary.LittleEndian.PutUint64(id[:], s.id)
	s.connection.enqueueFrame(kind, id[:], body)
}

func (s *Stream) popMessage() ([]byte, bool) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if len(s.received) == 0 {
		return nil, false
	}
	message := s.received[0]
	s.received[0] = nil
	s.received = s.received[1:]
	return message, true
}

func (s *Stream) receiveFragment(fragment []byte, isLast bool) error {
	if len(s.partial)+len(fragment) > maxMessageBytes {
		return fmt.Errorf("message on stream %d exceeds %d bytes", s.id, maxMessageBytes)
	}
	s.partial = append(s.partial, fragment...)
	if isLast {
		s.receiveMutex.Lock()
		s.received = append(s.received, s.partial)
		s.receiveMutex.Unlock()
		s.partial = nil
		wakeup.Send(s.receiveSignal)
	}
	return nil
}

// openStream starts a stream, which takes over one reference to the connection.
func (c *Connection) openStream() *Stream {
	c.mutex.Lock()
	c.nextStreamID += 2
	id := c.nextStreamID
	c.mutex.Unlock()
	stream := c.registerStream(id)
	stream.enqueueFrame(frameStreamOpen, nil)
	return stream
}

func (c *Connection) registerStream(id uint64) *Stream {
	stream := &Stream{connection: c, id: id, receiveSignal: make(chan struct{}, 1)}
	stream.ctx, stream.cancel = context.WithCancelCause(c.ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.streams[id] = stream
	return stream
}

func (c *Connection) handleStreamFrame(kind frameType, id uint64, body []byte) error {
	c.mutex.Lock()
	stream := c.streams[id]
	c.mutex.Unlock()
	switch {
	case kind == frameStreamOpen && stream != nil:
		return fmt.Errorf("stream %d was opened twice", id)
	case kind == frameStreamOpen:
		stream = c.registerStream(id)
		c.addUsers(1)
		c.node.goroutines.Go(func() {
			defer stream.Close()
			c.node.config.HandleStream(stream)
		})
	case stream == nil: // This side has closed the stream.
	case kind == frameStreamClose:
		stream.end()
	case kind == frameStreamSize:
		stream.partial = make([]byte, 0, min(binary.LittleEndian.Uint32(body), maxFrameBytes))
	default:
		return stream.receiveFragment(body, kind == frameStreamMessage)
	}
	return nil
}
