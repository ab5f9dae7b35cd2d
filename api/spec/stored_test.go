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

func TestStoredChangeKeepsAKeyThatIsNowBuiltInAsAnOpaqueOne(t *testing.T) {
	var change Change
	testsupport.RequireNoError(t, change.UnmarshalStored([]byte(`{"previous": {"web": {"live_before_ready": "lax"}}, "edits": [
		{"services": ["web"], "set": {"repair.startup_timeout": "never", "max_retries": 1}}, {"services": ["api"], "multiply": {"live_before_ready": 2}}]}`)))
	testsupport.AssertEqual(t, "keys", change.ListKeys(), []string{"earlier_release.live_before_ready", "earlier_release.repair.startup_timeout", "max_retries"})
}

func TestEffectAcceptsNoPlaceholder(t *testing.T) {
	fleet := testsupport.RequireValue(ParseFleetConfig("", []byte(`keys: {mode: {effects: {cpu_cost: "value == 'full' ? 2.0 : 1.0"}}}`)))
	for value, expected := range map[Value]bool{"full": true, "secret:0123456789abcdef": false, RedactedValue: false} {
		testsupport.AssertEqual(t, string(value), fleet.AcceptsValue("mode", value), expected)
	}
}

func TestStoredControllerKeepsASettingWhoseNameIsNowBuiltIn(t *testing.T) {
	var fleet FleetConfig
	testsupport.RequireNoError(t, fleet.UnmarshalStored([]byte(`{"services": {"web": {"repair.startup_timeout": 300}},
		"controllers": {"repair": {"executable": "./repair", "settings": {"repair.startup_timeout": 60, "repair.gain": 2}}}}`)))
	for service, expected := range map[string]Value{"web": "300", "api": "60"} {
		config := testsupport.RequireValue(fleet.Resolve(service, Inferred{}))
		testsupport.AssertEqual(t, "settings of the controller", config.Repair.Custom, `{"gain":"2","startup_timeout":"`+string(expected)+`"}`)
		testsupport.AssertEqual(t, "built-in value", config.Repair.StartupTimeout, 0)
		testsupport.AssertEqual(t, "shown value", testsupport.RequireValue(fleet.ResolveValues(service, Inferred{}))["repair.startup_timeout"].Value, expected)
	}
}

func TestChangeAndExportMayDeclareTheRepairTimeout(t *testing.T) {
	const controllers = `"controllers": {"repair": {"executable": "./repair", "settings": {"repair.startup_timeout": 60}}}`
	testsupport.RequireNoError(t, new(Change).UnmarshalJSON([]byte(`{"services": "all", `+controllers+`}`)))
	testsupport.RequireNoError(t, new(FleetConfig).UnmarshalJSON([]byte(`{`+controllers+`}`)))
}

func TestRepairTimeoutIsANumberOnlyIfAControllerDeclaresIt(t *testing.T) {
	for controllers, expected := range map[string]bool{"{}": false, "{repair: {executable: ./repair, settings: {repair.startup_timeout: 300}}}": true} {
		fleet := testsupport.RequireValue(ParseFleetConfig("", []byte("{services: {web: {repair.startup_timeout: 450}}, controllers: "+controllers+"}")))
		_, err := fleet.Resolve("web", Inferred{})
		testsupport.AssertEqual(t, "the number is accepted with "+controllers, err == nil, expected)
	}
}

func TestScenarioNeedsAUnitForTheRepairTimeout(t *testing.T) {
	for value, expected := range map[string]bool{"450": false, "450s": true} {
		_, err := ParsePolicy("", []byte("scenarios: [{name: a, faults: [{kind: bad_push, services: changed, at: 30m, set: {repair.startup_timeout: "+value+"}}]}]"))
		testsupport.AssertEqual(t, value+" is accepted", err == nil, expected)
	}
}
