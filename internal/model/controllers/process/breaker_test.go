package process

import (
	"testing"
	"time"
)

func TestBreakerOpensOnlyAfterSuccessiveHangs(t *testing.T) {
	t.Parallel()
	var breaker hangBreaker
	for _, step := range []struct {
		name           string
		kind           FaultKind
		start, end     int64
		isExpectedOpen bool
	}{
		{"first hang", FaultHang, 0, 10, false},
		{"overlapping hang", FaultHang, 1, 11, false},
		{"hang after the window", FaultHang, 50, 60, false},
		{"crash", FaultCrash, 60, 61, false},
		{"successive hang", FaultHang, 61, 71, true},
		{"end of the window", FaultCrash, 100, 101, false},
	} {
		breaker.recordError(&Fault{Kind: step.kind}, time.Unix(step.start, 0), time.Unix(step.end, 0))
		if isOpen := breaker.checkClosed(time.Unix(step.end, 0)) != nil; isOpen != step.isExpectedOpen {
			t.Errorf("%s: open is %t, expected %t", step.name, isOpen, step.isExpectedOpen)
		}
	}
}
