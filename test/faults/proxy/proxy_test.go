package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// connectThroughProxy returns both ends of a connection from "dialer", which is this process, to "listener".
func connectThroughProxy(t *testing.T) (network *Network, dialer, listener net.Conn) {
	frontend, frontendError := net.Listen("tcp", "127.0.0.1:0")
	backend, backendError := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(frontendError, backendError); err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	network = NewNetwork(func() map[string]int { return map[string]int{"dialer": os.Getpid()} })
	t.Cleanup(network.Close)
	network.AddProxy("listener", frontend, backend.Addr().String())
	dialer, dialError := net.Dial("tcp", frontend.Addr().String())
	deadlineError := backend.(*net.TCPListener).SetDeadline(time.Now().Add(30 * time.Second))
	listener, acceptError := backend.Accept()
	if err := errors.Join(dialError, deadlineError, acceptError); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialer.Close(); listener.Close() })
	return network, dialer, listener
}

func assertRead(t *testing.T, input net.Conn, timeout time.Duration, expectedError error) {
	t.Helper()
	_ = input.SetReadDeadline(time.Now().Add(timeout))
	if _, err := input.Read(make([]byte, 1)); !errors.Is(err, expectedError) {
		t.Fatalf("read error = %v; expected %v", err, expectedError)
	}
}

var cutFromDialer = Rule{Matches: func(sender, _ string) bool { return sender == "dialer" }}

func TestOneWayCutHoldsBytesUntilItIsRemoved(t *testing.T) {
	network, dialer, listener := connectThroughProxy(t)
	removeRule := network.AddRule(cutFromDialer)
	_, _ = dialer.Write([]byte{1})
	_, _ = listener.Write([]byte{2})
	assertRead(t, dialer, time.Minute, nil)
	assertRead(t, listener, 200*time.Millisecond, os.ErrDeadlineExceeded)
	removeRule()
	assertRead(t, listener, time.Minute, nil)
}

func TestResetDiscardsHeldBytes(t *testing.T) {
	network, dialer, listener := connectThroughProxy(t)
	removeRule := network.AddRule(cutFromDialer)
	_, _ = dialer.Write([]byte{1})
	network.ResetConnections("dialer")
	removeRule()
	assertRead(t, listener, time.Minute, io.EOF)
}
