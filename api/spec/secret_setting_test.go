package spec

import "testing"

func TestControllerSettingWithANumericDefaultIsNotSecretByName(t *testing.T) {
	change := &Change{Controllers: map[ControllerName]ControllerProcess{
		Autoscaler: {Executable: "scaler", Settings: Settings{"autoscaler.token_rate": "4", "autoscaler.api_token": "none"}},
	}}
	change.Edits = []ScopedEdit{{Edit: Edit{Set: Settings{"autoscaler.token_rate": "8", "autoscaler.api_token": "1234"}}}}
	redacted := new(FleetConfig).RedactChange(change).Edits[0].Set
	if redacted["autoscaler.token_rate"] != "8" || redacted["autoscaler.api_token"] != RedactedValue {
		t.Errorf("redacted values %v; expected only autoscaler.api_token to be secret", redacted)
	}
}
