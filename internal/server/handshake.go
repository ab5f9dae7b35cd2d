package server

import (
	"context"
	"crypto/tls"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerCoreSecond gives TLS handshakes at most about half of the CPU.
	handshakesPerCoreSecond = 500
	handshakeBurstPerCore   = 50
	// maxHandshakeDelay is below the clients' timeouts, so no work is spent on a handshake that they have abandoned.
	maxHandshakeDelay = time.Second
)

// paceHandshakes delays or rejects the handshakes that exceed the server's
// capacity. After a leader change every worker connects at once; unpaced, those
// handshakes delay Raft's heartbeats and can cause the next leader change.
func paceHandshakes(config *tls.Config) *tls.Config {
	coreCount := runtime.GOMAXPROCS(0)
	limiter := rate.NewLimiter(rate.Limit(handshakesPerCoreSecond*coreCount), handshakeBurstPerCore*coreCount)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeDelay)
		defer cancel()
		return nil, limiter.Wait(ctx)
	}
	return config
}
