// Command conebench compares the verdicts of cone pairs with those of exact pairs, and of exact pairs with other random numbers.
package main

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/bench/accuracy"
	"github.com/kobaltline/twin/internal/bench/loadbench"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	firstSeed    = flag.Uint64("seed", 31, "")
	fleetCount   = flag.Int("fleets", 1, "")
	hostCount    = flag.Int("hosts", 4000, "")
	serviceCount = flag.Int("services", 300, "")
	callCount    = flag.Int("calls", 3000, "")
	randomCount  = flag.Int("random", 8, "")
	commonCount  = flag.Int("common", 3, "")
	classes      = flag.String("class", "fleet-wide", "")
	directory    = flag.String("fleet", "", "a fleet directory, for the fleet-wide changes of a burst")
	variants     = flag.String("variants", "cone,exact,reseed", "")
	storePath    = flag.String("store", "store", "directory for the pairs of verdicts that had a cone")
	onlyStored   = flag.Bool("stored", false, "skip the other verdicts")
	outputMutex  sync.Mutex
)

func main() {
	flag.Parse()
	debug.SetGCPercent(100)
	for index := range *fleetCount {
		runFleet(*firstSeed + uint64(index))
	}
}

type storedPair struct {
	Data       []byte
	CPUSeconds float64
	result     *verdict.PairResult
}

func runFleet(seed uint64) {
	var kinds []string
	var changes []spec.Change
	var fleets []*rehearsal.Fleet
	ctx := context.Background()
	if *directory != "" {
		built, _, err := snapshot.Build(ctx, *directory)
		fleet := must(rehearsal.NewFleet(must(built, err)))
		allKinds, all := loadbench.DrawBurst(seed, &built.Fleet)
		for index := range all {
			if allKinds[index] == "fleet_wide" {
				kinds, changes, fleets = append(kinds, allKinds[index]), append(changes, all[index]), append(fleets, fleet)
			}
		}
	} else {
		kinds, changes, fleets = accuracy.Draw(generator.Options{Seed: seed, HostCount: *hostCount, ServiceCount: *serviceCount, CallCount: *callCount}, strings.Split(*classes, ","), *randomCount, *commonCount, 0)
	}
	cache, resolver := rehearsal.NewControlCache(5<<30), scenario.NewResolver(&fleets[0].Snapshot.Fleet)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, source := range scenario.ListBuiltIn() {
		for index := range changes {
			group.Go(func() error {
				path, pairs := fmt.Sprintf("%s/%d-%d-%s", *storePath, seed, index, source.Name), map[string]*storedPair{}
				if file, err := os.Open(path); err == nil {
					must(0, gob.NewDecoder(file).Decode(&pairs))
					file.Close()
				} else if *onlyStored {
					return nil
				}
				row, hasCone := map[string]any{"seed": seed, "i": index, "kind": kinds[index], "change": changes[index], "scenario": source.Name}, false
				for _, variant := range strings.Split(*variants, ",") {
					fleet := fleets[index]
					rule := must(verdict.NewEvaluation(fleet.Prepared, resolver, &changes[index], &source))
					coneCount, exactCount, cpuSeconds := 0, 0, 0.0
					step := rule.Next()
					for ; step.Verdict == nil; step = rule.Next() {
						for _, request := range step.Needed {
							run := request.Run
							if hasCone = hasCone || run.Cone != nil; variant == "exact" || variant == "reseed" {
								run.Cone = nil
							}
							if variant == "reseed" && run.Replicate > 1 {
								shifted := request.Key
								shifted.Replicate, shifted.Cone = shifted.Replicate+100, 0
								run = rule.NewRequest(shifted).Run
							}
							key := string(must(json.Marshal(run)))
							pair := pairs[key]
							if pair == nil || pair.result == nil && request.Key.IsFirst() {
								executor := rehearsal.Executor{Cache: cache, SavesMemory: true}
								if run.Cone == nil && request.Key.Kind == verdict.PairChange && changes[index].Services.IsAll() {
									executor.FullRuns = rehearsal.FullRuns{Control: true, Candidate: true}
								}
								result, stats, err := executor.ExecutePair(ctx, fleet, run)
								pair = &storedPair{must(must(result, err).MarshalBinary()), stats.CPUSeconds, nil}
								if pairs[key] = pair; request.Key.IsFirst() {
									pair.result = result
								}
							}
							if pair.result == nil {
								pair.result = new(verdict.PairResult)
								must(0, pair.result.UnmarshalBinary(pair.Data))
							}
							if cpuSeconds += pair.CPUSeconds; pair.result.ConeSize > 0 {
								coneCount++
							} else {
								exactCount++
							}
							rule.Add(request, pair.result)
						}
					}
					row[variant] = map[string]any{"result": step.Verdict.Result, "n": step.Verdict.Replicates, "est": step.Verdict.Estimate, "cones": coneCount, "exacts": exactCount, "cpu": cpuSeconds}
				}
				if hasCone {
					file := must(os.Create(path))
					must(0, gob.NewEncoder(file).Encode(pairs))
					file.Close()
				}
				outputMutex.Lock()
				defer outputMutex.Unlock()
				fmt.Println(string(must(json.Marshal(row))))
				return nil
			})
		}
	}
	group.Wait()
}
