package fixed

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestFromMillionthsRoundsToNearestAndSaturates(t *testing.T) {
	if actual := FromMillionths(int64(100_000)); actual != (One+5)/10 {
		t.Errorf("0.1 converts to %d: expected %d", actual, (One+5)/10)
	}
	if actual := FromMillionths(int64(math.MaxInt64)); actual != Max {
		t.Errorf("the largest input converts to %d: expected Max", actual)
	}
}

func TestMulTruncatesTowardZero(t *testing.T) {
	if positive, negative := Value(3).Mul(One/2), Value(-3).Mul(One/2); positive != 1 || negative != -1 {
		t.Errorf("half of 3 and -3 is %d and %d: expected 1 and -1", positive, negative)
	}
	if actual := Max.MulClamped(Max); actual != Max {
		t.Errorf("Max squared clamps to %d: expected Max", actual)
	}
}

func TestMulDivMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawOperand := func() int64 { return random.Int64() >> random.IntN(63) }
	for range 10_000 {
		value, numerator, denominator := drawOperand(), drawOperand(), max(drawOperand(), 1)
		expected := new(big.Int).Mul(big.NewInt(value), big.NewInt(numerator))
		if !expected.Div(expected, big.NewInt(denominator)).IsInt64() {
			expected.SetInt64(math.MaxInt64)
		}
		if actual := Value(value).MulDiv(numerator, denominator); int64(actual) != expected.Int64() {
			t.Fatalf("%d*%d/%d is %d: expected %v", value, numerator, denominator, actual, expected)
		}
	}
}
