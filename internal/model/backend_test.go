package model_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/model/traffic"
)

func TestEveryBackendGivesTheSameResult(t *testing.T) {
	defer traffic.SelectBackend(traffic.BackendName())
	for _, backend := range []string{"avx2", "avx512"} {
		t.Run(backend, func(t *testing.T) {
			for seed := range *randomRunCount / 2 {
				if !traffic.SelectBackend(backend) {
					t.Skip("the build or the processor lacks this back end")
				}
				fleet, runSpec := drawRun(t, seed)
				actual := fleet.executeRun(runSpec)
				traffic.SelectBackend("scalar")
				fleet, runSpec = drawRun(t, seed)
				expectEqualRuns(t, fleet.executeRun(runSpec), actual)
			}
		})
	}
}
