// Package workerlink carries a worker's session with the leader: an HTTP/1.1 connection that is
// upgraded to size-delimited protobuf messages in both directions.
//
// Any number of messages take one write and one packet. An HTTP/2 stream flushes each message, adds
// flow-control packets and passes it through several goroutines; see journal/throughput.md.
package workerlink

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// Path is the URL path at which a server accepts sessions.
	Path = "/worker/v1/session"
	// UnreachableHeader names the server that the worker last failed to reach. A follower
	// of that server delays its Redirect, so that workers do not repeat handshakes during an election.
	UnreachableHeader = "Twin-Unreachable"

	protocolName    = "twin-worker/1"
	maxMessageBytes = 16 << 20
)

var writeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Stream is one end of a session. One goroutine may send while another receives.
type Stream[Sent, Received proto.Message] struct {
	connection *tls.Conn
	reader     *bufio.Reader
}

type (
	// WorkerStream is the worker's end of a session.
	WorkerStream = Stream[*twinv1.SessionRequest, *twinv1.SessionResponse]
	// ServerStream is the server's end.
	ServerStream = Stream[*twinv1.SessionResponse, *twinv1.SessionRequest]
)

// Dial opens a session with the server at address. ctx bounds only the call.
// unreachableAddress is the value of UnreachableHeader, and may be empty.
func Dial(ctx context.Context, address, unreachableAddress string, config *tls.Config) (*WorkerStream, error) {
	// Heartbeats detect a dead peer, so TCP keep-alive would only add packets.
	connection, err := (&tls.Dialer{Config: config, NetDialer: &net.Dialer{KeepAlive: -1}}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	stream := &WorkerStream{connection: connection.(*tls.Conn), reader: bufio.NewReader(connection)}
	stopClose := context.AfterFunc(ctx, stream.Close)
	if err = requestUpgrade(ctx, stream, address, unreachableAddress); !stopClose() {
		err = ctx.Err()
	}
	if err != nil {
		stream.Close()
		return nil, fmt.Errorf("upgrade to %s: %w", protocolName, err)
	}
	return stream, nil
}

func setUpgradeHeaders(header http.Header) {
	header.Set("Connection", "Upgrade")
	header.Set("Upgrade", protocolName)
}

func requestUpgrade(ctx context.Context, stream *WorkerStream, address, unreachableAddress string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+Path, nil)
	if err != nil {
		return err
	}
	setUpgradeHeaders(request.Header)
	request.Header.Set(UnreachableHeader, unreachableAddress)
	if err := request.Write(stream.connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(stream.reader, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(detail))
	}
	return nil
}

// Accept answers a Dial, on a TLS server that has authenticated the caller.
func Accept(w http.ResponseWriter, r *http.Request) (*ServerStream, error) {
	if r.TLS == nil || r.ProtoMajor != 1 || r.Header.Get("Upgrade") != protocolName {
		return nil, fmt.Errorf("a session needs HTTP/1.1 over TLS with the header Upgrade: %s", protocolName)
	}
	setUpgradeHeaders(w.Header())
	w.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	return &ServerStream{connection: connection.(*tls.Conn), reader: buffers.Reader}, nil
}

// Send makes one write of messages.
func (s *Stream[Sent, Received]) Send(messages ...Sent) error {
	buffer := writeBuffers.Get().(*bytes.Buffer)
	defer writeBuffers.Put(buffer)
	buffer.Reset()
	for _, message := range messages {
		if _, err := protodelim.MarshalTo(buffer, message); err != nil {
			return err
		}
	}
	_, err := buffer.WriteTo(s.connection)
	return err
}

// Receive waits for the next message.
func (s *Stream[Sent, Received]) Receive() (message Received, err error) {
	message = message.ProtoReflect().New().Interface().(Received)
	return message, protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}.UnmarshalFrom(s.reader, message)
}

// Close ends the session and any blocked call. It sends no TLS alert, whose write could block.
func (s *Stream[Sent, Received]) Close() { _ = s.connection.NetConn().Close() }
