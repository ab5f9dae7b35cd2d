package controllers

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/workload"
)

func TestStockDecisionsAreValid(t *testing.T) {
	set, random := NewSet(), rand.New(rand.NewPCG(1, 1))
	var isSeen [controller.PushMembership + 1]bool
	for seed := range uint32(5000) {
		generator := workload.Generator{Random: random, Now: 3_600_000, Seed: seed}
		checkStockDecision(t, &set.Autoscaler, generator.NewAutoscalerInput(), isSeen[:])
		checkStockDecision(t, &set.Repair, generator.NewRepairInput(), isSeen[:])
		checkStockDecision(t, &set.Pusher, generator.NewPusherInput(), isSeen[:])
	}
	for kind := controller.ScaleUp; kind <= controller.PushMembership; kind++ {
		if !isSeen[kind] {
			t.Errorf("the workload never causes %s", kind)
		}
	}
}

func checkStockDecision[S, O any](t *testing.T, invoker *Invoker[S, O], input *controller.Input[S, O], isSeen []bool) {
	t.Helper()
	var decision controller.Decision
	if request, err := invoker.Invoke(input, &decision); request != nil || err != nil {
		t.Fatalf("Invoke of a linked controller returned %v, %v", request, err)
	}
	if err := new(Validator).CheckDecision(invoker.schema.Role, invoker.schema.AppendInput(nil, input), &decision); err != nil {
		t.Fatalf("%v for %+v", err, input)
	}
	for _, action := range decision.Actions {
		isSeen[action.Kind] = true
	}
}

func TestValidatorRejectsContractViolations(t *testing.T) {
	requests := [controller.RoleCount][]byte{
		wire.Autoscaler.AppendInput(nil, &controller.AutoscalerInput{
			Now: 50, Settings: controller.AutoscalerSettings{MaxHosts: 10}, Observation: controller.AutoscalerObservation{Ready: 4},
		}),
		wire.Repair.AppendInput(nil, &controller.RepairInput{Observation: controller.RepairObservation{Failing: []controller.FailingHost{{Host: 3}}}}),
		wire.Pusher.AppendInput(nil, &controller.PusherInput{Observation: controller.PusherObservation{Rollout: &controller.Rollout{
			Stages: []controller.Stage{{Budget: 3}}, Groups: []controller.HostGroup{{Hosts: 2}, {Hosts: 5}},
		}}}),
	}
	newDecision := func(kind controller.ActionKind, count int, targets ...int) (decision controller.Decision) {
		for _, target := range targets {
			decision.Actions = append(decision.Actions, controller.Action{Kind: kind, Target: target, Count: count})
		}
		return decision
	}
	for _, test := range []struct {
		role     controller.Role
		decision controller.Decision
		expected string
	}{
		{controller.RoleAutoscaler, controller.Decision{State: make([]byte, MaxStateBytes+1)}, "state has"},
		{controller.RoleAutoscaler, controller.Decision{Wake: controller.Wake{At: 50}}, "after now"},
		{controller.RoleAutoscaler, controller.Decision{Wake: controller.Wake{At: controller.MaxTime + 1}}, "the limit"},
		{controller.RoleAutoscaler, newDecision(controller.ScaleUp, 7, 0), "from 1 to 6"},
		{controller.RoleAutoscaler, newDecision(controller.ScaleDown, 5, 0), "from 1 to 4"},
		{controller.RoleAutoscaler, newDecision(controller.ScaleUp, 1, 0, 0), "at most one"},
		{controller.RoleRepair, newDecision(controller.ScaleUp, 1, 3), "not a repair action"},
		{controller.RoleRepair, newDecision(controller.Restart, 0, 2), "not a failing host"},
		{controller.RoleRepair, newDecision(controller.Restart, 0, 3, 3), "repeated"},
		{controller.RolePusher, newDecision(controller.PushMembership, 0, 1), "no membership change"},
		{controller.RolePusher, newDecision(controller.Push, 2, 0, 1), "budget"},
		{controller.RolePusher, newDecision(controller.Push, 3, 0), "remaining hosts"},
		{controller.RolePusher, newDecision(controller.Push, 1, 2), "not a group index"},
		{controller.RolePusher, newDecision(controller.Revert, 1, 0), "expected push"},
		{controller.RolePusher, newDecision(controller.Complete, 0, 0), "expected push"},
	} {
		if err := new(Validator).CheckDecision(test.role, requests[test.role], &test.decision); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s actions %v: error is %v, expected it to contain %q", test.role, test.decision.Actions, err, test.expected)
		}
	}
}

func BenchmarkLinkedDecision(b *testing.B) {
	set := NewSet()
	benchmarkInvoker(b, &set.Autoscaler, workload.Generator.NewAutoscalerInput)
	benchmarkInvoker(b, &set.Repair, workload.Generator.NewRepairInput)
	benchmarkInvoker(b, &set.Pusher, workload.Generator.NewPusherInput)
}

func benchmarkInvoker[S, O any](b *testing.B, invoker *Invoker[S, O], generate func(workload.Generator) *controller.Input[S, O]) {
	b.Helper()
	var inputs [1024]*controller.Input[S, O]
	random := rand.New(rand.NewPCG(1, 1))
	for index := range inputs {
		inputs[index] = generate(workload.Generator{Random: random, Now: 3_600_000, Seed: uint32(index)})
	}
	b.Run(invoker.schema.Role.String(), func(b *testing.B) {
		b.ReportAllocs()
		var decision controller.Decision
		for index := 0; b.Loop(); index++ {
			if _, err := invoker.Invoke(inputs[index%len(inputs)], &decision); err != nil {
				b.Fatal(err)
			}
		}
	})
}
