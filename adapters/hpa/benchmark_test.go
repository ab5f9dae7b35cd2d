package main

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/controller"
)

func BenchmarkDecision(b *testing.B) {
	for _, hostCount := range []int{4, 40, 1000} {
		b.Run(fmt.Sprint("hosts=", hostCount), func(b *testing.B) {
			input := controller.AutoscalerInput{
				Settings:    controller.AutoscalerSettings{Enabled: true, TargetCPU: 500_000, MaxHosts: 2000},
				Observation: controller.AutoscalerObservation{Ready: hostCount, CPU: 600_000},
			}
			source := newPodSource()
			for b.Loop() {
				source.setObservation(&input.Observation)
				recommendHosts(source, &input.Settings, hostCount)
			}
		})
	}
}
