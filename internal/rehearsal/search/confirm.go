package search

import (
	"cmp"
	"context"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// detectLoop reports whether one of services sustains its own harm in one of the replicates from first to last.
// Only the first counts if its hosts fail with a callee: for the others, that callee can be in another loop.
func (s *simulator) detectLoop(ctx context.Context, source *spec.Scenario, change *spec.Change, services []int, first, last int) (bool, error) {
	for replicate := first; replicate <= last; replicate++ {
		observed, err := s.observeScenario(ctx, source, change, replicate)
		if err != nil {
			return false, err
		}
		for index, service := range services {
			found, isSustained := observed.findOwnEpisode(service)
			reasons := observed.listReasons(service, found)
			if isSustained && len(reasons) > 0 && (index == 0 || !slices.ContainsFunc(reasons, dependsOnCallee)) {
				return true, nil
			}
		}
	}
	return false, nil
}

// listWeakerCandidates returns the candidates of each level up to that of c. A level with a small part of the harm
// starts another loop, and is omitted.
func (s *simulator) listWeakerCandidates(ctx context.Context, c candidate) ([]candidate, error) {
	const minHarmShare = 0.1
	weaker, scoped := []candidate{c}, s.limitScope(c.Probe.Target)
	for level := 1; level < c.Probe.Level; level++ {
		found, err := scoped.executeProbe(ctx, probe{c.Probe.Target, c.Probe.Trigger, level})
		if err != nil {
			return nil, err
		}
		weaker = append(weaker, found...)
	}
	return slices.DeleteFunc(weaker, func(other candidate) bool {
		return other.Services[0] != c.Services[0] || other.HostHours < minHarmShare*c.HostHours
	}), nil
}

// confirmWeakestTrigger takes the candidates of one service. It returns the finding for the trigger with the highest
// score that starts the loop in an exact run, and also with other random numbers. It returns none if the loop was chance.
func (s *simulator) confirmWeakestTrigger(ctx context.Context, probed []candidate) (Result, error) {
	const maxExactRunCount = 4
	var candidates []candidate
	for _, current := range probed {
		weaker, err := s.listWeakerCandidates(ctx, current)
		if err != nil {
			return Result{}, err
		}
		candidates = append(candidates, weaker...)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Compare(computeScore(b.HostHours, b.Probe.Level), computeScore(a.HostHours, a.Probe.Level))
	})
	candidates = slices.CompactFunc(candidates, func(a, b candidate) bool { return a.Probe == b.Probe })
	service := s.getIndex(probed[0].Services[0])
	for index, exactRunCount := 0, 0; index < len(candidates) && exactRunCount < maxExactRunCount; index++ {
		current := candidates[index].Probe
		source, _ := s.buildScenario(current)
		recurs, err := s.limitScope(current.Target, service).detectLoop(ctx, &source, nil, []int{service}, 1, confirmingReplicateCount)
		if err != nil {
			return Result{}, err
		} else if !recurs {
			continue
		}
		exactRunCount++
		observed, err := s.observeScenario(ctx, &source, nil, 0)
		if err != nil {
			return Result{}, err
		}
		// The probe has shown that the loop needs no distant service, so it stays the origin if its harm spreads to those.
		if graph := observed.buildHarmGraph(); graph.hasOwnHarm(service) {
			found := observed.describeLoop(graph, service)
			return Result{Finding: observed.buildFinding(&found, source, current.Level), Remedies: s.listLoopRemedies(&found)}, nil
		}
	}
	return Result{}, nil
}

func (o *observation) buildFinding(found *loop, source spec.Scenario, level int) *api.Finding {
	finding := &api.Finding{
		Service: o.getName(found.service), Services: o.listNames(o.listParticipants(found)),
		Scenario: source, TriggerLevel: level, Harm: found.harm, Score: computeScore(found.hostHours, level),
	}
	finding.Scenario.Name = formatScenarioName(finding.Service, source.Name)
	finding.Chain, finding.Cyclic = o.findChain(found)
	for _, reason := range found.reasons {
		finding.Reasons = append(finding.Reasons, reason.String())
	}
	return finding
}

// testFix reports whether no service of a finding sustains harm in its scenario once fix is deployed.
func (s *simulator) testFix(ctx context.Context, finding *api.Finding, fix *spec.Change) (Result, error) {
	var services []int
	for _, name := range finding.Services {
		services = append(services, s.getIndex(name))
	}
	centers := slices.Clone(services)
	for _, fault := range truncate(finding.Scenario.Faults, 1) {
		centers = append(centers, s.getIndex(fault.Services.Names[0]))
	}
	hasLoop, err := s.limitScope(centers...).detectLoop(ctx, &finding.Scenario, fix, services, 0, confirmingReplicateCount)
	if err == nil && !hasLoop {
		hasLoop, err = s.detectLoop(ctx, &finding.Scenario, fix, services, 0, 0)
	}
	return Result{Passed: !hasLoop}, err
}
