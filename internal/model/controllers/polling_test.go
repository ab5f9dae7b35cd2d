package controllers

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSignalStepShrinksWithALowTarget(t *testing.T) {
	for target, expected := range map[controller.Millionths]controller.Millionths{300_000: 10_000, 100_000: 1_000, 50_000: 1_000, 5_000: 100, 2_500: 10} {
		input := controller.AutoscalerInput{Settings: controller.AutoscalerSettings{TargetCPU: target}}
		testsupport.AssertEqual(t, "step", GetSignalStep(&input, &spec.InputResolution{CPU: spec.One / 100}), expected)
	}
}
