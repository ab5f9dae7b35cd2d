package server

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func TestRevertIsRefusedOnlyForOneUnstableValue(t *testing.T) {
	mixChanges := slices.Repeat([]error{ledger.ErrRevertNeedsVerdicts}, 12)
	first := heldValueChangeError("host a")
	for name, test := range map[string]struct {
		results             []error
		isRefused           bool
		expectedRepeatCount int
	}{
		"one change after other pushes": {slices.Concat(mixChanges, []error{first, nil}), false, 1},
		"changes of different hosts":    {[]error{first, heldValueChangeError("host b"), heldValueChangeError("host c"), first, nil}, false, 4},
		"unstable value":                {[]error{first, first, mixChanges[0], first, first}, true, 3},
	} {
		t.Run(name, func(t *testing.T) {
			attemptCount, lastRepeatCount := 0, 0
			err := repeatRevert(func(repeatCount int) error {
				attemptCount, lastRepeatCount = attemptCount+1, repeatCount
				return test.results[attemptCount-1]
			})
			if api.HasCode(err, api.CodeGateRefused) != test.isRefused || attemptCount != len(test.results) || lastRepeatCount != test.expectedRepeatCount {
				t.Errorf("error = %v after %d attempts, repeatCount = %d; expected %+v", err, attemptCount, lastRepeatCount, test)
			}
		})
	}
}
