package stagesim

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/health"
)

// measureReversalPercent rolls out a value with the given factors to one service of hostCount hosts.
func measureReversalPercent(traces [][sampleCount]float64, hostCount int, envelope spec.Envelope, cpuFactor, startupFactor float64) float64 {
	topology := &snapshot.Fleet{Services: []snapshot.Service{{Name: "api", Slots: make([]snapshot.Slot, hostCount)}}}
	topology.SampleCount = 1
	reversedCount := 0
	for index := range *rolloutCount {
		s := newSimulation(topology, traces, *firstSeed+uint64(index), rolloutKind{value: effectNone})
		limits := s.Limits.Services["api"]
		limits.Envelope, s.services[0].cpuFactor, s.services[0].startupFactor = envelope, cpuFactor, startupFactor
		s.Limits.Services["api"] = limits
		if s.run(sampleInterval / 2); s.Rollout.IsReversed {
			reversedCount++
		}
	}
	return 100 * float64(reversedCount) / float64(*rolloutCount)
}

func TestStagesEnforceTheNarrowestEnvelope(t *testing.T) {
	const excess, maxFalsePercent = 1.1, 15
	traces := loadTraces(*tracePath)
	for hostCount, minDetectedPercent := range map[int]float64{3: 70, 6: 90, 24: 98} {
		t.Run(fmt.Sprint(hostCount, " hosts"), func(t *testing.T) {
			t.Parallel()
			narrowest, widest := health.GetMinEnvelope(hostCount, hostCount), spec.NewDefaultPolicy().Envelope
			exceeding := excess * narrowest.CPUCost.Float64()
			cpu := spec.Envelope{CPUCost: narrowest.CPUCost, StartupTime: widest.StartupTime}
			startup := spec.Envelope{CPUCost: widest.CPUCost, StartupTime: narrowest.StartupTime}
			falseCPU, detectedCPU := measureReversalPercent(traces, hostCount, cpu, 1, 1), measureReversalPercent(traces, hostCount, cpu, exceeding, 1)
			falseStartup, detectedStartup := measureReversalPercent(traces, hostCount, startup, 1, 1), measureReversalPercent(traces, hostCount, startup, 1, exceeding)
			t.Logf("reversed at an envelope of %v, without an effect and at %v times it: cpu_cost %.1f%% and %.1f%%, startup_time %.1f%% and %.1f%%",
				narrowest.CPUCost, excess, falseCPU, detectedCPU, falseStartup, detectedStartup)
			if max(falseCPU, falseStartup) > maxFalsePercent || min(detectedCPU, detectedStartup) < minDetectedPercent {
				t.Errorf("expected at most %d%% without an effect, and at least %.0f%% with one", maxFalsePercent, minDetectedPercent)
			}
		})
	}
}
