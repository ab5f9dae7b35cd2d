package worker

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Mean costs and verdict sizes of a stand-in. They follow the reference fleet, on which the
// load benchmark's mix takes 4.5 core-seconds per change; see journal/throughput.md.
const (
	standInRunSeconds          = 0.25
	standInDifferentialSeconds = 0.022
	standInFleetWideRuns       = 1.5
	standInHarmfulRuns         = 2.8
	standInWeaknessCount       = 3
	standInViolationCount      = 14
)

// newKeyedRandom returns a generator whose sequence depends only on key.
func newKeyedRandom(key string) *rand.Rand { return rand.New(rand.NewPCG(xxhash.Sum64String(key), 0)) }

// drawSkewFactor returns a log-normal factor with mean 1 that depends only on key.
func drawSkewFactor(key string) float64 {
	const sigma = 0.7
	return math.Exp(sigma*newKeyedRandom(key).NormFloat64() - sigma*sigma/2)
}

// isHarmful recognizes the load benchmark's harmful changes: its others only multiply a value.
func isHarmful(change *spec.Change) bool {
	return len(change.Edits) > 0 && len(change.Edits[0].Set) > 0
}

// drawControlSeconds returns the extra cost of a worker's first task of a scenario.
func drawControlSeconds(assignment *twinv1.Assignment) float64 {
	if definition, err := decodeDocument[spec.Scenario](assignment.GetScenarioJson()); err != nil || scenario.IsRelative(definition) {
		return 0
	}
	return standInRunSeconds * drawSkewFactor(assignment.GetTask().GetScenarioDigest())
}

// drawCandidateSeconds returns the cost of a task whose control run is held. change is nil for a prewarm task.
func drawCandidateSeconds(identity *twinv1.TaskIdentity, change *spec.Change) float64 {
	switch scenarioFactor := drawSkewFactor(identity.GetScenarioDigest()); {
	case change == nil:
		return 0
	case isHarmful(change):
		return scenarioFactor * standInRunSeconds * standInHarmfulRuns
	case change.Services.IsAll():
		return scenarioFactor * standInRunSeconds * standInFleetWideRuns
	default:
		return scenarioFactor * standInDifferentialSeconds * drawSkewFactor(identity.GetId())
	}
}

// buildStandInResult returns a failing verdict of realistic size and entropy, which depends only on the verdict's key.
func buildStandInResult(identity *twinv1.TaskIdentity, change *spec.Change, cpuTime time.Duration) (*twinv1.TaskResult, error) {
	controlKey := identity.GetSnapshotId() + identity.GetScenarioDigest()
	random := newKeyedRandom(controlKey + identity.GetChangeDigest())
	drawService := func() string { return fmt.Sprint("service-", random.IntN(3000)) }
	drawRatio := func() spec.Ratio { return spec.Ratio(random.Int64N(int64(spec.One))) }
	outcome := verdict.Verdict{
		Scenario: "stand-in", Result: verdict.Fail, ScenarioDigest: identity.GetScenarioDigest(), ModelVersion: snapshot.ModelVersion, Replicates: 1,
		ControlDigest: fmt.Sprintf("%x", sha256.Sum256([]byte(controlKey))),
		TraceDigest:   fmt.Sprintf("%x", sha256.Sum256([]byte(controlKey+identity.GetChangeDigest()))),
		Notes:         []verdict.Note{{Code: "stand_in", Message: "a stand-in worker reported this verdict without a simulation"}},
	}
	for range standInWeaknessCount {
		outcome.Weaknesses = append(outcome.Weaknesses, verdict.Weakness{Check: verdict.CheckFailedRequests, Service: drawService(), Control: drawRatio()})
	}
	for isHarmful(change) && len(outcome.Violations) < standInViolationCount {
		outcome.Violations = append(outcome.Violations, verdict.Violation{
			Check: verdict.CheckFailedRequests, Service: drawService(), Control: drawRatio(), Candidate: drawRatio(), Limit: drawRatio(),
		})
	}
	verdictJSON, verdictErr := json.Marshal(outcome)
	statsJSON, statsErr := json.Marshal(verdict.Stats{Engine: rehearsal.EngineOptimistic, Partitions: 1, Workers: 1, Attempts: 1, CPUSeconds: cpuTime.Seconds()})
	return &twinv1.TaskResult{VerdictJson: verdictJSON, StatsJson: statsJSON}, errors.Join(verdictErr, statsErr)
}
