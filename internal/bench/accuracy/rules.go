package accuracy

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// rule decides from recorded replicates whether a scenario fails.
type rule struct {
	name   string
	blocks func(*Evidence) bool
}

// rules are the alternatives of journal/verdict-rule.md. The last one is the rule of a rehearsal.
var rules = []rule{
	{"one pair", func(e *Evidence) bool { return e.Varied.hasRecurrence(1, 1, spec.One) }},
	{"one pair, 3 times the margin", func(e *Evidence) bool { return e.Varied.hasRecurrence(1, 1, 3*spec.One) }},
	{"3 of 3 reseeded", func(e *Evidence) bool { return e.Reseeded.hasRecurrence(3, 3, spec.One) }},
	{"5 of 5 reseeded", func(e *Evidence) bool { return e.Reseeded.hasRecurrence(5, 5, spec.One) }},
	{"9 of 9 reseeded", func(e *Evidence) bool { return e.Reseeded.hasRecurrence(9, 9, spec.One) }},
	{"sequential test, reseeded", func(e *Evidence) bool { return e.Reseeded.failsSequentialTest(e.Reseeded) }},
	{"3 of 5 varied", func(e *Evidence) bool { return e.Varied.hasRecurrence(3, 5, spec.One) }},
	{"3 of 3 varied", func(e *Evidence) bool { return e.Varied.hasRecurrence(3, 3, spec.One) }},
	{"5 of 5 varied", func(e *Evidence) bool { return e.Varied.hasRecurrence(5, 5, spec.One) }},
	{"9 of 9 varied", func(e *Evidence) bool { return e.Varied.hasRecurrence(9, 9, spec.One) }},
	{"sequential test, varied", func(e *Evidence) bool { return e.Varied.failsSequentialTest(e.Varied) }},
	{"one pair, placebo", func(e *Evidence) bool { return len(e.BeyondPlacebo[0]) > 0 }},
	{"sequential test, varied, placebo", func(e *Evidence) bool { return e.BeyondPlacebo.failsSequentialTest(e.Varied) }},
}

// hasRecurrence reports whether one subject exceeds severity in requiredCount of the first replicateCount replicates.
func (s Series) hasRecurrence(requiredCount, replicateCount int, severity spec.Ratio) bool {
	counts := map[verdict.Subject]int{}
	for _, measurements := range s[:min(replicateCount, len(s))] {
		for _, measurement := range measurements {
			if subject := measurement.GetSubject(); measurement.GetSeverity() > severity {
				if counts[subject]++; counts[subject] == requiredCount {
					return true
				}
			}
		}
	}
	return false
}

func (s Series) failsSequentialTest(beforePlacebo Series) bool {
	var test verdict.SequentialTest
	for index, violations := range s {
		if test.AddReplicate(beforePlacebo[index], violations) {
			break
		}
	}
	return len(test.ListConfirmed()) > 0
}
