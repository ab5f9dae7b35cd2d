package traffic

import (
	"github.com/kobaltline/twin/internal/model/vec"
	simd "github.com/kobaltline/twin/internal/model/vec/scalar"
)

func newKernelSet() kernelSet {
	return kernelSet{
		warmRows, weighRows, sumLosses, loadRows, commitRows, broadcastInputs,
		deriveVariation, readMeanWeights, scaleLoad, deriveHealth, deriveOutputs,
		accumulateMetrics, deriveMetrics, evaluateCalls,
	}
}

// getVectorLanes returns the lanes of the vector at offset.
func getVectorLanes(offset int) vec.LaneSet {
	return (1<<simd.Width - 1) << (offset & (vec.LaneCount - 1))
}

// takeVector returns the offset of the first vector that has one of lanes, and removes its lanes.
func takeVector(lanes *vec.LaneSet) (offset int) {
	offset = lanes.First() &^ (simd.Width - 1)
	*lanes &^= getVectorLanes(offset)
	return offset
}

// replaceLanes stores value, and returns the lanes that it changed.
func replaceLanes(column *vec.Column, offset int, value simd.Vector) vec.LaneSet {
	isChanged := value.NotEqual(simd.Load(column, offset))
	simd.Store(column, offset, value)
	return simd.FindLanes(isChanged, offset)
}

func addToColumn(column *vec.Column, offset int, value simd.Vector) {
	simd.Store(column, offset, simd.Load(column, offset).Add(value))
}

// combineProbabilities returns the probability that at least one of two independent events occurs.
func combineProbabilities(a, b simd.Vector) simd.Vector {
	return a.Add(b.Mul(simd.Constant(&one).Sub(a)))
}

// computeExponentialSlope approximates (exp(x)-1)/x from below, for x >= 0.
func computeExponentialSlope(x simd.Vector) simd.Vector {
	x = x.Min(simd.Constant(&maxExponent))
	square := x.Mul(x)
	low := simd.Constant(&one).Add(x.Mul(simd.Constant(&exponentialSeries[0])))
	middle := simd.Constant(&exponentialSeries[1]).Add(x.Mul(simd.Constant(&exponentialSeries[2])))
	high := simd.Constant(&exponentialSeries[3]).Add(x.Mul(simd.Constant(&exponentialSeries[4])))
	return low.Add(square.Mul(middle.Add(square.Mul(high))))
}

func getMagnitude(value simd.Vector) simd.Vector { return value.Max(simd.Constant(&zero).Sub(value)) }

// interpolate returns the mean of a value that is second with probability share, and otherwise first.
func interpolate(first, second, share simd.Vector) simd.Vector {
	return first.Add(second.Sub(first).Mul(share))
}

// roundMantissa rounds a value that is not negative to five significant bits. Adding the truncated remainder reaches the
// next such value exactly if that is the nearer one.
func roundMantissa(value simd.Vector) simd.Vector {
	return simd.TruncateMantissa(value.Add(value.Sub(simd.TruncateMantissa(value))))
}
