package verdict

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

// The first pair of every kind is exact, unless the change is an outage in itself. The later pairs of a narrow change are cones that grow from its targets and from
// the subjects that are still open. Those of a wide change are exact during the screening. Its cones then only confirm a failure:
// they lack some causes and fault times, so exact pairs decide every other subject.
// journal/cone-pairs.md and journal/wide-changes.md have the alternatives that were measured.

const (
	// suspectScore is the score in the first pair above which a subject is inside the cones of the first look.
	suspectScore = spec.One / 2
	// causeScore is the score from which a pair counts as having some harm, such as that of a callee which may cause its callers' errors.
	causeScore = spec.One / 8
	// maxConfirmedCount bounds the subjects' services in a cone that only confirms a failure.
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
	// isIsolated is true if a wide change acts only on Services, and no run has the scenario's faults.
	isIsolated bool
}

func (c *plannedCone) listFlags() [4]bool {
	return [...]bool{c.IsFixed, c.IsWide, c.sharesBoundaries, c.isIsolated}
}

// selectBoundary returns the replicate whose exact runs are the boundary of a replicate's cone.
func (c *plannedCone) selectBoundary(replicate int) int {
	if replicate < firstDecisionCount || !c.sharesBoundaries {
		return replicate
	}
	return sharedBoundaries[selectBoundaryIndex(replicate)]
}

// selectBoundaryIndex returns the index into sharedBoundaries for a replicate after the first decision. A service has similar
// load jitter in replicates that are 3 apart, so each group of three rotates the order of the previous one.
func selectBoundaryIndex(replicate int) int {
	offset, count := replicate-firstDecisionCount, len(sharedBoundaries)
	return (offset - offset/count) % count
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
		return m.Check.MeasuresErrors() && m.ComputeScore() >= maxScore
	}
	cone := t.addCone(plannedCone{Cone: model.Cone{IsFixed: true}, sharesBoundaries: true})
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
	return e.NewRequest(PairKey{Cone: e.addCone(plannedCone{Cone: model.Cone{IsFixed: true}, sharesBoundaries: true})})
}

// describeCones says if no pair of the verdict is exact.
func (e *Evaluation) describeCones() []Note {
	if e.getFirstPair().ConeSize == 0 {
		return nil
	}
	return []Note{{Code: NoteTargetsOnly, Message: "the change is an outage without any fault, so this scenario executed only its targets; " +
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
	exactCount := max(firstDecisionCount, t.test.minCount)
	if t.isNarrow {
		exactCount = 1
	} else if t.test.tenfoldCount == 0 {
		exactCount = maxReplicateCount
	}
	t.cones = slices.Repeat([]int{exactCone}, 1+findBatch(exactCount-1))
}

// planCone sets the cone of the next look's batch, unless that has one. The first pair must have a result.
func (t *trial) planCone() {
	switch {
	case findBatch(findNextLook(t.test.replicateCount)-1) < len(t.cones):
	case t.isConfirming && len(t.cones) > 1:
		t.cones = append(t.cones, t.cones[len(t.cones)-1])
	case t.isNarrow:
		t.planNarrowCone()
	case !t.planWideConfirmation():
		t.cones = append(t.cones, exactCone)
	}
}

func (t *trial) planNarrowCone() {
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
	if len(t.cones) == findBatch(firstDecisionCount) {
		t.firstOpenSubjects = subjects
	}
	needsOwnBoundaries := t.hasRejectedBoundaries || t.hasIntermittentDelay() ||
		t.test.replicateCount == intermediateCount && slices.ContainsFunc(subjects, t.isSporadic)
	cone := plannedCone{Cone: model.Cone{IsFixed: t.isConfirming}, sharesBoundaries: t.isConfirming || !needsOwnBoundaries}
	if cone.IsFixed {
		cone.Services = listServices(subjects, maxConfirmedCount)
	} else {
		cone.Services = t.addFailingCallees(listServices(subjects, len(subjects)))
	}
	t.cones = append(t.cones, t.addCone(cone))
}

// planWideConfirmation reports whether it has planned a cone of only the worst likely failures, because a scenario fails with
// one subject. The others keep their estimates.
func (t *trial) planWideConfirmation() bool {
	worst := listServices(t.listLikelyFailures(), maxConfirmedCount)
	if t.hasConfirmed || len(worst) == 0 {
		return false
	}
	cone := plannedCone{Cone: model.Cone{IsWide: true, Services: t.addFailingCallees(worst)}, sharesBoundaries: true}
	if !t.prepared.IsSmallCone(cone.Services) {
		cone.Services, cone.IsFixed = worst, true
	}
	t.cones, t.isConfirming, t.test.minCount = append(t.cones, t.addCone(cone)), true, 0
	t.test.open = slices.DeleteFunc(t.test.open, func(subject Subject) bool { return !slices.Contains(worst, subject.Service) })
	return true
}

// listServices returns the first maxCount distinct services of subjects, sorted.
func listServices(subjects []Subject, maxCount int) (services []int) {
	for _, subject := range subjects {
		index, isListed := slices.BinarySearch(services, subject.Service)
		if !isListed && subject.Service != NoService && len(services) < maxCount {
			services = slices.Insert(services, index, subject.Service)
		}
	}
	return services
}

// addFailingCallees adds the direct and indirect callees that fail more requests in an earlier pair in which one of the sorted
// services is worse. They may cause its errors only under a load that no boundary has.
func (t *trial) addFailingCallees(services []int) []int {
	all := slices.Clone(services)
	for replicate := range batchEnds[len(t.cones)-1] {
		failsMore, reached := map[int]bool{}, []int(nil)
		for _, m := range t.getPair(PairChange, replicate).Measurements {
			_, isListed := slices.BinarySearch(services, m.Service)
			switch {
			case m.getExcess() < multiply(m.ChangedMargin, causeScore):
			case isListed:
				reached = append(reached, m.Service)
			case m.Check.MeasuresErrors():
				failsMore[m.Service] = true
			}
		}
		reached = slices.Compact(reached)
		for index := 0; index < len(reached); index++ {
			for _, call := range listOutgoingCalls(t.prepared.Snapshot.Calls, reached[index]) {
				if failsMore[call.Callee] && call.Kind != snapshot.CallAsync {
					reached, failsMore[call.Callee] = append(reached, call.Callee), false
				}
			}
		}
		all = append(all, reached...)
	}
	return model.MergeServices(all)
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
		return other.listFlags() == cone.listFlags() && slices.Equal(other.Services, cone.Services)
	})
	if index < 0 {
		index, e.plannedCones = len(e.plannedCones), append(e.plannedCones, cone)
	}
	return index + 1
}

// buildCone returns the Cone of the run of a key, or nil if that pair is exact. It removes the faults of an isolated run.
func (e *Evaluation) buildCone(key PairKey, run *model.RunSpec) *model.Cone {
	// The cone of a reference has all pushed services beside the change's own. It costs about a full run, and no other change can share it.
	if key.Cone == exactCone || run.Reference != "" {
		return nil
	}
	planned := &e.plannedCones[key.Cone-1]
	cone := planned.Cone
	key.Cone, key.Replicate = exactCone, planned.selectBoundary(key.Replicate)
	boundary := e.NewRequest(key).Run
	cone.Replicate, cone.Faults, cone.PushDelay = boundary.Replicate, boundary.Faults, boundary.PushDelay
	if planned.isIsolated { // Unrecorded costs follow the scenario's faults.
		count := len(e.run.Faults)
		run.Faults, cone.Faults = slices.Concat(run.Faults[count:]), slices.Concat(cone.Faults[count:])
	}
	if !cone.IsWide && !planned.isIsolated {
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
