package timewarp

import (
	"cmp"
	"math"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	defaultMemoryLimitBytes = 64 << 20
	defaultCreditBytes      = 1 << 20

	// The window starts at, and is limited to, these fractions of the end time.
	initialWindowDivisor = 2048
	maxWindowDivisor     = 8
	// frontierWindowDivisor is the ratio of the window over GVT to the window over the frontier.
	frontierWindowDivisor = 4
	// A window longer than maxWindowRounds advances of GVT is not what limits the run, and stops growing.
	maxWindowRounds = 32
	// The window adapts after this many executed events or GVT rounds, whichever comes first.
	adaptationEvents = 512
	adaptationRounds = 8
	// The window grows while the share of undone events is below a target, and shrinks above twice
	// the target. These are the targets of a partition that never waits and of one that always waits.
	busyWastePercent  = 3
	idleWastePercent  = 18
	heavyWastePercent = 50
	// fastGrowthStreak is the count of consecutive efficient periods after which the window doubles.
	fastGrowthStreak = 32
	// holdOutputStreak is the count of consecutive periods of heavy waste after which output is held.
	holdOutputStreak = 2
)

// throttle adapts the optimism window, and the holding of output, to the share of undone events.
type throttle struct {
	options                      ThrottleOptions
	window, minWindow, maxWindow sim.Time
	memoryLimitBytes             int64
	creditBytes                  int64
	holdingOutput                bool
	// shrinkGeneration is the history's generation when the window last shrank. Undoing older steps
	// says nothing about the current window, so it does not count as waste.
	shrinkGeneration uint32
	// sweptGVT is the GVT of the latest fossil sweep under memory pressure.
	sweptGVT sim.Time

	// Measurements of the current adaptation period.
	executedAtStart, undoneCount      int64
	startNanoseconds, busyNanoseconds int64
	gvtAtStart                        sim.Time
	roundCount                        int
	windowReached                     bool
	// Counts of consecutive periods with little and with heavy waste.
	efficientStreak, wastefulStreak int
}

func newThrottle(model *sim.Model, partitionCount int, options ThrottleOptions) throttle {
	t := throttle{
		options:          options,
		window:           model.EndTime / initialWindowDivisor,
		minWindow:        min(model.MinimumDelay(), model.EndTime/maxWindowDivisor/frontierWindowDivisor) * frontierWindowDivisor,
		maxWindow:        model.EndTime / maxWindowDivisor,
		memoryLimitBytes: defaultMemoryLimitBytes,
		creditBytes:      cmp.Or(options.CreditBytes, defaultCreditBytes),
		efficientStreak:  fastGrowthStreak,
	}
	if options.DisableMemoryLimit {
		t.memoryLimitBytes = math.MaxInt64
	} else if options.MemoryLimitBytes > 0 {
		t.memoryLimitBytes = options.MemoryLimitBytes / int64(partitionCount)
	}
	if options.DisableCredits {
		t.creditBytes = math.MaxInt64
	}
	return t
}

func (t *throttle) isAdaptive() bool { return !t.options.DisableWindow && t.options.FixedWindow == 0 }

// computeWindowEnd returns the latest time that the window, divided by divisor, permits.
func (t *throttle) computeWindowEnd(bounds timeBounds, divisor sim.Time) sim.Time {
	switch {
	case t.options.DisableWindow:
		return sim.Never
	case t.options.FixedWindow > 0:
		return bounds.minimum.Add(t.options.FixedWindow / divisor)
	default:
		window := t.window / divisor
		return min(bounds.minimum.Add(window), bounds.frontier.Add(window/frontierWindowDivisor))
	}
}

// computeReportTime returns the middle of the window. Reporting there overlaps the GVT round with
// the execution of the second half.
func (t *throttle) computeReportTime(bounds timeBounds) sim.Time {
	return t.computeWindowEnd(bounds, 2)
}

// adapt is called after each GVT round with the partition's total count of executed events
// and its clock. The longer the partition waits, the more waste it accepts for fewer rounds.
func (t *throttle) adapt(executedTotal, nowNanoseconds int64, gvt sim.Time) {
	executed := executedTotal - t.executedAtStart
	if t.roundCount++; executed < adaptationEvents && t.roundCount < adaptationRounds {
		return
	}
	wastePercent := 100 * t.undoneCount / max(executed, 1)
	elapsed := nowNanoseconds - t.startNanoseconds
	targetPercent := busyWastePercent + (idleWastePercent-busyWastePercent)*(elapsed-t.busyNanoseconds)/max(elapsed, 1)
	// Holding delays every event by a round, which itself causes moderate waste in all partitions.
	// It must therefore end as soon as the waste is no longer heavy.
	if t.wastefulStreak++; wastePercent <= heavyWastePercent {
		t.wastefulStreak = 0
	}
	switch {
	case wastePercent > heavyWastePercent:
		t.window, t.efficientStreak = max(t.window/2, t.minWindow), 0
	case wastePercent > 2*targetPercent:
		t.window, t.efficientStreak = max(t.window-t.window/4, t.minWindow), 0
	case wastePercent <= targetPercent && t.windowReached && (gvt-t.gvtAtStart)/sim.Time(t.roundCount) >= t.window/maxWindowRounds:
		t.growWindow()
	}
	t.holdingOutput = t.wastefulStreak >= holdOutputStreak && !t.options.DisableHeldOutput
	t.startNanoseconds, t.busyNanoseconds, t.gvtAtStart = nowNanoseconds, 0, gvt
	t.executedAtStart, t.undoneCount, t.roundCount, t.windowReached = executedTotal, 0, 0, false
}

func (t *throttle) growWindow() {
	growth := t.window / 16
	if t.efficientStreak++; t.efficientStreak > fastGrowthStreak {
		growth = t.window
	}
	t.window = min(t.window+growth+1, t.maxWindow)
}

// computeExecutionLimit returns the latest time that the partition may execute now.
func (p *Partition) computeExecutionLimit() sim.Time {
	limit, gvt := p.safeTime-1, p.gvt.bounds.minimum
	switch {
	case p.options.Throttle.Conservative || p.isAlone():
	case (p.density.isDense() || p.density.isRunDense) && p.throttle.isAdaptive():
		if p.gvt.isDrained() {
			limit = max(limit, gvt) // Output held by another partition can keep safeTime at GVT.
		}
	case p.gvt.countUnacknowledgedBytes() > p.throttle.creditBytes || !p.reclaimMemory():
		limit = max(limit, gvt)
	default:
		limit = max(limit, gvt, p.throttle.computeWindowEnd(p.gvt.bounds, 1))
		if next := p.queue.MinTime(); next > limit && next != sim.Never {
			p.throttle.windowReached = true
		}
	}
	return min(limit, p.cutTime-1, p.model.EndTime-1)
}

// reclaimMemory reports whether the partition is within its memory limit, if necessary after a
// fossil sweep.
func (p *Partition) reclaimMemory() bool {
	p.stats.PeakHistoryBytes = max(p.stats.PeakHistoryBytes, p.measureMemory())
	if p.measureMemory() > p.throttle.memoryLimitBytes && p.throttle.sweptGVT != p.gvt.bounds.minimum {
		p.throttle.sweptGVT = p.gvt.bounds.minimum
		p.collectAllFossils()
	}
	return p.measureMemory() <= p.throttle.memoryLimitBytes
}

func (p *Partition) measureMemory() int64 {
	return p.history.measureSize() + int64(p.pool.Len())*eventBytes
}
