package accuracy

import (
	"context"
	"maps"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
)

// shape is a kind of fleet. Each of its functions may be nil.
type shape struct {
	name        string
	profile     generator.Profile
	editOptions func(*generator.Options)
	editFleet   func(fleet *snapshot.Fleet, seed uint64)
}

// shapes is indexed by the remainder of a fleet's seed.
var shapes = []shape{
	{name: "calm"},
	{name: "busy", profile: generator.ProfileBusy},
	{name: "incident", profile: generator.ProfileIncident},
	{name: "hot", editFleet: func(fleet *snapshot.Fleet, _ uint64) {
		for index := range fleet.Services {
			scaleUtilization(fleet.Services[index].CPU, 1.5)
		}
		overrideSettings(fleet, "autoscaler.enabled", false)
	}},
	{name: "small-services", editOptions: func(options *generator.Options) { options.HostCount = 2 * options.ServiceCount }},
	{name: "kubernetes", editFleet: func(fleet *snapshot.Fleet, _ uint64) {
		overrideSettings(fleet, "reload", "restart", "membership_push", false, "platform.provision_time", "30s",
			"repair.max_unhealthy", 1, "repair.restarts_before_reimage", 1000, "platform.max_repairing", 1)
	}},
	{name: "long-queues", editFleet: func(fleet *snapshot.Fleet, _ uint64) { overrideSettings(fleet, "load_shedding", false) }},
	{name: "brief-overload", editFleet: addIncident},
}

func getShape(seed uint64) *shape { return &shapes[seed%uint64(len(shapes))] }

// overrideSettings gives every service the alternating keys and values.
func overrideSettings(fleet *snapshot.Fleet, keysAndValues ...any) {
	overrides := setKeys(keysAndValues...).Set
	maps.Copy(fleet.Config.Defaults, overrides)
	for _, settings := range fleet.Config.Services {
		for key := range overrides {
			delete(settings, key)
		}
	}
}

func scaleUtilization(samples []uint16, factor float64) {
	for index, cpu := range samples {
		samples[index] = uint16(min(float64(cpu)*factor, snapshot.CPUScale))
	}
}

// generateFleet returns the fleet of a seed, recorded delay after the time of day that the seed chooses.
func generateFleet(ctx context.Context, options generator.Options, delay time.Duration) (*rehearsal.Fleet, error) {
	current := getShape(options.Seed)
	options.Profile, options.End = current.profile, time.Date(2026, time.January, 5, int(options.Seed*7%23), 0, 0, 0, time.UTC).Add(delay)
	if current.editOptions != nil {
		current.editOptions(&options)
	}
	generated, err := generator.Generate(ctx, options)
	if err != nil {
		return nil, err
	}
	if current.editFleet != nil {
		current.editFleet(&generated.Fleet, options.Seed)
	}
	source, err := snapshot.New(generated.Fleet, nil)
	if err != nil {
		return nil, err
	}
	return rehearsal.NewFleet(source)
}
