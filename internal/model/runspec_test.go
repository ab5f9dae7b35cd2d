package model_test

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

func TestInvalidRunSpecIsRejected(t *testing.T) {
	fleet := newChainFleet(t, "")
	for expected, runSpec := range map[string]model.RunSpec{
		"unknown kind":        {Faults: []model.Fault{{Kind: "flood"}}},
		"negative parameter":  {Faults: []model.Fault{{Kind: spec.FaultHostLoss, At: -1}}},
		"unknown controller":  {Frozen: []spec.ControllerName{"scheduler"}},
		"unknown change mode": {Change: parseChange(t, "services: all\nset: {cpu_cost: 2}"), Mode: "canary"},
		"exceeds":             {Change: parseChange(t, "services: all\nset: {autoscaler.min_hosts: 9, autoscaler.max_hosts: 8}")},
	} {
		if _, err := model.NewSimulation(fleet.Prepared, runSpec, model.Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v: expected one that contains %q", err, expected)
		}
	}
}
