package fitting

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// The functions of this file omit the verdicts that cannot alter the result of Fit.

// listKnownObjections is listObjections for only the verdicts that exist.
func (f *fitter) listKnownObjections(current candidate, scenarioIndexes []int) []objection {
	if f.ReadVerdicts == nil || f.err != nil {
		return nil
	}
	return f.selectObjections(scenarioIndexes, f.ReadVerdicts(Request{Change: f.buildChange(current), ScenarioIndexes: scenarioIndexes}))
}

// listSomeObjections returns a subset of listObjections, which is empty only if that is.
func (f *fitter) listSomeObjections(current candidate, scenarioIndexes []int) []objection {
	if known := f.listKnownObjections(current, scenarioIndexes); len(known) > 0 {
		return known
	}
	return f.listObjections(current, scenarioIndexes)
}

func (f *fitter) hasObjection(current candidate, scenarioIndexes []int) bool {
	return len(f.listSomeObjections(current, scenarioIndexes)) > 0
}

// MayStartWithProbes is false if the first request of Fit has all scenarios.
func MayStartWithProbes(change *spec.Change) bool {
	return change.HasFittedEnvelope() && (len(change.Services.Names) == 0 || len(change.Services.Names) > maxSeparateCount)
}

// listProbableProbes returns the deployed scenarios with the lowest digests, if many services have a fitted envelope. The widest
// usually fails those with the highest possible mean, and then needs no other verdict. Its runs are the longest.
func (f *fitter) listProbableProbes() []int {
	deployed := f.removeStaged(f.listScenarioIndexes())
	if f.ScenarioDigests == nil || len(f.services) <= maxSeparateCount || len(deployed) <= maxProbeCount {
		return nil
	}
	slices.SortFunc(deployed, func(a, b int) int { return cmp.Compare(f.ScenarioDigests[a], f.ScenarioDigests[b]) })
	return deployed[:maxProbeCount]
}

func (f *fitter) removeStaged(scenarioIndexes []int) []int {
	return slices.DeleteFunc(scenarioIndexes, func(index int) bool { return isStaged(f.Modes[index]) })
}

// listProbeObjections returns a subset of the objections in all scenarios that leads to the same result.
func (f *fitter) listProbeObjections(current candidate) []objection {
	indexes := f.listScenarioIndexes()
	// Without an assumed effect, a deployed objection is the change's own, and current still needs all verdicts.
	if !slices.ContainsFunc(current.cpuSteps, func(step int) bool { return step < lastEnvelopeStep }) {
		return f.listObjections(current, indexes)
	}
	deployed := f.removeStaged(slices.Clone(indexes))
	known := f.listKnownObjections(current, deployed)
	if len(known) == 0 {
		return f.listObjections(current, indexes)
	}
	// Many services then have only one narrower cpu_cost left. If that has no objection in any scenario, all probes lead to it.
	if len(f.services) > maxSeparateCount && slices.Min(current.cpuSteps) == lastEnvelopeStep-1 && !f.hasObjection(f.removeCPUCost(current), indexes) {
		return known
	}
	// Equal objections are ordered by their digests.
	if len(known) >= maxProbeCount && f.ScenarioDigests != nil {
		if last := known[maxProbeCount-1]; last.Result == verdict.Fail && getMeanScore(last.Verdict) == verdict.MaxMeanScore {
			deployed = slices.DeleteFunc(deployed, func(index int) bool { return f.ScenarioDigests[index] > last.ScenarioDigest })
		}
	}
	return f.listObjections(current, deployed)
}
