package spec

import "testing"

func TestHasControllerIgnoresTheFormOfASecretDefault(t *testing.T) {
	newProcess := func(token, limit Value) ControllerProcess {
		return ControllerProcess{Settings: map[string]Value{"autoscaler.api_token": token, "autoscaler.limit": limit}}
	}
	forms := []Value{NewStringValue("abc"), RedactedValue, "secret:0123456789abcdef"}
	for _, own := range forms {
		fleet := FleetConfig{Controllers: map[ControllerName]ControllerProcess{Autoscaler: newProcess(own, "1")}}
		for _, other := range forms {
			if !fleet.HasController(Autoscaler, newProcess(other, "1")) || fleet.HasController(Autoscaler, newProcess(other, "2")) {
				t.Errorf("with the tokens %s and %s, the result does not depend only on the limit", own, other)
			}
		}
	}
}
