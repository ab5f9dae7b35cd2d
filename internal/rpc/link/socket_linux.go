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
	controlSocket(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(retransmissionMargin.Microseconds()))
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// readSocketState returns whether the peer has closed connection, and the time since its last data or, without any, since it connected.
func readSocketState(connection net.Conn) (isClosed bool, idleTime time.Duration) {
	controlSocket(connection, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			isClosed = info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
			idleTime = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return isClosed, idleTime
}

// controlSocket calls action unless connection is closed or not TCP.
func controlSocket(connection net.Conn, action func(descriptor int)) {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { action(int(descriptor)) })
	}
}
