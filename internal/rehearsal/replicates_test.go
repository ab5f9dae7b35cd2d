package rehearsal

import (
	"context"
	"encoding/json"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// A verdict has only the digest of replicate 0, so equal verdicts say little about the other runs.
func TestVariedReplicatesDoNotDependOnReuseOrEngine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, _ := generateFleet(t, rapid.IntRange(10, 24).Draw(t, "serviceCount"), rapid.Uint64().Draw(t, "seed"))
		derived, err := base.Derive(snapshottest.CommitChange(t, base.Snapshot, drawChange(t, base)))
		testsupport.RequireNoError(t, err)
		change := drawChange(t, base)
		change.Services = spec.ServiceSet{Group: spec.GroupAll}
		if names := base.Snapshot.Services; len(names) > 11 && rapid.Bool().Draw(t, "isList") {
			change.Services = spec.ServiceSet{}
			for index := range 11 {
				change.Services.Names = append(change.Services.Names, names[index].Name)
			}
		}
		source := rapid.SampledFrom(scenario.ListBuiltIn()).Draw(t, "scenario")
		source.Mode = rapid.SampledFrom([]spec.ChangeMode{source.Mode, spec.ModeStaged, spec.ModeReverted}).Draw(t, "mode")
		replicate := rapid.IntRange(1, 8).Draw(t, "replicate")
		options := Executor{Cache: NewControlCache(1 << 30), Options: withPartitions(rapid.SampledFrom([]int{0, 0, 0, 2}).Draw(t, "partitions"))}
		for _, fleet := range []*Fleet{base, derived} {
			for _, current := range []*spec.Change{drawChange(t, base), change} {
				request, err := fleet.PlanCandidate(current, &source)
				testsupport.RequireNoError(t, err)
				request.RunSpec = scenario.DeriveReplicate(request.RunSpec, replicate, true, fleet.Snapshot.Duration())
				var decoded engine.Request
				testsupport.RequireNoError(t, json.Unmarshal(testsupport.RequireValue(json.Marshal(request)), &decoded))
				pair := verdict.PairRequest{Key: verdict.PairKey{Replicate: replicate}, Run: request.RunSpec}
				expected, _, err := ReferenceExecutor.ExecutePair(context.Background(), fleet, pair.Run)
				testsupport.RequireNoError(t, err)
				pair.Run = decoded.RunSpec
				actual, _, err := options.ExecutePair(context.Background(), fleet, pair.Run)
				testsupport.RequireNoError(t, err)
				expectedRun := testsupport.RequireValue(ReferenceExecutor.ExecuteRun(context.Background(), fleet, request.RunSpec))
				actualRun := testsupport.RequireValue(options.ExecuteRun(context.Background(), fleet, decoded.RunSpec))
				if actualRun.Digest != expectedRun.Digest || !reflect.DeepEqual(actual.Measurements, expected.Measurements) {
					t.Fatalf("replicate %+v with %+v differs from its sequential runs", request, options)
				}
			}
		}
	})
}
