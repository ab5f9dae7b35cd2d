package report

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// ListAcceptances describes each entry of a change's `accept` in the unit of its check.
func ListAcceptances(acceptances []spec.Acceptance, _ []verdict.Verdict) (lines []string) {
	for _, acceptance := range acceptances {
		check := verdict.Check(acceptance.Check)
		lines = append(lines, fmt.Sprintf("%s: %s up to %s in %s", cmp.Or(acceptance.Service, "fleet"), check,
			FormatMeasure(check, acceptance.UpTo), cmp.Or(strings.Join(acceptance.Scenarios, ", "), "every scenario")))
	}
	return lines
}
