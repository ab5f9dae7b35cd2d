package accuracy

import (
	"math"
	"math/rand/v2"

	"github.com/kobaltline/twin/api/spec"
)

// target is one service as a template sees it.
type target struct {
	config          *spec.Config
	hostCount       int
	peakUtilization float64
	// addableHostCount is what the service can take from the spares and still leave most to the others.
	addableHostCount int
}

// template constructs changes that are harmless by common sense.
type template struct {
	name string
	// isWide is true if the edit is as harmless on any services as on the one that it was drawn for.
	isWide bool
	// drawEdits returns the edit, and one that the fleet received before it. Either may be empty.
	drawEdits func(random *rand.Rand, service *target) (edit, earlier spec.Edit)
}

func newReductionTemplate(name, key string, minFactor float64) template {
	return template{name: name, isWide: true, drawEdits: func(random *rand.Rand, _ *target) (edit, earlier spec.Edit) {
		return multiplyKey(key, 1-drawLogUniform(random, 0.005, 1-minFactor)), spec.Edit{}
	}}
}

var commonSenseTemplates = []template{
	newReductionTemplate("lower-cpu-cost", "cpu_cost", 0.7),
	newReductionTemplate("faster-start", "startup_time", 0.4),
	newReductionTemplate("shorter-warmup", "warmup_time", 0.4),
	{name: "added-capacity", drawEdits: func(random *rand.Rand, service *target) (edit, earlier spec.Edit) {
		return addHosts(service, int(math.Ceil(float64(service.hostCount)*drawLogUniform(random, 0.1, 3)))), spec.Edit{}
	}},
	{name: "relief-by-cost", drawEdits: func(random *rand.Rand, service *target) (edit, earlier spec.Edit) {
		return multiplyKey("cpu_cost", drawUniform(random, 0.6, 0.95)), drawOverload(random, service)
	}},
	{name: "relief-by-capacity", drawEdits: func(random *rand.Rand, service *target) (edit, earlier spec.Edit) {
		earlier = drawOverload(random, service)
		service.config.Autoscaler.Enabled = false
		return addHosts(service, int(math.Ceil(float64(service.hostCount)*drawUniform(random, 0.1, 0.8)))), earlier
	}},
	{name: "revert", drawEdits: func(random *rand.Rand, service *target) (edit, earlier spec.Edit) {
		earlier = drawElement(random,
			setKeys("crash_after", spec.Duration(10+random.IntN(100))*spec.Minute),
			setKeys("startup_time", 3*service.config.Repair.StartupGrace+spec.Minute),
			setKeys("request_timeout", "2ms"),
			multiplyKey("cpu_cost", drawUniform(random, 2, 4)))
		key := earlier.ListKeys()[0]
		value, _ := service.config.GetValue(key)
		return setKeys(key, value), earlier
	}},
}

// drawOverload fixes a service's size, and raises its cost until its peak exceeds its capacity.
func drawOverload(random *rand.Rand, service *target) spec.Edit {
	return setKeys("autoscaler.enabled", false).Override(multiplyKey("cpu_cost", drawUniform(random, 1.05, 1.5)/max(service.peakUtilization, 0.01)))
}

func getMinimumSize(config *spec.Config) int {
	if config.Autoscaler.Enabled {
		return config.Autoscaler.MinHosts
	}
	return config.Replicas
}

// addHosts returns an empty edit if the fleet has too few spares.
func addHosts(service *target, count int) spec.Edit {
	size := service.hostCount + min(count, service.addableHostCount)
	switch {
	case size == service.hostCount:
		return spec.Edit{}
	case !service.config.Autoscaler.Enabled:
		return setKeys("replicas", size)
	}
	return setKeys("autoscaler.min_hosts", size, "autoscaler.max_hosts", max(size, service.config.Autoscaler.MaxHosts))
}
