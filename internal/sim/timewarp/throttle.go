package timewarp

const (
	// creditsPerWastedStep is the count of committed steps that pay for one wasted step. So three quarters of the
	// executed steps commit in any long interval.
	creditsPerWastedStep = 3
	// maxCreditWindows bounds the credits that a quiet period accumulates, in windows of waste.
	maxCreditWindows = 2
	// minSaveInterval is a little more than the count of steps that cost as much as saving a state.
	minSaveInterval = 4
)

// throttle decides how far one shard runs ahead of GVT. It reads no clock, so a run's rollbacks are reproducible.
type throttle struct {
	Limits
	// window is the same on all shards. A round waits for the slowest, so a shard that speculates alone only delays it.
	window int
	// minWindow is the smallest window that saves enough rounds to pay for a saved state.
	minWindow int
	credits   int
}

// newThrottle returns a throttle that starts in lockstep. A round in shared memory is much cheaper than a saved state,
// so there only the largest window is used.
func newThrottle(limits Limits, hasNetwork bool) throttle {
	if hasNetwork {
		return throttle{Limits: limits, window: 1}
	}
	return throttle{Limits: limits, window: 1, minWindow: limits.MaxWindow}
}

// recordRound adapts to a round that committed committedCount steps. Corrections also occur with a window of 1, so
// lockstep sees whether predictions hold without relying on them.
func (t *throttle) recordRound(committedCount int, hasCorrections bool) {
	t.credits = min(t.credits+committedCount, maxCreditWindows*t.MaxWindow*creditsPerWastedStep)
	switch {
	case t.DisableWindow:
		t.window = t.MaxWindow
	case hasCorrections:
		t.window = max(t.window/4, 1)
	default:
		t.window = min(2*t.window, t.MaxWindow)
	}
}

func (t *throttle) recordWaste(stepCount int) { t.credits -= creditsPerWastedStep * stepCount }

// computeLimit returns the first step that the shard must not execute.
func (t *throttle) computeLimit(gvt int) int {
	switch {
	case t.window < t.minWindow:
		return gvt + 1
	case t.DisableCredits:
		return gvt + t.window
	default:
		return gvt + min(t.window, 1+max(t.credits, 0)/creditsPerWastedStep)
	}
}

// computeSaveInterval returns the count of steps between two saved states. A large window implies rare rollbacks.
func (t *throttle) computeSaveInterval() int { return max(t.window, minSaveInterval) }
