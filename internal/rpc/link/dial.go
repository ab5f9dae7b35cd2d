package link

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/tcp"
)

// Dial opens a link to a listener that calls Accept. ctx bounds only the call.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config, config Config) (*Conn, error) {
	socket, err := dialSocket(ctx, address, tlsConfig, config.Protocol, config)
	if err != nil {
		return nil, err
	}
	return completeHandshake(ctx, socket, config)
}

// Accept answers a Dial on a socket from a TCP listener. tlsConfig.NextProtos must list config.Protocol.
// ctx bounds only the call. Accept closes socket if it fails.
func Accept(ctx context.Context, socket net.Conn, tlsConfig *tls.Config, config Config) (*Conn, error) {
	shortenRetransmissionTimeouts(socket)
	return completeHandshake(ctx, tls.Server(&coalescingSocket{Conn: socket}, tlsConfig), config)
}

func completeHandshake(ctx context.Context, socket *tls.Conn, config Config) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(config.HandshakeTimeout, config.Timeout))
	defer cancel()
	err := socket.HandshakeContext(ctx)
	if negotiated := socket.ConnectionState().NegotiatedProtocol; err == nil && negotiated != config.Protocol {
		err = fmt.Errorf("the peer speaks protocol %q: expected %q", negotiated, config.Protocol)
	}
	if err != nil {
		_ = socket.NetConn().Close()
		return nil, err
	}
	return newConn(socket, socket, config), nil
}

// dialSocket connects to address, without a handshake.
func dialSocket(ctx context.Context, address string, tlsConfig *tls.Config, alpnName string, config Config) (*tls.Conn, error) {
	if config.DialSocket == nil {
		// The liveness check detects a dead peer, so TCP keep-alive would only add packets.
		config.DialSocket = (&tcp.Dialer{Timeout: config.Timeout, KeepAlive: -1}).DialContext
	}
	socket, err := config.DialSocket(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	shortenRetransmissionTimeouts(socket)
	host, _, _ := net.SplitHostPort(address) // The dial has parsed address.
	tlsConfig = tlsConfig.Clone()
	tlsConfig.ServerName = cmp.Or(tlsConfig.ServerName, host)
	tlsConfig.NextProtos = append([]string{alpnName}, config.HelloNames...)
	return pki.NewClientConn(&coalescingSocket{Conn: socket}, tlsConfig), nil
}

// DialHTTP opens a link to the handler of path on an HTTPS server, which calls AcceptHTTP. path may have a
// query. ctx bounds only the call.
func DialHTTP(ctx context.Context, address, path string, tlsConfig *tls.Config, config Config) (*Conn, error) {
	socket, err := dialSocket(ctx, address, tlsConfig, "http/1.1", config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(config.HandshakeTimeout, config.Timeout))
	defer cancel()
	closeSocket := func() { _ = socket.NetConn().Close() }
	stopWatching := context.AfterFunc(ctx, closeSocket)
	reader := bufio.NewReaderSize(socket, readBufferBytes)
	err = requestUpgrade(ctx, socket, reader, "https://"+address+path, config.Protocol)
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		closeSocket()
		return nil, fmt.Errorf("upgrade to %s: %w", config.Protocol, err)
	}
	return newConn(socket, reader, config), nil
}

func setUpgradeHeaders(header http.Header, protocol string) {
	header.Set("Connection", "Upgrade")
	header.Set("Upgrade", protocol)
}

func requestUpgrade(ctx context.Context, output io.Writer, input *bufio.Reader, url, protocol string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	setUpgradeHeaders(request.Header, protocol)
	if err := request.Write(output); err != nil {
		return err
	}
	response, err := http.ReadResponse(input, request)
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

// AcceptHTTP answers a DialHTTP, in a handler that has authenticated the caller. The link outlives the handler.
func AcceptHTTP(w http.ResponseWriter, r *http.Request, config Config) (*Conn, error) {
	if r.TLS == nil || r.ProtoMajor != 1 || r.Header.Get("Upgrade") != config.Protocol {
		return nil, fmt.Errorf("the request has %s and Upgrade: %q; expected HTTP/1.1 over TLS and %q",
			r.Proto, r.Header.Get("Upgrade"), config.Protocol)
	}
	setUpgradeHeaders(w.Header(), config.Protocol)
	w.WriteHeader(http.StatusSwitchingProtocols)
	hijacked, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	socket := hijacked.(*tls.Conn)
	shortenRetransmissionTimeouts(socket.NetConn())
	buffered, _ := buffers.Peek(buffers.Reader.Buffered()) // Peek cannot fail for buffered bytes.
	return newConn(socket, io.MultiReader(bytes.NewReader(buffered), socket), config), nil
}
