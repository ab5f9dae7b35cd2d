// Package accuracy measures how often verdicts are right, on generated fleets: for random changes against the labels
// of package oracle, and for changes that are harmless by common sense.
package accuracy

import (
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
)

// maxDrawsPerCase limits the attempts to find changes that are valid and distinct.
const maxDrawsPerCase = 100

// Case is a generated change.
type Case struct {
	Change spec.Change `json:"change"`
	// Earlier is an edit that the change's services received after the recording.
	Earlier       spec.Edit `json:"earlier,omitzero"`
	IsCommonSense bool      `json:"common_sense,omitempty"`
	// MainChange, unless it is nil, is Change without the harmless edit of a bundle.
	MainChange *spec.Change `json:"main_change,omitempty"`
	// Template names the construction or the key, and Class the kind of service that it was applied to.
	Template string `json:"template"`
	Class    string `json:"class"`
}

func (c *Case) isRandom() bool { return !c.IsCommonSense && c.Template != versionTemplate }

// deriveFleet returns the fleet on which the case is rehearsed.
func (c *Case) deriveFleet(recorded *rehearsal.Fleet) (*rehearsal.Fleet, error) {
	if c.Earlier.IsEmpty() {
		return recorded, nil
	}
	var pushes []snapshot.Push
	for _, name := range c.Change.Services.Names {
		pushes = append(pushes, snapshot.Push{Service: name, Edit: c.Earlier})
	}
	if c.Change.Services.IsAll() {
		pushes = []snapshot.Push{{Edit: c.Earlier}}
	}
	derived, err := recorded.Snapshot.DeriveMix(snapshot.Mix{Pushes: pushes})
	if err != nil {
		return nil, err
	}
	return recorded.Derive(derived)
}

// generateCases returns distinct changes, each of which alters a setting. It returns fewer than count only if the fleet admits no more.
func generateCases(fleet *rehearsal.Fleet, random *rand.Rand, classes []string, count int, isCommonSense bool) (cases []Case) {
	isUsed := map[string]bool{}
	for drawCount := 0; len(cases) < count && drawCount < count*maxDrawsPerCase; drawCount++ {
		drawn, isValid := drawCase(fleet, random, drawElement(random, classes...), isCommonSense)
		if isValid && !isUsed[drawn.Change.Digest()] {
			cases = append(cases, drawn)
			isUsed[drawn.Change.Digest()] = true
		}
	}
	return cases
}

func drawCase(fleet *rehearsal.Fleet, random *rand.Rand, class string, isCommonSense bool) (drawn Case, isValid bool) {
	if class == bundleClass {
		return drawBundle(fleet, random, isCommonSense)
	}
	services, example := drawTargets(random, &fleet.Snapshot.Fleet, class)
	config, _, err := fleet.Prepared.ResolveEdit(example, spec.Edit{})
	if err != nil {
		return Case{}, false
	}
	drawn = Case{Class: class, IsCommonSense: isCommonSense}
	var edit spec.Edit
	if isCommonSense {
		source := drawElement(random, commonSenseTemplates...)
		if !source.isWide && len(services.Names) != 1 {
			return Case{}, false
		}
		service := &target{config: new(*config), hostCount: len(fleet.Snapshot.Services[example].Slots), addableHostCount: len(fleet.Snapshot.Spares) / 5}
		if len(fleet.Snapshot.ListServiceEdits(fleet.Snapshot.Services[example].Name)) > 0 { // A size below a pushed one is a cut.
			service.hostCount = max(service.hostCount, getMinimumSize(config))
		}
		for _, span := range fleet.Prepared.GetRecordedSpans(example) {
			service.peakUtilization = max(service.peakUtilization, span.Utilization.Float64())
		}
		drawn.Template = source.name
		edit, drawn.Earlier = source.drawEdits(random, service)
	} else {
		drawn.Template, edit = drawRandomEdit(random, config)
	}
	drawn.Change = *spec.NewChange(services, edit)
	_, edited, err := fleet.Prepared.ResolveEdit(example, edit)
	hasEffect := err == nil && (*edited != *config || !drawn.Earlier.IsEmpty())
	return drawn, hasEffect && fleet.ValidateInput(&drawn.Change, nil) == nil && canResolve(fleet, services, edit)
}

// drawBundle adds a slightly lower cost of the callers and of up to six other services to a change of one service.
func drawBundle(fleet *rehearsal.Fleet, random *rand.Rand, isCommonSense bool) (drawn Case, isValid bool) {
	if drawn, isValid = drawCase(fleet, random, "any", isCommonSense); !isValid || !drawn.Earlier.IsEmpty() {
		return Case{}, false
	}
	main, services := drawn.Change, fleet.Snapshot.Services
	target, _ := fleet.Snapshot.FindService(main.Services.Names[0])
	others := random.Perm(len(services))[:min(len(services), 1+random.IntN(6))]
	for _, call := range fleet.Snapshot.Calls {
		if call.Callee == target {
			others = append(others, call.Caller)
		}
	}
	addition := spec.ScopedEdit{Edit: multiplyKey("cpu_cost", 0.999)}
	for _, service := range slices.Compact(slices.Sorted(slices.Values(others))) {
		if service != target {
			addition.Services.Names = append(addition.Services.Names, services[service].Name)
		}
	}
	drawn.Class, drawn.MainChange = bundleClass, &main
	drawn.Change = spec.Change{
		Services: spec.ServiceSet{Names: slices.Sorted(slices.Values(slices.Concat(main.Services.Names, addition.Services.Names)))},
		Edits:    []spec.ScopedEdit{{Services: main.Services, Edit: main.Edits[0].Edit}, addition},
	}
	return drawn, len(addition.Services.Names) > 0
}

// canResolve reports whether an edit keeps every value in range, also those that are inferred from the recording.
func canResolve(fleet *rehearsal.Fleet, services spec.ServiceSet, edit spec.Edit) bool {
	for index, service := range fleet.Snapshot.Services {
		if !services.Contains(service.Name) {
			continue
		}
		if _, _, err := fleet.Prepared.ResolveEdit(index, edit); err != nil {
			return false
		}
	}
	return true
}

// versionTemplate is the Case.Template of a change of an opaque key.
const versionTemplate = "version"

// generateVersionCases changes an opaque key of up to count random services.
func generateVersionCases(fleet *rehearsal.Fleet, random *rand.Rand, count int) (cases []Case) {
	services := fleet.Snapshot.Services
	for _, service := range random.Perm(len(services))[:min(max(count, 0), len(services))] {
		change := spec.NewChange(spec.ServiceSet{Names: []string{services[service].Name}}, setKeys("version", 2))
		cases = append(cases, Case{Change: *change, Template: versionTemplate, Class: "any"})
	}
	return cases
}
