// Package workerlink is the protocol between workers and servers: a session with the leader, which carries the
// messages of api/twin/v1/worker.proto, and calls that fetch chunks from any server. Client is a worker's side
// of the session.
package workerlink

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/link"
)

const (
	// SessionPath is the URL path at which a server accepts sessions.
	SessionPath = "/worker/v1/session"
	// ForwardedSessionPath is the URL path at which the leader accepts a session from a follower.
	ForwardedSessionPath = "/peer/worker-session"
	// UnreachableParameter is a query parameter of SessionPath that names the server that the worker last failed to
	// reach. A follower of that server waits for an election, and forwards the session if none comes.
	UnreachableParameter = "unreachable"
	// ChunkPath is the URL path at which a server accepts calls. A request is a chunk's digest in hexadecimal, and
	// the response is the chunk.
	ChunkPath = "/worker/v1/chunks"

	// HeartbeatInterval is the time between two heartbeats. The leader acknowledges each.
	HeartbeatInterval = 300 * time.Millisecond
	// KeepAliveInterval is the longest time for which a worker with unfinished tasks sends nothing.
	KeepAliveInterval = 100 * time.Millisecond

	// MaxPayloadBytes bounds a result, and the requests for one pair. It is below the leader's frame limit, so that no
	// task ends its worker's session.
	MaxPayloadBytes = 15 << 20
	// maxRequestWindowBytes bounds the further requests that one message lists.
	maxRequestWindowBytes = 2 << 20
	// maxAssignmentBytes exceeds a change, a scenario and a verdict together, each of which fits in a ledger command.
	maxAssignmentBytes = 64 << 20

	sessionProtocol = "twin-worker/2"
)

var (
	// LeaderSessionConfig configures the leader's side of a session. The scheduler reacts to a silent worker much
	// sooner than this timeout.
	LeaderSessionConfig = link.Config{Protocol: sessionProtocol, Timeout: 1600 * time.Millisecond}
	// WorkerSessionConfig gives up a frozen leader in about the time in which its followers elect another.
	WorkerSessionConfig = link.Config{
		Protocol: sessionProtocol, Timeout: 3 * HeartbeatInterval, HandshakeTimeout: 1600 * time.Millisecond, MaxFrameBytes: maxAssignmentBytes,
	}
	// ChunkConfig configures both sides of the link at ChunkPath.
	ChunkConfig = link.Config{Protocol: "twin-chunks/1", Timeout: 2 * time.Second, SendsHeartbeats: true, MaxFrameBytes: snapshot.MaxChunkBytes + 1024}
)

// ComputeFaultFreeKey returns the Reuse.control_key of a replicate's control without faults. The leader and the
// workers both name these controls.
func ComputeFaultFreeKey(recordingID string, replicate int) uint64 {
	return xxhash.Sum64String(recordingID) + uint64(replicate)
}
