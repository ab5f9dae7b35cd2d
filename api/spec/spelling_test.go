package spec

import (
	"bytes"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestScalarsThatReadersDisagreeOnNeedQuotes(t *testing.T) {
	for _, text := range []string{"off", "ON", "Yes", "n", "22:22", "1:30.5", "2024-01-31", "2024-01-31T10:00:00Z"} {
		if _, err := ParseChange("", []byte("services: all\nset:\n  mode: "+text)); err == nil || !strings.Contains(err.Error(), "disagree") {
			t.Errorf("mode: %s gives the error %v; expected a refusal", text, err)
		}
		quoted := testsupport.RequireValue(ParseChange("", []byte(`{"services": "all", "set": {"mode": "`+text+`"}}`)))
		var written bytes.Buffer
		testsupport.RequireNoError(t, WriteYAML(&written, quoted))
		reread := testsupport.RequireValue(ParseChange("", written.Bytes()))
		testsupport.AssertEqual(t, "value after WriteYAML", reread.Edits[0].Set["mode"], Value(text))
	}
	for _, fields := range []string{"set: {concurrency: 010}", "set: {concurrency: 1_000}", "multiply: {cpu_cost: 010}", "set: {cpu_cost: 0x1p2}"} {
		if _, err := ParseChange("", []byte("services: all\n"+fields)); err == nil || !strings.Contains(err.Error(), "plain decimal") {
			t.Errorf("%s gives the error %v; expected a refusal", fields, err)
		}
	}
}

func TestMergesResolveDepthFirst(t *testing.T) {
	change := testsupport.RequireValue(ParseChange("", []byte("services: all\nset: {<<: [{<<: {a: 1, b: 1}}, {a: 2, c: 2}], b: 3, <<: {d: 4}}")))
	testsupport.AssertEqual(t, "settings", change.Edits[0].Set, Settings{"a": "1", "b": "3", "c": "2", "d": "4"})
	for _, settings := range []string{"{<<: {a: 1}, <<: {a: 2}}", "{<<: {a: 1, a: 2}}", "&loop {a: 1, <<: *loop}"} {
		if _, err := ParseChange("", []byte("services: all\nset: "+settings)); err == nil {
			t.Errorf("set: %s is accepted; expected an error", settings)
		}
	}
}

func TestPolicySchemaAcceptsTheDefaultPolicy(t *testing.T) {
	compiler := jsonschema.NewCompiler()
	testsupport.RequireNoError(t, compiler.AddResource("policy", copyThroughJSON[any](t, BuildSchemas()["policy"])))
	testsupport.RequireNoError(t, compiler.MustCompile("policy").Validate(copyThroughJSON[any](t, NewDefaultPolicy())))
}

func TestPreviousValueMayNotContradictAnAssumedOne(t *testing.T) {
	fleet := testsupport.RequireValue(ParseFleetConfig("", []byte("services: {cart: {max_retries: 5}}")))
	validator := NewChangeValidator(&fleet, []string{"cart"})
	validator.ListPushedEdits = func(string, string) []Edit { return []Edit{{Set: Settings{"drain_time": "10s"}}} }
	for fields, isRefused := range map[string]bool{
		"set: {concurrency: 10}, previous: {cart: {concurrency: 200}}":                  true,
		"set: {autoscaler.max_hosts: 10}, previous: {cart: {autoscaler.max_hosts: 90}}": true,
		"set: {concurrency: 10}, previous: {cart: {concurrency: 8}}":                    false,
		"set: {max_retries: 1}, previous: {cart: {max_retries: 4, concurrency: 200}}":   false,
		"set: {drain_time: 20s}, previous: {cart: {drain_time: 10s}}":                   false,
	} {
		change := testsupport.RequireValue(ParseChange("", []byte("{services: [cart], "+fields+"}")))
		testsupport.AssertEqual(t, "refusal of "+fields, validator.CheckPrevious(&change) != nil, isRefused)
	}
}

func TestListsWithNamedSecretsAreRedacted(t *testing.T) {
	for value, isSecret := range map[Value]bool{
		`[{"name":"LOG","value":"a"},{"name":"DB_PASSWORD","value":"b"}]`: true,
		`[{"env":[{"Key":"api-token","Value":"b"}]}]`:                     true,
		`["serve","--db-password=b"]`:                                     true,
		`[{"name":"LOG","value":"token"},{"name":"token-cache"}]`:         false,
		`["MODE=token","token"]`:                                          false,
	} {
		testsupport.AssertEqual(t, "redaction of "+string(value), new(FleetConfig).RedactValue("env", value) == RedactedValue, isSecret)
	}
}

func TestArgumentsAndTextsWithNamedSecretsAreRedacted(t *testing.T) {
	declared := FleetConfig{Keys: map[string]ApplicationKey{"env": {Secret: new(false)}}}
	for value, isSecret := range map[Value]bool{
		`["serve","--db-password","b"]`:                           true,
		`run -e PASSWORD=b web`:                                   true,
		`--opt=password=b`:                                        true,
		`serve --db-password b`:                                   true,
		`-Xmx1g -Ddb.password=b`:                                  true,
		`[{"name":"JAVA_OPTS","value":"-Xmx1g -Ddb.password=b"}]`: true,
		"port = 1\npassword = b\n":                                true,
		"db:\n  password: b\n":                                    true,
		NewStringValue(`{"port": 1, "password": "b"}`):            true,
		`["--use-token","--port","1"]`:                            false,
		`["--mode","token"]`:                                      false,
		`-Dmode=token --use-token -v`:                             false,
		`Forgot your password: call us`:                           false,
		`http://token-service:80/`:                                false,
		`["token-service:80","token-service:1.2"]`:                false,
	} {
		testsupport.AssertEqual(t, "redaction of "+string(value), new(FleetConfig).IsSecretValue("env", value), isSecret)
		testsupport.AssertEqual(t, "redaction of the declared "+string(value), declared.IsSecretValue("env", value), false)
	}
}

func TestStringsSurviveWriteYAML(t *testing.T) {
	for _, text := range []string{"", "\ta\nb\n", "\n\ta\n", " a\nb", "\n a\n", "\n", "a\n\tb\n"} {
		change := Change{Edits: []ScopedEdit{{Edit: Edit{Set: Settings{"banner": NewStringValue(text)}}}}}
		var written bytes.Buffer
		testsupport.RequireNoError(t, WriteYAML(&written, change))
		value := testsupport.RequireValue(ParseChange("", written.Bytes())).Edits[0].Set["banner"]
		if value.Decode() != text || value == "" {
			t.Errorf("%q is read back as the value %q; expected an equal value that is not absent", text, value)
		}
	}
}

func TestNamesInsideAValueMustBeStrings(t *testing.T) {
	if _, err := ParseChange("", []byte("services: all\nset: {routes: [{500: 1}]}")); err == nil || !strings.Contains(err.Error(), "not a string") {
		t.Errorf("error = %v; expected a refusal of the name 500", err)
	}
}

func TestAnyFactorAppliesToTheTargetOfADisabledAutoscaler(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, "{defaults: {autoscaler.target_cpu: 0.5}, services: {db: {autoscaler.enabled: false}}}")
	for service, isValid := range map[string]bool{"db": true, "web": false} {
		config, err := fleet.Resolve(service, Inferred{}, Edit{Multiply: map[string]Ratio{targetCPUKey: 30 * One}})
		testsupport.AssertEqual(t, "validity for "+service, err == nil && config.Autoscaler.TargetCPU == One/2, isValid)
	}
}

func TestCPUCutOfAnyDepthHasATarget(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, "{}")
	for factor, expected := range map[Ratio]Ratio{4 * One: 2 * One, 100 * One: MaxTargetCPU} {
		config, err := fleet.Resolve("web", Inferred{TargetCPU: One / 2}, Edit{Multiply: map[string]Ratio{targetCPUKey: factor, cpuCostKey: factor}})
		testsupport.AssertEqual(t, "error", err, nil)
		testsupport.AssertEqual(t, "target", config.Autoscaler.TargetCPU, expected)
	}
}
