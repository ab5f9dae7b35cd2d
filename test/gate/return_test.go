package gate

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

// findReturn returns the rollout to whose values a change of api is rehearsed as a return, or "".
func (c *testCluster) findReturn(fields string) string {
	return c.rehearseChange("services: [api]", fields, fastPlan).Returns["api"].Rollout
}

func TestAReturnToARecentRevisionNeedsNoHeadroom(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	first := c.completeChange("set: {image: v1}")
	c.completeChange("set: {image: v2}")
	c.completeChange("set: {threads: 8}")
	c.storeLoadedRecording(c.recordingEnd.Add(time.Minute), map[string][2]float64{"api": {0.99, 100}, "web": {0.3, 100}})

	if unknown := c.rehearseChange("services: [api], set: {image: v0}", fastPlan); !unknown.NeedsApproval && unknown.Status == api.StatusPass {
		t.Errorf("an unknown image passes without an approval: %+v", unknown.Assessment)
	}
	returning := c.rehearseChange("services: [api], set: {image: v1}", fastPlan)
	noEffect := spec.Envelope{CPUCost: spec.One, StartupTime: spec.One}
	testsupport.AssertEqual(t, "returns", returning.Returns, map[string]spec.Return{"api": {Rollout: first, Effect: noEffect}})
	assertContains(t, c.runCommand("rehearsal", "show", returning.ID), "api: returns to the values of rollout "+first)
	ended := c.waitForStatus(c.startRollout(returning.ID), api.RolloutComplete)
	c.waitForValue("image", `"v1"`, listHosts("api")...)
	for _, check := range ended.Health {
		if check.Check == "cpu_cost" && check.Allowed != spec.NewDefaultPolicy().Envelope.CPUCost.Float64() {
			t.Errorf("the live check is %+v; expected the policy's envelope", check)
		}
	}
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", "{min_bake: 0s, max_service_percent: 100, scenarios: [{name: push, change: staged}]}"))
	atOnce := c.rehearseChange("services: [api], set: {image: v2}, rollout: [{budget: 3, bake: 1m}]")
	if violations := atOnce.Verdicts[0].Violations; len(atOnce.Returns) == 0 || len(violations) == 0 || violations[0].Check != "crash_containment" {
		t.Errorf("a return to all hosts at once has the returns %v and the violations %+v; expected it to fail the crash test", atOnce.Returns, violations)
	}
}

func TestOnlyAWholeRevisionThatWasNotRevertedIsAReturn(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	earliest, first := c.completeChange("set: {base: 1}"), c.completeChange("set: {image: v1}")
	second := c.completeChange("set: {image: v2, flag: new}")
	c.revertRollout(c.completeChange("set: {image: v3}"))
	for fields, expected := range map[string]string{
		"set: {image: v1}, unset: [flag]":                                            first,
		"set: {image: v1, threads: 8}, unset: [flag]":                                first,
		"set: {image: v2}":                                                           second,
		"set: {image: v1}":                                                           "",
		"set: {image: v3}":                                                           "",
		"set: {image: v1, other: 1}, unset: [flag]":                                  "",
		"set: {image: v1}, unset: [flag], zones: [east-1]":                           "",
		"set: {image: v1}, unset: [flag], envelope: {cpu_cost: 1.3}":                 "",
		"set: {image: v9}, returns: {api: {rollout: forged, effect: {cpu_cost: 1}}}": "",
	} {
		testsupport.AssertEqual(t, fields, c.findReturn(fields), expected)
	}
	outdated := c.rehearseChange("services: [api], set: {image: v1}, unset: [flag]", fastPlan).ID
	c.completeChange("set: {other: 1}")
	c.runCommand("rollout", "start", outdated, "--dry-run")
	c.revertRollout(earliest)
	c.assertRefusal("no longer returns service api", "rollout", "start", outdated)
}
