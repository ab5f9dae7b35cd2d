package timewarp

const (
	// creditsPerWastedStep is the count of committed steps that pay for one wasted step. So three quarters of the
	// executed steps commit in any long interval.
	creditsPerWastedStep = 3
	// maxCreditWindows bounds the credits that a quiet period accumulates, in windows of waste.
	maxCreditWindows = 2
	// minSaveInterval is a little more than the count of steps that cost as much as saving a state.
	minSaveInterval = 4
	// The mean gap is an exponential average over about meanGapCount gaps, each of at most maxGapWindows windows.
	meanGapCount       = 8
	maxGapWindows      = 4
	savesPerFreeWindow = 8
)

// throttle decides how far one shard runs ahead of GVT. It reads no clock, so a run's rollbacks are reproducible.
//
// The window is the expected gap: the count of steps that commit between two rounds in which any shard sends a
// correction. It is the same on all shards, because a round waits for the slowest, and a shard that speculates alone only
// delays it. Gaps also show in lockstep, which therefore needs no trial speculation.
type throttle struct {
	Limits
	window int
	// minWindow is the smallest window that saves enough rounds to pay for a saved state.
	minWindow int
	// freeWindow is sim.Simulation.FreeWindow. Its inputs converge by lazy cancellation, so that GVT advances by about a
	// quarter of it in each round.
	freeWindow int
	// horizon is the furthest end of a window so far. It too is the same on all shards, and none has passed it.
	horizon int
	// currentGap has not ended yet. gapSum is meanGapCount times the mean of the earlier ones.
	currentGap, gapSum int
	credits            int
}

// newThrottle returns a throttle that starts in lockstep.
func newThrottle(limits Limits, freeWindow int, hasNetwork, hasPrediction bool) throttle {
	t := throttle{Limits: limits, window: 1, minWindow: min(max(minSaveInterval, limits.MinWindow), limits.MaxWindow)}
	if !hasNetwork {
		// A round in shared memory is much cheaper than a saved state.
		t.minWindow = limits.MaxWindow
	}
	if hasNetwork && freeWindow >= minSaveInterval {
		t.freeWindow = min(freeWindow, limits.MaxWindow)
	}
	// A candidate differs from its control on few shards, whose lack of credits would hold back all the others.
	t.DisableCredits = t.DisableCredits || hasPrediction
	return t
}

// recordRound adapts to a round that committed committedCount steps.
func (t *throttle) recordRound(committedCount int, hasCorrections bool) {
	t.credits = min(t.credits+committedCount, maxCreditWindows*t.MaxWindow*creditsPerWastedStep)
	t.currentGap += committedCount
	if hasCorrections {
		t.gapSum += min(t.currentGap, maxGapWindows*t.MaxWindow) - t.gapSum/meanGapCount
		t.currentGap = 0
	}
	t.window = min(max(t.gapSum/meanGapCount, t.currentGap), t.MaxWindow)
	if t.DisableWindow {
		t.window = t.MaxWindow
	} else if t.window < t.minWindow {
		t.window = 1
	}
}

func (t *throttle) extendHorizon(gvt int) {
	t.horizon = max(t.horizon, gvt+max(t.window, t.freeWindow))
}

func (t *throttle) recordWaste(stepCount int) { t.credits -= creditsPerWastedStep * stepCount }

// computeLimit returns the first step that the shard must not execute.
func (t *throttle) computeLimit(gvt int) int {
	if t.DisableCredits {
		return gvt + max(t.window, t.freeWindow)
	}
	return gvt + max(min(t.window, 1+max(t.credits, 0)/creditsPerWastedStep), t.freeWindow)
}

// computeSaveInterval returns the count of steps between two saved states. A long gap implies rare rollbacks.
func (t *throttle) computeSaveInterval() int {
	if t.freeWindow > t.window {
		return max(t.freeWindow/savesPerFreeWindow, minSaveInterval)
	}
	return max(t.window, minSaveInterval)
}
