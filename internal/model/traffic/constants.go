package traffic

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/vec"
)

const (
	// unreachable bounds loads, utilizations and times, so that no product is infinite. At that load, the share of
	// requests that succeed is below the precision of a vec.Float.
	unreachable = 1 << 30
	lossUnit    = 1 << 15
)

// The constants of the kernels. Loading a vector from memory is cheaper than building it.
var (
	zero, half, one, two = vec.Repeat(0), vec.Repeat(0.5), vec.Repeat(1), vec.Repeat(2)
	// negligible is the smallest probability, divisor or coldness. It keeps products from becoming denormal.
	negligible, upperBound = vec.Repeat(1.0 / (1 << 20)), vec.Repeat(unreachable)

	tickSeconds, probePhaseSeconds                  = vec.Repeat(TickSeconds), vec.Repeat(TickSeconds / 65536.0)
	saturatedWeight                                 = vec.Repeat(snapshot.CPUScale)
	inverseLossUnit                                 = vec.Repeat(1.0 / lossUnit)
	toleratedWait                                   = vec.Repeat(ToleratedWait)
	slowShareUnits, congestionUnits, variationUnits = vec.Repeat(slowShareUnit), vec.Repeat(congestionUnit), vec.Repeat(variationUnit)
	congestionRadixes, variationRadixes             = vec.Repeat(congestionRadix), vec.Repeat(variationRadix)
	maxVariationFields                              = vec.Repeat(maxVariationField)
	// A smaller Health.DelayGap than this share of the latency is not published.
	minDelayGap = vec.Repeat(1.0 / 8)
	// maxCubedDelay is the longest delay whose cube is summed. It exceeds every timeout that a run can reach.
	maxCubedDelay = vec.Repeat(1 << 16)
	// 1/x - 1/(exp(x)-1) is within 4% of 1/(x + 2/p), where p is 1 plus the series with these coefficients.
	occupancySeries = [...]vec.Column{vec.Repeat(1.0 / 3), vec.Repeat(1.0 / 8)}
	// signalUnit converts the sum of a window to the mean in millionths.
	signalUnit, maxMetric = vec.Repeat(1e6 / WindowTicks), vec.Repeat(1000)
	// signalSlack times the sum of a window exceeds, in millionths, the rounding error of any order of summation.
	signalSlack = vec.Repeat(1)

	// Published errors are multiples of errorStep. A load deviation counts if it exceeds loadDeadband/LoadUnit.
	errorStep, loadUnit, loadDeadband = vec.Repeat(1.0 / 512), vec.Repeat(LoadUnit), vec.Repeat(LoadUnit / 32)

	// roundToGrid publishes no latency below two steps. unpublishedSteps leaves room for rounding errors.
	unpublishedSteps = vec.Repeat(15.0 / 8)
	// The latency of a service is always computed if the utilization of a host exceeds nearSaturation.
	nearSaturation = vec.Repeat(0.99)

	// From twice this value of n*|ln u| on, the loss (1-u) u^n / (1-u^n) is below 2^-18, and for n above 30 below negligible.
	halfMaxLossExponent = vec.Repeat(6.5)

	// The Taylor series of (exp(x)-1)/x, from x on. Its inverse is negligible from maxExponent on.
	exponentialSeries = [...]vec.Column{
		half, vec.Repeat(1.0 / 6), vec.Repeat(1.0 / 24), vec.Repeat(1.0 / 120), vec.Repeat(1.0 / 720),
	}
	maxExponent = vec.Repeat(64)
	// Formula 26.2.18 of Abramowitz and Stegun approximates the normal distribution to within 0.00025.
	normalSeries    = [...]vec.Column{vec.Repeat(0.196854), vec.Repeat(0.115194), vec.Repeat(0.000344), vec.Repeat(0.019527)}
	maxScore        = vec.Repeat(16)
	clusteringSlope = vec.Repeat(1 / fullClusteringTimeouts)
	// Fewer timeouts than minTimeouts are within the error of normalSeries.
	minTimeouts = vec.Repeat(1.0 / 2048)
)
