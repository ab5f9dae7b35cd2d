package loadbench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// checkOutcomes describes every answer that contradicts itself, its change, or
// another answer for the same change and snapshot.
func checkOutcomes(outcomes []outcome) []string {
	wrongAnswers := []string{}
	firstVerdicts := map[[2]string][]api.Verdict{}
	for _, o := range outcomes {
		if !o.isAnswered() {
			continue
		}
		key := [2]string{o.result.Change, o.result.Snapshot}
		if firstVerdicts[key] == nil {
			firstVerdicts[key] = o.result.Verdicts
		}
		if defect := findDefect(o, firstVerdicts[key]); defect != "" {
			wrongAnswers = append(wrongAnswers, fmt.Sprintf("rehearsal %s: %s", o.result.ID, defect))
		}
	}
	return wrongAnswers
}

func findDefect(o outcome, expectedVerdicts []api.Verdict) string {
	result := o.result
	hasFailure := slices.ContainsFunc(result.Verdicts, func(v api.Verdict) bool { return string(v.Result) != string(api.StatusPass) })
	switch {
	case !isAnswerToChange(o):
		return "the answer is for another change"
	case len(result.Verdicts) == 0 || len(result.Verdicts) != result.ScenarioCount || len(result.MissingRequired) > 0:
		return fmt.Sprintf("the status is %s with %d of %d verdicts", result.Status, len(result.Verdicts), result.ScenarioCount)
	case slices.ContainsFunc(result.Verdicts, func(v api.Verdict) bool { return !v.Saved }):
		return "a verdict is not saved"
	case hasFailure != (result.Status == api.StatusFail):
		return fmt.Sprintf("the status %s contradicts the verdicts", result.Status)
	case o.kind.isHarmful() && !hasFailure:
		return "a change that crashes or overloads its services passed"
	case !slices.EqualFunc(result.Verdicts, expectedVerdicts, func(a, b api.Verdict) bool { return areVerdictsEqual(a.Verdict, b.Verdict) }):
		return "the verdicts differ from those of an identical request"
	}
	return ""
}

// isAnswerToChange adds the envelope and the stages that the server chose to the submitted change. The verdicts of an opaque
// change share their runs with others, and must still have its own value.
func isAnswerToChange(o outcome) bool {
	pinned := o.change
	pinned.Envelope = *cmp.Or(o.result.Envelope, &pinned.Envelope)
	pinned.ServiceEnvelopes, pinned.Rollout, pinned.Fitted = o.result.ServiceEnvelopes, o.result.Rollout, o.result.Fitted
	if o.result.Change != pinned.Digest() {
		return false
	}
	if !slices.ContainsFunc(o.change.ListKeys(), func(key string) bool { return slices.Contains(opaqueKeys[:], key) }) {
		return true
	}
	return !slices.ContainsFunc(o.result.Verdicts, func(v api.Verdict) bool {
		edits := cmp.Or(v.Assessment, &verdict.AssessmentPart{}).Edits
		return len(edits) != 1 || !o.change.TargetsService(edits[0].Service) || edits[0].New != o.change.Edits[0].Set[edits[0].Key]
	})
}

func areVerdictsEqual(a, b verdict.Verdict) bool {
	encodedA, errA := json.Marshal(a)
	encodedB, errB := json.Marshal(b)
	return errA == nil && errB == nil && bytes.Equal(encodedA, encodedB)
}

// verifySample computes randomly drawn verdicts again, with the sequential engine and without reuse.
func (b *benchmark) verifySample(ctx context.Context) error {
	complete := slices.DeleteFunc(slices.Clone(b.outcomes), func(o outcome) bool { return !o.isAnswered() || len(o.result.Verdicts) == 0 })
	for ; b.report.VerifiedVerdicts < b.VerifyCount && len(complete) > 0; b.report.VerifiedVerdicts++ {
		result := complete[b.workload.random.IntN(len(complete))].result
		index := b.workload.random.IntN(len(result.Verdicts))
		expected, err := b.evaluateSequentially(ctx, result.ID, index)
		if err != nil {
			return fmt.Errorf("verify rehearsal %s: %w", result.ID, err)
		}
		if !areVerdictsEqual(result.Verdicts[index].Verdict, expected) {
			b.report.WrongAnswers = append(b.report.WrongAnswers,
				fmt.Sprintf("rehearsal %s: the verdict of scenario %q differs from the sequential engine's", result.ID, expected.Scenario))
		}
	}
	return nil
}

func (b *benchmark) evaluateSequentially(ctx context.Context, rehearsalID string, scenarioIndex int) (result verdict.Verdict, err error) {
	input, err := b.operator.GetRehearsalInput(ctx, rehearsalID)
	if err != nil {
		return result, err
	}
	source, err := snapshot.Open(ctx, input.Snapshot, b.operator.FetchChunk)
	if err != nil {
		return result, err
	}
	fleet, err := rehearsal.NewFleet(source)
	if err != nil {
		return result, err
	}
	outcome, err := rehearsal.ReferenceExecutor.Evaluate(ctx, fleet, &input.Change, &input.Scenarios[scenarioIndex])
	return outcome.Verdict, err
}
