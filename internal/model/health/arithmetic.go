package health

import (
	"math/bits"
	"sort"

	"github.com/kobaltline/twin/api/spec"
)

const (
	// bit is the fixed-point unit of base-2 logarithms.
	bit = 1 << 16
	// one is the fixed-point unit of shares and factors.
	one = int64(spec.One)
)

// computeLog2 returns the base-2 logarithm of a positive value, in units of 1/bit.
func computeLog2(value int64) int64 {
	exponent := bits.Len64(uint64(value)) - 1
	// The mantissa is in [1, 2) with 31 fraction bits. Each squaring yields one bit of the result.
	mantissa := uint64(value) << (63 - exponent) >> 32
	result := int64(exponent) * bit
	for weight := int64(bit / 2); weight > 0; weight /= 2 {
		mantissa = mantissa * mantissa >> 31
		carry := mantissa >> 32
		mantissa >>= carry
		result += weight * int64(carry)
	}
	return result
}

func convertFactorToLog(factor spec.Ratio) int64 {
	return computeLog2(int64(factor)) - computeLog2(one)
}

// convertLogToFactor inverts convertFactorToLog, to the next hundredth up to a factor of 1,000.
func convertLogToFactor(logarithm int64) spec.Ratio {
	const step = spec.One / 100
	index := sort.Search(100_000, func(index int) bool { return convertFactorToLog(spec.Ratio(index+1)*step) >= logarithm })
	return spec.Ratio(index+1) * step
}

// computeSquareRoot returns the square root of a value that is not negative, rounded down.
func computeSquareRoot(value int64) int64 {
	root := int64(1) << ((bits.Len64(uint64(value)) + 1) / 2)
	for root > 0 && root > value/root {
		root = (root + value/root) / 2
	}
	return root
}

// computeSurprise returns -log2 of the binomial probability, by Stirling's formula, that count of total hosts
// have an event whose rate is given in millionths. It returns 0 for a count that is not above the mean.
func computeSurprise(count, total, rate int64) int64 {
	if count*one <= total*rate {
		return 0
	}
	surprise := count * (computeLog2(count*one) - computeLog2(total*rate))
	if rest := total - count; rest > 0 {
		surprise += rest * (computeLog2(rest*one) - computeLog2(total*(one-rate)))
		// 44/7 stands for twice pi.
		surprise += (computeLog2(44*count*rest) - computeLog2(7*total)) / 2
	}
	return surprise
}
