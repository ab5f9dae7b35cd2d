package traffic

import (
	"slices"
	"testing"
)

// A value that the current tick writes leaves the window too, which can wake a controller.
func TestALongSampleOverwritesEveryElementOfTheWindow(t *testing.T) {
	for now := range 2 * WindowTicks {
		clock := NewClock(now, now, now+WindowTicks)
		if indexes := slices.Compact(slices.Sorted(slices.Values(clock.laterWindowIndexes))); len(indexes) != WindowTicks {
			t.Errorf("the ticks after %d overwrite the elements %v; expected all %d", now, indexes, WindowTicks)
		}
	}
}
