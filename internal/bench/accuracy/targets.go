package accuracy

import (
	"math/rand/v2"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// target holds the facts about one service from which a label follows. None comes from a run.
type target struct {
	name      string
	config    spec.Config
	hostCount int
	// utilization is the lowest recorded mean utilization of any five minutes.
	utilization float64
	// internalShare is the fraction of the demand that comes from other services.
	internalShare float64
	callees       []callee
	// spareCount counts the spares of the whole fleet.
	spareCount int
}

type callee struct {
	*target
	snapshot.Call
}

// getMaxGrowth returns the factor by which the autoscaler can raise the service's capacity.
func (t *target) getMaxGrowth() float64 {
	if !t.config.Autoscaler.Enabled {
		return 1
	}
	return float64(t.config.Autoscaler.MaxHosts) / float64(t.hostCount)
}

// hasEssentialCallee reports whether at least half of the requests fail with one callee.
func (t *target) hasEssentialCallee() bool {
	for _, current := range t.callees {
		if current.Kind == snapshot.CallHard && current.CallerFraction >= spec.One/2 {
			return true
		}
	}
	return false
}

// targetClass is a group of services that the benchmark must cover.
type targetClass struct {
	name    string
	targets []*target
}

func describeTargets(fleet *rehearsal.Fleet) ([]*target, error) {
	source := fleet.Snapshot
	targets := make([]*target, len(source.Services))
	for index, service := range source.Services {
		config, err := source.Config.Resolve(service.Name, fleet.Prepared.GetInferred(index))
		if err != nil {
			return nil, err
		}
		current := &target{name: service.Name, config: config, utilization: 1, spareCount: len(source.Spares)}
		for _, slot := range service.Slots {
			if slot.IsMember(0) {
				current.hostCount++
			}
		}
		for _, span := range fleet.Prepared.GetRecordedSpans(index) {
			current.utilization = min(current.utilization, span.Utilization.Float64())
		}
		targets[index] = current
	}
	for _, call := range source.Calls {
		if caller := targets[call.Caller]; call.Caller != call.Callee && call.Kind != snapshot.CallBoot {
			caller.callees = append(caller.callees, callee{targets[call.Callee], call})
			targets[call.Callee].internalShare += call.Share.Float64()
		}
	}
	return targets, nil
}

func classifyTargets(fleet *snapshot.Fleet, targets []*target) []targetClass {
	listTop := func(metric spec.RankMetric) (top []*target) {
		ranked := scenario.RankServices(fleet, metric)
		for _, index := range ranked[:min(len(ranked), max(8, len(targets)/100))] {
			top = append(top, targets[index])
		}
		return top
	}
	var singleHost []*target
	for _, current := range targets {
		if current.hostCount == 1 {
			singleHost = append(singleHost, current)
		}
	}
	return []targetClass{
		{"hub", listTop(spec.RankByFanIn)}, {"large", listTop(spec.RankByHosts)}, {"busy", listTop(spec.RankByUtilization)},
		{"one-host", singleHost}, {"any", targets},
	}
}

func drawUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum + (maximum-minimum)*random.Float64()
}
