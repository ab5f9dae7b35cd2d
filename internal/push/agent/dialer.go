package agent

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

const (
	// A link that has not opened after redialDelay is dialed once more, beside the first attempt: TCP doubles its
	// timeout for each lost packet of a handshake, from one second.
	redialDelay = 2 * time.Second
	// These bound the concurrent dials of a process with many hosts, which would otherwise share the CPU until all
	// of them are slow. An urgent dial is that of a host without a link. There must be enough of those to keep
	// a few cores busy while each waits for two round trips. See journal/halt-packets.md.
	urgentSlotCount, backgroundSlotCount = 1024, 256
	// handshakeSlotTimeout frees the slot of a dial that waits for a retransmission or a paused relay.
	handshakeSlotTimeout = 400 * time.Millisecond
	// A background dial waits up to maxBackgroundDelay while urgent ones are queued.
	maxBackgroundDelay, backgroundPollInterval = 3 * time.Second, 50 * time.Millisecond
)

// dialer opens links to the relays, with a bound on its concurrent dials.
type dialer struct {
	tlsConfig *tls.Config
	slots     chan struct{}
	admission *link.Admission
	// queuedCount counts the callers in acquireSlot. preferred is nil, or the dialer whose queued dials go first.
	queuedCount atomic.Int64
	preferred   *dialer
}

// dialedRelay is an open connection without streams.
type dialedRelay struct {
	conn    *link.Conn
	address string
}

// dialerPair holds the dialers of one process. A host that has a link uses background, so that it
// never delays one that a halt cannot reach yet.
type dialerPair struct {
	urgent, background *dialer
}

func newDialerPair(tlsConfig *tls.Config) dialerPair {
	admission := link.NewAdmission()
	urgent := &dialer{tlsConfig: tlsConfig, slots: make(chan struct{}, urgentSlotCount), admission: admission}
	return dialerPair{urgent, &dialer{tlsConfig: tlsConfig, slots: make(chan struct{}, backgroundSlotCount), admission: admission, preferred: urgent}}
}

// acquireSlot serves its callers in order. It also returns when ctx ends.
func (d *dialer) acquireSlot(ctx context.Context) (releaseSlot func()) {
	deadline := time.Now().Add(maxBackgroundDelay)
	d.queuedCount.Add(1)
	defer d.queuedCount.Add(-1)
	select {
	case <-ctx.Done():
		return func() {}
	case d.slots <- struct{}{}:
	}
	for d.preferred != nil && d.preferred.queuedCount.Load() > 0 && time.Now().Before(deadline) && ctx.Err() == nil {
		sleep(ctx, backgroundPollInterval)
	}
	d.admission.WaitForCPU(ctx)
	releaseSlot = sync.OnceFunc(func() { <-d.slots })
	time.AfterFunc(handshakeSlotTimeout, releaseSlot)
	return releaseSlot
}

// dialRelay sends a connection to opened, or closes it if ctx ends first.
func (d *dialer) dialRelay(ctx context.Context, address string, config link.Config, opened chan<- dialedRelay) error {
	conn, err := link.Dial(ctx, address, d.tlsConfig, config)
	if err != nil {
		return err
	}
	select {
	case opened <- dialedRelay{conn, address}:
	case <-ctx.Done():
		conn.Close()
	}
	return nil
}

// dialFirst dials address, and also nextAddress after redialDelay. It returns the connection that opens first.
func (d *dialer) dialFirst(ctx context.Context, address, nextAddress string) (dialedRelay, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	opened := make(chan dialedRelay)
	go func() { cancel(d.dialRelay(ctx, address, pushlink.AgentConfig, opened)) }()
	redial := time.AfterFunc(redialDelay, func() {
		defer d.acquireSlot(ctx)()
		_ = d.dialRelay(ctx, nextAddress, pushlink.AgentConfig, opened) // The first attempt decides the error.
	})
	defer redial.Stop()
	select {
	case <-ctx.Done():
		return dialedRelay{}, context.Cause(ctx)
	case relay := <-opened:
		return relay, nil
	}
}
