package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/model"
)

// TimelineStep is one controller action of a timeline.
type TimelineStep struct {
	Service string
	model.Activity
}

// TraceChain returns one occurrence of an interaction in the run that it was found in. Each step
// caused the next. For a cycle it returns the earliest of the longest paths, up to maxStepCount steps.
func TraceChain(prepared *model.Prepared, run *model.Result, interaction *Interaction, maxStepCount int) []TimelineStep {
	var kinds []actionKind
	for _, name := range interaction.Chain {
		for kind := range actionKindCount {
			if kind.String() == name {
				kinds = append(kinds, kind)
			}
		}
	}
	if !interaction.Cyclic {
		maxStepCount = min(maxStepCount, len(kinds))
	}
	slices.Reverse(kinds)
	graph := newCauseGraph(prepared, run)
	var longest []TimelineStep
	for _, name := range interaction.Services {
		service, found := prepared.Snapshot.FindService(name)
		if !found || len(kinds) == 0 {
			continue
		}
		for _, last := range graph.listActions(service) {
			if last.kind != kinds[0] {
				continue
			}
			if path := graph.followCauses(&last, kinds, maxStepCount); len(path) > len(longest) {
				longest = path
			}
		}
	}
	slices.Reverse(longest)
	return longest
}

// followCauses walks from an action back through its causes, whose kinds repeat the sequence kinds.
func (g *causeGraph) followCauses(current *action, kinds []actionKind, maxStepCount int) (path []TimelineStep) {
	for current != nil && len(path) < maxStepCount {
		path = append(path, TimelineStep{g.prepared.Snapshot.Services[current.service].Name, *current.activity})
		current = g.findCause(current, kinds[len(path)%len(kinds)])
	}
	return path
}
