//go:build !linux

package agentlink

import "net"

// shortenRetransmissionTimeouts needs socket options that only Linux has.
func shortenRetransmissionTimeouts(net.Conn) {}
