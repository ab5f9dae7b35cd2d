package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const maxHarmedServiceLines = 5

// harmPhrase describes a violation of check. The arguments of format are the values with and without the change.
type harmPhrase struct {
	check  verdict.Check
	format string
}

// harmPhrases has first the checks that a service's users notice most.
var harmPhrases = []harmPhrase{
	{verdict.CheckFailedRequests, "%s of its requests fail, instead of %s"},
	{verdict.CheckRecovery, "%s of its requests still fail in the last 30 minutes, instead of %s"},
	{verdict.CheckErrorSpike, "%s of its requests fail in one of its three worst five-minute periods, instead of %s in the period of equal rank"},
	{verdict.CheckChurn, "repair restarts or reimages its hosts %s times, instead of %s"},
	{verdict.CheckOscillation, "the autoscaler changes direction %s times, instead of %s"},
	{verdict.CheckCost, "it uses %s, instead of %s"},
	{verdict.CheckUnlistedHosts, "its largest size exceeds max_backends by %s hosts, instead of %s"},
	{verdict.CheckCrashContainment, "a value that crashes would reach %[1]s hosts"},
	{verdict.CheckRollout, "the staged push is %[1]s"},
	{verdict.CheckEventBudget, "the event budget is %[1]s"},
}

func findHarmPhrase(check verdict.Check) int {
	return slices.IndexFunc(harmPhrases, func(phrase harmPhrase) bool { return phrase.check == check })
}

// serviceHarm is one service's worst violation in all scenarios.
type serviceHarm struct {
	worst         verdict.Violation
	worstScenario string
	scenarios     map[string]bool
	// blocksDrains is true if an interaction of some scenario has the service's blocked drains, which count as churn.
	blocksDrains bool
}

// compareViolations orders the worse violation first.
func compareViolations(a, b verdict.Violation) int {
	return cmp.Or(findHarmPhrase(a.Check)-findHarmPhrase(b.Check),
		cmp.Compare(b.Candidate-b.Control, a.Candidate-a.Control), cmp.Compare(a.Service, b.Service))
}

// collectHarm returns the services with a violation, by descending count of scenarios.
func collectHarm(failures []api.Verdict) []*serviceHarm {
	harmByService := map[string]*serviceHarm{}
	for _, failure := range failures {
		for _, violation := range failure.Violations {
			harm := harmByService[violation.Service]
			if harm == nil {
				harm = &serviceHarm{worst: violation, worstScenario: failure.Scenario, scenarios: map[string]bool{}}
				harmByService[violation.Service] = harm
			}
			if compareViolations(violation, harm.worst) < 0 {
				harm.worst, harm.worstScenario = violation, failure.Scenario
			}
			harm.scenarios[failure.Scenario] = true
			harm.blocksDrains = harm.blocksDrains || slices.ContainsFunc(failure.Interactions, func(interaction verdict.Interaction) bool {
				return slices.Contains(interaction.Chain, model.RecordDrainBlocked.String()) && slices.Contains(interaction.Services, violation.Service)
			})
		}
	}
	return slices.SortedFunc(maps.Values(harmByService), func(a, b *serviceHarm) int {
		return cmp.Or(len(b.scenarios)-len(a.scenarios), compareViolations(a.worst, b.worst))
	})
}

func (h *serviceHarm) String() string {
	worst := h.worst
	description := FormatViolation(worst)
	if index := findHarmPhrase(worst.Check); index >= 0 {
		format := harmPhrases[index].format
		if worst.Check == verdict.CheckChurn && h.blocksDrains {
			format = "its disruption budget blocks a drain for ten minutes, or repair restarts a host, %s times, instead of %s"
		}
		description = cmp.Or(worst.Service, "fleet") + ": " +
			fmt.Sprintf(format, FormatMeasure(worst.Check, worst.Candidate), FormatMeasure(worst.Check, worst.Control))
	}
	if len(h.scenarios) == 1 {
		return fmt.Sprintf("%s (in %s)", description, h.worstScenario)
	}
	return fmt.Sprintf("%s (in %s, the worst of %d scenarios)", description, h.worstScenario, len(h.scenarios))
}

// describeHarm returns one line for each of the most harmed services.
func describeHarm(failures []api.Verdict) (lines []string) {
	harms := collectHarm(failures)
	for _, harm := range harms[:min(len(harms), maxHarmedServiceLines)] {
		lines = append(lines, harm.String())
	}
	// A verdict lists only its most severe violations, so the count is a lower bound.
	if omittedCount := len(harms) - len(lines); omittedCount > 0 {
		lines = append(lines, "and at least "+english.Plural(omittedCount, "more service", ""))
	}
	return lines
}
