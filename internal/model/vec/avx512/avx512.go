//go:build goexperiment.simd && amd64

package avx512

import (
	"math"
	"simd/archsimd"
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// Width is the count of lanes in a Vector.
const Width = 16

// Vector holds a whole column.
type Vector = archsimd.Float32x16

// IsSupported reports whether this processor can execute the other functions.
func IsSupported() bool { return archsimd.X86.AVX512() }

// Load is scalar.Load.
func Load(column *vec.Column, _ int) Vector {
	return archsimd.LoadFloat32x16((*[Width]float32)(unsafe.Pointer(column)))
}

// LoadShort is scalar.LoadShort.
func LoadShort(column *vec.ShortColumn, _ int) Vector {
	shorts := archsimd.LoadUint16x16((*[Width]uint16)(unsafe.Pointer(column)))
	return shorts.ExtendToUint32().AsInt32x16().ConvertToFloat32()
}

// Constant is scalar.Constant.
func Constant(column *vec.Column) Vector {
	return archsimd.LoadFloat32x16((*[Width]float32)(unsafe.Pointer(column)))
}

// Broadcast is avx2.Broadcast.
func Broadcast(value *vec.Float) Vector {
	return archsimd.BroadcastUint32x16(*(*uint32)(unsafe.Pointer(value))).AsFloat32x16()
}

// Store is scalar.Store.
func Store(column *vec.Column, _ int, value Vector) {
	value.Store((*[Width]float32)(unsafe.Pointer(column)))
}

// FindLanes is scalar.FindLanes.
func FindLanes(condition archsimd.Mask32x16, _ int) vec.LaneSet {
	return vec.LaneSet(condition.ToBits())
}

// SelectLanes is scalar.SelectLanes.
func SelectLanes(lanes vec.LaneSet, _ int) archsimd.Mask32x16 {
	return archsimd.Mask32x16FromBits(uint16(lanes))
}

// HoldsAnywhere is scalar.HoldsAnywhere.
func HoldsAnywhere(condition archsimd.Mask32x16) bool { return condition.ToBits() != 0 }

// Floor is scalar.Floor.
func Floor(value Vector) Vector { return value.FloorScaled(0) }

var mantissaMask = vec.Repeat(vec.Float(math.Float32frombits(math.MaxUint32 >> 19 << 19)))

// TruncateMantissa is scalar.TruncateMantissa.
func TruncateMantissa(value Vector) Vector {
	return value.AsUint32x16().And(Constant(&mantissaMask).AsUint32x16()).AsFloat32x16()
}

// EndKernel is scalar.EndKernel.
func EndKernel() { archsimd.ClearAVXUpperBits() }
