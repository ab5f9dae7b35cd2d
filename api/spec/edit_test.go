package spec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

func parseTestChange(t *testing.T, text string) *Change {
	t.Helper()
	return new(mustParse(t, ParseChange, text))
}

// Saved verdicts and rollouts refer to these digests.
func TestReleasedDigestsAreUnchanged(t *testing.T) {
	for expected, text := range map[string]string{
		"21e864a367bd5b17aefd7848cdaa363187621084ee35982937cb13d67520f9bf": "services: [web, checkout]\nmultiply: {cpu_cost: 1.02}\n" +
			"set: {startup_time: 240s, autoscaler.target_cpu: 50%, banner: 'a<b', weight: 1.5, version: '1.10'}",
		"c750c380cb153863d5c45555803d75986dab4747ecca1b73afe9a04923fe9d37": "services: all\nset: {db: {pool: 5}}\nrollout: [{budget: 2, bake: 1s}]",
	} {
		if actual := parseTestChange(t, text).Digest(); actual != expected {
			t.Errorf("%s has digest %s; expected %s", text, actual, expected)
		}
	}
}

func TestDigestDependsOnlyOnTheEffectOnEachHost(t *testing.T) {
	groupsByDigest := map[string]int{}
	groups := [][]string{
		{
			"{services: [a, b], set: {x: 1, y: 2}}",
			"edits: [{services: [b], set: {x: 1, y: 2}}, {services: [a], set: {x: 1, y: 2}}]",
			"edits: [{services: [a, b], set: {y: 2}}, {services: [b, a], set: {x: 1}}]",
		},
		{"{services: a, zones: [p, q], set: {x: 1}}", "edits: [{services: a, zones: q, set: {x: 1}}, {services: a, zones: p, set: {x: 1}}]"},
		{"edits: [{services: all, set: {x: 1}}, {services: a, set: {x: 2}}]", "edits: [{services: a, set: {x: 2}}, {services: all, set: {x: 1}}]"},
		{"edits: [{services: all, set: {x: 2}}, {services: a, set: {x: 1}}]"},
		{"edits: [{services: a, set: {x: 1}}, {services: b, set: {y: 2}}]"},
		{"edits: [{services: b, set: {x: 1}}, {services: a, set: {y: 2}}]"},
		{"{services: a, set: {x: 1}}"}, {"{services: a, set: {x: 1.0}}"}, {"{services: a, zones: p, set: {x: 1}}"}, {"{services: a, unset: x}"},
		{"{services: a, set: {x: 1}, envelope: {cpu_cost: 1.1}}"},
		{"{services: a, set: {x: 1}, accept: [{service: a, check: cost, up_to: 9}]}"},
		{"{services: all, controllers: {repair: {executable: ./a}}}"},
		{"{edits: [{services: a, set: {x: 1}}], controllers: {repair: {executable: ./a}}}"},
		{"{services: all, set: {x: 1}, controllers: {repair: {executable: ./a}}}"},
	}
	for index, spellings := range groups {
		for _, text := range spellings {
			groupsByDigest[parseTestChange(t, text).Digest()] = index
			groupsByDigest[copyThroughJSON(t, parseTestChange(t, text)).Digest()] = index
		}
		if len(groupsByDigest) != index+1 {
			t.Fatalf("%q: expected exactly one new digest, and have %d for %d groups", spellings, len(groupsByDigest), index+1)
		}
	}
}

func TestNarrowerEditHolds(t *testing.T) {
	change := parseTestChange(t, `edits:
- {services: [cart], zones: [east], set: {size: 3}}
- {services: [cart, web], set: {size: 1, mode: a}}
- {services: [cart], unset: [size]}
- {services: [db], zones: [west], set: {size: 4}}`)
	for host, expected := range map[[2]string]string{
		{"web", "east"}: `{"set":{"mode":"a","size":1}}`, {"cart", "east"}: `{"set":{"mode":"a","size":3}}`,
		{"cart", "west"}: `{"set":{"mode":"a"},"unset":["size"]}`, {"db", "west"}: `{"set":{"size":4}}`,
		{"db", "east"}: `{}`, {"other", "east"}: `{}`,
	} {
		actual, _ := json.Marshal(change.GetEdit(host[0], host[1]))
		if string(actual) != expected || change.TargetsHost(host[0], host[1]) != (expected != "{}") {
			t.Errorf("edit of %v = %s; expected %s", host, actual, expected)
		}
	}
}

func TestValuesKeepTheirSpelling(t *testing.T) {
	change := parseTestChange(t, `%YAML 1.2
---
services: web
set:
  {a: 1.10, b: 1.0, c: 1234e56, d: 123456789012345678901234, e: "010", f: "no", g: "2027-01-01", h: {}, i: [], j: "true", k: "",
   l: [1.50, {z: null, y: [x]}], m: "[1]", startup_time: 240s, load_shedding: No, retry_budget: 50%}`)
	const expected = `{"a":1.10,"b":1.0,"c":1234e56,"d":123456789012345678901234,"e":"010","f":"no","g":"2027-01-01","h":{},"i":[],` +
		`"j":"true","k":"","l":[1.50,{"y":["x"],"z":null}],"load_shedding":false,"m":"[1]","retry_budget":0.5,"startup_time":"240s"}`
	var written bytes.Buffer
	if err := WriteYAML(&written, change); err != nil {
		t.Fatal(err)
	}
	for name, settings := range map[string]Settings{
		"parsed": change.Edits[0].Set, "change as JSON": copyThroughJSON(t, change).Edits[0].Set,
		"settings as JSON": copyThroughJSON(t, change.Edits[0].Set), "change as YAML": parseTestChange(t, written.String()).Edits[0].Set,
	} {
		if actual, _ := json.Marshal(settings); string(actual) != expected || !maps.Equal(settings, change.Edits[0].Set) {
			t.Errorf("%s:\n%s; expected\n%s", name, actual, expected)
		}
	}
}

func TestJSONEscapesAreRead(t *testing.T) {
	if actual := parseTestChange(t, "{\n\t\"services\": \"web\", \"set\": {\"a\": \"\\/\\ud83c\\udf89\"}}").Edits[0].Set["a"]; actual != "/🎉" {
		t.Errorf("value = %q", actual)
	}
}

func TestAmbiguousChangeIsRefused(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, sampleFleet)
	validator := NewChangeValidator(&fleet, []string{"checkout", "web"})
	validator.ListZones = func(ServiceSet) []string { return []string{"east"} }
	for text, expected := range map[string]string{
		"services: web\nset: {a: 010}":                                                       `:2: a: 010 is not a finite number in plain decimal form`,
		"services: web\nset: {a: !Ref b}":                                                    ":2: the YAML tag !Ref is not supported",
		"services: web\nset: {a: }":                                                          "remove the key with `unset`",
		"services: web\nset: {cpu_cost: {}}":                                                 "needs a single value",
		"services: web\nmultiply: {cpu_cost: +80%}":                                          "has a sign",
		"services: web\nset: {a: 1}\nunset: a":                                               "more than one of set, multiply and unset",
		"services: web\nzones: west\nset: {a: 1}":                                            `no host in zone "west"`,
		"services: web\nset: {cache_gib: 4, startup_time: 5s}":                               "cache_gib = 4 makes it 4m",
		"services: web\nset: {cache_gib: 4}\nmultiply: {startup_time: 0.1}":                  "cache_gib = 4 makes it 4m",
		"services: web\nset: {a: 1}\nenvelope: {cpu_cost: 0.5}":                              "outside the range 1 to 100",
		"services: web\nset: {a: 1}\naccept: {service: x, check: cost, up_to: 1}":            `no service "x"`,
		"services: web\ncontrollers: {repair: {executable: a}}":                              "needs `services: all`",
		"services: web\nedits: {services: web, set: {a: 1}}":                                 "only inside them",
		"edits: [{services: web, set: {a: 1}}, {services: web, set: {a: 2}}]":                "neither edit is narrower",
		"edits: [{services: web, unset: a}, {services: all, zones: east, unset: a}]":         "neither edit is narrower",
		"{\"services\": \"web\",\n\"set\": {\"a\": 1, \"a\": 2}}":                            `:2: "a" appears twice`,
		"services: [" + strings.Repeat("a,", maxRequestValueCount) + "]":                     "exceeds the limit of 500000",
		"set: {a: &a " + strings.Repeat("a", 60_000) + listAliases(200) + "}\nservices: web": "as JSON, the change exceeds",
	} {
		change, err := ParseChange("input.yaml", []byte(text))
		if err == nil {
			err = validator.ValidateChange(&change)
		}
		assertInputError(t, err, expected)
	}
}

func listAliases(count int) (text string) {
	for index := range count {
		text += fmt.Sprintf(", k%d: *a", index)
	}
	return text
}

func TestNearMissOfAKnownKeyIsAnError(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, sampleFleet)
	for _, key := range []string{"startupTime", "cpu_cots", "crahs", "max_retrys", "target_cpu", "repair.anything", "worker_thread", "autoscalar.period"} {
		assertInputError(t, fleet.CheckKey(key), "neither built in nor declared")
	}
	for _, key := range []string{"version", "image", "enabled", "min_retries", "cache_ttl", "banner2", "db.request_timeout", "cache", "hash"} {
		if err := fleet.CheckKey(key); err != nil || !fleet.IsOpaque(key) {
			t.Errorf("%s: error = %v; expected an opaque key", key, err)
		}
	}
}

func TestOpaqueKeysResolveToTheEnvelope(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, sampleFleet)
	for text, expected := range map[string]string{
		"set: {version: 2, flag: true}":                       "1.2 37.5s",
		"unset: [flag]\nenvelope: {cpu_cost: 1.1}":            "1.1 37.5s",
		"set: {version: 2, startup_time: 80s, tracing: true}": "1.8 1m40s",
		"set: {banner: {text: a}}\nenvelope: {cpu_cost: 1.1}": "1 30s",
	} {
		change := copyThroughJSON(t, fleet.PinEnvelope(parseTestChange(t, "services: web\n"+text), NewDefaultPolicy().Envelope))
		config, err := fleet.Resolve("web", sampleInferred, change.GetEdit("web", ""))
		if actual := fmt.Sprint(config.CPUCost, config.StartupTime); err != nil || actual != expected {
			t.Errorf("%s: cpu_cost and startup_time = %s, error = %v; expected %s", text, actual, err, expected)
		}
	}
}

func TestResolveValuesReportsOrigins(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, sampleFleet+"imported: {checkout: {max_retries: 1, reload: hot, weight: 1.0}}")
	edit := Edit{Unset: []string{"startup_time", "autoscaler"}, Multiply: map[string]Ratio{"weight": 1_450_000, "worker_threads": 2 * One}}
	values, err := fleet.ResolveValues("checkout", sampleInferred, edit)
	for key, expected := range map[string]Setting{
		"max_retries": {"1", OriginImported}, "reload": {"restart", OriginGiven}, "weight": {"1.45", OriginPushed},
		"autoscaler.max_hosts": {"10", OriginInferred}, "autoscaler.tolerance": {"0.1", OriginDefault},
		"startup_time": {"1m", OriginGiven}, // the effect of cache_gib
		"cpu_cost":     {"1", OriginDefault}, "worker_threads": {"32", OriginPushed},
	} {
		if values[key] != expected {
			t.Errorf("%s = %v, error = %v; expected %v", key, values[key], err, expected)
		}
	}
}

func TestEffectMayNotIterateOverAMap(t *testing.T) {
	for _, expression := range []string{"{1: 2}.filter(k, true)[0]", "[dyn({1: 2})].map(m, m.map(k, k))", "[{1: 2}].map(value, value.map(k, k))"} {
		if _, err := compileEffect(expression); err == nil || !strings.Contains(err.Error(), "order of a map is random") {
			t.Errorf("%s: error = %v", expression, err)
		}
	}
	if result, err := runEffect("{64: 8.0, 8: 1.0}[[64, 8].filter(tier, value >= tier)[0]]", "100", keysByName[cpuCostKey]); result != "8" {
		t.Errorf("result = %s, error = %v; expected 8", result, err)
	}
}

func TestRedactedChangeKeepsItsDigest(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, "keys: {dsn: {secret: true}, token_ttl: {secret: false}}")
	change := parseTestChange(t, "services: web\nset: {db: {Password: s1, port: 5}, dsn: {main: s2}, token_ttl: 9, users: [{token: s3}]}")
	redacted := fleet.RedactChange(change)
	expected := Settings{"db.Password": RedactedValue, "db.port": "5", "dsn.main": RedactedValue, "token_ttl": "9", "users": RedactedValue}
	if actual := redacted.GetEdit("web", "").Set; !maps.Equal(actual, expected) {
		t.Errorf("settings = %v; expected %v", actual, expected)
	}
	digests := []string{redacted.Digest(), copyThroughJSON(t, redacted).WithDigest(change.Digest()).Digest()}
	if !slices.Equal(digests, []string{change.Digest(), change.Digest()}) {
		t.Errorf("digests = %v; expected %s", digests, change.Digest())
	}
	if inert := redacted.MapEdits(func(Edit) Edit { return Edit{} }); inert.Digest() == change.Digest() {
		t.Error("a modified copy inherited the digest")
	}
}
