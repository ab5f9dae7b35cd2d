package link

import (
	"cmp"
	"context"
	"net"
	"runtime"
	"runtime/metrics"
)

const (
	// A process has a backlog while more than maxRunnablePerCore goroutines wait for each core.
	maxRunnablePerCore = 2
	// maxYieldCount lets a process with a permanent backlog still open links, at a small share of its CPU time.
	maxYieldCount = 100
)

// Admission gives new links only the CPU time that the open links and the started handshakes leave. Otherwise
// the handshakes of many peers share the CPU until all of them time out, and the late heartbeats cause further ones.
// See journal/connection-admission.md.
type Admission struct {
	lock          chan struct{}
	countRunnable func() int
}

// NewAdmission returns the Admission of a process that opens or accepts many links.
func NewAdmission() *Admission {
	return &Admission{lock: make(chan struct{}, 1), countRunnable: countRunnableGoroutines}
}

func countRunnableGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// WaitForCPU returns when the caller may start a handshake, or ctx ends. It serves its callers in order.
func (a *Admission) WaitForCPU(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case a.lock <- struct{}{}:
	}
	for count := 0; count < maxYieldCount && a.countRunnable() > maxRunnablePerCore*runtime.GOMAXPROCS(0); count++ {
		runtime.Gosched()
	}
	<-a.lock
}

// IsDialAbandoned reports whether the dial of a newly accepted socket has ended in the listener's queue, or has used half
// of its timeout there. Under overload that is every dial at the head of the queue, and its handshake would be in vain.
func IsDialAbandoned(socket net.Conn, config Config) bool {
	isClosed, queueTime := readSocketState(socket)
	return isClosed || queueTime > cmp.Or(config.HandshakeTimeout, config.Timeout)/2
}
