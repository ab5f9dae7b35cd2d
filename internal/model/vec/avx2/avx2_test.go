//go:build goexperiment.simd && amd64

package avx2_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/model/vec/avx2"
	"github.com/kobaltline/twin/internal/model/vec/scalar"
)

type (
	narrow = scalar.Vector
	wide   = avx2.Vector
)

var operations = map[string]struct {
	scalar func(a, b, c narrow) narrow
	avx2   func(a, b, c wide) wide
}{
	"Add":   {func(a, b, _ narrow) narrow { return a.Add(b) }, func(a, b, _ wide) wide { return a.Add(b) }},
	"Sub":   {func(a, b, _ narrow) narrow { return a.Sub(b) }, func(a, b, _ wide) wide { return a.Sub(b) }},
	"Div":   {func(a, _, c narrow) narrow { return a.Div(c) }, func(a, _, c wide) wide { return a.Div(c) }},
	"Min":   {func(a, b, _ narrow) narrow { return a.Min(b) }, func(a, b, _ wide) wide { return a.Min(b) }},
	"Max":   {func(a, b, _ narrow) narrow { return a.Max(b) }, func(a, b, _ wide) wide { return a.Max(b) }},
	"Floor": {func(a, _, _ narrow) narrow { return a.Floor() }, func(a, _, _ wide) wide { return a.Floor() }},
	"Mul and Add": {
		func(a, b, c narrow) narrow { return a.Mul(c).Add(b) }, func(a, b, c wide) wide { return a.Mul(c).Add(b) },
	},
	"Greater and Masked": {
		func(a, b, c narrow) narrow { return c.Masked(a.Greater(b)) }, func(a, b, c wide) wide { return c.Masked(a.Greater(b)) },
	},
	"NotEqual and Merge": {
		func(a, b, c narrow) narrow { return c.Merge(a, a.NotEqual(b)) }, func(a, b, c wide) wide { return c.Merge(a, a.NotEqual(b)) },
	},
	"TruncateMantissa": {
		func(a, _, _ narrow) narrow { return scalar.TruncateMantissa(a) }, func(a, _, _ wide) wide { return avx2.TruncateMantissa(a) },
	},
}

// drawColumn mixes small integers, which are often equal or 0, with numbers of many magnitudes.
func drawColumn(random *rand.Rand) (column vec.Column) {
	for lane := range column {
		column[lane] = vec.Float(math.Ldexp(random.NormFloat64(), random.IntN(60)-30))
		if random.IntN(3) == 0 {
			column[lane] = vec.Float(random.IntN(5) - 2)
		}
	}
	return column
}

func TestOperationsEqualTheScalarOnes(t *testing.T) {
	if !avx2.IsSupported() {
		t.Skip("the processor lacks AVX2")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for iteration := range 20_000 {
		a, b, offset := drawColumn(random), drawColumn(random), iteration%2*avx2.Width
		positive := vec.Float(math.Ldexp(1+random.Float64(), random.IntN(60)-30))
		var expectedLanes vec.LaneSet
		for name, operation := range operations {
			var actual vec.Column
			avx2.Store(&actual, offset, operation.avx2(avx2.Load(&a, offset), avx2.Load(&b, offset), avx2.Broadcast(&positive)))
			for lane := offset; lane < offset+avx2.Width; lane++ {
				expected := operation.scalar(scalar.Load(&a, lane), scalar.Load(&b, lane), scalar.Broadcast(&positive))
				if math.Float32bits(float32(actual[lane])) != math.Float32bits(float32(expected)) {
					t.Fatalf("%s of %v, %v and %v is %v: expected %v", name, a[lane], b[lane], positive, actual[lane], expected)
				}
				expectedLanes |= scalar.FindLanes(a[lane].Greater(b[lane]), lane)
			}
		}
		isGreater := avx2.Load(&a, offset).Greater(avx2.Load(&b, offset))
		if lanes := avx2.FindLanes(isGreater, offset); lanes != expectedLanes || avx2.HoldsAnywhere(isGreater) != (lanes != 0) {
			t.Fatalf("%v exceeds %v in the lanes %b: expected %b", a, b, lanes, expectedLanes)
		}
	}
}

func TestLoadsEqualTheScalarOnes(t *testing.T) {
	if !avx2.IsSupported() {
		t.Skip("the processor lacks AVX2")
	}
	for value := range 1 << 16 {
		var shorts vec.ShortColumn
		var actual vec.Column
		lane, constant := value%vec.LaneCount, vec.Repeat(0.25)
		shorts[lane] = uint16(value)
		avx2.Store(&actual, lane&avx2.Width, avx2.LoadShort(&shorts, lane&avx2.Width).Add(avx2.Constant(&constant)))
		if expected := scalar.LoadShort(&shorts, lane).Add(scalar.Constant(&constant)); actual[lane] != expected {
			t.Fatalf("%d plus a constant is %v: expected %v", value, actual[lane], expected)
		}
	}
}
