package rollout

import "testing"

func TestEvidenceIsUnmeasuredUntilItIsDue(t *testing.T) {
	f := newTestFleet(t, 1, 6)
	f.onApply = func(host string) { f.isFrozen[host] = true }
	f.runFor(10)
	measurements := f.planner.checkpoint.Measurements
	if len(measurements) == 0 {
		t.Fatal("the stage has no measurements")
	}
	for _, measurement := range measurements {
		if measurement.Measured > measurement.Allowed {
			t.Errorf("%+v exceeds its limit before the end of the bake", measurement)
		}
	}
}
