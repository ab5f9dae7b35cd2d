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
