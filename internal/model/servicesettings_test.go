package model_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func TestServiceHasThePushesOfAllItsHosts(t *testing.T) {
	run := newChainFleet(t, "").deriveFleet(snapshot.Mix{Pushes: []snapshot.Push{
		{Service: "web", Hosts: []string{"web-0000"}, Edit: spec.Edit{Set: spec.Settings{"log_level": "debug"}}},
		{Service: "web", Hosts: []string{"web-0001"}, Edit: spec.Edit{Set: spec.Settings{"autoscaler.min_hosts": "24"}}},
		{Service: "web", Hosts: []string{"web-0002"}, Edit: spec.Edit{Set: spec.Settings{"autoscaler.max_hosts": "20"}}},
	}}).injectFaults()
	expectBetween(t, "hosts", run.getHostCount("web", hour), 24, 24)
}
