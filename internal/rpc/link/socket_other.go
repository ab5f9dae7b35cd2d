//go:build !linux

package link

import "net"

// shortenRetransmissionTimeouts needs socket options that only Linux has.
func shortenRetransmissionTimeouts(net.Conn) {}
