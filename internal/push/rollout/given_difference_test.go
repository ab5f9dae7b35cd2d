package rollout

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestNewEffectIsADifferenceForTheServicesThatHaveItsKey(t *testing.T) {
	config := ServiceConfig{Committed: []Setting{{Key: "pushed", Value: "2", Sequence: 2}}}
	before := spec.FleetConfig{Services: map[string]spec.Settings{"api": {"given": "1"}, "db": {"foreign": "1"}}}
	for key, expected := range map[string]bool{"pushed": true, "given": true, "foreign": false} {
		after := before
		after.Keys = map[string]spec.ApplicationKey{key: {Effects: map[string]string{"cpu_cost": "value"}}}
		testsupport.AssertEqual(t, "added effect of "+key, config.HasGivenDifference(&before, &after, "api"), expected)
		testsupport.AssertEqual(t, "removed effect of "+key, config.HasGivenDifference(&after, &before, "api"), expected)
	}
}
