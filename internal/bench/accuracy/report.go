package accuracy

import (
	"slices"
)

// Tally counts the blocked changes of one group.
type Tally struct {
	Name            string `json:"name"`
	Harmless        int    `json:"harmless"`
	HarmlessBlocked int    `json:"harmless_blocked"`
	Harmful         int    `json:"harmful"`
	HarmfulBlocked  int    `json:"harmful_blocked"`
}

// Report summarizes outcomes.
type Report struct {
	// Groups has the total first, then the recordings made during an incident and the service classes.
	Groups    []Tally `json:"groups"`
	Templates []Tally `json:"templates"`
	// Rules is empty unless evidence was recorded.
	Rules []Tally `json:"rules,omitempty"`
	// HarmlessPerturbing counts the harmless changes that altered a metric or an action.
	HarmlessPerturbing int `json:"harmless_perturbing"`
	// PairsPerHarmlessVerdict is the mean count of paired replicates.
	PairsPerHarmlessVerdict float64 `json:"pairs_per_harmless_verdict"`
	// Mistakes lists the harmless changes that were blocked and the harmful ones that were not.
	Mistakes []Outcome `json:"mistakes"`
}

// addToTally counts an outcome in the tally with the given name, which it appends if necessary.
func addToTally(tallies []Tally, name string, isHarmful, isBlocked bool) []Tally {
	index := slices.IndexFunc(tallies, func(tally Tally) bool { return tally.Name == name })
	if index < 0 {
		index, tallies = len(tallies), append(tallies, Tally{Name: name})
	}
	total, blocked := &tallies[index].Harmless, &tallies[index].HarmlessBlocked
	if isHarmful {
		total, blocked = &tallies[index].Harmful, &tallies[index].HarmfulBlocked
	}
	*total++
	if isBlocked {
		*blocked++
	}
	return tallies
}

// BuildReport summarizes outcomes. With hasEvidence it also applies every verdict rule to their evidence.
func BuildReport(outcomes []Outcome) Report {
	report := Report{Mistakes: []Outcome{}}
	var pairCount, scenarioCount int
	for _, outcome := range outcomes {
		isBlocked := outcome.BlockedBy != ""
		report.Groups = addToTally(report.Groups, "all", outcome.IsHarmful, isBlocked)
		if outcome.DuringIncident {
			report.Groups = addToTally(report.Groups, "during-incident", outcome.IsHarmful, isBlocked)
		}
		report.Groups = addToTally(report.Groups, outcome.Class, outcome.IsHarmful, isBlocked)
		report.Templates = addToTally(report.Templates, outcome.Template, outcome.IsHarmful, isBlocked)
		if !outcome.IsHarmful {
			pairCount, scenarioCount = pairCount+outcome.PairCount, scenarioCount+outcome.ScenarioCount
			if outcome.IsPerturbing {
				report.HarmlessPerturbing++
			}
		}
		if isBlocked != outcome.IsHarmful {
			report.Mistakes = append(report.Mistakes, outcome)
		}
	}
	report.PairsPerHarmlessVerdict = float64(pairCount) / float64(max(1, scenarioCount))
	return report
}
