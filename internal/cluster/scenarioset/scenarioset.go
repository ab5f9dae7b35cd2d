// Package scenarioset holds scenarios in the form in which the leader schedules them, with their digests.
package scenarioset

import (
	"encoding/json"
	"slices"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Scenario is a scenario with its digest and its JSON encoding.
type Scenario struct {
	scheduler.Scenario
	Definition spec.Scenario
}

// Set holds scenarios with distinct names.
type Set []Scenario

// GetBuiltIn returns the built-in scenarios. Callers must not modify them.
var GetBuiltIn = sync.OnceValue(func() Set {
	set, err := Encode(scenario.ListBuiltIn())
	if err != nil {
		panic(err)
	}
	return set
})

// Encode refuses two definitions with one name.
func Encode(definitions []spec.Scenario) (Set, error) {
	set := make(Set, 0, len(definitions))
	names := map[string]bool{}
	for _, definition := range definitions {
		if names[definition.Name] {
			return nil, api.Errorf(api.CodeInvalidInput, "two scenarios have the name %q", definition.Name)
		}
		names[definition.Name] = true
		encoded, err := json.Marshal(definition)
		if err != nil {
			return nil, api.Errorf(api.CodeInvalidInput, "encode scenario %q: %v", definition.Name, err)
		}
		set = append(set, Scenario{scheduler.Scenario{
			Name: definition.Name, Digest: definition.Digest(), JSON: encoded,
			IsRelative: scenario.IsRelative(&definition), IsFaultFree: len(definition.Faults) == 0,
		}, definition})
	}
	return set, nil
}

// FindDigest returns the scenario with the given digest.
func (set Set) FindDigest(digest string) (scheduler.Scenario, bool) {
	for index := range set {
		if set[index].Digest == digest {
			return set[index].Scenario, true
		}
	}
	return scheduler.Scenario{}, false
}

const (
	rollbackScenarioName = "rollback"
)

// GetRollback returns the built-in scenario that every start needs, whichever the policy requires.
var GetRollback = sync.OnceValue(func() Scenario {
	builtIn := GetBuiltIn()
	return builtIn[slices.IndexFunc(builtIn, func(candidate Scenario) bool { return candidate.Name == rollbackScenarioName })]
})

// GetBuiltInReferences returns the built-in scenarios for the ledger's checks.
var GetBuiltInReferences = sync.OnceValue(func() (references ledger.BuiltInScenarios) {
	references.Rollback = ledger.ScenarioReference{Name: rollbackScenarioName, Digest: GetRollback().Digest}
	for _, builtIn := range GetBuiltIn() {
		references.Required = append(references.Required, ledger.ScenarioReference{Name: builtIn.Name, Digest: builtIn.Digest})
	}
	return references
})

// Select returns the scenarios that a request names, in the order of their definition.
func Select(request api.RehearsalRequest, available Set) (selected Set, err error) {
	if len(request.Scenarios) > 0 {
		if available, err = Encode(request.Scenarios); err != nil {
			return nil, err
		}
	}
	if len(request.ScenarioNames) == 0 {
		return available, nil
	}
	definitions := make([]spec.Scenario, len(available))
	byName := make(map[string]Scenario, len(available))
	for index, candidate := range available {
		definitions[index], byName[candidate.Name] = candidate.Definition, candidate
	}
	definitions, err = spec.SelectScenarios(definitions, request.ScenarioNames)
	for _, definition := range definitions {
		selected = append(selected, byName[definition.Name])
	}
	return selected, err
}
