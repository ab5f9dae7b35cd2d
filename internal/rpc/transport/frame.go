package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// A frame is a 4-byte little-endian payload length, a type byte and the payload.
// TLS protects its integrity.
type frameType uint8

const (
	// frameHello is the first frame in each direction: protocolVersion (1 byte)
	// and the sender's advertised address.
	frameHello frameType = iota + 1
	// framePing holds the number of batches that precede it (8 bytes). framePong echoes it.
	framePing
	framePong
	// frameRetire asks the receiver to close the connection once it is unused.
	frameRetire
	// frameBatch holds a Route and a batch.
	frameBatch
	// The stream frames start with a stream ID (8 bytes). A message is one frameStreamMessage. If it
	// is large, frameStreamSize with its size (4 bytes) and some frameStreamFragment precede that.
	frameStreamOpen
	frameStreamFragment
	frameStreamMessage
	frameStreamClose
	frameStreamSize
)

const (
	protocolVersion  = 3
	frameHeaderBytes = 5
	routeBytes       = 20
	streamIDBytes    = 8
	pingBytes        = 8
	messageSizeBytes = 4

	maxFrameBytes   = 64 << 20
	maxMessageBytes = 1 << 30
	// fragmentBytes bounds how long a large message delays batches and pings.
	fragmentBytes = 64 << 10
)

var minPayloadBytes = [...]int{
	frameHello:          1,
	framePing:           pingBytes,
	framePong:           pingBytes,
	frameRetire:         0,
	frameBatch:          routeBytes,
	frameStreamOpen:     streamIDBytes,
	frameStreamFragment: streamIDBytes,
	frameStreamMessage:  streamIDBytes,
	frameStreamClose:    streamIDBytes,
	frameStreamSize:     streamIDBytes + messageSizeBytes,
}

// Route addresses a batch. Receivers drop batches of attempts that they do not
// host, so a worker that resumes with stale work cannot affect a later attempt.
type Route struct {
	Run     uint64
	Attempt uint32
	// Source and Destination are partition indexes.
	Source      uint32
	Destination uint32
}

func (r Route) encode() (encoded [routeBytes]byte) {
	binary.LittleEndian.PutUint64(encoded[0:], r.Run)
	binary.LittleEndian.PutUint32(encoded[8:], r.Attempt)
	binary.LittleEndian.PutUint32(encoded[12:], r.Source)
	binary.LittleEndian.PutUint32(encoded[16:], r.Destination)
	return encoded
}

func decodeRoute(payload []byte) Route {
	return Route{
		Run:         binary.LittleEndian.Uint64(payload[0:]),
		Attempt:     binary.LittleEndian.Uint32(payload[8:]),
		Source:      binary.LittleEndian.Uint32(payload[12:]),
		Destination: binary.LittleEndian.Uint32(payload[16:]),
	}
}

// appendFrame appends a frame whose payload is prefix followed by body.
func appendFrame(buffer []byte, kind frameType, prefix, body []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(prefix)+len(body)))
	buffer = append(buffer, byte(kind))
	buffer = append(buffer, prefix...)
	return append(buffer, body...)
}

type frameReader struct {
	source  *bufio.Reader
	header  [frameHeaderBytes]byte
	payload []byte
}

// readFrame returns the next frame, whose payload has at least the minimum size
// of its type and is valid until the next call.
func (r *frameReader) readFrame() (frameType, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, nil, err
	}
	size, kind := int(binary.LittleEndian.Uint32(r.header[:])), frameType(r.header[4])
	if kind < frameHello || int(kind) >= len(minPayloadBytes) {
		return 0, nil, fmt.Errorf("unknown frame type %d", kind)
	}
	if size < minPayloadBytes[kind] || size > maxFrameBytes {
		return 0, nil, fmt.Errorf("frame of type %d has %d bytes, expected %d to %d",
			kind, size, minPayloadBytes[kind], maxFrameBytes)
	}
	r.payload = slices.Grow(r.payload[:0], size)[:size]
	_, err := io.ReadFull(r.source, r.payload)
	return kind, r.payload, err
}
