package fakeworker

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Mean costs and verdict sizes of a fake worker. They follow the reference fleet, on which the
// load benchmark's mix takes 4.5 core-seconds per change; see journal/throughput.md.
const (
	fakeRunSeconds          = 0.25
	fakeDifferentialSeconds = 0.022
	fakeFleetWideRuns       = 1.5
	fakeHarmfulRuns         = 2.8
	fakeWeaknessCount       = 3
	fakeViolationCount      = 14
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

// drawCosts returns the costs of a task at a speed of 1. change is nil for a control.
func drawCosts(identity *twinv1.TaskIdentity, change *spec.Change) *twinv1.RunCosts {
	scenarioFactor := drawSkewFactor(identity.GetScenarioDigest())
	costs := &twinv1.RunCosts{ControlSeconds: scenarioFactor * fakeRunSeconds}
	switch {
	case change == nil:
	case isHarmful(change):
		costs.CandidateSeconds = costs.ControlSeconds * fakeHarmfulRuns
	case change.Services.IsAll():
		costs.CandidateSeconds = costs.ControlSeconds * fakeFleetWideRuns
	default:
		costs.CandidateSeconds = scenarioFactor * fakeDifferentialSeconds * drawSkewFactor(identity.GetId())
	}
	return costs
}

// addFakeVerdict gives result a failing verdict of realistic size and entropy, which depends only on the verdict's key.
func addFakeVerdict(result *twinv1.TaskResult, identity *twinv1.TaskIdentity, change *spec.Change) error {
	controlKey := identity.GetSnapshotId() + identity.GetScenarioDigest()
	random := newKeyedRandom(controlKey + identity.GetChangeDigest())
	drawService := func() string { return fmt.Sprint("service-", random.IntN(3000)) }
	drawRatio := func() spec.Ratio { return spec.Ratio(random.Int64N(int64(spec.One))) }
	outcome := verdict.Verdict{
		Scenario: "fake", Result: verdict.Fail, ScenarioDigest: identity.GetScenarioDigest(), ModelVersion: snapshot.ModelVersion, Replicates: 1,
		ControlDigest: fmt.Sprintf("%x", sha256.Sum256([]byte(controlKey))),
		TraceDigest:   fmt.Sprintf("%x", sha256.Sum256([]byte(controlKey+identity.GetChangeDigest()))),
		Notes:         []verdict.Note{{Code: "fake", Message: "a fake worker reported this verdict without a simulation"}},
	}
	for range fakeWeaknessCount {
		outcome.Weaknesses = append(outcome.Weaknesses, verdict.Weakness{Check: verdict.CheckFailedRequests, Service: drawService(), Control: drawRatio()})
	}
	for isHarmful(change) && len(outcome.Violations) < fakeViolationCount {
		outcome.Violations = append(outcome.Violations, verdict.Violation{
			Check: verdict.CheckFailedRequests, Service: drawService(), Control: drawRatio(), Candidate: drawRatio(), Limit: drawRatio(),
		})
	}
	verdictJSON, verdictErr := json.Marshal(outcome)
	statsJSON, statsErr := json.Marshal(verdict.Stats{Engine: engine.Differential, Partitions: 1, Workers: 1, Attempts: 1, CPUSeconds: result.GetCpuSeconds()})
	result.Output, result.StatsJson = verdictJSON, statsJSON
	return errors.Join(verdictErr, statsErr)
}
