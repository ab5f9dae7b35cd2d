package client

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 2 * time.Second
	// A connection that receives nothing for pingInterval is pinged, and is closed
	// after pingTimeout more, so a silent peer fails its requests within 2 s.
	pingInterval = 400 * time.Millisecond
	pingTimeout  = 1400 * time.Millisecond
	idleTimeout  = 30 * time.Second
)

// NewTransport returns an HTTP/2 transport that detects a paused or powered-off
// peer during a long request.
func NewTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		TLSClientConfig:     tlsConfig,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     idleTimeout,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
}
