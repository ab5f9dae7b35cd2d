// Package scenario holds the built-in scenarios and resolves a scenario's selectors against a snapshot.
package scenario

import (
	_ "embed"
	"slices"
	"sync"

	"github.com/kobaltline/twin/api/spec"
)

//go:embed builtin.yaml
var builtInYAML []byte

var parseBuiltIn = sync.OnceValue(func() []spec.Scenario {
	scenarios, err := spec.ParseScenarios("builtin.yaml", builtInYAML)
	if err != nil {
		panic(err)
	}
	for index := range scenarios {
		scenarios[index].Vary = true // Their times and intensities are arbitrary.
	}
	return scenarios
})

// ListBuiltIn returns the scenarios that a policy requires by default. Their faults are read-only.
func ListBuiltIn() []spec.Scenario { return slices.Clone(parseBuiltIn()) }
