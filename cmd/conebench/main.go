package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"github.com/kobaltline/twin/internal/bench/accuracy"
	"github.com/kobaltline/twin/internal/bench/loadbench"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"golang.org/x/sync/errgroup"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	dir      = flag.String("fleet", "", "")
	seed     = flag.Uint64("seed", 31, "")
	nf       = flag.Int("fleets", 1, "")
	only     = flag.String("only", "", "")
	skip     = flag.String("skip", "#", "")
	scen     = flag.String("scenarios", "", "")
	hosts    = flag.Int("hosts", 400, "")
	services = flag.Int("services", 32, "")
	calls    = flag.Int("calls", 120, "")
	random   = flag.Int("random", 0, "")
	common   = flag.Int("common", 0, "")
	class    = flag.String("class", "", "")
	exact    = flag.Bool("exact", false, "")
	reseed   = flag.Int("reseed", 0, "")
	prof     = flag.String("prof", "", "")
	stop     = flag.Bool("stop", false, "")
	mult     = flag.Float64("mult", 0, "")
	gib      = flag.Int64("gib", 3, "")
	reps     = flag.Int("reps", 0, "only this many exact pairs")
	list     = flag.String("list", "", "")
	fit      = flag.Bool("fit", false, "")
	mu       sync.Mutex
)

func main() {
	flag.Parse()
	debug.SetGCPercent(60)
	if *prof != "" {
		pprof.StartCPUProfile(must(os.Create(*prof)))
		defer pprof.StopCPUProfile()
	}
	for f := range *nf {
		runFleet(*seed + uint64(f))
	}
}
func runFleet(seed uint64) {
	var kinds []string
	var changes []spec.Change
	var fleets []*rehearsal.Fleet
	ctx := context.Background()
	if *dir != "" {
		s, _, err := snapshot.Build(ctx, *dir)
		fleet := must(rehearsal.NewFleet(must(s, err)))
		fleet.Preload(4)
		kinds, changes = loadbench.DrawBurst(seed, &s.Fleet)
		if *mult > 0 {
			kinds, changes = []string{"fleet_wide"}, []spec.Change{*spec.NewChange(spec.ServiceSet{Group: spec.GroupAll}, spec.Edit{Multiply: map[string]spec.Ratio{"cpu_cost": spec.Ratio(*mult*1e6 + .5)}})}
		}
		for range kinds {
			fleets = append(fleets, fleet)
		}
	} else {
		var classes []string
		if *class != "" {
			classes = strings.Split(*class, ",")
		}
		kinds, changes, fleets = accuracy.Draw(generator.Options{Seed: seed, HostCount: *hosts, ServiceCount: *services, CallCount: *calls}, classes, *random, *common, 0)
	}
	cache := rehearsal.NewControlCache(*gib << 30)
	resolver := scenario.NewResolver(&fleets[0].Snapshot.Fleet)
	if *fit {
		for i := range changes {
			if !strings.Contains(kinds[i], *only) {
				continue
			}
			ch := fleets[i].Snapshot.Config.StartFit(&changes[i], spec.NewDefaultPolicy().Envelope)
			x := rehearsal.Executor{Cache: cache, SavesMemory: true}
			var ss []spec.Scenario
			for _, s := range scenario.ListBuiltIn() {
				if s.Mode == spec.ModeStaged || s.Mode == spec.ModeReverted {
					ss = append(ss, s)
				}
			}
			rehearsal.Fit(fleets[i], ch, ss, func(c *spec.Change, m []spec.Scenario) ([]rehearsal.Outcome, error) {
				full, cpu := 0, 0.0
				x.OnRun = func(o model.RunSpec, s verdict.Stats, _ error) {
					mu.Lock()
					defer mu.Unlock()
					cpu += s.CPUSeconds
					if s.Engine != "differential" {
						full++
					}
				}
				o, err := x.Rehearse(ctx, fleets[i], c, m, nil)
				fmt.Print(i, len(c.Rollout), c.GetStages()[len(c.GetStages())-1].Budget, " full ", full, " cpu ", int(cpu))
				for j, v := range o {
					fmt.Print(" ", m[j].Name, ":", m[j].Mode, ":", v.Verdict.Result, v.Verdict.Replicates, "/", v.Verdict.Estimate.Mean)
				}
				fmt.Println()
				return o, err
			})
		}
		return
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	var failed sync.Map
	for _, source := range scenario.ListBuiltIn() {
		if *scen != "" && !strings.Contains(","+*scen+",", ","+source.Name+",") {
			continue
		}
		g.Go(func() error {
			for i := range changes {
				if !strings.Contains(kinds[i], *only) || strings.Contains(kinds[i], *skip) {
					continue
				}
				if *list != "" && !strings.Contains(string(must(os.ReadFile(*list))), fmt.Sprintf("%d/%d/%s\n", seed, i, source.Name)) {
					continue
				}
				if _, f := failed.Load(i); f && *stop {
					continue
				}
				fleet := fleets[i]
				rule := must(verdict.NewEvaluation(fleet.Prepared, resolver, &changes[i], &source))
				var pairs []map[string]any
				rounds := 0
				var rm sync.Mutex
				var step verdict.Step
				var full rehearsal.FullRuns
				do := func(r verdict.PairRequest) {
					run := r.Run
					if *exact {
						run.Cone = nil
					}
					isCone := run.Cone != nil
					if *reseed > 0 && run.Replicate > 1 {
						run.Replicate += *reseed
					}
					x := rehearsal.Executor{Cache: cache, SavesMemory: true}
					var runs [][]any
					if r.Key.Kind == verdict.PairChange && !isCone {
						x.FullRuns = full
					}
					x.OnRun = func(o model.RunSpec, s verdict.Stats, _ error) {
						rm.Lock()
						defer rm.Unlock()
						runs = append(runs, []any{o.Replicate, o.Change != nil, s.Engine != "differential", float64(int(s.CPUSeconds*1e4)) / 1e4, s.EventsExecuted})
						if r.Key.IsFirst() && !isCone && s.Engine != "differential" {
							if o.Change != nil {
								full.Candidate = true
							} else if len(o.Faults) > 0 {
								full.Control = true
							}
						}
					}
					p, st, err := x.ExecutePair(ctx, fleet, run)
					must(p, err)
					ms := map[string]float64{}
					for _, m := range p.Measurements {
						if run.Change.Services.IsAll() {
							m.Margin = m.ChangedMargin
						}
						if s := m.ComputeScore().Float64(); s > .2 || s < -.2 {
							ms[fmt.Sprint(m.Service, "/", m.Check)] = float64(int(s*100)) / 100
						}
					}
					seeds := -1
					if isCone {
						seeds = len(run.Cone.Services)
					}
					pairs = append(pairs, map[string]any{"kind": r.Key.Kind, "rep": r.Key.Replicate, "seeds": seeds, "size": p.ConeSize, "cpu": st.CPUSeconds, "runs": runs, "ms": ms, "round": rounds})
					if !r.Key.IsFirst() {
						q := new(verdict.PairResult)
						q.UnmarshalBinary(must(p.MarshalBinary()))
						p = q
					}
					rule.Add(r, p)
				}
				v := &verdict.Verdict{Assessment: &verdict.AssessmentPart{}}
				if *reps > 0 {
					for r := range *reps {
						do(rule.NewRequest(verdict.PairKey{Replicate: r}))
					}
				} else {
					for step = rule.Next(); step.Verdict == nil; step = rule.Next() {
						rounds++
						for _, r := range step.Needed {
							do(r)
						}
					}
					v = step.Verdict
				}
				if v.Result == verdict.Fail {
					failed.Store(i, true)
				}
				text := string(must(json.Marshal(changes[i])))
				es := -1
				if v.Estimate != nil {
					es, _ = fleet.Snapshot.FindService(v.Estimate.Service)
				}
				mu.Lock()
				fmt.Println(string(must(json.Marshal(map[string]any{"seed": seed, "i": i, "kind": kinds[i], "change": text[:min(len(text), 200)], "scenario": source.Name, "result": v.Result, "n": v.Replicates, "est": v.Estimate, "es": es, "unv": v.Assessment.Unverified, "pairs": pairs, "rounds": rounds}))))
				mu.Unlock()
			}
			return nil
		})
	}
	g.Wait()
}
