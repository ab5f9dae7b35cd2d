package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSearchWaitsOnlyWhileTheProcessIsSaturated(t *testing.T) {
	for saturation, expected := range map[time.Duration]time.Duration{0: 0, 2 * time.Second: 2200 * time.Millisecond, time.Hour: pushlink.AgentConfig.Timeout} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			monitor := &saturationMonitor{countRunnable: func() int {
				if time.Since(startTime) < saturation {
					return 1 << 20
				}
				return 1
			}}
			monitor.waitForCPU(t.Context())
			testsupport.AssertEqual(t, "wait", time.Since(startTime), expected)
		})
	}
	if count := countRunnableGoroutines(); count < 0 {
		t.Errorf("%d goroutines are runnable", count)
	}
}
