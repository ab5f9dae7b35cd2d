package gate

import (
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

func TestPushOfAShorterDottedNameKeepsAPushedLongerOne(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"threads": 16, "level": {"org.example": "info", "org.example.sql": "debug"}}`)
	}
	c.completeChange("set: {level.org.example.sql: trace}")
	shorter := c.completeChange("set: {level.org.example: warn}")
	c.waitForValue("level", `{"org.example":"warn","org.example.sql":"trace"}`, listHosts("api")...)
	c.revertRollout(shorter)
	c.waitForValue("level", `{"org.example":"info","org.example.sql":"trace"}`, listHosts("api")...)
}

func TestPushOfANameBesideAManagedTopLevelValueIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"threads": 16, "level.org.example": "info", "level.other": "debug"}`)
	}
	c.completeChange("set: {level: error}")
	c.assertRefusal("release key level first", "rollout", "start", c.rehearseChange("services: [api], set: {level.org.example: warn}", fastPlan).ID)
	c.runCommand("config", "release", "api", "level")
	c.completeChange("set: {level.org.example: warn}")
	c.waitForValue("level.org.example", `"warn"`, listHosts("api")...)
	c.waitForValue("level.other", `"debug"`, listHosts("api")...)
}

func TestZoneWithAnotherOldValueGetsTheMemberOfAReplacedKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("zones: [east-2], set: {level: none}")
	c.completeChange("unset: [level], set: {level.org.example: warn}")
	c.waitForValue("level", `{"org":{"example":"warn"}}`, listHosts("api")...)
}
