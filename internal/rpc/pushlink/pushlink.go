// Package pushlink names and configures the links of the live push: from an agent to a relay, and from
// a relay to a server. They carry the messages of api/twin/v1/push.proto.
package pushlink

import (
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
)

const (
	// WatchPath is the URL path at which a server accepts a relay's link for halts, invitations and presence.
	WatchPath = "/relay/v1/watch"
	// LeaderWatchPath is the URL path at which a follower passes such a link on to the leader.
	LeaderWatchPath = "/relay/v1/leader-watch"
	// ForwardedWatchPath is the URL path at which the leader accepts it from the follower.
	ForwardedWatchPath = "/relay/v1/forwarded-watch"
	// PermitPath is the URL path at which a server accepts calls with batches of permit requests.
	PermitPath = "/relay/v1/permits"

	// AgentHeartbeatInterval is the time between two heartbeats of an agent, which alternates between its
	// two links. The relay answers each.
	AgentHeartbeatInterval = 1500 * time.Millisecond
	// LeaderAnnouncementInterval is the time between the messages in which a server tells a relay that it leads.
	LeaderAnnouncementInterval = 500 * time.Millisecond
	// MaxStreamCount bounds the hosts that share one link to a relay.
	MaxStreamCount = 10_000
)

var (
	// AgentConfig configures both sides of a link from an agent to a relay.
	AgentConfig = link.Config{Protocol: "twin-agent/1", Timeout: 4 * AgentHeartbeatInterval, MaxFrameBytes: 4 << 20}
	// RelayConfig configures both sides of the links from a relay to a server.
	RelayConfig = link.Config{Protocol: "twin-relay/1", Timeout: 3 * time.Second, SendsHeartbeats: true, MaxFrameBytes: 64 << 20}
)

// FormatRefusedIsolation returns the ALPN name by which an agent tells a relay with isolation to refuse its handshake.
func FormatRefusedIsolation(isolation twinv1.Isolation) string {
	return "twin-refuse/" + isolation.String()
}

// NewSearchConfig returns AgentConfig for a link that only a relay with less than isolation accepts.
func NewSearchConfig(isolation twinv1.Isolation) link.Config {
	config := AgentConfig
	for ; isolation <= twinv1.Isolation_ISOLATION_FROM_SERVERS; isolation++ {
		config.HelloNames = append(config.HelloNames, FormatRefusedIsolation(isolation))
	}
	return config
}
