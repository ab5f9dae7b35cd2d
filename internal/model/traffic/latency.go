package traffic

import "github.com/kobaltline/twin/internal/model/vec"

// Added latency has two parts. Congestion comes from short queues and slower work, and is random for each request.
// Delay comes from backlogs, faults and retries. It is approximated by two values, one for the fast requests and one for
// the slow ones, which have the same mean, variance and skew.

// Wait describes an added latency by the mean of the first powers of each part.
type Wait struct {
	Congestion, SquaredCongestion   vec.Float
	Delay, SquaredDelay, CubedDelay vec.Float
}

// AddShare adds the wait of a share of the requests.
func (w *Wait) AddShare(part *Wait, share vec.Float) {
	w.Congestion = w.Congestion.Add(part.Congestion.Mul(share))
	w.SquaredCongestion = w.SquaredCongestion.Add(part.SquaredCongestion.Mul(share))
	w.Delay = w.Delay.Add(part.Delay.Mul(share))
	w.SquaredDelay = w.SquaredDelay.Add(part.SquaredDelay.Mul(share))
	w.CubedDelay = w.CubedDelay.Add(part.CubedDelay.Mul(share))
}

// SetConstantDelay gives all requests the same delay.
func (w *Wait) SetConstantDelay(delay vec.Float) {
	w.Delay, w.SquaredDelay, w.CubedDelay = delay, delay.Mul(delay), delay.Mul(delay).Mul(delay)
}

// waitColumns holds a Wait for each lane.
type waitColumns struct{ congestion, squaredCongestion, delay, squaredDelay, cubedDelay vec.Column }

// GetWait returns the value of a lane.
func (c *waitColumns) GetWait(lane int) Wait {
	return Wait{c.congestion[lane], c.squaredCongestion[lane], c.delay[lane], c.squaredDelay[lane], c.cubedDelay[lane]}
}

// SetCalleeEffects sets the errors and the wait that its callees cause in the service in lane.
func (b *Block) SetCalleeEffects(lane int, errorRate vec.Float, wait *Wait) {
	mean, columns := wait.Congestion.Add(wait.Delay), &b.inheritedWaits
	if errorRate == b.InheritedErrors[lane] && mean == b.InheritedWait[lane] && (mean == 0 || *wait == columns.GetWait(lane)) {
		return
	}
	if mean != 0 || b.InheritedWait[lane] != 0 {
		columns.congestion[lane], columns.squaredCongestion[lane] = wait.Congestion, wait.SquaredCongestion
		columns.delay[lane], columns.squaredDelay[lane], columns.cubedDelay[lane] = wait.Delay, wait.SquaredDelay, wait.CubedDelay
	}
	b.InheritedErrors[lane], b.InheritedWait[lane] = errorRate, mean
	b.MarkChanged(1 << lane)
}

// LatencyShape holds three fields that describe an added latency. From the lowest bit, they are the share of the slow
// requests, the share of the mean that is congestion, and the squared coefficient of variation of the congestion.
type LatencyShape uint16

// Each field of a LatencyShape counts units of 1/unit, and starts at the bit whose value is radix.
const (
	slowShareUnit                   = 64
	congestionUnit, congestionRadix = 31, 1 << 6
	variationUnit, variationRadix   = 4, 1 << 11
	maxVariationField               = 1<<16/variationRadix - 1
)

func (s LatencyShape) unpack() (slowShare, congestionShare, congestionVariation vec.Float) {
	return vec.Float(s % congestionRadix).Div(slowShareUnit),
		vec.Float(s % variationRadix / congestionRadix).Div(congestionUnit),
		vec.Float(s / variationRadix).Div(variationUnit)
}

// latencyDistribution approximates a gamma distribution, whose fourth root is nearly normal.
type latencyDistribution struct {
	mean, variance vec.Float
	// rootMean and rootDeviation are the mean and the standard deviation of the fourth root.
	rootMean, rootDeviation vec.Float
}

// computeMeanRatio returns the ratio of the mean to the median, for a squared coefficient of variation. The fourth root
// has a sixteenth of that.
func computeMeanRatio(variation vec.Float) vec.Float {
	return variation.Mul(3.0 / 256).Add(6.0 / 16).Mul(variation).Add(1)
}

func newLatencyDistribution(mean, variance vec.Float) latencyDistribution {
	variation := variance.Div(mean.Mul(mean))
	rootMean := mean.Div(computeMeanRatio(variation)).Sqrt().Sqrt()
	return latencyDistribution{mean, variance, rootMean, rootMean.Mul(variation.Sqrt()).Div(4)}
}

// computeLatencyVariation returns the squared coefficient of variation of the recorded latency.
func (p Profile) computeLatencyVariation() vec.Float {
	const normalP99, minCoefficient = 2.326, 1.0 / 64
	coefficient := p.LatencyP99.Div(p.LatencyP50).Sqrt().Sqrt().Sub(1).Mul(4 / normalP99).Max(minCoefficient)
	return coefficient.Mul(coefficient)
}

// fitLatency returns the distribution with the recorded median and 99th percentile.
func (p Profile) fitLatency() latencyDistribution {
	variation := p.computeLatencyVariation()
	mean := p.LatencyP50.Mul(computeMeanRatio(variation))
	return newLatencyDistribution(mean, mean.Mul(mean).Mul(variation))
}

// computeVariation returns the squared coefficient of variation of the service time. Queues and callees widen the
// recorded latency too, hence the factor and the upper limit.
func (p Profile) computeVariation() vec.Float { return p.computeLatencyVariation().Mul(0.85).Min(1) }
