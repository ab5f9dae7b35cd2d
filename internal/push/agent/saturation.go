package agent

import (
	"context"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

const (
	// A process is saturated while more than maxRunnablePerCore goroutines wait for each core.
	maxRunnablePerCore       = 16
	saturationSampleInterval = 20 * time.Millisecond
	// It counts as saturated for saturationRetention after such a sample, in which the answers to its last work arrive.
	saturationRetention     = 250 * time.Millisecond
	saturationRetryInterval = 100 * time.Millisecond
)

// saturationMonitor tells a slow process from a silent relay. Further dials would only delay the handshakes and the answers that wait for the CPU.
type saturationMonitor struct {
	countRunnable func() int

	mutex                  sync.Mutex
	sampledAt, saturatedAt time.Time
}

func countRunnableGoroutines() int {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func (m *saturationMonitor) isSaturated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if now.Sub(m.sampledAt) >= saturationSampleInterval {
		if m.sampledAt = now; m.countRunnable() > maxRunnablePerCore*runtime.GOMAXPROCS(0) {
			m.saturatedAt = now
		}
	}
	return now.Sub(m.saturatedAt) < saturationRetention
}

// waitForCPU returns once the process is not saturated, or ctx ends, or a silent link has timed out anyway.
func (m *saturationMonitor) waitForCPU(ctx context.Context) {
	for deadline := time.Now().Add(pushlink.AgentConfig.Timeout); m.isSaturated() && ctx.Err() == nil && time.Now().Before(deadline); {
		sleep(ctx, saturationRetryInterval)
	}
}
