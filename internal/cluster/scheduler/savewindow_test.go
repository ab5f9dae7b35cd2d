package scheduler

import (
	"testing"
	"time"
)

func TestSaveWindowFollowsTheRateOfTheLedger(t *testing.T) {
	const pendingCount, savesPerMillisecond = 4000, 20
	window := saveWindow{pendingCount: pendingCount}
	if !window.isFull() {
		t.Error("the window is open before the ledger has saved anything")
	}
	for range 1000 {
		window.recordStep(time.Millisecond, savesPerMillisecond)
		for range savesPerMillisecond {
			window.recordConfirmation()
		}
	}
	if window.isFull() {
		t.Error("the window is full although the ledger saves it in 0.2 s")
	}
	if window.recordStep(maxSaveDelay, 0); !window.isFull() {
		t.Errorf("the window is open after the ledger has stalled for %v", maxSaveDelay)
	}
}
