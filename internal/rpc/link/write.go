package link

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"
)

// maxWriteBytes bounds the plaintext of one system call. Each such write counts as progress.
const maxWriteBytes = 128 << 10

const maxPooledBufferBytes = 2 << 20

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

var writeNanoseconds atomic.Int64

// ReadWriteTime returns the wall-clock time that the writes of all links of this process have taken.
func ReadWriteTime() time.Duration { return time.Duration(writeNanoseconds.Load()) }

func acquireBuffer() *[]byte {
	buffer := writeBuffers.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	return buffer
}

// Send writes one frame, the concatenation of parts, in the background. It copies parts and never blocks.
func (c *Conn) Send(parts ...[]byte) {
	c.Queue(parts...)
	c.Flush()
}

// SendMessage is Send for a protobuf message.
func (c *Conn) SendMessage(message proto.Message) {
	c.QueueMessage(message)
	c.Flush()
}

// Queue holds one frame, the concatenation of parts, until the next write.
func (c *Conn) Queue(parts ...[]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	c.queueFrame(size, func(buffer []byte) ([]byte, error) {
		for _, part := range parts {
			buffer = append(buffer, part...)
		}
		return buffer, nil
	})
}

// QueueMessage is Queue for a protobuf message. A message that cannot be encoded ends the link.
func (c *Conn) QueueMessage(message proto.Message) {
	c.queueFrame(proto.Size(message), func(buffer []byte) ([]byte, error) {
		return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
	})
}

func (c *Conn) queueFrame(size int, appendPayload func([]byte) ([]byte, error)) {
	if c.ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queued == nil {
		c.queued = acquireBuffer()
	}
	buffer, err := appendPayload(binary.AppendUvarint(*c.queued, uint64(size)))
	if err != nil {
		c.Fail(err)
		return
	}
	*c.queued = buffer
}

// GetQueuedByteCount returns the size of the frames that await a write.
func (c *Conn) GetQueuedByteCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queued == nil {
		return 0
	}
	return len(*c.queued)
}

// Flush writes the queued frames in the background.
func (c *Conn) Flush() {
	if c.startWriting() {
		go c.writeQueued()
	}
}

// FlushInline writes the queued frames on the calling goroutine, unless a write is under way. That saves
// Flush's goroutine switch, but blocks while the socket's buffer is full.
func (c *Conn) FlushInline() {
	if c.startWriting() {
		c.writeQueued()
	}
}

// FlushAndClose ends the link once the queued frames are written. It does not wait for that.
func (c *Conn) FlushAndClose() {
	c.mutex.Lock()
	c.isClosing = true
	c.mutex.Unlock()
	c.Flush()
}

// startWriting reports whether the caller must call writeQueued.
func (c *Conn) startWriting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWriting || c.queued == nil && !c.isClosing {
		return false
	}
	c.isWriting = true
	return true
}

func (c *Conn) writeQueued() {
	for {
		c.mutex.Lock()
		buffer, isClosing := c.queued, c.isClosing
		c.queued, c.isWriting = nil, buffer != nil
		c.mutex.Unlock()
		if buffer == nil {
			if isClosing {
				c.Close()
			}
			return
		}
		for part := range slices.Chunk(*buffer, maxWriteBytes) {
			if err := c.writeRecords(part); err != nil {
				c.Fail(err)
				return
			}
			c.liveness.hasWritten.Store(true)
		}
		// Small frames would keep a large buffer in the pool for good.
		if cap(*buffer) <= maxPooledBufferBytes {
			writeBuffers.Put(buffer)
		}
	}
}

func (c *Conn) writeRecords(plaintext []byte) error {
	const tlsRecordBytes = 16 << 10
	defer func(start time.Time) { writeNanoseconds.Add(int64(time.Since(start))) }(time.Now())
	socket, canCoalesce := c.socket.NetConn().(*coalescingSocket)
	if !canCoalesce || len(plaintext) <= tlsRecordBytes {
		_, err := c.socket.Write(plaintext)
		return err
	}
	socket.startCoalescing()
	if _, err := c.socket.Write(plaintext); err != nil {
		return err
	}
	return socket.flushRecords()
}

// coalescingSocket lies below TLS, which would make a system call for each record.
type coalescingSocket struct {
	net.Conn

	mutex sync.Mutex
	// records is nil unless writes are being collected.
	records *[]byte
}

// SyscallConn lets package pki find out whether the socket is still open when its certificate expires.
func (s *coalescingSocket) SyscallConn() (syscall.RawConn, error) {
	if socket, hasDescriptor := s.Conn.(syscall.Conn); hasDescriptor {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (s *coalescingSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		return s.Conn.Write(record)
	}
	*s.records = append(*s.records, record...)
	return len(record), nil
}

func (s *coalescingSocket) startCoalescing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = acquireBuffer()
}

func (s *coalescingSocket) flushRecords() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(*s.records)
	writeBuffers.Put(s.records)
	s.records = nil
	return err
}
