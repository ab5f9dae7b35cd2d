package pki

import (
	"cmp"
	"crypto/x509"
	"log/slog"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const connectionCheckInterval = time.Second

// acceptedConnection is a connection whose handshake succeeded.
type acceptedConnection struct {
	socket net.Conn
	// notAfter is the earlier expiry of the two certificates of the handshake.
	notAfter time.Time
	// peer and authority are zero if the client sent no certificate.
	peer      Peer
	authority *x509.Certificate
}

// connectionTable holds the open accepted connections. TLS checks certificates only in the handshake, so
// without it a rollout would continue over old connections while nobody could connect to halt it.
type connectionTable struct {
	mutex       sync.Mutex
	connections []acceptedConnection
}

// trackConnection closes the connection once a new handshake with the same certificates would fail.
func (i *Identity) trackConnection(connection acceptedConnection) {
	i.accepted.mutex.Lock()
	defer i.accepted.mutex.Unlock()
	if len(i.accepted.connections) == 0 {
		time.AfterFunc(connectionCheckInterval, i.closeInvalidConnections)
	}
	i.accepted.connections = append(i.accepted.connections, connection)
}

func (i *Identity) closeInvalidConnections() {
	authorities, now := i.authorities.getValue(), time.Now()
	i.accepted.mutex.Lock()
	defer i.accepted.mutex.Unlock()
	i.accepted.connections = slices.DeleteFunc(i.accepted.connections, func(connection acceptedConnection) bool {
		if !isOpen(connection.socket) {
			return true
		}
		isExpired := now.After(connection.notAfter)
		if !isExpired && (connection.authority == nil || authorities.contains(connection.authority)) {
			return false
		}
		slog.Warn("closing a connection whose certificate expired or whose authority was replaced",
			"peer", connection.socket.RemoteAddr(), "expired", isExpired)
		_ = connection.socket.Close() // The owner of the connection sees the error.
		return true
	})
	if len(i.accepted.connections) > 0 {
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
	i.accepted.mutex.Lock()
	for _, connection := range i.accepted.connections {
		if connection.authority != nil {
			peers = append(peers, connection.peer)
		}
	}
	i.accepted.mutex.Unlock()
	peers = slices.DeleteFunc(peers, func(peer Peer) bool { return !peer.NotAfter.Before(deadline) })
	slices.SortFunc(peers, comparePeers)
	return slices.CompactFunc(peers, func(a, b Peer) bool { return comparePeers(a, b) == 0 })
}

func comparePeers(a, b Peer) int {
	return cmp.Or(a.NotAfter.Compare(b.NotAfter), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
}
