package pki

import (
	"cmp"
	"crypto/x509"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	connectionCheckInterval = time.Second
	// maxRedialDelayCheckCount spreads the reconnections after a renewal, so that a process rarely loses all links at once.
	maxRedialDelayCheckCount = 10
)

// trackedConnection is a connection whose handshake succeeded.
type trackedConnection struct {
	socket net.Conn
	// notAfter is the earlier expiry of the two certificates of the handshake.
	notAfter time.Time
	// peer is the client of an accepted connection, if it sent a certificate.
	peer Peer
	// authority signed the other side's certificate, and subjects describes both. They are nil for a client without one.
	authority *x509.Certificate
	subjects  []Peer
	// redialTimer is nil for an accepted connection.
	redialTimer *redialTimer
}

func (c *trackedConnection) setChain(chain []*x509.Certificate) {
	c.authority = chain[len(chain)-1]
	c.subjects = []Peer{parseSubject(chain[0]), parseSubject(c.authority)}
}

// redialTimer ends a dialed connection whose client certificate is expiring and has been renewed.
// The peer would report the old certificate until its expiry, and close the connection then.
type redialTimer struct {
	presentedNotAfter   time.Time
	remainingCheckCount int
}

func (t *redialTimer) advanceTimer(current *x509.Certificate, now time.Time) (isDue bool) {
	if t == nil || t.presentedNotAfter.Sub(now) > RenewalPeriod || !current.NotAfter.After(t.presentedNotAfter) {
		return false
	}
	t.remainingCheckCount--
	return t.remainingCheckCount < 0
}

func newDialedConnection(socket net.Conn, presented *x509.Certificate, peerChain []*x509.Certificate) trackedConnection {
	connection := trackedConnection{
		socket:      socket,
		notAfter:    slices.MinFunc([]time.Time{presented.NotAfter, peerChain[0].NotAfter}, time.Time.Compare),
		redialTimer: &redialTimer{presentedNotAfter: presented.NotAfter, remainingCheckCount: rand.IntN(maxRedialDelayCheckCount)},
	}
	connection.setChain(peerChain)
	return connection
}

// connectionTable holds the open connections. TLS checks certificates only in the handshake, so
// without it a rollout would continue over old connections while nobody could connect to halt it.
type connectionTable struct {
	mutex       sync.Mutex
	connections []trackedConnection
}

// trackConnection closes the connection once a new handshake with the same certificates would fail.
func (i *Identity) trackConnection(connection trackedConnection) {
	i.open.mutex.Lock()
	defer i.open.mutex.Unlock()
	if len(i.open.connections) == 0 {
		time.AfterFunc(connectionCheckInterval, i.closeInvalidConnections)
	}
	i.open.connections = append(i.open.connections, connection)
}

func (i *Identity) closeInvalidConnections() {
	authorities, current, now := i.authorities.getValue(), i.keyPair.getValue().Leaf, time.Now()
	i.open.mutex.Lock()
	defer i.open.mutex.Unlock()
	i.open.connections = slices.DeleteFunc(i.open.connections, func(connection trackedConnection) bool {
		if !isOpen(connection.socket) {
			return true
		}
		if connection.redialTimer.advanceTimer(current, now) {
			slog.Info("closing a connection to present the renewed certificate", "peer", connection.socket.RemoteAddr().String())
			_ = connection.socket.Close() // The owner of the connection dials again.
			return true
		}
		isExpired, isRevoked := now.After(connection.notAfter), i.trust.checkChain(connection.subjects) != nil
		hasTrustedAuthority := connection.authority == nil || connection.peer.IsEnrolled || authorities.contains(connection.authority)
		if !isExpired && !isRevoked && hasTrustedAuthority {
			return false
		}
		slog.Warn("closing a connection whose certificate expired or was revoked, or whose authority was replaced",
			"peer", connection.socket.RemoteAddr().String(), "expired", isExpired, "revoked", isRevoked)
		_ = connection.socket.Close() // The owner of the connection sees the error.
		return true
	})
	if len(i.open.connections) > 0 {
		time.AfterFunc(connectionCheckInterval, i.closeInvalidConnections)
	}
}

// isOpen reports whether socket has a file descriptor that is not closed. It makes no system call.
func isOpen(socket net.Conn) bool {
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := systemSocket.SyscallConn()
	return err == nil && raw.Control(func(uintptr) {}) == nil
}

// ListExpiring returns the identity's own certificate and those of its connected clients
// that expire before deadline, the earliest first.
func (i *Identity) ListExpiring(deadline time.Time) []Peer {
	peers := []Peer{i.Subject()}
	i.open.mutex.Lock()
	for _, connection := range i.open.connections {
		if connection.peer.Role != "" {
			peers = append(peers, connection.peer)
		}
	}
	i.open.mutex.Unlock()
	peers = slices.DeleteFunc(peers, func(peer Peer) bool { return !peer.NotAfter.Before(deadline) || peer.IsRenewedInTime() })
	slices.SortFunc(peers, comparePeers)
	return slices.CompactFunc(peers, func(a, b Peer) bool { return comparePeers(a, b) == 0 })
}

func comparePeers(a, b Peer) int {
	return cmp.Or(a.NotAfter.Compare(b.NotAfter), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
}
