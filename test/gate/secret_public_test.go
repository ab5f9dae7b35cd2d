package gate

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func (c *testCluster) declareKey(key, declaration string) {
	c.storeRecording(strings.Replace(fleetConfig, "mode: {inert: true}", key+": "+declaration, 1))
}

func TestPushedSecretHasTheEffectThatItsKeyGains(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.declareKey("max_tokens", "{inert: true}")
	first := c.completeChange("set: {max_tokens: 110}")
	c.assertCommitted("max_tokens", api.ConfigValue{Value: spec.RedactedValue, Origin: spec.OriginPushed})
	c.declareKey("max_tokens", "{effects: {cpu_cost: double(value) / 100.0}}")
	c.assertCommitted("max_tokens", api.ConfigValue{Value: "110", Origin: spec.OriginPushed})
	second := c.completeChange("multiply: {max_tokens: 0.9}")
	c.assertCommitted("max_tokens", api.ConfigValue{Value: "99", Origin: spec.OriginPushed})
	c.revertRollout(second)
	c.waitForValue("max_tokens", "110", listHosts("api")...)
	c.revertRollout(first)
	c.waitForValue("max_tokens", "", listHosts("api")...)
}

func TestKeyThatIsDeclaredPublicHidesOnlyItsEarlierValues(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.declareKey("token_mode", "{inert: true}")
	c.completeChange("set: {token_mode: hunter2}")
	c.declareKey("token_mode", "{inert: true, secret: false}")
	c.assertCommitted("token_mode", api.ConfigValue{Value: spec.RedactedValue, Origin: spec.OriginPushed})
	id := c.completeChange("set: {token_mode: fast}")
	c.assertCommitted("token_mode", api.ConfigValue{Value: "fast", Origin: spec.OriginPushed})
	c.completeChange("set: {threads: 12}") // The revert is then rehearsed.
	c.revertRollout(id)
	c.waitForValue("token_mode", `"hunter2"`, listHosts("api")...)
	outputs := c.runCommand("rollout", "show", id, "--json") + c.runCommand("config", "show", "--json") + c.runCommand("config", "export")
	for _, rehearsal := range testsupport.RequireValue(c.Client.ListRehearsals(t.Context(), "the gate", 0)).Rehearsals {
		outputs += c.runCommand("rehearsal", "show", rehearsal.ID, "--json")
	}
	testsupport.AssertEqual(t, "an answer has the earlier value", strings.Contains(outputs, "hunter2"), false)
	c.waitUntil("no host has drift or is behind", func() bool { return c.getStatus().DriftCount+c.getStatus().BehindCount == 0 })
}

func TestExportOfAOnceSecretKeyKeepsItsOldValue(t *testing.T) { revertExportedSecret(t, false) }

func TestExportOfALaterPushKeepsTheOldValueOfAOnceSecretKey(t *testing.T) {
	revertExportedSecret(t, true)
}

func revertExportedSecret(t *testing.T, hasLaterPush bool) {
	c := startCluster(t, localcluster.Options{})
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"token_mode": "none"}`)
		c.startAgent(host, "api")
	}
	c.waitForAgents()
	storeConfig := func(value, declaration string) {
		c.storeRecording("{services: {api: {token_mode: " + value + "}}, keys: {token_mode: " + declaration + "}}")
	}
	storeConfig("none", "{inert: true}")
	id := c.completeChange("set: {token_mode: full}")
	storeConfig("full", `{effects: {cpu_cost: "value == 'full' ? 1.1 : 1.0"}}`)
	pinned := testsupport.RequireValue(snapshot.Open(t.Context(), c.rehearseChange("services: [api], set: {other: 1}").Snapshot, c.Client.FetchChunk))
	recorded := testsupport.RequireValue(pinned.Config.ResolveValues("api", spec.Inferred{}, pinned.ListRecordedEdits("api", nil, 0)...))
	testsupport.AssertEqual(t, "recorded value", recorded["token_mode"].Value, "none")
	if hasLaterPush {
		later := c.completeChange("set: {token_mode: cached}")
		storeConfig("cached", `{effects: {cpu_cost: "value == 'full' ? 1.1 : 1.0"}}`)
		c.revertRollout(later)
	}
	c.revertRollout(id)
	c.assertCommitted("token_mode", api.ConfigValue{Value: "none", Origin: spec.OriginFound})
}

func TestSealedValueHasTheEffectThatItsKeyGainsBeforeTheStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.declareKey("token_mode", "{inert: true}")
	harmful := c.rehearseChange("services: [api], set: {token_mode: full}", fastPlan).ID
	harmless := c.rehearseChange("services: [api], set: {token_mode: cached}", fastPlan).ID
	c.declareKey("token_mode", `{effects: {cpu_cost: "value == 'full' ? 6.0 : 1.0"}}`)
	c.assertRefusal("the change fails", "rollout", "start", harmful)

	request := api.RehearsalRequest{Change: new(testsupport.RequireValue(c.Client.GetRehearsalInput(t.Context(), harmful)).Change)}
	_, err := c.Client.SubmitRehearsal(t.Context(), request)
	testsupport.AssertEqual(t, "a submission of the reference is invalid", api.HasCode(err, api.CodeInvalidInput), true)

	c.waitForStatus(c.startRollout(harmless), api.RolloutComplete)
	c.assertCommitted("token_mode", api.ConfigValue{Value: "cached", Origin: spec.OriginPushed})
}

func TestValueWithASecretMemberIsRefusedForAKeyWithEffects(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.declareKey("env", `{effects: {cpu_cost: "size(value) == 2 ? 6.0 : 1.0"}}`)
	request := api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: "{services: [api], set: {env: [DEBUG=1, DB_PASSWORD=x]}}"}}
	_, err := c.Client.SubmitRehearsal(t.Context(), request)
	testsupport.AssertEqual(t, "the submission is invalid", api.HasCode(err, api.CodeInvalidInput), true)
}

func TestEffectOfAStatedValueWithASecretMemberNeedsAnApproval(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	for items, expected := range map[string]bool{"[DEBUG=1]": false, "[DB_PASSWORD=x]": true} {
		c.storeRecording(`{services: {api: {env: ` + items + `}}, keys: {env: {effects: {cpu_cost: "1.0 + 0.01 * double(size(value))"}}}}`)
		output := c.runCommand("rehearse", c.writeFile("change.yaml", "{services: [api], set: {env: [A=1, B=2]}}"), "--json")
		testsupport.AssertEqual(t, "the effect of "+items+" is unverified", strings.Contains(output, "cannot be evaluated"), expected)
	}
}

func TestRevertsKeepAnExportedKeyThatWasDeclaredPublic(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	storeConfig := func(value, declaration string) {
		c.storeRecording("{services: {api: {token_mode: " + value + "}}, keys: {token_mode: " + declaration + "}}")
	}
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"token_mode": "none"}`)
	}
	storeConfig("none", "{inert: true}")
	first := c.completeChange("set: {token_mode: basic}")
	storeConfig("none", "{inert: true, secret: false}")
	second := c.completeChange("set: {token_mode: full}")
	storeConfig("full", "{inert: true, secret: false}")
	c.revertRollout(second)
	c.revertRollout(first)
	c.assertCommitted("token_mode", api.ConfigValue{Value: "none", Origin: spec.OriginFound})
	c.writeHostConfig(listHosts("api")[0], `{"token_mode": "edited"}`)
	c.waitUntil("the edit is drift", func() bool {
		return slices.ContainsFunc(c.getStatus().Drift, func(host api.HostDifference) bool { return *host.Keys[0].Held == "edited" })
	})
	testsupport.AssertEqual(t, "hosts with drift", c.getStatus().DriftCount, 1)
}
