package spec

import (
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v4"
)

func TestSchemasAgreeWithTheParsers(t *testing.T) {
	compiler := jsonschema.NewCompiler()
	for name, schema := range BuildSchemas() {
		if err := compiler.AddResource(name, copyThroughJSON[any](t, schema)); err != nil {
			t.Fatal(err)
		}
	}
	allMargins, _ := yaml.Marshal(copyThroughJSON[any](t, FleetConfig{Checks: new(NewDefaultMargins())}))
	for _, test := range []struct {
		schema, text string
		isValid      bool
	}{
		{"change", cleanChange + "rollout: [{budget: 1}, {budget: 10%, bake: 1h30m}]", true},
		{"change", `{services: [cart], set: {steps.check: 1}, order: {"": [steps], /steps: [parse, check]}}`, true},
		{"policy", samplePolicy, true},
		{"fleet", sampleFleet, true},
		{"fleet", string(allMargins), true},
		{"scenarios", "scenarios: [{name: quiet}]", true},
		{"change", "{services: all, set: {startup_time: 240}}", false},
		{"change", "{set: {crash: never}}", false},
		{"policy", "scenarios: [{name: a, faults: [{kind: meteor}]}]", false},
		{"fleet", "default: {}", false},
	} {
		var document any
		if err := yaml.Unmarshal([]byte(test.text), &document); err != nil {
			t.Fatal(err)
		}
		if err := compiler.MustCompile(test.schema).Validate(document); (err == nil) != test.isValid {
			t.Errorf("%s: error = %v; expected validity = %v", test.text, err, test.isValid)
		}
	}
}
