// Package proxy cuts and delays TCP traffic between processes on one machine, in each direction
// separately and without privileges.
package proxy

import (
	"context"
	"net"
	"sync"
	"time"
)

const bufferBytes = 32 << 10

// Rule affects the bytes that one process sends to another.
type Rule struct {
	// Matches takes process names. The name of an unknown process, such as a client, is empty.
	Matches func(sender, receiver string) bool
	// Delay of zero cuts the link. As with TCP retransmission, the bytes arrive once the rule is removed.
	Delay time.Duration
}

// Network is a set of proxies with common rules. It is safe for concurrent use.
type Network struct {
	listProcesses func() map[string]int
	lifetime      context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup

	mutex       sync.Mutex
	rules       map[*Rule]chan struct{} // each channel is closed when its rule is removed
	connections map[*connection]bool
}

type connection struct {
	dialer, listener string
	close            context.CancelFunc
}

// NewNetwork returns a network without proxies. listProcesses returns the current PID by process name.
func NewNetwork(listProcesses func() map[string]int) *Network {
	network := &Network{listProcesses: listProcesses, rules: map[*Rule]chan struct{}{}, connections: map[*connection]bool{}}
	network.lifetime, network.cancel = context.WithCancel(context.Background())
	return network
}

// AddProxy forwards the connections of listener to the named process at backendAddress.
func (n *Network) AddProxy(name string, listener net.Listener, backendAddress string) {
	context.AfterFunc(n.lifetime, func() { listener.Close() })
	n.goroutines.Go(func() {
		for {
			frontend, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.serveConnection(name, frontend, backendAddress) })
		}
	})
}

// AddRule applies rule until removeRule is called.
func (n *Network) AddRule(rule Rule) (removeRule func()) {
	removed := make(chan struct{})
	n.withLock(func() { n.rules[&rule] = removed })
	return func() {
		n.withLock(func() { delete(n.rules, &rule) })
		close(removed)
	}
}

// ResetConnections closes the connections of a process, and discards the bytes that rules hold back.
func (n *Network) ResetConnections(name string) {
	n.withLock(func() {
		for open := range n.connections {
			if open.dialer == name || open.listener == name {
				open.close()
			}
		}
	})
}

// Close closes all listeners and connections.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

func (n *Network) withLock(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
}

func (n *Network) serveConnection(name string, frontend net.Conn, backendAddress string) {
	defer frontend.Close()
	ctx, cancel := context.WithCancel(n.lifetime)
	defer cancel()
	dialer, err := findDialer(frontend, n.listProcesses())
	if err != nil {
		return
	}
	open := &connection{dialer: dialer, listener: name, close: cancel}
	n.withLock(func() { n.connections[open] = true })
	defer n.withLock(func() { delete(n.connections, open) })
	// A TCP handshake needs both directions.
	if !n.waitForLink(ctx, dialer, name) || !n.waitForLink(ctx, name, dialer) {
		return
	}
	backend, err := new(net.Dialer).DialContext(ctx, "tcp", backendAddress)
	if err != nil {
		return
	}
	defer backend.Close()
	n.goroutines.Go(func() { n.forwardBytes(ctx, dialer, name, frontend, backend); cancel() })
	n.goroutines.Go(func() { n.forwardBytes(ctx, name, dialer, backend, frontend); cancel() })
	<-ctx.Done()
}

// forwardBytes returns once the end of input has crossed the link. It ignores write errors, which
// the opposite direction sees as the end of its input.
func (n *Network) forwardBytes(ctx context.Context, sender, receiver string, input, output net.Conn) {
	buffer := make([]byte, bufferBytes)
	for {
		byteCount, err := input.Read(buffer)
		if !n.waitForLink(ctx, sender, receiver) || err != nil {
			return
		}
		_, _ = output.Write(buffer[:byteCount])
	}
}

// waitForLink blocks as the rules demand. It returns false if ctx has ended.
func (n *Network) waitForLink(ctx context.Context, sender, receiver string) bool {
	delay, healed := n.evaluateRules(sender, receiver)
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		_, healed = n.evaluateRules(sender, receiver)
	}
	for healed != nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-healed:
			_, healed = n.evaluateRules(sender, receiver)
		}
	}
	return ctx.Err() == nil
}

// evaluateRules returns the link's delay and, if it is cut, the channel of one rule that cuts it.
func (n *Network) evaluateRules(sender, receiver string) (delay time.Duration, healed <-chan struct{}) {
	n.withLock(func() {
		for rule, removed := range n.rules {
			if !rule.Matches(sender, receiver) {
				continue
			}
			if delay += rule.Delay; rule.Delay == 0 {
				healed = removed
			}
		}
	})
	return delay, healed
}
