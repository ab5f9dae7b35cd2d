package link

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestAcceptedSocketGetsShortRetransmissionTimeouts(t *testing.T) {
	listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := testsupport.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer dialed.Close()
	accepted := testsupport.RequireValue(listener.Accept())
	defer accepted.Close()
	shortenRetransmissionTimeouts(accepted)
	file := testsupport.RequireValue(accepted.(*net.TCPConn).File())
	defer file.Close()
	isLinear := testsupport.RequireValue(unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS))
	testsupport.AssertEqual(t, "TCP_THIN_LINEAR_TIMEOUTS", isLinear, 1)
	microseconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel has no TCP_RTO_MIN_US")
	}
	// The kernel rounds up to its tick, of at most 10 ms.
	if expected := int(retransmissionMargin.Microseconds()); err != nil || microseconds < expected || microseconds > expected+10_000 {
		t.Errorf("TCP_RTO_MIN_US = %d, error %v; expected %d", microseconds, err, expected)
	}
}

func TestDialIsAbandonedOnceItHasEndedOrIsOld(t *testing.T) {
	listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := testsupport.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer dialed.Close()
	testsupport.RequireValue(dialed.Write([]byte("hello")))
	accepted := testsupport.RequireValue(listener.Accept())
	defer accepted.Close()
	testsupport.AssertEqual(t, "abandoned within its timeout", IsDialAbandoned(accepted, Config{Timeout: time.Hour}), false)
	testsupport.RequireValue(accepted.Read(make([]byte, 1)))
	time.Sleep(50 * time.Millisecond)
	testsupport.AssertEqual(t, "abandoned after half of its timeout", IsDialAbandoned(accepted, Config{Timeout: 60 * time.Millisecond}), true)
	testsupport.RequireNoError(t, dialed.Close())
	testsupport.RequireValue(io.ReadAll(accepted))
	testsupport.AssertEqual(t, "abandoned after its end", IsDialAbandoned(accepted, Config{Timeout: time.Hour}), true)
}
