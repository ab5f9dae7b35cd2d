package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
)

const (
	// isolationTimeout outlasts one late announcement, and most elections.
	isolationTimeout       = 5 * pushlink.LeaderAnnouncementInterval / 2
	isolationCheckInterval = 100 * time.Millisecond
)

// contact records when the relay last got a kind of message.
type contact struct{ receivedAt atomic.Pointer[time.Time] }

func (c *contact) recordMessage() { c.receivedAt.Store(new(time.Now())) }

func (c *contact) isWithin(timeout time.Duration) bool {
	return time.Since(*c.receivedAt.Load()) < timeout
}

func (r *Relay) getIsolation() twinv1.Isolation {
	switch {
	case r.majorityContact.isWithin(isolationTimeout):
		return twinv1.Isolation_ISOLATION_NONE
	case r.serverContact.isWithin(isolationTimeout):
		return twinv1.Isolation_ISOLATION_FROM_LEADER
	}
	return twinv1.Isolation_ISOLATION_FROM_SERVERS
}

// reportIsolation tells the agents when the isolation has risen, until ctx ends. They learn of its end from their heartbeats.
func (r *Relay) reportIsolation(ctx context.Context) {
	for previous := r.getIsolation(); ctx.Err() == nil; time.Sleep(isolationCheckInterval) {
		current := r.getIsolation()
		if current > previous {
			r.config.Logger.Warn("the relay is isolated, so its agents look for another", "isolation", current.String())
			r.haltMutex.RLock()
			for agent := range r.connections {
				agent.conn.SendMessage(&twinv1.RelayMessage{Isolation: current})
			}
			r.haltMutex.RUnlock()
		}
		previous = current
	}
}

// newTLSConfig returns the config of the agents' links. It refuses an agent that needs a less isolated relay
// before the key exchange, because all agents ask while there is none.
func (r *Relay) newTLSConfig() *tls.Config {
	config := r.config.Identity.ServerTLS(pki.RoleAgent)
	config.NextProtos = []string{pushlink.AgentConfig.Protocol}
	getHandshakeConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if isolation := r.getIsolation(); slices.Contains(hello.SupportedProtos, pushlink.FormatRefusedIsolation(isolation)) {
			return nil, fmt.Errorf("the agent refuses a relay with %s", isolation)
		}
		handshakeConfig, err := getHandshakeConfig(hello)
		if err == nil && slices.Contains(hello.SupportedProtos, trustlink.EnrollmentHelloName) {
			handshakeConfig.ClientAuth = tls.NoClientCert
		}
		return handshakeConfig, err
	}
	return config
}
