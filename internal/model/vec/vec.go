// Package vec holds the numbers and columns of the fleet model. Its subpackages scalar, avx2 and avx512 implement
// one set of vector operations on them, with equal results.
//
// A Float is an IEEE 754 single-precision number whose every operation is rounded explicitly, which forbids the
// compiler to fuse a multiplication with an addition. Results are then equal on all architectures, provided that
// callers produce no NaN, infinity, negative zero or denormal. See journal/dense-step.md.
package vec

import (
	"iter"
	"math"
	"math/bits"
)

// LaneCount is the length of a column.
const LaneCount = 16

// CacheLineSize is also the size of a Column.
const CacheLineSize = 64

// Float is a number with reproducible arithmetic. Use its methods, never the arithmetic operators.
type Float float32

// Column holds one number for each lane.
type Column [LaneCount]Float

// ShortColumn is a Column of integers, in half of the memory.
type ShortColumn [LaneCount]uint16

// Repeat returns a column with value in every lane.
func Repeat(value Float) (column Column) {
	column.Fill(value)
	return column
}

// Fill sets every lane to value.
func (c *Column) Fill(value Float) {
	*c = Column{value, value, value, value, value, value, value, value, value, value, value, value, value, value, value, value}
}

// Sum adds the lanes in a fixed order.
func (c *Column) Sum() (sum Float) {
	for lane := 0; lane < LaneCount; lane += 4 {
		sum = sum.Add(c[lane].Add(c[lane+1]).Add(c[lane+2].Add(c[lane+3])))
	}
	return sum
}

// FindMax returns the largest lane of a column without negative numbers, whose bits have the order of the numbers.
func (c *Column) FindMax() Float {
	var largest uint32
	for _, value := range c {
		largest = max(largest, math.Float32bits(float32(value)))
	}
	return Float(math.Float32frombits(largest))
}

// Divide returns numerator/denominator. denominator must not be 0.
func Divide[T ~int | ~int32 | ~int64](numerator, denominator T) Float {
	return Float(float64(numerator) / float64(denominator))
}

// Add returns f+other.
func (f Float) Add(other Float) Float { return f + other }

// Sub returns f-other.
func (f Float) Sub(other Float) Float { return f - other }

// Mul returns f*other. The conversion is the explicit rounding.
func (f Float) Mul(other Float) Float { return Float(float32(f) * float32(other)) }

// Div returns f/other. The compiler may turn it into a multiplication, so it is rounded explicitly too.
func (f Float) Div(other Float) Float { return Float(float32(f) / float32(other)) }

// Sqrt returns the correctly rounded square root.
func (f Float) Sqrt() Float { return Float(math.Sqrt(float64(f))) }

// Min returns the smaller of f and other.
func (f Float) Min(other Float) Float { return f.Merge(other, f < other) }

// Max returns the larger of f and other.
func (f Float) Max(other Float) Float { return f.Merge(other, f > other) }

// Floor returns the largest integer that does not exceed f.
func (f Float) Floor() Float { return Float(math.Floor(float64(f))) }

// Round returns the integer nearest to f*unit, for a product from 0 to 2^62.
func (f Float) Round(unit Float) int64 { return int64(f.Mul(unit).Add(0.5)) }

// Condition is the result of comparing two Float values.
type Condition bool

// Greater reports whether f exceeds other.
func (f Float) Greater(other Float) Condition { return f > other }

// NotEqual reports whether f differs from other.
func (f Float) NotEqual(other Float) Condition { return f != other }

// Masked returns f if condition holds, and otherwise 0.
func (f Float) Masked(condition Condition) Float { return f.Merge(0, condition) }

// Merge returns f if condition holds, and otherwise other.
func (f Float) Merge(other Float, condition Condition) Float {
	if condition {
		return f
	}
	return other
}

// LaneSet has one bit for each lane.
type LaneSet uint16

// AllLanes contains every lane.
const AllLanes = ^LaneSet(0)

// First returns the lowest lane of a set that is not empty.
func (s LaneSet) First() int { return bits.TrailingZeros16(uint16(s)) % LaneCount }

// Contains reports whether lane is in the set.
func (s LaneSet) Contains(lane int) bool { return s>>(uint(lane)%LaneCount)&1 != 0 }

// All iterates over the lanes in ascending order.
func (s LaneSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := s; remaining != 0; remaining &= remaining - 1 {
			if !yield(remaining.First()) {
				return
			}
		}
	}
}

// Assign adds lanes to the set if isMember is true, and otherwise removes them.
func (s *LaneSet) Assign(lanes LaneSet, isMember bool) {
	*s &^= lanes
	if isMember {
		*s |= lanes
	}
}
