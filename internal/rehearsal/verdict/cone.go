package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// The first pair of every kind is exact, unless the change is an outage in itself. The later pairs of a narrow change are cones that grow from its targets and from
// the subjects that are still open. Those of a wide change are exact during the screening, and then cones of the open subjects.
// journal/cone-pairs.md has the alternatives that were measured.

const (
	// suspectScore is the score in the first pair above which a subject is inside the cones of the first look.
	suspectScore = spec.One / 2
	// causeScore is the score from which a callee may cause its callers' errors.
	causeScore = spec.One / 8
	// maxConfirmedCount bounds the services that a fixed cone has beside the targets.
	maxConfirmedCount = 4
	// exactCone is the PairKey.Cone of an exact pair.
	exactCone = 0
)

// The replicates of a batch have one cone, which follows from the pairs of the earlier batches.
var batchEnds = [...]int{1, firstDecisionCount, intermediateCount, maxReplicateCount}

func findBatch(replicate int) int {
	return slices.IndexFunc(batchEnds[:], func(end int) bool { return replicate < end })
}

// sharedBoundaries lists the replicates whose exact runs are boundaries of later ones too. That of the highest load is not.
var sharedBoundaries = [...]int{0, 2, 3}

// plannedCone is what the pairs of one batch have in common.
type plannedCone struct {
	model.Cone
	// sharesBoundaries is false if each replicate's boundary is its own control.
	sharesBoundaries bool
}

// selectBoundary returns the replicate whose exact runs are the boundary of a replicate's cone.
func (c *plannedCone) selectBoundary(replicate int) int {
	if replicate < firstDecisionCount || !c.sharesBoundaries {
		return replicate
	}
	return sharedBoundaries[replicate%len(sharedBoundaries)]
}

// IsBoundary reports whether cones of later replicates may need the log of a replicate's run.
func IsBoundary(replicate int) bool { return slices.Contains(sharedBoundaries[:], replicate) }

// listConeTargets returns the sorted targets of a change, and false if it is wide.
func (e *Evaluation) listConeTargets(change *spec.Change) (targets []int, isNarrow bool) {
	if change.Services.IsAll() || len(change.Controllers) > 0 {
		return nil, false
	}
	for _, name := range change.Services.Names {
		if service, found := e.prepared.Snapshot.FindService(name); found {
			targets = append(targets, service)
		}
	}
	targets = model.MergeServices(targets)
	return targets, e.prepared.IsSmallCone(targets)
}

// planFirstPair sets the cone of the first batch, unless that has one. A change that is an outage without any fault fails
// nearly every scenario, and its exact runs are the longest. In a large fleet, only a deployed scenario without faults shows
// all its victims, and the others confirm the harm to its targets.
func (t *trial) planFirstPair() {
	if len(t.cones) > 0 {
		return
	}
	if !t.isNarrow || t.test.tenfoldCount == 0 || t.hasReference() || t.run.Mode == spec.ModeDeployed && len(t.run.Faults) == 0 {
		t.resetCones()
		return
	}
	isOutage := func(m Measurement) bool {
		m = t.applyAcceptance(t.applyChangeTerms(m))
		return m.Check.measuresErrors() && m.ComputeScore() >= maxScore
	}
	cone := t.addCone(plannedCone{model.Cone{IsFixed: true}, true})
	switch pair := t.findPair(PairKey{Kind: PairFaultFreeChange, Cone: cone}); {
	case pair == missingPair:
	case slices.ContainsFunc(pair.Measurements, isOutage):
		t.cones, t.isConfirming = []int{cone, cone, cone}, true
	default:
		t.resetCones()
	}
}

// startsWithCone reports whether planFirstPair has found an outage, which later pairs have not refuted.
func (t *trial) startsWithCone() bool { return t.cones[0] != exactCone }

// NewFirstConeRequest returns the request for the first pair of a verdict with the note NoteTargetsOnly.
func (e *Evaluation) NewFirstConeRequest() PairRequest {
	return e.NewRequest(PairKey{Cone: e.addCone(plannedCone{model.Cone{IsFixed: true}, true})})
}

// describeCones says if no pair of the verdict is exact.
func (e *Evaluation) describeCones() []Note {
	if e.getFirstPair().ConeSize == 0 {
		return nil
	}
	return []Note{{NoteTargetsOnly, "the change is an outage without any fault, so this scenario executed only its targets; " +
		"`twin explain` and steady-state show the other services"}}
}

// countConePairs counts the trial's own pairs that were cones.
func (t *trial) countConePairs() (count int) {
	for replicate := range t.test.replicateCount {
		if t.getPair(PairChange, replicate).ConeSize > 0 {
			count++
		}
	}
	return count
}

// resetCones plans the batches that are exact whatever their earlier pairs show. A wide cone saves nothing in a small fleet.
func (t *trial) resetCones() {
	exactCount := 1
	if !t.isNarrow && t.test.tenfoldCount == 0 {
		exactCount = maxReplicateCount
	} else if _, isNamed := t.listSampledServices(); !t.isNarrow && isNamed {
		exactCount = firstDecisionCount
	} else if !t.isNarrow {
		exactCount = max(firstDecisionCount, t.test.minCount)
	}
	t.cones = slices.Repeat([]int{exactCone}, 1+findBatch(exactCount-1))
}

// listSampledServices returns the services of which a fault selects a fraction. isNamed is true if a small cone of those
// contains all that only some replicates test.
func (e *Evaluation) listSampledServices() (services []int, isNamed bool) {
	for _, fault := range e.run.Faults {
		if fault.Fraction > 0 && fault.Services == nil {
			return nil, false
		} else if fault.Fraction > 0 {
			services = model.MergeServices(services, fault.Services)
		}
	}
	return services, !e.hasIntermittentDelay() && e.prepared.IsSmallCone(services)
}

// planCone sets the cone of the next look's batch, unless that has one. The first pair must have a result.
func (t *trial) planCone() {
	if findBatch(findNextLook(t.test.replicateCount)-1) < len(t.cones) {
		return
	}
	subjects := t.test.open
	if len(t.cones) == 1 {
		suspects := t.listSuspects()
		if len(t.missing) > 0 {
			return
		}
		t.isConfirming = !t.hasConfirmed && len(suspects) > 0 && suspects[0].ComputeScore() >= severeScore
		subjects = nil
		for _, m := range suspects {
			subjects = append(subjects, m.Subject)
		}
	}
	// A shared boundary repeats the times and strengths of its faults. That suffices while only the choice of hosts is in question.
	isSampleOfHosts := len(t.test.open) == 0 && !t.hasIntermittentDelay()
	cone := plannedCone{model.Cone{IsWide: !t.isNarrow, IsFixed: t.isConfirming}, !t.isNarrow || t.isConfirming || isSampleOfHosts}
	for _, subject := range subjects {
		switch {
		case subject.Service == NoService && cone.IsWide: // The stages of a wide cone are those of its boundary.
			t.cones = append(t.cones, exactCone)
			return
		case subject.Service == NoService, cone.IsFixed && (len(cone.Services) == maxConfirmedCount || slices.Contains(cone.Services, subject.Service)):
		default:
			cone.Services = append(cone.Services, subject.Service)
		}
	}
	if cone.IsFixed && len(t.cones) > 1 {
		t.cones = append(t.cones, t.cones[1])
		return
	}
	if cone.Services = model.MergeServices(cone.Services); !cone.IsFixed {
		cone.Services = t.addDifferingCallees(cone.Services)
	}
	if sampled, _ := t.listSampledServices(); cone.IsWide && t.test.isScreening() {
		cone.Services = model.MergeServices(cone.Services, sampled)
	}
	t.cones = append(t.cones, t.addCone(cone))
}

// addDifferingCallees adds the direct and indirect callees whose errors differ in some earlier pair. They may cause the errors
// of services only under a load that no boundary has.
func (t *trial) addDifferingCallees(services []int) []int {
	differs := map[int]bool{}
	for replicate := range batchEnds[len(t.cones)-1] {
		for _, m := range t.getPair(PairChange, replicate).Measurements {
			if score := m.ComputeScore(); m.Check.measuresErrors() && max(score, -score) >= causeScore {
				differs[m.Service] = true
			}
		}
	}
	for _, service := range services {
		delete(differs, service)
	}
	for index := 0; index < len(services); index++ {
		for _, call := range listOutgoingCalls(t.prepared.Snapshot.Calls, services[index]) {
			if differs[call.Callee] && call.Kind != snapshot.CallAsync {
				services, differs[call.Callee] = append(services, call.Callee), false
			}
		}
	}
	return model.MergeServices(services)
}

// listSuspects returns the measurements of the first pair that exceed suspectScore, the highest first.
func (t *trial) listSuspects() (suspects []Measurement) {
	for _, raw := range t.getPair(PairChange, 0).Measurements {
		if t.hasReference() && !t.isWorsened(raw.Subject, 1) {
			continue
		}
		if m := t.measureSubject(raw.Subject, 0, false); m.ComputeScore() > suspectScore {
			suspects = append(suspects, m)
		}
	}
	slices.SortStableFunc(suspects, compareByScore)
	return suspects
}

// addCone returns the PairKey.Cone of a cone. Trials with equal cones share their pairs.
func (e *Evaluation) addCone(cone plannedCone) int {
	index := slices.IndexFunc(e.plannedCones, func(other plannedCone) bool {
		return other.IsFixed == cone.IsFixed && other.sharesBoundaries == cone.sharesBoundaries && slices.Equal(other.Services, cone.Services)
	})
	if index < 0 {
		index, e.plannedCones = len(e.plannedCones), append(e.plannedCones, cone)
	}
	return index + 1
}

// reviewConfirmation follows each look on fixed cones. Severe harm in the exact pair needs only a confirmation, for which its
// further victims do not matter. Such cones clear nothing, so the test starts again unless they confirm it.
func (t *trial) reviewConfirmation() {
	isInFirstPair := func(subject Subject) bool {
		return t.test.findEstimate(subject).measurements[0].ComputeScore() > spec.One
	}
	recurs := func(subject Subject) bool {
		current := t.test.findEstimate(subject)
		return isInFirstPair(subject) && current.sideEffect == noSideEffect && 2*current.countViolations() > len(current.measurements)
	}
	switch {
	case slices.ContainsFunc(t.test.failed, isInFirstPair):
	case t.test.result == "" && t.test.replicateCount == screeningCount:
	case t.test.result == "" && t.test.replicateCount == firstDecisionCount && slices.ContainsFunc(t.test.open, recurs):
	default:
		t.test, t.isConfirming, t.hasConfirmed = t.newTest(), false, !t.startsWithCone()
		t.resetCones()
	}
}

// reviewBoundaries follows each look of a wide change. An accident in one boundary can recur in a third of the cones. So unless
// some harm that decides the result has half of its mean on every boundary, the test starts again with exact pairs.
func (t *trial) reviewBoundaries() {
	recurs := func(subject Subject) bool {
		current := t.test.findEstimate(subject)
		var groups [len(sharedBoundaries)][]Measurement
		for replicate := firstDecisionCount; replicate < len(current.measurements); replicate++ {
			if t.getPair(PairChange, replicate).ConeSize > 0 {
				groups[replicate%len(groups)] = append(groups[replicate%len(groups)], current.measurements[replicate])
			}
		}
		return !slices.ContainsFunc(groups[:], func(group []Measurement) bool {
			return len(group) > 1 && 2*newEstimate(subject, group).mean < current.mean
		})
	}
	deciding := t.test.failed
	if len(deciding) == 0 {
		deciding = t.test.probable
	}
	if t.test.result != "" && len(deciding) > 0 && !slices.ContainsFunc(deciding, recurs) {
		t.test, t.cones = t.newTest(), make([]int, len(batchEnds))
	}
}

// buildCone returns the Cone of the run of a key, or nil if that pair is exact.
func (e *Evaluation) buildCone(key PairKey, run *model.RunSpec) *model.Cone {
	if key.Cone == exactCone {
		return nil
	}
	planned := &e.plannedCones[key.Cone-1]
	cone := planned.Cone
	key.Cone, key.Replicate = exactCone, planned.selectBoundary(key.Replicate)
	boundary := e.NewRequest(key).Run
	cone.Replicate, cone.Faults, cone.PushDelay = boundary.Replicate, boundary.Faults, boundary.PushDelay
	if !cone.IsWide {
		targets, isNarrow := e.listConeTargets(run.Change)
		if !isNarrow {
			return nil
		}
		cone.Services = model.MergeServices(cone.Services, targets)
		// All changes share the boundaries without faults.
		if services := model.MergeServices(cone.Services, listFaultTargets(run.Faults)); e.hasOnlyRelativeFaults() && e.prepared.IsSmallCone(services) {
			cone.Services, cone.Faults = services, nil
		}
	}
	if !e.prepared.IsSmallCone(cone.Services) {
		return nil
	}
	return &cone
}

func (e *Evaluation) hasOnlyRelativeFaults() bool {
	isShared := func(fault spec.Fault) bool { return !fault.Services.IsRelative() }
	return !slices.ContainsFunc(e.source.Faults, isShared) && !slices.ContainsFunc(e.run.Faults, func(fault model.Fault) bool { return fault.Services == nil })
}

func listFaultTargets(faults []model.Fault) (targets []int) {
	for _, fault := range faults {
		targets = append(targets, fault.Services...)
	}
	return targets
}

// PairSummary describes one pair of an Evaluation.
type PairSummary struct {
	Kind      string `json:"kind"`
	Replicate int    `json:"replicate"`
	// Variant says how the pair's change or runs differ from those of Kind. It is empty if they do not.
	Variant string `json:"variant,omitempty"`
	// ConeSize counts the executed services. It is 0 for an exact pair.
	ConeSize int `json:"cone_size"`
	// Score is the highest one before any allowance. Service and Check are empty unless it is above 0.
	Score   spec.Ratio `json:"score"`
	Service string     `json:"service,omitempty"`
	Check   Check      `json:"check,omitempty"`
}

// ListPairs describes the pairs that Add has received, by kind and replicate.
func (e *Evaluation) ListPairs() (pairs []PairSummary) {
	for _, key := range e.addedKeys {
		summary := PairSummary{Kind: pairKindNames[key.Kind], Replicate: key.Replicate, Variant: e.describeVariant(key), ConeSize: e.results[key].ConeSize}
		for _, m := range e.results[key].Measurements {
			if score := m.ComputeScore(); score > summary.Score {
				summary.Score, summary.Service, summary.Check = score, e.getServiceName(m.Service), m.Check
			}
		}
		pairs = append(pairs, summary)
	}
	slices.SortFunc(pairs, func(a, b PairSummary) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Variant, b.Variant), a.Replicate-b.Replicate, a.ConeSize-b.ConeSize, cmp.Compare(a.Score, b.Score))
	})
	return pairs
}

func (e *Evaluation) describeVariant(key PairKey) string {
	var parts []string
	if key.EnvelopeStep == noEnvelopeStep {
		parts = append(parts, "without the envelope")
	} else if key.EnvelopeStep > 0 {
		narrower := e.envelopes[key.EnvelopeStep]
		parts = append(parts, fmt.Sprintf("with the envelope {cpu_cost: %s, startup_time: %s}", narrower.CPUCost, narrower.StartupTime))
	}
	if key.OmitsControllerKeys {
		parts = append(parts, "without live controller keys")
	}
	if key.HasUnrecordedCosts {
		parts = append(parts, "with measured costs")
	}
	return strings.Join(parts, " and ")
}
