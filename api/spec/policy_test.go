package spec

import (
	"strings"
	"testing"
)

const samplePolicy = `
max_service_percent: 10%
scenarios:
  - {name: no-fault, change: staged, faults: []}
  - name: zone-loss-at-peak
    faults:
      - {kind: host_loss, zones: [east-1, east-2], at: 20m, duration: 30m}
      - {kind: traffic_surge, services: all, factor: 1.5, at: 10m, duration: 1h}
      - {kind: bad_value, service_rank: {by: fan_in}, set: {crash: always}}
      - {kind: telemetry_delay, services: callers_of_changed, fraction: 50%}
`

func TestPolicyKeepsDefaultsForOmittedFields(t *testing.T) {
	policy := mustParse(t, ParsePolicy, samplePolicy)
	if policy.MaxStageHosts != 4000 || policy.MaxSnapshotAge != Hour || policy.CountServiceBudget(39) != 3 {
		t.Errorf("limits = %+v", policy)
	}
	scenario := policy.Scenarios[1]
	if scenario.Mode != ModeDeployed || scenario.Faults[1].Factor != One*3/2 || !scenario.Faults[3].Services.IsRelative() {
		t.Errorf("scenario = %+v", scenario)
	}
}

func TestScenarioDigestFollowsContent(t *testing.T) {
	original := mustParse(t, ParsePolicy, samplePolicy).Scenarios[1].Digest()
	for replacement, expectEqual := range map[[2]string]bool{
		{"east-1, east-2", "east-2, east-1"}: true, {"1h", "60m"}: true, {"services: all, ", ""}: true, {"host_loss", "Host-Loss"}: true,
		{"east-2", "east-3"}: false, {"1.5", "1.6"}: false, {"always", "on_boot"}: false, {"fan_in", "hosts"}: false,
	} {
		policy := mustParse(t, ParsePolicy, strings.Replace(samplePolicy, replacement[0], replacement[1], 1))
		if isEqual := policy.Scenarios[1].Digest() == original; isEqual != expectEqual {
			t.Errorf("%q: equal digests = %v; expected %v", replacement, isEqual, expectEqual)
		}
	}
}

func TestInvalidPolicyNamesCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "the policy is empty",
		"scenarios: []":                     "scenarios is empty",
		"max_service_percent: 101":          "outside the range",
		"scenarios: [{name: a}, {name: a}]": `two scenarios have the name "a"`,
		"scenarios: [{name: a, faults: [{kind: hostloss}]}]":             `did you mean "host_loss"?`,
		"scenarios: [{name: a, faults: [{kind: errors}]}]":               `needs the parameter "rate"`,
		"scenarios: [{name: a, faults: [{kind: host_loss, rate: 0.5}]}]": `has no parameter "rate"`,
		"scenarios: [{name: a, faults: [{kind: host_loss, zones: []}]}]": "zones is empty",
	} {
		_, err := ParsePolicy("policy.yaml", []byte(text))
		assertInputError(t, err, expected)
	}
}

func FuzzPolicySurvivesJSON(f *testing.F) {
	f.Add(samplePolicy)
	f.Fuzz(func(t *testing.T, text string) {
		policy, err := ParsePolicy("", []byte(text))
		if err != nil {
			assertInputError(t, err, "")
		} else if decoded := copyThroughJSON(t, policy); computeDigest("", decoded) != computeDigest("", policy) {
			t.Errorf("JSON changed %+v to %+v", policy, decoded)
		}
	})
}
