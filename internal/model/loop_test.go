package model_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// countLoopRounds counts how often, after a time, repair restarts a starting checkout host, the
// autoscaler then scales up due to unready hosts, the pusher pushes, and the reload of the caller
// makes its hosts fail probes too.
func (r testRun) countLoopRounds(after sim.Time) int {
	loop := []struct {
		service string
		kind    model.RecordKind
		reason  model.Reason
	}{
		{"checkout", model.RecordRestart, model.ReasonStarting},
		{"checkout", model.RecordScaleUp, model.ReasonUnreadyHosts},
		{"checkout", model.RecordMembershipPush, model.ReasonNone},
		{"cart", model.RecordReload, model.ReasonNone},
		{"cart", model.RecordRestart, model.ReasonStarting},
	}
	for linkCount := 0; ; linkCount++ {
		link, previous := loop[linkCount%len(loop)], after
		for _, activity := range r.listActivities(link.service, link.kind) {
			if activity.Reason == link.reason && activity.Time > previous {
				after = activity.Time
				break
			}
		}
		if after == previous {
			return linkCount / len(loop)
		}
	}
}

func TestSlowStartSustainsThreeControllerLoop(t *testing.T) {
	fleet := newTestFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "web", HostCount: 24, CPU: 0.45}, {Name: "cart", HostCount: 18, CPU: 0.45}, {Name: "checkout", HostCount: 24, CPU: 0.45},
			{Name: "payments", HostCount: 9, CPU: 0.4}, {Name: "inventory", HostCount: 9, CPU: 0.4},
		},
		Calls: []snapshottest.Call{
			{Caller: "web", Callee: "cart", Share: 0.8}, {Caller: "web", Callee: "checkout", Share: 0.6},
			{Caller: "cart", Callee: "checkout", Share: 0.3}, {Caller: "checkout", Callee: "payments", Share: 1},
			{Caller: "checkout", Callee: "cart", Kind: snapshot.CallSoft, Share: 0.1},
			{Caller: "checkout", Callee: "inventory", Kind: snapshot.CallSoft, Share: 0.5},
		},
		SparesPerZone: 40,
		ConfigYAML: `defaults: {autoscaler.algorithm: target_tracking, autoscaler.target_cpu: 0.5}
services: {web: {reload: restart}, cart: {reload: restart}, checkout: {reload: restart}}`,
	})
	fault := model.Fault{Kind: spec.FaultHostLoss, Services: fleet.findServices("checkout"), Zones: []int{0}, At: 20 * minute, Duration: 2 * minute}
	countRounds := func(change *spec.Change, frozen ...spec.ControllerName) int {
		run := fleet.executeRun(model.RunSpec{Change: change, Faults: []model.Fault{fault}, Frozen: frozen})
		return run.countLoopRounds(sim.Time(fault.At + fault.Duration))
	}
	change := parseChange(t, "services: all\nset: {startup_time: 240s}")
	expectBetween(t, "rounds with the change", countRounds(change), 3, 1000)
	expectBetween(t, "rounds in the control", countRounds(nil), 0, 0)
	for _, name := range allControllers {
		expectBetween(t, "rounds with a frozen "+string(name), countRounds(change, name), 0, 0)
	}
}
