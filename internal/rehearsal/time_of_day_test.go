package rehearsal

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// The quick start and several tests generate this fleet with a window that ends now, and rely on this change to pass.
func TestSafeSampleChangePassesAtEachTimeOfDay(t *testing.T) {
	for hour := 0; hour < 24; hour += 2 {
		generated := testsupport.RequireValue(generator.Generate(t.Context(), generator.Options{
			HostCount: 400, ServiceCount: 30, CallCount: 120, Seed: 1, End: time.Date(2027, time.January, 9, hour, 0, 0, 0, time.UTC),
		}))
		fleet := testsupport.RequireValue(NewFleet(testsupport.RequireValue(snapshot.New(generated.Fleet, nil))))
		change := testsupport.RequireValue(spec.ParseChange("safe", []byte(generated.Files["changes/safe.yaml"])))
		for _, outcome := range testsupport.RequireValue(Executor{}.Rehearse(t.Context(), fleet, &change, scenario.ListBuiltIn(), func(Outcome) {})) {
			if outcome.Verdict.Result != verdict.Pass {
				t.Errorf("the change fails %s in the window that ends at %02d:00 UTC", outcome.Verdict.Scenario, hour)
			}
		}
	}
}
