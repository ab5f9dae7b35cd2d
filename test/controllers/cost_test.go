package controllers_test

import (
	"flag"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
)

var fleetDirectories = flag.String("fleets", "", "generated fleet directories for BenchmarkControllerCost, separated by commas")

// BenchmarkControllerCost rehearses changes/safe.yaml on each fleet in turn, with new controls but with the same
// transition tables. It logs the core-seconds of this process and of the controller processes.
func BenchmarkControllerCost(b *testing.B) {
	if *fleetDirectories == "" {
		b.Skip("-fleets is not set")
	}
	var controllerTime atomic.Int64
	runner := &engine.Engine{Controllers: new(process.Host), OnControllerTime: func(used time.Duration) { controllerTime.Add(int64(used)) }}
	defer runner.Controllers.Close()
	for directory := range strings.SplitSeq(*fleetDirectories, ",") {
		built, _, err := snapshot.Build(b.Context(), directory)
		testsupport.RequireNoError(b, err)
		fleet := testsupport.RequireValue(rehearsal.NewFleet(built))
		change := testsupport.RequireValue(spec.LoadChange(filepath.Join(directory, "changes", "safe.yaml")))
		executor := rehearsal.Executor{Engine: runner, Cache: rehearsal.NewControlCache(8 << 30)}
		startTime := cpumeter.ReadProcessTime()
		testsupport.RequireValue(executor.Rehearse(b.Context(), fleet, &change, scenario.ListBuiltIn(), nil))
		b.Logf("%s: %.1f core-seconds in twin, %.1f in controllers", directory,
			(cpumeter.ReadProcessTime() - startTime).Seconds(), time.Duration(controllerTime.Swap(0)).Seconds())
	}
}
