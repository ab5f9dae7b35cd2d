package spec

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestStoredConfigWithAnApplicationKeyThatIsNowBuiltInResolves(t *testing.T) {
	for _, stored := range []string{
		`{"defaults": {"live_before_ready": "sometimes", "max_retries": 1}, "services": {"web": {"repair.startup_timeout": 300}}}`,
		`{"defaults": {"Live-Before-Ready": "sometimes", "max_retries": 1}, "keys": {"Live-Before-Ready": {"inert": true}}}`,
		`{"imported_defaults": {"max_retries": 1, "sidecar_cpu_ratio": "high"}, "imported": {"web": {"assumed_cpu_cores": -1}}}`,
	} {
		var fleet FleetConfig
		testsupport.RequireNoError(t, fleet.UnmarshalStored([]byte(stored)))
		config, err := fleet.Resolve("web", Inferred{})
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "max_retries", config.MaxRetries, 1)
	}
}
