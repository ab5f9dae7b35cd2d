package rollout

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPlaceholderOfAnAdoptedSecretIsNoHostsOriginalValue(t *testing.T) {
	const key, held = "db_password", Value(`"correct-horse"`)
	recording := &Recording{Config: spec.FleetConfig{Defaults: spec.Settings{key: spec.RedactedValue}}}
	drifted := HostConfig{Member: Member{Name: "api-0"}, Keys: map[string]KeyState{key: {HasDrifted: true, DriftValue: held}}}
	adoption := PlanAdoption(recording, "api", &ServiceConfig{}, []HostConfig{drifted})

	desired := NewHostResolver(recording, "api", adoption.ServiceConfig).ResolveHost(Member{Name: "api-new"})
	testsupport.AssertEqual(t, "original", desired.observeKey(key, KeyState{}, heldValue{value: held}, true).Original, held)
}
