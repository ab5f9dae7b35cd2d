//go:build goexperiment.simd && amd64

package avx2

import (
	"math"
	"simd/archsimd"
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// Width is the count of lanes in a Vector.
const Width = 8

// Vector holds Width consecutive lanes of a column.
type Vector = archsimd.Float32x8

// IsSupported reports whether this processor can execute the other functions.
func IsSupported() bool { return archsimd.X86.AVX2() }

// Load is scalar.Load.
func Load(column *vec.Column, offset int) Vector {
	return archsimd.LoadFloat32x8((*[Width]float32)(unsafe.Pointer(&column[offset&Width])))
}

// LoadShort is scalar.LoadShort.
func LoadShort(column *vec.ShortColumn, offset int) Vector {
	shorts := archsimd.LoadUint16x8((*[Width]uint16)(unsafe.Pointer(&column[offset&Width])))
	return shorts.ExtendToUint32().AsInt32x8().ConvertToFloat32()
}

// Constant is scalar.Constant.
func Constant(column *vec.Column) Vector {
	return archsimd.LoadFloat32x8((*[Width]float32)(unsafe.Pointer(column)))
}

// Broadcast is scalar.Broadcast. It loads an integer, because the compiler loads a float32 with an SSE instruction,
// which is slow between AVX instructions on some processors.
func Broadcast(value *vec.Float) Vector {
	return archsimd.BroadcastUint32x8(*(*uint32)(unsafe.Pointer(value))).AsFloat32x8()
}

// Store is scalar.Store.
func Store(column *vec.Column, offset int, value Vector) {
	value.Store((*[Width]float32)(unsafe.Pointer(&column[offset&Width])))
}

// FindLanes is scalar.FindLanes.
func FindLanes(condition archsimd.Mask32x8, offset int) vec.LaneSet {
	return vec.LaneSet(condition.ToBits()) << (offset & Width)
}

var laneBits = [Width]uint32{1, 2, 4, 8, 16, 32, 64, 128}

// SelectLanes is scalar.SelectLanes.
func SelectLanes(lanes vec.LaneSet, offset int) archsimd.Mask32x8 {
	bits := archsimd.LoadUint32x8(&laneBits)
	return archsimd.BroadcastUint32x8(uint32(lanes) >> (offset & Width)).And(bits).Equal(bits)
}

// HoldsAnywhere is scalar.HoldsAnywhere.
func HoldsAnywhere(condition archsimd.Mask32x8) bool { return condition.ToBits() != 0 }

// Floor is scalar.Floor.
func Floor(value Vector) Vector { return value.Floor() }

var mantissaMask = vec.Repeat(vec.Float(math.Float32frombits(math.MaxUint32 >> 19 << 19)))

// TruncateMantissa is scalar.TruncateMantissa.
func TruncateMantissa(value Vector) Vector {
	return value.AsUint32x8().And(Constant(&mantissaMask).AsUint32x8()).AsFloat32x8()
}

// EndKernel is scalar.EndKernel.
func EndKernel() { archsimd.ClearAVXUpperBits() }
