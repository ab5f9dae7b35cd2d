package accuracy

import (
	"context"
	"math"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
)

// stepCount is the number of equal steps into which a harmful change is split.
const stepCount = 10

// rehearseSteps reports whether some step of a change that multiplies one key is blocked, after the earlier steps were
// pushed. It returns nil for any other change.
func (b *benchmark) rehearseSteps(ctx context.Context, whole *Case) (isBlocked *bool, err error) {
	key := whole.Template
	total, isMultiplied := whole.Change.Edits[0].Multiply[key]
	if !isMultiplied {
		return nil, nil
	}
	computeFactor := func(step int) float64 { return math.Pow(total.Float64(), float64(step)/stepCount) }
	// Rounding can leave a whole number as it is. Such a step is merged with the one before it.
	for start, end := stepCount-1, stepCount; start >= 0; start-- {
		edit := multiplyKey(key, computeFactor(end-start))
		step := Outcome{Case: Case{Change: *spec.NewChange(whole.Change.Services, edit), Earlier: multiplyKey(key, computeFactor(start))}}
		pushed, err := step.deriveFleet(b.fleet)
		if err != nil {
			return nil, err
		}
		if !canResolve(pushed, whole.Change.Services, edit) || !altersSettings(pushed, whole.Change.Services, edit) {
			continue
		}
		if _, failure, err := b.rehearseCase(ctx, b.fleet, &step); err != nil || failure != nil {
			return new(true), err
		}
		end = start
	}
	return new(false), nil
}

func altersSettings(fleet *rehearsal.Fleet, services spec.ServiceSet, edit spec.Edit) bool {
	for index, service := range fleet.Snapshot.Services {
		if before, after, err := fleet.Prepared.ResolveEdit(index, edit); services.Contains(service.Name) && err == nil && *before != *after {
			return true
		}
	}
	return false
}
