package outcome

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "seed of the first generated fleet")
	fleetCount   = flag.Uint64("fleets", 1, "generated fleets of each profile")
	serviceCount = flag.Int("services", 40, "services of each generated fleet, with 13 hosts on average")
)

// workload turns the generated CPU of a service, which serves as its demand, into telemetry with request metrics. It shares no code with the comparison.
type workload struct {
	// idleCPU is the utilization of a host without requests. A request costs costFactor, which varies by costNoise with the mix of requests.
	idleCPU, costFactor, costNoise float64
	demandFactor, errorRate        float64
	// failuresPerHostHour is on top of the generator's.
	failuresPerHostHour float64
}

func (w workload) rewriteService(random *rand.Rand, fleet *snapshot.Fleet, service *snapshot.Service) {
	var points []snapshot.MetricsPoint
	cost, samplesPerBlock := 0.0, int(5*time.Minute/fleet.Interval.Standard())
	for sample := range fleet.SampleCount {
		if sample%samplesPerBlock == 0 {
			cost = w.costFactor * math.Exp(w.costNoise*random.NormFloat64())
		}
		var demand, dropped float64
		for slot, cpu := range service.CPURow(sample) {
			if cpu == 0 {
				continue
			}
			own := w.demandFactor * float64(cpu) / snapshot.CPUScale * service.Slots[slot].Capacity.Float64()
			utilization := w.idleCPU + (1-w.idleCPU)*cost*own/service.Slots[slot].Capacity.Float64()
			demand, dropped = demand+own, dropped+own*max(0, 1-1/utilization)
			service.CPURow(sample)[slot] = uint16(min(1, utilization) * snapshot.CPUScale)
			// A host that is far beyond its capacity fails its probes.
			rate := w.failuresPerHostHour + 2*max(0, utilization-1.2)
			if random.Float64() < rate*fleet.Interval.Standard().Hours() {
				service.Failures = append(service.Failures, snapshot.Failure{Slot: slot, FirstSample: sample, LastSample: sample})
			}
		}
		errorRate := min(1, w.errorRate*random.ExpFloat64()+dropped/max(demand, 1e-9))
		points = append(points, snapshot.MetricsPoint{FirstSample: sample, RequestsPerSecond: snapshot.RoundToRatio(1000 * demand), ErrorRate: snapshot.RoundToRatio(errorRate)})
	}
	slices.SortFunc(service.Failures, snapshot.CompareFailures)
	service.SetMetrics(fleet.Window, points)
}

type tally struct{ comparedCount, harmedCount int }

// compareGeneratedFleets treats each service as the target of a rollout between two recordings that are 6 to 24 hours apart.
// edit changes the later workload. Without it, both recordings are as generated, with one mean request rate.
func compareGeneratedFleets(t *testing.T, keepsCalls bool, edit func(*rand.Rand, *workload)) (counts tally) {
	var precision api.Precision
	for seed := *firstSeed; seed < *firstSeed+*fleetCount; seed++ {
		for _, profile := range []generator.Profile{generator.ProfileCalm, generator.ProfileBusy} {
			random := rand.New(rand.NewPCG(seed, 1))
			start := time.Date(2026, time.March, 2, random.IntN(24), 0, 0, 0, time.UTC)
			generateFleet := func(end time.Time) *snapshot.Fleet {
				options := generator.Options{Profile: profile, HostCount: 13 * *serviceCount, ServiceCount: *serviceCount, CallCount: 4 * *serviceCount, Seed: seed, End: end}
				return &testsupport.RequireValue(generator.Generate(t.Context(), options)).Fleet
			}
			before, after := generateFleet(start), generateFleet(start.Add(time.Duration(7+random.IntN(17))*time.Hour))
			inferred := testsupport.RequireValue(mix.LoadInferred(t.Context(), testsupport.RequireValue(snapshot.New(*before, nil))))
			for index := 0; index < len(before.Services) && edit != nil; index++ {
				own := workload{idleCPU: 0.15 * random.Float64(), costFactor: 1, costNoise: 0.05, demandFactor: 1, errorRate: 0.002 * random.Float64()}
				own.rewriteService(random, before, &before.Services[index])
				edit(random, &own)
				own.rewriteService(random, after, &after.Services[index])
			}
			if !keepsCalls {
				after.Calls = nil // The errors of a workload do not reach its callers.
			}
			change := before.Config.StartFit(spec.NewChange(spec.ServiceSet{Group: spec.GroupAll}, spec.Edit{Set: spec.Settings{"version": "2"}}), spec.NewDefaultPolicy().Envelope)
			earlier, later := NewRecording(before), NewRecording(after)
			for _, name := range before.ServiceNames() {
				effect := testsupport.RequireValue(ComputeEffect(EffectInput{Fleet: before, Inferred: inferred[name], Change: change, Service: name}))
				prediction := Prediction{Service: name, Baseline: ReadBaseline(earlier, name, start, nil, nil), Effect: effect}
				if result, isCompared := prediction.Compare(later, Span{start, start.Add(observationTime)}, nil); isCompared {
					counts.comparedCount, counts.harmedCount = counts.comparedCount+1, counts.harmedCount+min(1, len(result.Harms))
					precision = MergePrecisions(precision, result.GetPrecision())
				}
			}
		}
	}
	t.Logf("%d of %d harmed; precision %+v", counts.harmedCount, counts.comparedCount, precision)
	testsupport.AssertEqual(t, "compared services", counts.comparedCount, 2**serviceCount*int(*fleetCount))
	return counts
}

func TestChangesOfDemandAreNoHarm(t *testing.T) {
	for name, edit := range map[string]func(*rand.Rand, *workload){
		"as-generated": nil,
		"daily-cycle":  func(*rand.Rand, *workload) {},
		"lower":        func(random *rand.Rand, later *workload) { later.demandFactor = 0.1 + 0.9*random.Float64() },
		"higher":       func(random *rand.Rand, later *workload) { later.demandFactor = 1 + 3*random.Float64() },
	} {
		t.Run(name, func(t *testing.T) {
			if counts := compareGeneratedFleets(t, false, edit); counts.harmedCount > counts.comparedCount/1000 {
				t.Errorf("%+v; expected at most one false alarm in 1,000", counts)
			}
		})
	}
}

func TestPlantedRegressionsAreHarm(t *testing.T) {
	for name, edit := range map[string]func(*rand.Rand, *workload){
		"1.5-times-the-cpu": func(_ *rand.Rand, later *workload) { later.costFactor = 1.5 },
		"twice-the-cpu":     func(_ *rand.Rand, later *workload) { later.costFactor = 2 },
		"5-percent-errors":  func(_ *rand.Rand, later *workload) { later.errorRate = 0.05 },
		"hourly-restarts":   func(_ *rand.Rand, later *workload) { later.failuresPerHostHour = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			if counts := compareGeneratedFleets(t, false, edit); counts.harmedCount < counts.comparedCount*4/5 {
				t.Errorf("%+v; expected harm in at least four fifths", counts)
			}
		})
	}
}

func TestErrorsOfAFewServicesAreHarmDespiteTheirCalls(t *testing.T) {
	plantedCount := 0
	counts := compareGeneratedFleets(t, true, func(random *rand.Rand, later *workload) {
		if random.IntN(5) == 0 {
			later.errorRate, plantedCount = 0.05, plantedCount+1
		}
	})
	if t.Log("planted:", plantedCount); counts.harmedCount < plantedCount*4/5 || counts.harmedCount > plantedCount {
		t.Errorf("%+v; expected harm in at least four fifths of the %d services with errors, and in no more", counts, plantedCount)
	}
}
