package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
)

var expectedFaults = map[controllertest.Behavior]struct {
	kind   FaultKind
	detail string
}{
	controllertest.ReadsClock:    {FaultNondeterministic, "reads a clock"},
	controllertest.UsesMapOrder:  {FaultNondeterministic, "map order"},
	controllertest.HiddenState:   {FaultNondeterministic, "keeps state"},
	controllertest.Crashes:       {FaultCrash, `exit status 7; stderr: "fatal: injected crash"`},
	controllertest.Hangs:         {FaultHang, "response within 1s"},
	controllertest.PrintsGarbage: {FaultProtocol, "debug: deciding"},
	controllertest.Panics:        {FaultDecision, "panic: injected panic"},
	controllertest.InvalidAction: {FaultDecision, "invalid action scale_up"},
}

var (
	allRoles  = []controller.Role{controller.RoleAutoscaler, controller.RoleRepair, controller.RolePusher}
	allCodecs = []wire.Codec{wire.JSON{}, wire.Protobuf{}}
)

func getTimeout(behavior controllertest.Behavior) time.Duration {
	if behavior == controllertest.Hangs {
		return time.Second
	}
	return DefaultTimeout
}

func TestCheckNamesEachFault(t *testing.T) {
	t.Parallel()
	for behavior, expected := range expectedFaults {
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			results, err := Check(t.Context(), CheckOptions{controllertest.GetCommand(t, behavior), allRoles[:1], allCodecs, nil, getTimeout(behavior), nil})
			if err != nil || len(results) != 1 {
				t.Fatalf("Check returned %+v, %v", results, err)
			}
			if fault := results[0].Fault; fault == nil || fault.Kind != expected.kind || !strings.Contains(fault.Detail, expected.detail) {
				t.Errorf("fault is %v, expected %+v", fault, expected)
			}
		})
	}
}

// A role that hangs or writes invalid output must not be mistaken for an
// unimplemented one when the command's other roles pass.
func TestCheckReportsFaultyRoleBesidePassingRoles(t *testing.T) {
	t.Parallel()
	results, err := Check(t.Context(), CheckOptions{controllertest.GetCommand(t, controllertest.PrintsGarbage), allRoles, allCodecs, nil, DefaultTimeout, nil})
	if err != nil || len(results) != 3 || results[0].Status != CheckFailed || results[1].Status != CheckPassed {
		t.Errorf("Check returned %+v, %v", results, err)
	}
}

func TestCheckSkipsTheNodeAutoscalerOfAProgramThatIgnoresUnknownInputs(t *testing.T) {
	t.Parallel()
	const script = `#!/usr/bin/env python3
import json, sys
for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [{} for _ in batch.get("repair", [])]}), flush=True)`
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	path := filepath.Join(t.TempDir(), "repair.py")
	if err := os.WriteFile(path, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	roles := []controller.Role{controller.RoleRepair, controller.RoleNodeAutoscaler}
	for _, required := range []map[controller.Role][]wire.Codec{nil, {controller.RoleNodeAutoscaler: allCodecs[:1]}} {
		results, err := Check(t.Context(), CheckOptions{[]string{path}, roles, allCodecs[:1], nil, DefaultTimeout, required})
		if err != nil || results[0].Status != CheckPassed || (results[1].Status == CheckSkipped) != (required == nil) {
			t.Errorf("Check with the required roles %v returned %+v, %v", required, results, err)
		}
	}
}

func TestCheckPassesStockControllers(t *testing.T) {
	t.Parallel()
	results, err := Check(t.Context(), CheckOptions{controllertest.GetCommand(t, controllertest.Stock), allRoles, allCodecs, nil, DefaultTimeout, nil})
	if err != nil || len(results) != len(allRoles) {
		t.Fatalf("Check returned %+v, %v", results, err)
	}
	for _, result := range results {
		if result.Status != CheckPassed || result.DecisionCount == 0 {
			t.Errorf("%s: %d decisions, fault %v", result.Role, result.DecisionCount, result.Fault)
		}
	}
}

func TestCheckDetectsRoleAndCodecOfPythonExample(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	command := []string{"../../../../examples/controllers/step_autoscaler.py"}
	results, err := Check(t.Context(), CheckOptions{command, allRoles, []wire.Codec{wire.Protobuf{}, wire.JSON{}}, nil, DefaultTimeout, nil})
	if err != nil || len(results) != 3 || results[0].Status != CheckPassed || results[0].Codec != "json" ||
		results[1].Status != CheckSkipped || results[2].Status != CheckSkipped {
		t.Errorf("Check returned %+v, %v", results, err)
	}
}
