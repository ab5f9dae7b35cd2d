//go:build !linux

package link

import (
	"net"
	"time"
)

// shortenRetransmissionTimeouts needs socket options that only Linux has.
func shortenRetransmissionTimeouts(net.Conn) {}

// readSocketState needs TCP_INFO of Linux.
func readSocketState(net.Conn) (isClosed bool, idleTime time.Duration) { return false, 0 }
