package spec

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

const cleanChange = `name: preload
services: [checkout, web]
set: {startup_time: 4m, autoscaler.target_cpu: 0.5, load_shedding: false, worker_threads: 32}
multiply: {cpu_cost: 1.02}
`

func mustParse[T any](t *testing.T, parse func(string, []byte) (T, error), text string) T {
	t.Helper()
	document, err := parse("input.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return document
}

func assertInputError(t *testing.T, err error, expected string) {
	t.Helper()
	if _, isInput := errors.AsType[*InputError](err); !isInput || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v; expected an InputError containing %q", err, expected)
	}
}

func copyThroughJSON[T any](t *testing.T, original T) (decoded T) {
	t.Helper()
	encoded, err := json.Marshal(original)
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		t.Fatalf("%s: %v", encoded, err)
	}
	return decoded
}

func TestChangeDigestIgnoresSpelling(t *testing.T) {
	expected := mustParse(t, ParseChange, cleanChange)
	for name, text := range map[string]string{
		"name":         strings.Replace(cleanChange, "preload", "other", 1),
		"CRLF and BOM": "\ufeff" + strings.ReplaceAll(cleanChange, "\n", "\r\n"),
		"separators":   "---\n" + cleanChange + "---\n",
		"default plan": cleanChange + "rollout: [{budget: 1}, {budget: 1%, bake: 600s}, {budget: 10.0 %}, {budget: 25%}]",
		"order, case, nesting and units": `
Multiply: {CPU_COST: 102%}
SET:
  worker_threads: 32
  load-shedding: No
  autoscaler: {target_cpu: "50%"}
  startup_time: 240 S
services: [web, checkout, web]`,
	} {
		if actual := mustParse(t, ParseChange, text); actual.Digest() != expected.Digest() {
			t.Errorf("%s changed the digest: %+v", name, actual)
		}
	}
}

func TestChangeDigestCoversEveryField(t *testing.T) {
	seen := map[string]string{}
	for _, replacement := range [][2]string{
		{"", ""}, {"4m", "241s"}, {", web", ""}, {"[checkout, web]", "all"}, {"[checkout, web]", "[all]"},
		{"1.02", "1.020001"}, {"32", `"32"`}, {"name: preload", "rollout: [{budget: 1}]"}, {"name: preload", "rollout: [{budget: 1%}]"},
	} {
		change := mustParse(t, ParseChange, strings.Replace(cleanChange, replacement[0], replacement[1], 1))
		if other, isDuplicate := seen[change.Digest()]; isDuplicate {
			t.Errorf("%q and %q have the same digest", replacement[1], other)
		}
		seen[change.Digest()] = replacement[1]
	}
}

func TestInvalidChangeNamesLineAndCause(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, "keys: {banner: {inert: true}}")
	for text, expected := range map[string]string{
		"":                                                          `input.yaml:1: the change needs the field "services"`,
		"```yaml\nservices: all\n```":                               "code fence in line 1",
		"name:\u00a0x\nservices: all":                               "(U+00A0) with a space in line 1",
		"services: all":                                             "at least one key",
		"services: []\nset: {crash: never}":                         ":1: services is empty",
		"services: all\nsett: {}":                                   `:2: unknown field "sett"`,
		"services: all\nset:\n\tcrash: 1":                           ":3: invalid YAML",
		"services: all\nset: {startup_time: 240}":                   ":2: startup_time: \"240\" is not a duration with a unit",
		"services: all\nset:\n  cpu_cost: 1,5":                      `:3: cpu_cost: "1,5" is not a number`,
		"services: all\nset: {autoscaler.target_cpu: 50}":           "outside the range 0.0001 to 10",
		"services: all\nset:\n  startup_tme: 1s":                    `:3: key "startup_tme" is neither built in nor declared`,
		"services: all\nset: {target_cpu: 0.5}":                     `did you mean "autoscaler.target_cpu"?`,
		"services:\n- web\n- chekout\nset: {banner: x}":             `:3: the fleet has no service "chekout"; did you mean "checkout"?`,
		"services: web\nset: {platform.push_rate: 5}":               "needs `services: all`",
		"services: all\nset: {crash: never, CRASH: always}":         "appears twice",
		"services: all\nmultiply: {crash: 2}":                       "cannot be multiplied",
		"services: all\nmultiply: {banner: 2}":                      "is not a number",
		"services: all\nmultiply: {repair.max_unhealthy: 3}":        "1.2 is outside the range",
		"services: all\nset: {banner: x}\nrollout: [{budget: 0.5}]": ":3: budget",
		"services: all\nset: {banner: x}\n---\nservices: all":       "more than one YAML document",
		"services: all\nset: &loop {a: *loop}":                      "exceeds the limit",
		"services: all\nset: &loop {<<: *loop}":                     "exceeds the limit",
	} {
		change, err := ParseChange("input.yaml", []byte(text))
		if err == nil {
			err = NewChangeValidator(&fleet, []string{"checkout", "web"}).ValidateChange(&change)
		}
		assertInputError(t, err, expected)
	}
}

func TestBudgetRoundsDownToAtLeastOneHost(t *testing.T) {
	for targetHostCount, expected := range map[int]int{1: 1, 19: 1, 20: 2, 40_009: 4000} {
		if actual := (Budget{Fraction: One / 10}).CountHosts(targetHostCount); actual != expected {
			t.Errorf("10%% of %d = %d; expected %d", targetHostCount, actual, expected)
		}
	}
}

func FuzzChangeSurvivesJSON(f *testing.F) {
	f.Add(cleanChange)
	f.Add(`{services: all, set: {a: "1.10", b: "<\u2028😀", c: 2027-01-01, d: "null", e: 1e30, f: "\x7f\x85", "<<": 1}}`)
	f.Fuzz(func(t *testing.T, text string) {
		change, err := ParseChange("", []byte(text))
		if err != nil {
			assertInputError(t, err, "")
		} else if decoded := copyThroughJSON(t, change); decoded.Digest() != change.Digest() {
			t.Errorf("JSON changed %+v to %+v", change, decoded)
		}
	})
}
