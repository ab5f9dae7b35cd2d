package link

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// retransmissionMargin is the least time that TCP adds to the round trip before it repeats a
// packet. The default is 200 ms. It exceeds the 40 ms of a delayed acknowledgement.
const retransmissionMargin = 50 * time.Millisecond

// shortenRetransmissionTimeouts lowers the margin of the timeout, and suspends its doubling for
// the first six retransmissions. A small frame is a single packet, so only a timeout reveals its loss.
// Errors are ignored: Linux before 6.15 lacks TCP_RTO_MIN_US, and keeps its default.
func shortenRetransmissionTimeouts(connection net.Conn) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(retransmissionMargin.Microseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}
