// Package agentlink is the connection between an agent and a relay: length-delimited
// protobuf messages over mutual TLS. The agent sends heartbeats, and the relay answers them.
package agentlink

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	// Protocol is the ALPN name, which carries the protocol's version.
	Protocol = "twin-agent/1"

	// HeartbeatInterval is the time between two heartbeats of an agent, which alternates
	// between its two links.
	HeartbeatInterval = 1500 * time.Millisecond
	// silenceTimeout ends a connection on which a read, a write or the handshake makes no progress.
	silenceTimeout = 4 * HeartbeatInterval
	// MaxMessageBytes bounds one message.
	MaxMessageBytes = 4 << 20
	// MaxStreamCount bounds the hosts that share one connection.
	MaxStreamCount = 10_000
)

// message is a pointer to the protobuf message type Body.
type message[Body any] interface {
	*Body
	proto.Message
}

// CompleteHandshake performs the TLS handshake and checks that the peer speaks Protocol. It
// first shortens the socket's retransmission timeouts.
func CompleteHandshake(ctx context.Context, connection *tls.Conn) error {
	shortenRetransmissionTimeouts(connection.NetConn())
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	if err := connection.HandshakeContext(ctx); err != nil {
		return err
	}
	if negotiated := connection.ConnectionState().NegotiatedProtocol; negotiated != Protocol {
		return fmt.Errorf("the peer speaks protocol %q; expected %q", negotiated, Protocol)
	}
	return nil
}

// ExchangeMessages sends the messages of outbox and passes received ones, heartbeats
// included, to handle. It returns after a failure, or after ctx has ended and outbox is
// flushed. It closes connection.
func ExchangeMessages[In any, InMessage message[In], OutMessage proto.Message](
	ctx context.Context, connection net.Conn, outbox *Queue[OutMessage], handle func(InMessage) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer connection.Close()
	go func() {
		cancel(writeMessages(ctx, timeoutConnection{connection}, outbox))
		_ = connection.Close()
	}()
	cancel(readMessages(timeoutConnection{connection}, handle))
	return context.Cause(ctx)
}

func readMessages[Body any, Message message[Body]](input io.Reader, handle func(Message) error) error {
	reader := bufio.NewReader(input)
	for {
		received := Message(new(Body))
		if err := (protodelim.UnmarshalOptions{MaxSize: MaxMessageBytes}).UnmarshalFrom(reader, received); err != nil {
			return err
		}
		if err := handle(received); err != nil {
			return err
		}
	}
}

func writeMessages[Message proto.Message](ctx context.Context, output io.Writer, outbox *Queue[Message]) error {
	writer := bufio.NewWriter(output)
	for isOpen := true; isOpen; {
		select {
		case <-outbox.Ready():
		case <-ctx.Done():
			isOpen = false
		}
		for _, queued := range outbox.PopAll() {
			if _, err := protodelim.MarshalTo(writer, queued); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// timeoutConnection applies silenceTimeout to each read and write.
type timeoutConnection struct{ connection net.Conn }

func (c timeoutConnection) Read(data []byte) (int, error) {
	if err := c.connection.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return 0, err
	}
	return c.connection.Read(data)
}

func (c timeoutConnection) Write(data []byte) (int, error) {
	if err := c.connection.SetWriteDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return 0, err
	}
	return c.connection.Write(data)
}
