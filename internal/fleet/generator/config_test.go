package generator

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
)

func TestPlatformRatesGrowAboveTheReferenceSize(t *testing.T) {
	for platformHostCount, expected := range map[int][2]int{0: {200, 2000}, 40_000: {200, 2000}, 470_000: {2350, 23_500}} {
		fleet, err := Generate(t.Context(), Options{HostCount: 20, ServiceCount: 5, PlatformHostCount: platformHostCount})
		if err != nil {
			t.Fatal(err)
		}
		config, err := fleet.Config.Resolve("web", spec.Inferred{MinHosts: 1, MaxHosts: 1})
		if actual := [2]int{config.Platform.ProvisionRate, config.Platform.PushRate}; err != nil || actual != expected {
			t.Errorf("a platform for %d hosts has the rates %v and the error %v; expected %v", platformHostCount, actual, err, expected)
		}
	}
}
