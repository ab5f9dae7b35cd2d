package controllers_test

import (
	"flag"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	controllersPath = flag.String("controllers", "", "fleet.yaml whose controllers BenchmarkControllerCost compares with the stock ones")
	fleetSeed       = flag.Uint64("fleet-seed", 1, "seed of the fleets of BenchmarkControllerCost")
	snapshotCount   = flag.Int("snapshots", 2, "successive snapshots of each fleet of BenchmarkControllerCost")
)

// costMeter rehearses with new controls each time, but with the same transition tables.
type costMeter struct {
	host           process.Host
	controllerTime atomic.Int64
}

// measureRehearsal returns the core-seconds of the fleet's safe change in this process and in the controllers'.
func (m *costMeter) measureRehearsal(
	b *testing.B, generated *generator.Fleet, controllers map[spec.ControllerName]spec.ControllerProcess,
) (twinSeconds, controllerSeconds float64) {
	source := generated.Fleet
	source.Config.Controllers = controllers
	executables := testsupport.RequireValue(snapshot.ReadExecutables(*controllersPath, controllers))
	fleet := testsupport.RequireValue(rehearsal.NewFleet(testsupport.RequireValue(snapshot.New(source, executables))))
	change := testsupport.RequireValue(spec.ParseChange("safe.yaml", []byte(generated.Files["changes/safe.yaml"])))
	executor := rehearsal.Executor{
		Engine: &engine.Engine{Controllers: &m.host, OnControllerTime: func(used time.Duration) { m.controllerTime.Add(int64(used)) }},
		Cache:  rehearsal.NewControlCache(8 << 30),
	}
	runtime.GC()
	startTime := cpumeter.ReadProcessTime()
	testsupport.RequireValue(executor.Rehearse(b.Context(), fleet, &change, scenario.ListBuiltIn(), nil))
	return (cpumeter.ReadProcessTime() - startTime).Seconds(), time.Duration(m.controllerTime.Swap(0)).Seconds()
}

// BenchmarkControllerCost compares the controllers with the stock ones at the reference size, on snapshots that are
// 15 minutes apart, and then on the last one again.
func BenchmarkControllerCost(b *testing.B) {
	if *controllersPath == "" {
		b.Skip("-controllers is not set")
	}
	controllers := testsupport.RequireValue(spec.LoadControllers(*controllersPath))
	for _, profile := range []generator.Profile{generator.ProfileCalm, generator.ProfileBusy} {
		options := generator.Options{
			HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Profile: profile, Seed: *fleetSeed, End: time.Unix(1_767_636_000, 0),
		}
		var meter costMeter
		var generated *generator.Fleet
		compareCosts := func(label string) {
			stockSeconds, _ := meter.measureRehearsal(b, generated, nil)
			twinSeconds, controllerSeconds := meter.measureRehearsal(b, generated, controllers)
			fmt.Printf("%s, %s: stock %.1f core-seconds; twin %.1f and controllers %.1f; ratio %.2f\n",
				profile, label, stockSeconds, twinSeconds, controllerSeconds, (twinSeconds+controllerSeconds)/stockSeconds)
		}
		for index := range *snapshotCount {
			generated = testsupport.RequireValue(generator.Generate(b.Context(), options))
			if index == 0 {
				meter.measureRehearsal(b, generated, nil) // Otherwise the stock rehearsal alone would pay for the heap's growth.
			}
			compareCosts(fmt.Sprint("snapshot ", index+1))
			options.End = options.End.Add(15 * time.Minute)
		}
		compareCosts("repeated")
		testsupport.RequireNoError(b, meter.host.Close())
	}
}
