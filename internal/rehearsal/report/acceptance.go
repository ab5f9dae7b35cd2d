package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// acceptedHarmModelVersion is the first whose verdicts have AcceptedHarm.
const acceptedHarmModelVersion = 8

// ListAcceptances describes each entry of a change's `accept` and the harm that verdicts measured under it, in the unit of its check.
func ListAcceptances(acceptances []spec.Acceptance, verdicts []verdict.Verdict) (lines []string) {
	for _, acceptance := range acceptances {
		check := verdict.Check(acceptance.Check)
		lines = append(lines, fmt.Sprintf("%s: %s up to %s in %s; %s", cmp.Or(acceptance.Service, "fleet"), check, FormatMeasure(check, acceptance.UpTo),
			cmp.Or(strings.Join(acceptance.Scenarios, ", "), "every scenario"), describeAcceptedHarm(acceptance, verdicts)))
	}
	return lines
}

// DescribeAcceptanceRisk returns the reason for which an entry of a change's `accept` needs an approval.
func DescribeAcceptanceRisk(acceptance spec.Acceptance) string {
	return fmt.Sprintf("the change has an `accept`, for %s of %s. Risk: that check may reach %s in each event like %s. Remedy: make a change that passes without it",
		acceptance.Check, cmp.Or(acceptance.Service, "the fleet"), FormatMeasure(verdict.Check(acceptance.Check), acceptance.UpTo),
		cmp.Or(strings.Join(acceptance.Scenarios, " or "), "any scenario"))
}

func describeAcceptedHarm(acceptance spec.Acceptance, verdicts []verdict.Verdict) string {
	description, largestIncrease := "no verdict records the harm", spec.Ratio(0)
	for index := range verdicts {
		judged := &verdicts[index]
		if judged.ModelVersion < acceptedHarmModelVersion || len(acceptance.Scenarios) > 0 && !slices.Contains(acceptance.Scenarios, judged.Scenario) {
			continue
		}
		if largestIncrease == 0 {
			description = "no increase was measured"
		}
		for _, harm := range judged.AcceptedHarm {
			if harm.Service == acceptance.Service && string(harm.Check) == acceptance.Check && harm.Candidate-harm.Control > largestIncrease {
				largestIncrease = harm.Candidate - harm.Control
				description = fmt.Sprintf("measured %s instead of %s, in %s",
					FormatMeasure(harm.Check, harm.Candidate), FormatMeasure(harm.Check, harm.Control), judged.Scenario)
			}
		}
	}
	return description
}
