package generator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// role marks the services that the sample changes rely on.
type role int

const (
	roleOrdinary  role = iota
	roleSlowStart      // the target of slow-start.yaml, with target tracking and reload: restart
	roleReloading      // a caller of that target, which restarts on each of its membership pushes
	roleSafe           // the target of safe.yaml
)

// featuredServices are assigned in this order to consecutive ranks, as far as the fleet has services.
var featuredServices = []struct {
	name string
	role role
}{
	{"checkout", roleSlowStart}, {"web", roleReloading}, {"catalog", roleSafe},
	{"cart", roleReloading}, {"mobile-api", roleReloading},
}

const (
	maxFeaturedHostCount = 30
	featuredUtilization  = 0.5
	// minElasticHostCount is the size from which a scaling step of a tenth is at least two hosts.
	minElasticHostCount = 20
)

var (
	nameDomains = []string{
		"auth", "user", "search", "feed", "media", "ads", "billing", "order", "session", "message",
		"inventory", "pricing", "review", "geo", "metrics", "fraud", "shipping", "email", "video",
	}
	nameComponents = []string{"store", "cache", "api", "index", "queue", "ranker", "worker", "gateway", "sync", "db"}
)

// serviceTraits holds the generated properties of one service. Services are ordered by size, largest first.
type serviceTraits struct {
	name      string
	role      role
	index     int // in Fleet.Services
	hostCount int
	seed      uint64

	utilization    float64 // the daily mean
	dailyAmplitude float64 // relative to utilization
	peakHour       float64 // UTC
	isAutoscaled   bool
	isElastic      bool // the recorded membership follows the demand
	// busy replaces the daily demand, and utilization is then the autoscaler's target. It is nil in a calm fleet.
	busy *busyDemand

	calleeCount     int
	hardCallerCount int
}

func drawServices(random *rand.Rand, options Options) []*serviceTraits {
	sizes := drawServiceSizes(random, options.Profile, options.HostCount, options.ServiceCount)
	services := make([]*serviceTraits, len(sizes))
	firstFeatured := 1
	for rank, hostCount := range sizes {
		service := &serviceTraits{
			name: formatServiceName(rank), hostCount: hostCount, seed: random.Uint64(),
			utilization:    float64(30+random.IntN(21)) / 100,
			dailyAmplitude: drawUniform(random, 0.02, 0.06),
			peakHour:       18 + 4*random.NormFloat64(),
			isAutoscaled:   random.Float64() < 0.8,
		}
		if hostCount < 3 { // small services are sized for availability, not for load
			service.utilization -= 0.15
		}
		switch {
		case !service.isAutoscaled:
			service.utilization *= 0.8
			service.dailyAmplitude *= 5
		case hostCount >= minElasticHostCount && random.Float64() < 0.4:
			service.isElastic, service.dailyAmplitude = true, 0
		}
		if hostCount > maxFeaturedHostCount {
			firstFeatured = rank + 1
		}
		services[rank] = service
	}
	firstFeatured = max(0, min(firstFeatured, len(services)-len(featuredServices)))
	for i, featured := range featuredServices[:min(len(featuredServices), len(services))] {
		service := services[firstFeatured+i]
		service.name, service.role = featured.name, featured.role
		service.utilization, service.dailyAmplitude = featuredUtilization, 0.03
		service.isAutoscaled, service.isElastic = true, false
	}
	return services
}

func drawUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum + (maximum-minimum)*random.Float64()
}

// formatServiceName is injective because the two word lists have coprime lengths.
func formatServiceName(rank int) string {
	name := nameDomains[rank%len(nameDomains)] + "-" + nameComponents[rank%len(nameComponents)]
	if generation := rank / (len(nameDomains) * len(nameComponents)); generation > 0 {
		return fmt.Sprintf("%s%d", name, generation+1)
	}
	return name
}

// drawServiceSizes returns host counts that sum to hostCount, largest first. Every service gets one
// to four hosts, and the profile divides the rest.
func drawServiceSizes(random *rand.Rand, profile Profile, hostCount, serviceCount int) []int {
	if profile == ProfileIncident && serviceCount > 1 {
		largest := min((hostCount+2)/3, hostCount-serviceCount+1)
		sizes := append(drawServiceSizes(random, ProfileBusy, hostCount-largest, serviceCount-1), largest)
		slices.Sort(sizes)
		slices.Reverse(sizes)
		return sizes
	}
	baseSizes := []int{1, 2, 2, 3, 3, 3, 3, 4}
	sizes := make([]int, serviceCount)
	remaining := hostCount - serviceCount
	baseBudget := remaining / 2
	for rank := range sizes {
		extra := min(baseBudget, baseSizes[random.IntN(len(baseSizes))]-1)
		sizes[rank], baseBudget, remaining = 1+extra, baseBudget-extra, remaining-extra
	}
	cumulative := accumulateWeights(profile.drawSizeWeights(random, serviceCount))
	assigned := 0
	for rank := range sizes {
		total := int(math.Round(float64(remaining) * cumulative[rank] / cumulative[serviceCount-1]))
		sizes[rank] += total - assigned
		assigned = total
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return sizes
}

// accumulateWeights replaces each weight with the sum up to and including it.
func accumulateWeights(weights []float64) []float64 {
	for i := 1; i < len(weights); i++ {
		weights[i] += weights[i-1]
	}
	return weights
}
