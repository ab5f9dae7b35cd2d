package scheduler

import (
	"math"
	"time"
)

const (
	// minSaveWindow results may always await the ledger.
	minSaveWindow = 256
	// maxSaveDelay is the time in which the ledger can save a larger window, at its recent rate.
	maxSaveDelay = 300 * time.Millisecond
)

// saveWindow bounds the results that await the ledger. No task starts while it is full:
// a large cluster would outrun the ledger, and submissions would time out behind the verdicts.
type saveWindow struct {
	// pendingCount counts the Saves of earlier steps that ConfirmSave has not reported.
	pendingCount int
	// recentCount counts the confirmed ones, and decays with the time constant maxSaveDelay.
	recentCount float64
}

func (w *saveWindow) isFull() bool { return w.pendingCount >= max(minSaveWindow, int(w.recentCount)) }

// recordStep records a step that emitted saveCount Saves, elapsed after the previous one.
func (w *saveWindow) recordStep(elapsed time.Duration, saveCount int) {
	w.pendingCount += saveCount
	w.recentCount *= math.Exp(-elapsed.Seconds() / maxSaveDelay.Seconds())
}

func (w *saveWindow) recordConfirmation() {
	w.pendingCount--
	w.recentCount++
}
