package timewarp

import (
	"testing"

	"github.com/kobaltline/twin/internal/sim"
)

// adaptRepeatedly simulates periods of 1,000 events in which the partition reaches its window.
func adaptRepeatedly(t *throttle, periodCount int, undoneCount int64, getAdvance func() sim.Time) {
	for range periodCount {
		t.undoneCount, t.windowReached = undoneCount, true
		t.adapt(t.executedAtStart+1000, 0, t.gvtAtStart+getAdvance())
	}
}

func TestThrottleRecoversFromHeavyWaste(t *testing.T) {
	model := &sim.Model{EndTime: 1e15, Lookahead: 1e10}
	throttle := newThrottle(model, 2, ThrottleOptions{})
	initialWindow := throttle.window
	getAdvance := func() sim.Time { return throttle.window / frontierWindowDivisor }
	if adaptRepeatedly(&throttle, 100, 900, getAdvance); !throttle.holdingOutput || throttle.window >= initialWindow {
		t.Fatalf("under heavy waste: holding %t, window %d of initially %d", throttle.holdingOutput, throttle.window, initialWindow)
	}
	if adaptRepeatedly(&throttle, 1, 220, getAdvance); throttle.holdingOutput {
		t.Error("moderate waste, which holding itself causes, keeps the output held")
	}
	if adaptRepeatedly(&throttle, 40, 0, getAdvance); throttle.window < initialWindow {
		t.Errorf("after 40 efficient periods the window is %d, expected at least %d", throttle.window, initialWindow)
	}
}

func TestWindowDoesNotGrowWhileAnotherPartitionLimitsGVT(t *testing.T) {
	model := &sim.Model{EndTime: 1e15, Lookahead: 1e10}
	throttle := newThrottle(model, 2, ThrottleOptions{})
	initialWindow := throttle.window
	if adaptRepeatedly(&throttle, 100, 0, model.MinimumDelay); throttle.window != initialWindow {
		t.Errorf("the window is %d, expected %d", throttle.window, initialWindow)
	}
}
