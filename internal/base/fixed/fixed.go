// Package fixed provides binary fixed-point arithmetic, whose results are equal on every architecture.
package fixed

import (
	"math"
	"math/bits"
)

// Value is a signed number with 20 fractional bits.
type Value int64

const (
	// One is the Value 1.0.
	One Value = 1 << 20
	// Max is the largest magnitude for which the product of two Values cannot overflow.
	Max = 2048 * One

	million = 1_000_000
)

// FromMillionths converts a non-negative count of millionths to the nearest Value, at most Max.
func FromMillionths[T ~int64](millionths T) Value {
	return (Value(min(int64(millionths), int64(Max/One)*million))*One + million/2) / million
}

// FromFraction returns numerator/denominator, rounded down. See MulDiv for the operands' ranges.
func FromFraction[T ~int | ~int32 | ~int64](numerator, denominator T) Value {
	return One.MulDiv(int64(numerator), int64(denominator))
}

// Mul returns v*factor, truncated toward zero. The product's magnitude must not exceed Max*Max.
func (v Value) Mul(factor Value) Value { return v * factor / One }

// MulClamped returns the smaller of v.Mul(factor) and Max.
func (v Value) MulClamped(factor Value) Value { return min(v.Mul(factor), Max) }

// MulDiv returns v*numerator/denominator, rounded down, with a 128-bit intermediate product. It
// saturates at math.MaxInt64. No operand may be negative, and denominator must not be 0.
func (v Value) MulDiv(numerator, denominator int64) Value {
	high, low := bits.Mul64(uint64(v), uint64(numerator))
	if high >= uint64(denominator) {
		return math.MaxInt64
	}
	quotient, _ := bits.Div64(high, low, uint64(denominator))
	return Value(min(quotient, math.MaxInt64))
}
