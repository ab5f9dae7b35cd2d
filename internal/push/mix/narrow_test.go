package mix

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAnEnvelopeIsNotNarrowedBelowWhatTheStagesHaveMeasured(t *testing.T) {
	const percent = spec.One / 100
	type measurements = map[string]plan.Measurement
	wider := &spec.Change{Envelope: spec.Envelope{CPUCost: 120 * percent, StartupTime: 125 * percent}}
	lowerCPU := spec.Envelope{CPUCost: 110 * percent, StartupTime: 125 * percent}
	narrower := wider.WithEnvelopes(&spec.Envelopes{Envelope: wider.Envelope, ServiceEnvelopes: map[string]spec.Envelope{
		"api": lowerCPU, "web": lowerCPU, "db": {CPUCost: 120 * percent, StartupTime: 110 * percent},
	}})
	newCPU := func(cost spec.Ratio, hostCount int64) plan.Measurement {
		return plan.Measurement{CPUCost: cost * percent, CPUHostCount: hostCount}
	}
	newStartup := func(mean, stated spec.Duration) plan.Measurement {
		return plan.Measurement{StartupTime: mean * spec.Second, StartupHostCount: 2, StatedStartupTime: stated * spec.Second}
	}
	for name, test := range map[string]struct {
		measured  measurements
		isAllowed bool
	}{
		"no stage":                     {nil, true},
		"CPU at the factor":            {measurements{"api": newCPU(110, 3)}, true},
		"CPU above it":                 {measurements{"api": newCPU(111, 3)}, false},
		"a mean below it":              {measurements{"api": newCPU(115, 1), "web": newCPU(105, 3)}, true},
		"a mean above it":              {measurements{"api": newCPU(115, 3), "web": newCPU(105, 1)}, false},
		"a service that keeps it":      {measurements{"db": newCPU(119, 3), "api": newStartup(120, 100)}, true},
		"no mean with such a service":  {measurements{"db": newCPU(90, 30), "api": newCPU(115, 1)}, false},
		"a start within the factor":    {measurements{"db": newStartup(110, 100)}, true},
		"a slower start":               {measurements{"db": newStartup(111, 100)}, false},
		"a start with unknown factors": {measurements{"db": newStartup(10, 0)}, false},
	} {
		testsupport.AssertEqual(t, name, CheckNarrowing(wider, narrower, test.measured) == nil, test.isAllowed)
	}
}
