package model_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

func FuzzRestoreState(f *testing.F) {
	built := newChainFleet(f, "").buildModel(model.RunSpec{Change: parseChange(f, "services: all\nset: {cpu_cost: 2}"), Mode: spec.ModeStaged})
	for id := range built.LPCount {
		f.Add(uint8(id), built.NewLP(sim.LPID(id)).AppendState(nil))
	}
	f.Fuzz(func(t *testing.T, id uint8, state []byte) {
		lp := built.NewLP(sim.LPID(int(id) % built.LPCount))
		if lp.RestoreState(state) != nil {
			return
		}
		canonical := lp.AppendState(nil)
		if err := lp.RestoreState(canonical); err != nil || !bytes.Equal(lp.AppendState(nil), canonical) {
			t.Errorf("the accepted state %x does not round-trip (error: %v)", state, err)
		}
	})
}

func TestInvalidRunSpecIsRejected(t *testing.T) {
	fleet := newChainFleet(t, "")
	for expected, runSpec := range map[string]model.RunSpec{
		"unknown kind":        {Faults: []model.Fault{{Kind: "flood"}}},
		"negative parameter":  {Faults: []model.Fault{{Kind: spec.FaultHostLoss, At: -1}}},
		"unknown controller":  {Frozen: []spec.ControllerName{"scheduler"}},
		"unknown change mode": {Change: parseChange(t, "services: all\nset: {cpu_cost: 2}"), Mode: "canary"},
		"exceeds":             {Change: parseChange(t, "services: all\nset: {autoscaler.min_hosts: 9, autoscaler.max_hosts: 8}")},
	} {
		if _, err := model.New(fleet.Prepared, runSpec, controllers.NewSet()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v: expected one that contains %q", err, expected)
		}
	}
}

func TestExtremeValuesDoNotOverflow(t *testing.T) {
	const settings = `services: all
set: {cpu_cost: 1000, warmup_cpu_cost: 100, cold_call_factor: 100, reload_cpu_cost: 100, warmup_time: 720h, load_shedding: false,
  max_retries: 100, retry_budget: 100, request_timeout: 720h, crash_after: 720h, autoscaler.min_hosts: 10000000,
  repair.max_unhealthy: 1, platform.reimage_time: 720h, platform.provision_rate: 1, platform.request_timeout: 720h}`
	run := newChainFleet(t, "defaults: {cpu_cost: 0.001}").executeRun(model.RunSpec{Change: parseChange(t, settings), Faults: []model.Fault{
		{Kind: spec.FaultTrafficSurge, Factor: 1e9 * spec.One}, {Kind: spec.FaultTrafficSurge, Factor: 1e9 * spec.One},
		{Kind: spec.FaultSlowdown, Latency: 720 * hour}, {Kind: spec.FaultMassRestart, At: minute},
		{Kind: spec.FaultProvisioningSlowdown, Factor: 1e9 * spec.One, At: 10 * minute},
	}})
	for _, service := range run.Snapshot.ServiceNames() {
		for at := spec.Duration(0); at < 2*hour; at += 5 * minute {
			expectBetween(t, service+" error rate", run.getErrorRate(service, at), 0, 1)
		}
	}
	expectBetween(t, "web error rate", run.getErrorRate("web", hour), 0.99, 1)
}
