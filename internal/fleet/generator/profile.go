package generator

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Profile says how close to its limits a generated fleet runs.
type Profile string

// The profiles. Each has the properties of the one before it.
const (
	// ProfileCalm has low, steady utilization and many spares.
	ProfileCalm Profile = "calm"
	// ProfileBusy has demand that crosses autoscaler targets, hubs near saturation that cannot scale,
	// hard calls that every request makes, and few spares.
	ProfileBusy Profile = "busy"
	// ProfileIncident adds a service with a third of the hosts, large call cycles, 10 s samples and a recorded overload.
	ProfileIncident Profile = "incident"
)

// Profiles lists every profile.
var Profiles = []Profile{ProfileCalm, ProfileBusy, ProfileIncident}

const (
	servicesPerSaturatedHub = 100
	servicesPerOverload     = 20
	minBusyElasticHostCount = 4
)

func (p Profile) getDefaultInterval() time.Duration {
	if p == ProfileIncident {
		return 10 * time.Second
	}
	return 30 * time.Second
}

// getHostsPerSpare returns the number of hosts of services for each spare.
func (p Profile) getHostsPerSpare() int {
	if p == ProfileCalm {
		return 10
	}
	return 100
}

// drawSizeWeights returns each rank's share of the hosts that remain after the base sizes. In a calm
// fleet they follow a Zipf-Mandelbrot law, under which the largest 1% of 3,000 services hold two thirds
// of 40,000 hosts. The other profiles are log-normal, so that many more services are large enough to scale.
func (p Profile) drawSizeWeights(random *rand.Rand, serviceCount int) []float64 {
	weights := make([]float64, serviceCount)
	rankOffset := max(8, 0.007*float64(serviceCount))
	for rank := range weights {
		if p == ProfileCalm {
			weights[rank] = math.Pow(float64(rank)+rankOffset, -3)
		} else {
			weights[rank] = math.Exp(1.2 * random.NormFloat64())
		}
	}
	return weights
}

// drawBusyDemand replaces the calm demand of every ordinary service.
func drawBusyDemand(random *rand.Rand, services []*serviceTraits, profile Profile) {
	var ranks []int
	for rank, service := range services {
		if service.role == roleOrdinary {
			ranks = append(ranks, rank)
		}
	}
	slices.SortStableFunc(ranks, func(a, b int) int {
		return cmp.Compare(services[b].hardCallerCount, services[a].hardCallerCount)
	})
	hubCount := max(2, len(services)/servicesPerSaturatedHub)
	for position, rank := range ranks {
		service := services[rank]
		demand := &busyDemand{
			amplitude:    drawUniform(random, 0.2, 0.4),
			periodMillis: int64(90+random.IntN(150)) * minuteMillis,
			phaseMillis:  random.Int64N(dayMillis/minuteMillis) * minuteMillis,
		}
		service.busy, service.isElastic = demand, false
		service.utilization = float64(55+random.IntN(21)) / 100
		switch {
		case profile == ProfileIncident && (rank == 0 || position < 2*hubCount && position%2 == 1 || random.IntN(servicesPerOverload) == 0):
			demand.isOverloaded = true
		case position < hubCount:
			service.isAutoscaled = false
			service.utilization, demand.amplitude = drawUniform(random, 0.84, 0.9), 0.12
		case service.hostCount < 3: // small services are sized for availability, not for load
			service.utilization -= 0.25
		case service.isAutoscaled && service.hostCount >= minBusyElasticHostCount:
			service.isElastic = random.IntN(2) == 0
		}
	}
}
