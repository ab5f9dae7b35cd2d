package fitting

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// lastMeasurableStep is the narrowest step that the stages can measure on a few hosts, under the default policy.
const lastMeasurableStep = 4

// searchPath orders the envelopes of each service by a level: no factor that the path narrows is at an earlier step.
type searchPath struct {
	start          candidate
	narrowsStartup bool
}

func (p searchPath) listFirstLevels() []int {
	levels := slices.Clone(p.start.cpuSteps)
	for index := 0; p.narrowsStartup && index < len(levels); index++ {
		levels[index] = min(levels[index], p.start.startupSteps[index])
	}
	return levels
}

func (p searchPath) buildCandidate(levels []int) candidate {
	result := p.start
	result.cpuSteps, result.startupSteps = slices.Clone(result.cpuSteps), slices.Clone(result.startupSteps)
	for index, level := range levels {
		if result.cpuSteps[index] = max(result.cpuSteps[index], level); p.narrowsStartup {
			result.startupSteps[index] = max(result.startupSteps[index], level)
		}
	}
	return result
}

// narrowEnvelopes returns a candidate without an objection in probes. f.removeCPUCost(start) must be one if isCausedByCPU,
// and otherwise f.removeEffect(start).
func (f *fitter) narrowEnvelopes(start candidate, probes []int, isCausedByCPU bool) candidate {
	if isCausedByCPU {
		return f.balanceFactors(f.followPath(searchPath{start, false}, probes), start, probes)
	}
	current := f.followPath(searchPath{start, true}, probes)
	onlyStartup := current
	if onlyStartup.cpuSteps = start.cpuSteps; !f.hasObjection(onlyStartup, probes) {
		return onlyStartup
	}
	return current
}

// balanceFactors replaces each cpu_cost beyond lastMeasurableStep with that step of both factors, if probes then have no objection.
// A slower start costs capacity too, and an envelope that the stages cannot measure needs an approval.
func (f *fitter) balanceFactors(current, start candidate, probes []int) candidate {
	if len(f.services) > maxSeparateCount {
		return current
	}
	measurable := searchPath{start, true}.buildCandidate(slices.Repeat([]int{lastMeasurableStep}, len(f.services)))
	balanced := current
	for index, step := range current.cpuSteps {
		if step > measurable.cpuSteps[index] {
			balanced = balanced.copySteps(measurable, index)
		}
	}
	if !f.hasObjection(balanced, probes) {
		return balanced
	}
	return current
}

// followPath returns the first candidate of path without an objection in probes. Its last one must have none.
func (f *fitter) followPath(path searchPath, probes []int) candidate {
	for levels := path.listFirstLevels(); ; {
		current := path.buildCandidate(levels)
		objections := f.listObjections(current, probes)
		if len(objections) == 0 {
			return f.restoreUninvolved(current, path.start, probes)
		}
		levels = f.searchLevels(path, levels, objections, probes)
	}
}

// restoreUninvolved gives each service its envelope of start again, if probes then have no objection. Harm to one service's callers
// implicates all of them, and harm to a target may come from the envelope of its callee.
func (f *fitter) restoreUninvolved(current, start candidate, probes []int) candidate {
	if len(f.services) > maxSeparateCount {
		return current
	}
	for index := range f.services {
		if restored := current.copySteps(start, index); !f.hasObjection(restored, probes) {
			current = restored
		}
	}
	return current
}

// searchLevels raises the level of each service that the objections to levels implicate. One search serves all of them.
// It tests the predicted level and its neighbor, and then bisects.
func (f *fitter) searchLevels(path searchPath, levels []int, objections []objection, probes []int) []int {
	const predictedTestCount = 2
	lower, upper := slices.Clone(levels), slices.Clone(levels)
	for index, isSuspect := range f.findSuspects(levels, objections) {
		if isSuspect && levels[index] < lastEnvelopeStep {
			lower[index], upper[index] = levels[index]+1, lastEnvelopeStep
		}
	}
	listObjections := f.listObjections
	if len(f.services) == 1 || len(f.services) > maxSeparateCount { // Any objection implicates all services.
		listObjections = f.listSomeObjections
	}
	for testCount := 0; !slices.Equal(lower, upper); testCount++ {
		tested := make([]int, len(lower))
		for index := range tested {
			tested[index] = (lower[index] + upper[index]) / 2
			if score := getMeanScore(objections[0].Verdict); score > spec.One && testCount < predictedTestCount {
				tested[index] = max(min(predictLevel(levels[index], score), upper[index]-1), lower[index])
			}
		}
		for index, isSuspect := range f.findSuspects(tested, listObjections(path.buildCandidate(tested), probes)) {
			if isSuspect {
				lower[index] = min(tested[index]+1, upper[index])
			} else {
				upper[index] = tested[index]
			}
		}
	}
	return lower
}

// predictLevel returns the first level within the margin, if harm is proportional to the allowance and has score at level.
func predictLevel(level int, score spec.Ratio) int {
	return slices.IndexFunc(allowancePermille[:], func(permille spec.Ratio) bool { return permille*score <= allowancePermille[level]*spec.One })
}

// maxSeparateCount bounds the services that get envelopes of their own. Among more, they compete for spare hosts and harm each
// other's callees, and the live stages can measure a common envelope on all of their hosts.
const maxSeparateCount = 20

// findSuspects returns, parallel to f.services, whose envelope may have caused the objections to levels. That of every service may have
// harmed one that has no envelope, or none left to narrow.
func (f *fitter) findSuspects(levels []int, objections []objection) []bool {
	isSuspect := make([]bool, len(f.services))
	for _, result := range objections {
		for _, service := range listHarmedServices(result.Verdict) {
			index, found := slices.BinarySearch(f.services, service)
			if !found || len(f.services) > maxSeparateCount || levels[index] == lastEnvelopeStep {
				return slices.Repeat([]bool{true}, len(f.services))
			}
			isSuspect[index] = true
		}
	}
	return isSuspect
}

// listHarmedServices returns at least one name, which may be empty.
func listHarmedServices(result *verdict.Verdict) (services []string) {
	for _, violation := range result.Violations {
		services = append(services, violation.Service)
	}
	if len(services) == 0 {
		return []string{cmp.Or(result.Estimate, &verdict.Estimate{}).Service}
	}
	return services
}
