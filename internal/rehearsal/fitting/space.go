package fitting

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// allowancePermille holds the share of the policy's allowance that each step of an envelope keeps. For the default of 20% more CPU,
// steps 4 and 5 are the narrowest that the stages can measure on 3 and 24 hosts.
var allowancePermille = [...]spec.Ratio{1000, 650, 500, 350, 200, 100, 50, 0}

const lastEnvelopeStep = len(allowancePermille) - 1

// maxStagePercents holds the largest budget of each plan after the default one.
var maxStagePercents = [...]spec.Ratio{10, 5, 2, 1}

// space holds the candidates of one change.
type space struct {
	change *spec.Change
	// services holds the sorted names of the services whose envelope is fitted.
	services []string
	// plans starts with the change's own Rollout, and continues with ever smaller stages if that is empty.
	plans [][]spec.Stage
}

// candidate is a point of a space. Its slices are parallel to space.services, and immutable.
type candidate struct {
	cpuSteps, startupSteps []int
	stageStep              int
}

func newSpace(fleet *snapshot.Fleet, change *spec.Change) *space {
	s, hostCount := &space{change: change, plans: [][]spec.Stage{change.Rollout}}, 0
	for index := range fleet.Services {
		if service := &fleet.Services[index]; change.TargetsService(service.Name) {
			hostCount += len(service.Slots)
			if change.HasFittedEnvelope() && !change.IsReturn(service.Name) && fleet.Config.GivesOpaqueKey(change, service.Name) {
				s.services = append(s.services, service.Name)
			}
		}
	}
	slices.Sort(s.services)
	if len(change.Rollout) == 0 {
		s.plans = append(s.plans, listSmallerPlans(change.GetStages(), hostCount)...)
	}
	return s
}

// listSmallerPlans returns stages with ever lower limits on their budgets. It omits a limit that does not reduce the hosts of a stage.
func listSmallerPlans(stages []spec.Stage, hostCount int) (plans [][]spec.Stage) {
	for _, percent := range maxStagePercents {
		limit, last := spec.Budget{Fraction: percent * spec.One / 100}, stages[len(stages)-1]
		if limit.CountHosts(hostCount) < last.Budget.CountHosts(hostCount) {
			stages = slices.DeleteFunc(slices.Clone(stages), func(stage spec.Stage) bool { return stage.Budget.Fraction >= limit.Fraction })
			stages = append(stages, spec.Stage{Budget: limit, Bake: last.Bake})
			plans = append(plans, stages)
		}
	}
	return plans
}

// WithSmallestStages returns a change that states no stages with the smallest that Fit tries.
func WithSmallestStages(change *spec.Change) *spec.Change {
	const hostCount = 1_000_000 // enough for all budgets to differ
	plans, staged := listSmallerPlans(change.GetStages(), hostCount), *change
	staged.Rollout = plans[len(plans)-1]
	staged.MarkFitted(spec.FittedRollout)
	return &staged
}

func (s *space) getWidest() candidate {
	steps := make([]int, len(s.services))
	return candidate{cpuSteps: steps, startupSteps: steps}
}

// removeCPUCost returns current with every fitted cpu_cost at 1.
func (s *space) removeCPUCost(current candidate) candidate {
	current.cpuSteps = slices.Repeat([]int{lastEnvelopeStep}, len(s.services))
	return current
}

// removeEffect returns current with every fitted factor at 1.
func (s *space) removeEffect(current candidate) candidate {
	current = s.removeCPUCost(current)
	current.startupSteps = current.cpuSteps
	return current
}

// copySteps gives the service with the given index its envelope of source.
func (c candidate) copySteps(source candidate, index int) candidate {
	c.cpuSteps, c.startupSteps = slices.Clone(c.cpuSteps), slices.Clone(c.startupSteps)
	c.cpuSteps[index], c.startupSteps[index] = source.cpuSteps[index], source.startupSteps[index]
	return c
}

func (s *space) buildChange(current candidate) *spec.Change {
	change := *s.change
	if current.stageStep > 0 {
		change.Rollout = s.plans[current.stageStep]
		change.MarkFitted(spec.FittedRollout)
	}
	if len(s.services) == 0 {
		return &change
	}
	cpuStep, startupStep := slices.Min(current.cpuSteps), slices.Min(current.startupSteps)
	change.Envelope, change.ServiceEnvelopes = s.buildEnvelope(cpuStep, startupStep), map[string]spec.Envelope{}
	for index, service := range s.services {
		if current.cpuSteps[index] == cpuStep && current.startupSteps[index] == startupStep {
			continue
		}
		if own := s.buildEnvelope(current.cpuSteps[index], current.startupSteps[index]); own != change.Envelope {
			change.ServiceEnvelopes[service] = own
		}
	}
	return &change
}

func (s *space) buildEnvelope(cpuStep, startupStep int) spec.Envelope {
	const precision = spec.One / 1000
	narrowFactor := func(name string, factor spec.Ratio, step int) spec.Ratio {
		if step == 0 || !s.change.IsFitted(name) {
			return factor
		}
		return spec.One + (factor-spec.One)*allowancePermille[step]/1000/precision*precision
	}
	return spec.Envelope{
		CPUCost:     narrowFactor(spec.FittedCPUCost, s.change.Envelope.CPUCost, cpuStep),
		StartupTime: narrowFactor(spec.FittedStartupTime, s.change.Envelope.StartupTime, startupStep),
	}
}
