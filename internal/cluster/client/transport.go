package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/tcp"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 2 * time.Second
	// Every request that finds no connection would dial its own, thousands at once after a leader
	// change. net/http counts an HTTP/2 connection toward this bound only until it is full.
	maxConcurrentDials = 4
	// timeoutRetention is how long a dial's timeout also fails the dials that were queued behind it.
	timeoutRetention = 200 * time.Millisecond
	// A connection that receives nothing for pingInterval is pinged, and is closed
	// after silenceTimeout more, so a silent peer fails its requests within 1.3 s, just after an election.
	pingInterval   = 200 * time.Millisecond
	silenceTimeout = 1100 * time.Millisecond
	// On a slow link, a ping or its answer waits behind the data of requests, whose progress shows that the peer runs.
	pingTimeout = 10 * time.Minute
	idleTimeout = 30 * time.Second
)

// MaxFrameBytes is the largest HTTP/2 frame that a server may accept. It acknowledges only whole frames, and during an
// upload one must arrive within silenceTimeout.
const MaxFrameBytes = 16 << 10

// NewTransport returns an HTTP/2 transport that detects a paused or powered-off
// peer during a long request.
func NewTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		DialTLSContext:     (&dialer{tlsConfig: tlsConfig}).dialServer,
		MaxConnsPerHost:    maxConcurrentDials,
		IdleConnTimeout:    idleTimeout,
		ForceAttemptHTTP2:  true,
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
}

type dialer struct {
	tlsConfig *tls.Config
	// timeouts maps an address to the error of a dial that timed out within timeoutRetention.
	timeouts sync.Map
}

func (d *dialer) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	if err, found := d.timeouts.Load(address); found {
		return nil, err.(error)
	}
	connection, err := d.connectTLS(ctx, network, address)
	if os.IsTimeout(err) {
		d.timeouts.Store(address, err)
		time.AfterFunc(timeoutRetention, func() { d.timeouts.Delete(address) })
	}
	return connection, err
}

func (d *dialer) connectTLS(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&tcp.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config := d.tlsConfig.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	if len(config.NextProtos) == 0 {
		config.NextProtos = []string{"h2", "http/1.1"}
	}
	monitored := &monitoredSocket{TCPConn: socket.(*net.TCPConn)}
	connection := pki.NewClientConn(monitored, config)
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // Fails only on a closed socket, as the handshake then does.
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	monitored.isPinged = connection.ConnectionState().NegotiatedProtocol == "h2"
	return connection, socket.SetDeadline(time.Time{})
}

// monitoredSocket fails a read once the peer has sent no byte for pingInterval plus silenceTimeout.
type monitoredSocket struct {
	*net.TCPConn // pki needs its SyscallConn
	isPinged     bool
}

func (s *monitoredSocket) Read(buffer []byte) (byteCount int, err error) {
	if !s.isPinged {
		return s.TCPConn.Read(buffer)
	}
	// With two deadlines, a pause of this process before it has sent the ping does not count as the peer's silence.
	for _, timeout := range []time.Duration{pingInterval, silenceTimeout} {
		_ = s.SetReadDeadline(time.Now().Add(timeout)) // Fails only on a closed socket, as the read then does.
		if byteCount, err = s.TCPConn.Read(buffer); !os.IsTimeout(err) {
			return byteCount, err
		}
	}
	return 0, errPeerSilent
}

var errPeerSilent = errors.New("connection lost: the peer does not answer pings")
