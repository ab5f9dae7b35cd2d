package accuracy

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/accuracy/oracle"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const (
	minCacheBytes, cacheBytesPerHost = 2 << 30, 24 << 10
	randomScenarioCount              = 6
	// snapshotInterval is the time between two snapshots of a fleet.
	snapshotInterval = 15 * time.Minute
)

// Options describes the benchmark on one generated fleet.
type Options struct {
	// Fleet.Seed also chooses the shape, the changes and the time of day of the recording.
	Fleet                                       generator.Options
	RandomCount, CommonSenseCount, VersionCount int
	// Classes is a subset of the variable Classes. If it is empty, all but "bundle" are used.
	Classes []string
	// StagePercent, unless it is 0, replaces the default stages with stages of that share of the hosts.
	StagePercent uint8
	// IsThorough also fills the fields of Outcome from WithoutJitter on, at about twice the cost.
	IsThorough bool
	// OnOutcome, unless it is nil, is called for each case as it finishes, possibly concurrently.
	OnOutcome func(*Outcome)
}

// Outcome is what the verdict rule and the oracle make of one case.
type Outcome struct {
	Case
	Seed  uint64 `json:"seed"`
	Shape string `json:"shape"`
	// BlockedBy names the first scenario that failed, and Violation is its first violation.
	BlockedBy     string             `json:"blocked_by,omitempty"`
	Violation     *verdict.Violation `json:"violation,omitempty"`
	ScenarioCount int                `json:"scenarios"`
	PairCount     int                `json:"pairs"`
	// Part is the Verdict.Part of that failure.
	Part int `json:"part,omitempty"`
	// Unverified lists the reasons for which a change that passed needs an approval.
	Unverified []verdict.UnverifiedKey `json:"unverified,omitempty"`
	// ExceedsMargin is true if a scenario passed with a mean above the margin, so that the test itself requires an approval.
	ExceedsMargin bool `json:"exceeds_margin,omitempty"`
	// Oracle is empty for a version change, and for a common-sense change that passed.
	Oracle oracle.Finding `json:"oracle,omitzero"`

	WithoutJitter oracle.Finding `json:"oracle_without_jitter,omitzero"`
	// IsBlockedLater is the result on the next snapshot.
	IsBlockedLater *bool `json:"blocked_later,omitempty"`
	// IsBlockedInSteps is the result of a blocked, harmful change that is split into small steps.
	IsBlockedInSteps *bool    `json:"blocked_in_steps,omitempty"`
	Ablation         Ablation `json:"ablation,omitzero"`
}

// benchmark rehearses changes on one fleet, with shared controls.
type benchmark struct {
	// laterFleet is nil unless the benchmark is thorough.
	fleet, laterFleet *rehearsal.Fleet
	scenarios         []spec.Scenario
	executor          rehearsal.Executor
}

// RunFleet generates one fleet and its cases, and judges each under the built-in scenarios and some random ones.
func RunFleet(ctx context.Context, options Options) (outcomes []Outcome, err error) {
	seed := options.Fleet.Seed
	newRandom := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }
	// Full runs store no logs, so the cache holds the controls of all replicates.
	b := &benchmark{scenarios: append(scenario.ListBuiltIn(), drawScenarios(newRandom(0), randomScenarioCount)...)}
	b.executor.Options = rehearsal.ReferenceExecutor.Options
	b.executor.Cache = rehearsal.NewControlCache(max(minCacheBytes, cacheBytesPerHost*int64(options.Fleet.HostCount)))
	b.fleet, err = generateFleet(ctx, options.Fleet, 0)
	if err == nil && options.IsThorough {
		b.laterFleet, err = generateFleet(ctx, options.Fleet, snapshotInterval)
	}
	if err != nil {
		return nil, err
	}
	for _, class := range options.Classes {
		if !slices.Contains(Classes, class) {
			return nil, spec.Errorf("", 0, "class %q is not one of %v", class, Classes)
		}
	}
	if len(options.Classes) == 0 {
		options.Classes = Classes[:len(Classes)-1]
	}
	for _, current := range slices.Concat(
		generateCases(b.fleet, newRandom(1), options.Classes, options.RandomCount, false),
		generateCases(b.fleet, newRandom(2), options.Classes, options.CommonSenseCount, true),
		generateVersionCases(b.fleet, newRandom(3), options.VersionCount),
	) {
		if options.StagePercent > 0 {
			budget := spec.Budget{Fraction: min(spec.Ratio(options.StagePercent), 100) * spec.One / 100}
			current.Change.Rollout = []spec.Stage{{Budget: budget, Bake: 10 * spec.Minute}}
		}
		outcomes = append(outcomes, Outcome{Case: current, Seed: seed, Shape: getShape(seed).name})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range outcomes {
		group.Go(func() error {
			err := b.judgeCase(ctx, &outcomes[index])
			if err == nil && options.OnOutcome != nil {
				options.OnOutcome(&outcomes[index])
			}
			return err
		})
	}
	return outcomes, group.Wait()
}

func (b *benchmark) judgeCase(ctx context.Context, outcome *Outcome) error {
	fleet, failure, err := b.rehearseCase(ctx, b.fleet, outcome)
	if err != nil || !outcome.isRandom() && failure == nil {
		return err
	}
	outcome.Oracle, err = b.labelCase(ctx, &oracle.Oracle{Fleet: fleet, Executor: b.executor}, outcome)
	if err != nil || b.laterFleet == nil || !outcome.isRandom() {
		return err
	}
	outcome.WithoutJitter, err = b.labelCase(ctx, &oracle.Oracle{Fleet: fleet, Executor: b.executor, OmitsLoadJitter: true}, outcome)
	if err != nil {
		return err
	}
	_, laterFailure, err := b.rehearseCase(ctx, b.laterFleet, &Outcome{Case: outcome.Case})
	outcome.IsBlockedLater = new(laterFailure != nil)
	if err != nil || failure == nil {
		return err
	}
	outcome.Ablation, err = b.ablateFailure(ctx, fleet, &outcome.Change, &b.scenarios[outcome.ScenarioCount-1], failure)
	if err == nil && outcome.Oracle.Label == oracle.Harmful && outcome.MainChange == nil {
		outcome.IsBlockedInSteps, err = b.rehearseSteps(ctx, &outcome.Case)
	}
	return err
}

// errFinalFailure ends a fit at a failure that no envelope or stages can alter.
var errFinalFailure = errors.New("the change has failed")

// rehearseCase replaces the outcome's change with the fitted one, and returns its first failing verdict, or nil.
func (b *benchmark) rehearseCase(ctx context.Context, recorded *rehearsal.Fleet, outcome *Outcome) (*rehearsal.Fleet, *verdict.Verdict, error) {
	fleet, err := outcome.deriveFleet(recorded)
	if err != nil {
		return nil, nil, err
	}
	scenarios, executor := b.scenarios, b.executor
	if outcome.Template == versionTemplate {
		scenarios, executor = scenarios[:len(scenarios)-randomScenarioCount], rehearsal.Executor{Cache: executor.Cache}
	}
	submitted := fleet.Snapshot.Config.StartFit(&outcome.Change, spec.NewDefaultPolicy().Envelope)
	fitted, outcomes, err := rehearsal.Fit(fleet, submitted, scenarios, func(change *spec.Change, missing []spec.Scenario) (outcomes []rehearsal.Outcome, _ error) {
		for index := range missing {
			evaluated, err := executor.Evaluate(ctx, fleet, change, &missing[index])
			if err != nil {
				return nil, err
			}
			isRequested := len(missing) == len(scenarios) && missing[index].Mode == scenarios[index].Mode
			if outcomes = append(outcomes, evaluated); isRequested && evaluated.Verdict.Result == verdict.Fail && !fitting.CanAlterVerdict(submitted, missing[index].Mode) {
				return outcomes, errFinalFailure
			}
		}
		return outcomes, nil
	})
	if err != nil && !errors.Is(err, errFinalFailure) {
		return nil, nil, err
	}
	outcome.Change = *fitted
	var verdicts []verdict.Verdict
	for index := range outcomes {
		result := &outcomes[index].Verdict
		outcome.ScenarioCount++
		outcome.PairCount += result.Replicates
		if result.Result == verdict.Fail && (err == nil || !fitting.CanAlterVerdict(submitted, scenarios[index].Mode)) {
			outcome.BlockedBy, outcome.Violation, outcome.Part = result.Scenario, &result.Violations[0], result.Part
			return fleet, result, nil
		}
		verdicts = append(verdicts, *result)
		outcome.ExceedsMargin = outcome.ExceedsMargin || result.Estimate != nil && result.Estimate.Mean > spec.One
	}
	outcome.Unverified = verdict.Assess(verdicts).Unverified
	return fleet, nil, nil
}

// labelCase starts with the scenario that blocked the change, if any, and then needs only one that shows harm.
// Only a random change needs a label. For any other, the oracle examines just that scenario.
func (b *benchmark) labelCase(ctx context.Context, judge *oracle.Oracle, outcome *Outcome) (oracle.Finding, error) {
	worst := oracle.Finding{Label: oracle.Harmless}
	for offset := range b.scenarios {
		source := &b.scenarios[(outcome.ScenarioCount-1+offset)%len(b.scenarios)]
		finding, err := judge.JudgeScenario(ctx, &outcome.Change, source)
		if err == nil && outcome.MainChange != nil && scenario.IsRelative(source) {
			worst = oracle.SelectWorse(worst, finding)
			finding, err = judge.JudgeWithFaultsOf(ctx, &outcome.Change, outcome.MainChange, 0, source)
		}
		if err == nil && offset == 0 && outcome.Part > 0 {
			worst = oracle.SelectWorse(worst, finding)
			finding, err = judge.JudgeWithFaultsOf(ctx, &outcome.Change, &outcome.Change, outcome.Part, source)
		}
		worst = oracle.SelectWorse(worst, finding)
		if err != nil || !outcome.isRandom() || outcome.BlockedBy != "" && worst.Label == oracle.Harmful {
			return worst, err
		}
	}
	return worst, nil
}
