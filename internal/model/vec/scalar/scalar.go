// Package scalar is the portable back end of package vec: a vector has one lane.
package scalar

import (
	"math"

	"github.com/kobaltline/twin/internal/model/vec"
)

// Width is the count of lanes in a Vector.
const Width = 1

// Vector holds Width consecutive lanes of a column.
type Vector = vec.Float

// Load returns the lanes from offset on.
func Load(column *vec.Column, offset int) Vector { return column[offset&(vec.LaneCount-1)] }

// LoadShort is Load for integers.
func LoadShort(column *vec.ShortColumn, offset int) Vector {
	return Vector(column[offset&(vec.LaneCount-1)])
}

// Constant returns the value of a column from vec.Repeat.
func Constant(column *vec.Column) Vector { return column[0] }

// Broadcast returns *value in every lane.
func Broadcast(value *vec.Float) Vector { return *value }

// Store overwrites the lanes from offset on.
func Store(column *vec.Column, offset int, value Vector) { column[offset&(vec.LaneCount-1)] = value }

// FindLanes returns the lanes in which condition holds, for vectors from offset.
func FindLanes(condition vec.Condition, offset int) vec.LaneSet {
	if condition {
		return 1 << (offset & (vec.LaneCount - 1))
	}
	return 0
}

// SelectLanes is the inverse of FindLanes.
func SelectLanes(lanes vec.LaneSet, offset int) vec.Condition {
	return vec.Condition(lanes.Contains(offset))
}

// HoldsAnywhere reports whether condition holds in some lane.
func HoldsAnywhere(condition vec.Condition) bool { return bool(condition) }

// Floor returns the largest integer that does not exceed value.
func Floor(value Vector) Vector { return value.Floor() }

// TruncateMantissa keeps the five most significant bits of value.
func TruncateMantissa(value Vector) Vector {
	return Vector(math.Float32frombits(math.Float32bits(float32(value)) >> 19 << 19))
}

// EndKernel must separate vector code from scalar code.
func EndKernel() {}
