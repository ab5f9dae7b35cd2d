package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/spec"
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
