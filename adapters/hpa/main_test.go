package main

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/controller"
	stock "github.com/kobaltline/twin/internal/model/controllers/autoscaler"
)

func TestUpstreamAndStockAutoscalersKeepTheSameHostCount(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		// With a prime target, no ratio is exactly on the tolerance, where floating-point rounding decides upstream.
		settings := controller.AutoscalerSettings{
			Enabled: true, Algorithm: controller.AlgorithmHPA, Period: 15_000, TargetCPU: 530_000, Tolerance: 100_000,
			ScaleDownWindow: 60_000, MinHosts: 2, MaxHosts: 50,
		}
		hostCount, actionCount := 10, 0
		var upstreamState, stockState []byte
		for poll := range int64(100) {
			// Signals are whole percents: the stock autoscaler truncates before it averages over unready hosts.
			unreadyCount := random.IntN(2) * random.IntN(hostCount)
			observation := controller.AutoscalerObservation{Ready: hostCount - unreadyCount, Unready: unreadyCount, CPU: random.Int64N(80) * 10_000}
			var actual, expected controller.Decision
			err := autoscaler{}.Decide(&controller.AutoscalerInput{Now: settings.Period, State: upstreamState, Settings: settings, Observation: observation}, &actual)
			if err != nil {
				t.Fatal(err)
			}
			err = stock.Controller{}.Decide(&controller.AutoscalerInput{Now: poll * settings.Period, State: stockState, Settings: settings, Observation: observation}, &expected)
			if err != nil || !slices.Equal(actual.Actions, expected.Actions) {
				t.Fatalf("poll %d of %+v: actions %v; expected %v (error %v)", poll, observation, actual.Actions, expected.Actions, err)
			}
			upstreamState, stockState = actual.State, expected.State
			for _, action := range actual.Actions {
				actionCount++
				if action.Kind == controller.ScaleUp {
					hostCount += action.Count
				} else {
					hostCount -= action.Count
				}
			}
		}
		if actionCount == 0 {
			t.Fatal("the sequence has no action")
		}
	}
}

func TestTargetNeedNotBeAWholePercent(t *testing.T) {
	for _, target := range []controller.Millionths{2_500, 14_000, 104_000, 1_500_000} {
		input := controller.AutoscalerInput{
			Settings:    controller.AutoscalerSettings{TargetCPU: target, MaxHosts: 1000},
			Observation: controller.AutoscalerObservation{Ready: 100, CPU: 2 * target},
		}
		if hostCount := recommendations.getHostCount(&input); hostCount != 200 {
			t.Errorf("target of %d millionths: %d hosts; expected 200", target, hostCount)
		}
	}
}

func TestDeclaredResolutionChangesNoDecisionNearAnyTarget(t *testing.T) {
	for target := controller.One / 100; target < controller.One; target += controller.One / 200 {
		for requestPercent := int64(50); requestPercent < 90; requestPercent++ {
			input := controller.AutoscalerInput{
				Settings:    controller.AutoscalerSettings{TargetCPU: target, Tolerance: 100_000, MaxHosts: 1000},
				Observation: controller.AutoscalerObservation{Ready: 30, CPU: target * requestPercent / 70},
			}
			exact := recommendations.getHostCount(&input)
			input.Observation.CPU -= input.Observation.CPU % stock.GetResolution(target)
			if rounded := recommendations.getHostCount(&input); rounded != exact || requestPercent == 66 && rounded != 30 {
				t.Fatalf("target %d, %d%% of the request: %d hosts, and %d without rounding", target, requestPercent, rounded, exact)
			}
		}
	}
}
