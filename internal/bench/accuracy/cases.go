// Package accuracy measures how often verdicts are right, on generated changes that are labelled
// by construction, and compares verdict rules on recorded replicates.
package accuracy

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
)

const (
	// maxDrawCount limits the attempts to find a service that meets a template's precondition.
	maxDrawCount = 200
	// minListLength is the shortest list of services that makes a change broad.
	minListLength = 11
)

// Case is a generated change. Its label is fixed before any run.
type Case struct {
	Change    spec.Change `json:"change"`
	IsHarmful bool        `json:"harmful"`
	// Template names the construction, and Class the kind of service that it was applied to.
	Template string `json:"template"`
	Class    string `json:"class"`
	// Victim, unless it is empty, is the only service that the change harms. Only a verdict that lists it counts as blocking.
	Victim string `json:"victim,omitempty"`
}

// template constructs edits of one kind. It has either drawEdit or drawFleetEdit.
type template struct {
	name string
	// drawEdit returns false if the service does not meet the precondition of the label.
	drawEdit      func(random *rand.Rand, service *target) (spec.Edit, bool)
	drawFleetEdit func(random *rand.Rand) spec.Edit
	// isVictim, unless it is nil, must hold for some service of the fleet for drawFleetEdit to apply.
	isVictim func(service *target) bool
	// isListable, unless it is nil, applies drawFleetEdit to a list of such services instead of all.
	isListable func(service *target) bool
}

// setKeys returns the edit that sets alternating keys and values.
func setKeys(keysAndValues ...any) spec.Edit {
	settings := spec.Settings{}
	for index := 0; index < len(keysAndValues); index += 2 {
		text := fmt.Sprint(keysAndValues[index+1])
		if number, isFloat := keysAndValues[index+1].(float64); isFloat {
			text = fmt.Sprintf("%.3f", number)
		}
		settings[fmt.Sprint(keysAndValues[index])] = spec.Value(text)
	}
	return spec.Edit{Set: settings}
}

// multiplyKey returns the edit that multiplies key by a uniform factor from minimum to maximum.
func multiplyKey(random *rand.Rand, key string, minimum, maximum float64) spec.Edit {
	thousandths := spec.Ratio(1000 * drawUniform(random, minimum, maximum))
	return spec.Edit{Multiply: map[string]spec.Ratio{key: thousandths * spec.One / 1000}}
}

func drawDuration(random *rand.Rand, minimum, maximum spec.Duration) spec.Duration {
	return minimum + spec.Duration(random.Int64N(int64((maximum-minimum)/spec.Second)+1))*spec.Second
}

// GenerateCases returns distinct changes for a fleet, taking the templates in turn. It returns fewer
// than requested only if the fleet admits no more.
func GenerateCases(fleet *rehearsal.Fleet, seed uint64, harmlessCount, harmfulCount int) ([]Case, error) {
	targets, err := describeTargets(fleet)
	if err != nil {
		return nil, err
	}
	generator := caseGenerator{
		random: rand.New(rand.NewPCG(seed, 0)), targets: targets, classes: classifyTargets(&fleet.Snapshot.Fleet, targets), isUsed: map[string]bool{},
	}
	return append(generator.drawCases(harmlessTemplates, harmlessCount, false), generator.drawCases(harmfulTemplates, harmfulCount, true)...), nil
}

type caseGenerator struct {
	random  *rand.Rand
	targets []*target
	classes []targetClass
	// isUsed holds the digests of the changes drawn so far.
	isUsed map[string]bool
}

func (g *caseGenerator) drawCases(templates []template, count int, isHarmful bool) (cases []Case) {
	failureCount := 0
	for next := g.random.IntN(len(templates)); len(cases) < count && failureCount < len(templates); next++ {
		failureCount++
		if drawn, found := g.drawCase(templates[next%len(templates)]); found {
			drawn.IsHarmful, failureCount = isHarmful, 0
			cases = append(cases, drawn)
		}
	}
	return cases
}

func (g *caseGenerator) drawCase(source template) (Case, bool) {
	for range maxDrawCount {
		drawn, isEligible := Case{Template: source.name, Change: spec.Change{Name: source.name, Edits: make([]spec.ScopedEdit, 1)}}, false
		if source.isListable != nil {
			drawn.Class, drawn.Change.Services.Names = "list", g.drawNames(source.isListable)
			drawn.Change.Edits[0].Edit, isEligible = source.drawFleetEdit(g.random), len(drawn.Change.Services.Names) >= minListLength
		} else if source.drawFleetEdit != nil {
			drawn.Class, drawn.Change.Services.Group = "fleet-wide", spec.GroupAll
			drawn.Change.Edits[0].Edit = source.drawFleetEdit(g.random)
			drawn.Victim, isEligible = g.findVictim(source)
		} else if class := g.classes[g.random.IntN(len(g.classes))]; len(class.targets) > 0 {
			service := class.targets[g.random.IntN(len(class.targets))]
			drawn.Class, drawn.Change.Services.Names = class.name, []string{service.name}
			drawn.Change.Edits[0].Edit, isEligible = source.drawEdit(g.random, service)
		}
		if isEligible && !g.isUsed[drawn.Change.Digest()] {
			g.isUsed[drawn.Change.Digest()] = true
			return drawn, true
		}
	}
	return Case{}, false
}

// drawNames returns up to 11, 22, 44, 88 or 176 random services.
func (g *caseGenerator) drawNames(isListable func(*target) bool) (names []string) {
	length := minListLength << g.random.IntN(5)
	for _, index := range g.random.Perm(len(g.targets)) {
		if service := g.targets[index]; len(names) < length && isListable(service) {
			names = append(names, service.name)
		}
	}
	return names
}

func (g *caseGenerator) findVictim(source template) (name string, isEligible bool) {
	if source.isVictim == nil {
		return "", true
	}
	if index := slices.IndexFunc(g.targets, source.isVictim); index >= 0 {
		return g.targets[index].name, true
	}
	return "", false
}
