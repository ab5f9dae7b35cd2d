package loadbench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// zipfExponent makes the busiest tenth of 20 submitters send about half of the changes.
	zipfExponent = 1.2
	// gapVariation is the coefficient of variation of the gaps between arrivals; that of a Poisson process is 1.
	gapVariation = 3.0
	// maxCPUCostDeviation bounds how far a harmless change moves cpu_cost.
	maxCPUCostDeviation = spec.One / 50
	// duplicateWindow is the number of latest changes from which a duplicate is drawn.
	duplicateWindow = 10
	// hubCount services with the most callers, and as many with the most hosts, are the targets of KindHub.
	hubCount = 10
	// A change of KindWideHarmful multiplies the cpu_cost of wideServiceCount services by wideCPUCostFactor.
	wideServiceCount  = 120
	wideCPUCostFactor = 3
	// One service in spreadingDivisor, those with the most hard callers, is a possible target of KindSpreading.
	spreadingDivisor = 10
)

// Kind classifies a submission by how its change was constructed.
type Kind string

// Kinds of submissions.
const (
	KindSingleService Kind = "single_service"
	KindFleetWide     Kind = "fleet_wide"
	KindHub           Kind = "hub"
	KindHarmful       Kind = "harmful"
	KindWideHarmful   Kind = "wide_harmful"
	KindDuplicate     Kind = "duplicate"
	// KindSpreading has one of spreadingEdits. A service with enough headroom can pass it, so either result is valid.
	KindSpreading Kind = "spreading"
	// KindOpaque is a service's first opaque change on a snapshot, and KindFurtherOpaque any later one.
	KindOpaque        Kind = "opaque"
	KindFurtherOpaque Kind = "further_opaque"
)

// opaqueKeys are drawn uniformly, so half of the opaque changes are versions.
var opaqueKeys = [...]string{"image", "image", "feature_variant", "upstream_url"}

// spreadingEdits are used in rotation. They harm the neighbors of a service by overload, by retries, and by a restart loop.
var spreadingEdits = [...]struct {
	cpuCostFactor spec.Ratio
	settings      spec.Settings
}{
	{spec.One * 3 / 2, nil},
	{spec.One, spec.Settings{"max_retries": "6", "retry_budget": "3", "request_timeout": "50ms"}},
	{spec.One, spec.Settings{"startup_time": "4m"}},
}

func (k Kind) isHarmful() bool { return k == KindHarmful || k == KindWideHarmful }

// Mix gives the share of each kind of submission. The rest are harmless single-service changes.
type Mix struct {
	// Opaque is a share of all submissions. The other fields are shares of the remaining ones.
	Opaque      float64 `json:"opaque"`
	FleetWide   float64 `json:"fleet_wide"`
	Hub         float64 `json:"hub"`
	Harmful     float64 `json:"harmful"`
	WideHarmful float64 `json:"wide_harmful"`
	Duplicate   float64 `json:"duplicate"`
	Spreading   float64 `json:"spreading"`
}

func (m Mix) isValid() bool {
	return min(m.Opaque, m.FleetWide, m.Hub, m.Harmful, m.WideHarmful, m.Duplicate, m.Spreading) >= 0 &&
		max(m.Opaque, m.FleetWide+m.Hub+m.Harmful+m.WideHarmful+m.Duplicate+m.Spreading) <= 1
}

type submission struct {
	kind           Kind
	submitterIndex int
	change         spec.Change
}

// workload generates submissions and arrival times from a seed.
type workload struct {
	random                       *rand.Rand
	mix                          Mix
	services, hubs               []string
	serviceRanks, submitterRanks *rand.Zipf
	// spreadingTargets are the services of KindSpreading, and spreadingCount counts its changes so far.
	spreadingTargets []string
	spreadingCount   int
	// deviations is a permutation, which makes successive changes distinct.
	deviations []int
	credits    map[Kind]float64
	generated  []spec.Change
}

func newWorkload(seed uint64, mix Mix, fleet *snapshot.Fleet, submitterCount int) *workload {
	random := rand.New(rand.NewPCG(seed, 0))
	services := slices.Clone(fleet.ServiceNames())
	random.Shuffle(len(services), func(a, b int) { services[a], services[b] = services[b], services[a] })
	return &workload{
		random: random, mix: mix, services: services, hubs: listHubs(fleet), spreadingTargets: listSpreadingTargets(fleet),
		serviceRanks:   rand.NewZipf(random, zipfExponent, 4, uint64(len(services)-1)),
		submitterRanks: rand.NewZipf(random, zipfExponent, 1, uint64(submitterCount-1)),
		deviations:     random.Perm(int(maxCPUCostDeviation)),
		credits:        map[Kind]float64{},
	}
}

// listHubs returns the services with the most callers, and those with the most hosts.
func listHubs(fleet *snapshot.Fleet) []string {
	callerCounts, hostCounts := map[string]int{}, map[string]int{}
	for _, call := range fleet.Calls {
		callerCounts[fleet.Services[call.Callee].Name]++
	}
	for _, service := range fleet.Services {
		hostCounts[service.Name] = len(service.Slots)
	}
	return slices.Concat(listTopServices(fleet, callerCounts, hubCount), listTopServices(fleet, hostCounts, hubCount))
}

// listSpreadingTargets returns the services whose failures fail the most callers.
func listSpreadingTargets(fleet *snapshot.Fleet) []string {
	callerCounts := map[string]int{}
	for _, call := range fleet.Calls {
		if call.Kind == snapshot.CallHard {
			callerCounts[fleet.Services[call.Callee].Name]++
		}
	}
	return listTopServices(fleet, callerCounts, max(1, len(fleet.Services)/spreadingDivisor))
}

// listTopServices returns the maxCount services with the highest counts.
func listTopServices(fleet *snapshot.Fleet, counts map[string]int, maxCount int) []string {
	ranked := slices.SortedStableFunc(slices.Values(fleet.ServiceNames()), func(a, b string) int { return counts[b] - counts[a] })
	return ranked[:min(maxCount, len(ranked))]
}

// drawKinds returns count kinds in random order. Their shares follow the mix
// exactly, with fractions carried over to the next call.
func (w *workload) drawKinds(count int) []Kind {
	var kinds []Kind
	addKind := func(kind Kind, share float64) {
		w.credits[kind] += share * float64(count)
		for ; w.credits[kind] > 0.5 && len(kinds) < count; w.credits[kind]-- {
			kinds = append(kinds, kind)
		}
	}
	modelledShare := 1 - w.mix.Opaque
	addKind(KindOpaque, w.mix.Opaque)
	addKind(KindFleetWide, modelledShare*w.mix.FleetWide)
	addKind(KindHub, modelledShare*w.mix.Hub)
	addKind(KindHarmful, modelledShare*w.mix.Harmful)
	addKind(KindWideHarmful, modelledShare*w.mix.WideHarmful)
	addKind(KindDuplicate, modelledShare*w.mix.Duplicate)
	addKind(KindSpreading, modelledShare*w.mix.Spreading)
	kinds = append(kinds, slices.Repeat([]Kind{KindSingleService}, count-len(kinds))...)
	w.random.Shuffle(count, func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	return kinds
}

func (w *workload) drawSubmissions(count int) (submissions []submission) {
	for _, kind := range w.drawKinds(count) {
		if kind == KindDuplicate && len(w.generated) == 0 {
			kind = KindSingleService
		}
		submissions = append(submissions, submission{kind, int(w.submitterRanks.Uint64()), w.drawChange(kind)})
	}
	return submissions
}

func (w *workload) drawChange(kind Kind) spec.Change {
	index := len(w.generated)
	if kind == KindDuplicate {
		return w.generated[index-1-w.random.IntN(min(index, duplicateWindow))]
	}
	deviation := spec.Ratio((1 + w.deviations[index%len(w.deviations)]) * (2*w.random.IntN(2) - 1))
	targets := spec.ServiceSet{Names: []string{w.services[w.serviceRanks.Uint64()]}}
	edit := spec.Edit{Multiply: map[string]spec.Ratio{"cpu_cost": spec.One + deviation}}
	switch kind {
	case KindOpaque:
		key := opaqueKeys[w.random.IntN(len(opaqueKeys))]
		edit = spec.Edit{Set: spec.Settings{key: spec.Value(fmt.Sprintf("build-%08x", w.random.Uint32()))}}
	case KindFleetWide:
		targets = spec.ServiceSet{Group: spec.GroupAll}
	case KindHub:
		targets.Names[0] = w.hubs[w.random.IntN(len(w.hubs))]
	case KindHarmful:
		edit.Set = spec.Settings{"crash": "always"}
	case KindSpreading:
		harm := spreadingEdits[w.spreadingCount%len(spreadingEdits)]
		w.spreadingCount++
		targets.Names[0] = w.spreadingTargets[w.random.IntN(len(w.spreadingTargets))]
		edit.Multiply["cpu_cost"], edit.Set = harm.cpuCostFactor+deviation, harm.settings
	case KindWideHarmful:
		edit.Multiply["cpu_cost"] *= wideCPUCostFactor
		targets.Names = nil
		for _, serviceIndex := range w.random.Perm(len(w.services))[:min(wideServiceCount, len(w.services))] {
			targets.Names = append(targets.Names, w.services[serviceIndex])
		}
		slices.Sort(targets.Names)
	}
	change := *spec.NewChange(targets, edit)
	change.Name = fmt.Sprintf("load-%d", index)
	w.generated = append(w.generated, change)
	return change
}

// drawBurstOffsets returns count sorted arrival times, uniform over window.
func (w *workload) drawBurstOffsets(count int, window time.Duration) (offsets []time.Duration) {
	for range count {
		offsets = append(offsets, time.Duration(w.random.Float64()*float64(window)))
	}
	slices.Sort(offsets)
	return offsets
}

// drawBurstyOffsets returns count sorted arrival times within duration, whose
// gaps follow a hyperexponential distribution with gapVariation.
func (w *workload) drawBurstyOffsets(count int, duration time.Duration) []time.Duration {
	shortShare := (1 + math.Sqrt((gapVariation*gapVariation-1)/(gapVariation*gapVariation+1))) / 2
	times := make([]float64, count+1)
	for index := range count {
		share := shortShare
		if w.random.Float64() >= shortShare {
			share = 1 - shortShare
		}
		times[index+1] = times[index] + w.random.ExpFloat64()/share
	}
	offsets := make([]time.Duration, count)
	for index := range offsets {
		offsets[index] = time.Duration(float64(duration) * times[index] / times[count])
	}
	return offsets
}
