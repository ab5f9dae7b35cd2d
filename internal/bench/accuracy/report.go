package accuracy

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/bench/accuracy/oracle"
)

// severeScore is the mean excess, in margins, from which harm is severe.
const severeScore = 5

// Tally counts the blocked changes of one group, by label.
type Tally struct {
	Name            string `json:"name"`
	Harmless        int    `json:"harmless"`
	HarmlessBlocked int    `json:"harmless_blocked"`
	Unclear         int    `json:"unclear"`
	UnclearBlocked  int    `json:"unclear_blocked"`
	Harmful         int    `json:"harmful"`
	HarmfulBlocked  int    `json:"harmful_blocked"`
}

// Report summarizes outcomes.
type Report struct {
	// Groups starts with "all", the random changes, and "common-sense". The others are subsets of the random changes.
	Groups    []Tally `json:"groups"`
	Templates []Tally `json:"templates"`
	// Approvals counts, like Groups, the changes that passed. Those that need an approval count as blocked.
	Approvals []Tally `json:"approvals"`
	// TestApprovals is Approvals with only those that the test requires, and not a key without evidence.
	TestApprovals []Tally `json:"test_approvals"`
	// HarmfulCommonSenseCount counts the blocked common-sense changes that the oracle calls harmful.
	HarmfulCommonSenseCount int `json:"harmful_common_sense"`
	// PairsPerHarmlessVerdict is the mean count of paired replicates.
	PairsPerHarmlessVerdict float64 `json:"pairs_per_harmless_verdict"`
	// FlipCount of RepeatedCount harmful and harmless changes had another result on the next snapshot.
	RepeatedCount int      `json:"repeated"`
	FlipCount     int      `json:"flips"`
	Ablation      Ablation `json:"ablation"`
	// PassedInStepsCount of SplitCount blocked, harmful changes passed as small steps.
	SplitCount         int `json:"split"`
	PassedInStepsCount int `json:"passed_in_steps"`
	// Mistakes lists the harmless changes that were blocked and the harmful ones that were not.
	Mistakes []Outcome `json:"mistakes"`
}

// GetLabel returns the answer that the verdicts should give.
func (o *Outcome) GetLabel() oracle.Label {
	if o.IsCommonSense {
		return oracle.Harmless
	}
	if !o.isRandom() {
		return oracle.Unclear
	}
	return cmp.Or(o.Oracle.Label, oracle.Unclear)
}

// addToTally counts an outcome in the tally with the given name, which it appends if necessary.
func addToTally(tallies []Tally, name string, label oracle.Label, isBlocked bool) []Tally {
	index := slices.IndexFunc(tallies, func(tally Tally) bool { return tally.Name == name })
	if index < 0 {
		index, tallies = len(tallies), append(tallies, Tally{Name: name})
	}
	tally := &tallies[index]
	total, blocked := &tally.Unclear, &tally.UnclearBlocked
	switch label {
	case oracle.Harmless:
		total, blocked = &tally.Harmless, &tally.HarmlessBlocked
	case oracle.Harmful:
		total, blocked = &tally.Harmful, &tally.HarmfulBlocked
	}
	*total++
	if isBlocked {
		*blocked++
	}
	return tallies
}

func (o *Outcome) listGroups() []string {
	switch {
	case o.Template == versionTemplate:
		return []string{"versions on " + o.Shape}
	case o.IsCommonSense:
		return []string{"common-sense"}
	case o.Oracle.Label == oracle.Harmful && o.Oracle.Score >= severeScore:
		return []string{"all", "severe", "shape " + o.Shape, o.Class}
	}
	return []string{"all", "shape " + o.Shape, o.Class}
}

// BuildReport summarizes outcomes.
func BuildReport(outcomes []Outcome) Report {
	report := Report{Groups: []Tally{{Name: "all"}, {Name: "common-sense"}, {Name: "severe"}}, Mistakes: []Outcome{}}
	var pairCount, scenarioCount int
	for _, outcome := range outcomes {
		label, isBlocked := outcome.GetLabel(), outcome.BlockedBy != ""
		for _, group := range outcome.listGroups() {
			report.Groups = addToTally(report.Groups, group, label, isBlocked)
			if !isBlocked {
				report.Approvals = addToTally(report.Approvals, group, label, len(outcome.Unverified) > 0)
				report.TestApprovals = addToTally(report.TestApprovals, group, label, outcome.ExceedsMargin)
			}
		}
		report.Templates = addToTally(report.Templates, outcome.Template, label, isBlocked)
		if outcome.IsCommonSense && outcome.Oracle.Label == oracle.Harmful {
			report.HarmfulCommonSenseCount++
		}
		if label == oracle.Harmless {
			pairCount, scenarioCount = pairCount+outcome.PairCount, scenarioCount+outcome.ScenarioCount
		}
		if label != oracle.Unclear && isBlocked != (label == oracle.Harmful) {
			report.Mistakes = append(report.Mistakes, outcome)
		}
		if outcome.IsBlockedLater != nil {
			report.addThoroughResults(&outcome)
		}
	}
	report.PairsPerHarmlessVerdict = float64(pairCount) / float64(max(1, scenarioCount))
	return report
}

func (r *Report) addThoroughResults(outcome *Outcome) {
	isBlocked := outcome.BlockedBy != ""
	r.Groups = addToTally(r.Groups, "oracle without jitter", outcome.WithoutJitter.Label, isBlocked)
	if outcome.GetLabel() != oracle.Unclear {
		r.RepeatedCount++
		if *outcome.IsBlockedLater != isBlocked {
			r.FlipCount++
		}
	}
	if outcome.IsBlockedInSteps != nil {
		r.SplitCount++
		if !*outcome.IsBlockedInSteps {
			r.PassedInStepsCount++
		}
	}
	r.Ablation.LoopCount += outcome.Ablation.LoopCount
	r.Ablation.SupportedLoopCount += outcome.Ablation.SupportedLoopCount
	r.Ablation.JointFailureCount += outcome.Ablation.JointFailureCount
	r.Ablation.ExplainedFailureCount += outcome.Ablation.ExplainedFailureCount
}
