// Package incidents_test checks that each example incident emerges from the general fleet model.
package incidents_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

type controllerNames = []spec.ControllerName

var allControllers = controllerNames{spec.Autoscaler, spec.Repair, spec.Pusher}

// incident is the expected outcome of one example directory.
type incident struct {
	directory string
	// The change violates check in service, and its verdict lists chain.
	check   verdict.Check
	service string
	chain   string
	// necessary lists the controllers without any one of which the change passes.
	necessary controllerNames
}

var incidents = []incident{
	{"slow-start", verdict.CheckChurn, "orders", "repair.restart autoscaler.scale_up pusher.push", allControllers},
	{"slack-2021", verdict.CheckErrorSpike, "chat-web", "autoscaler.scale_down traffic.overload", controllerNames{spec.Autoscaler}},
	{"slack-2022", verdict.CheckRecovery, "vitess", "pusher.stage traffic.overload", nil},
	{"dynamodb-2015", verdict.CheckRecovery, "table-metadata", "traffic.overload traffic.retry", nil},
	{"google-cloud-2025", verdict.CheckRecovery, "policy-store", "repair.restart", nil},
	{"azure-2012", verdict.CheckErrorSpike, "compute-node", "repair.replace pusher.push", controllerNames{spec.Repair, spec.Pusher}},
	{"buildkite-2016", verdict.CheckRecovery, "ci-site", "repair.restart", controllerNames{spec.Repair}},
	{"ingress-nginx-5671", verdict.CheckErrorSpike, "ingress", "autoscaler.scale_up pusher.push traffic.overload repair.restart", allControllers},
}

func (i *incident) isExpectedViolation(violation verdict.Violation) bool {
	return violation.Check == i.check && violation.Service == i.service
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (i *incident) buildSnapshot(t *testing.T) *snapshot.Snapshot {
	t.Helper()
	built, _, err := snapshot.Build(t.Context(), i.directory)
	checkError(t, err)
	return built
}

func (i *incident) loadChange(t *testing.T, file string) *spec.Change {
	t.Helper()
	change, err := spec.LoadChange(filepath.Join(i.directory, file))
	checkError(t, err)
	return &change
}

func (i *incident) evaluateChange(t *testing.T, file string, frozen ...spec.ControllerName) verdict.Verdict {
	t.Helper()
	fleet, err := rehearsal.NewFleet(i.buildSnapshot(t))
	checkError(t, err)
	scenarios, err := spec.LoadScenarios(filepath.Join(i.directory, "scenario.yaml"))
	checkError(t, err)
	outcome, err := rehearsal.ReferenceExecutor.Evaluate(t.Context(), fleet, i.loadChange(t, file), &scenarios[0], frozen...)
	checkError(t, err)
	return outcome.Verdict
}

func forEachIncident(t *testing.T, check func(t *testing.T, current *incident)) {
	for _, current := range incidents {
		t.Run(current.directory, func(t *testing.T) { check(t, &current) })
	}
}

func TestChangeFailsWithExpectedChain(t *testing.T) {
	forEachIncident(t, func(t *testing.T, current *incident) {
		result := current.evaluateChange(t, "change.yaml")
		t.Logf("violations: %+v\ninteractions: %+v", result.Violations, result.Interactions)
		if !slices.ContainsFunc(result.Violations, current.isExpectedViolation) {
			t.Errorf("violations are %+v: expected %s in %s", result.Violations, current.check, current.service)
		}
		if !slices.ContainsFunc(result.Interactions, func(interaction verdict.Interaction) bool {
			return strings.Contains(strings.Join(interaction.Chain, " "), current.chain)
		}) {
			t.Errorf("interactions are %+v: expected the chain %q", result.Interactions, current.chain)
		}
	})
}

func TestFixPasses(t *testing.T) {
	forEachIncident(t, func(t *testing.T, current *incident) {
		if result := current.evaluateChange(t, "fix.yaml"); result.Result != verdict.Pass {
			t.Errorf("the fix has the violations %+v", result.Violations)
		}
	})
}

func TestFreezingNecessaryControllerRemovesFailure(t *testing.T) {
	forEachIncident(t, func(t *testing.T, current *incident) {
		for _, frozen := range allControllers {
			result := current.evaluateChange(t, "change.yaml", frozen)
			if isNecessary := slices.Contains(current.necessary, frozen); isNecessary != (result.Result == verdict.Pass) {
				t.Errorf("with %s frozen (necessary: %t) the violations are %+v", frozen, isNecessary, result.Violations)
			}
		}
	})
}

func TestInteractionsPassWithEachControllerAlone(t *testing.T) {
	interactionCount := 0
	for _, current := range incidents {
		if len(current.necessary) < 2 {
			continue
		}
		interactionCount++
		for index, active := range allControllers {
			frozen := slices.Delete(slices.Clone(allControllers), index, index+1)
			if result := current.evaluateChange(t, "change.yaml", frozen...); result.Result != verdict.Pass {
				t.Errorf("%s with only %s has the violations %+v", current.directory, active, result.Violations)
			}
		}
	}
	if interactionCount < 3 {
		t.Errorf("%d incidents need several controllers: expected at least 3", interactionCount)
	}
}
