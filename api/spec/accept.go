package spec

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v4"
)

const maxAcceptanceCount = 20_000

// acceptableChecks are the checks that measure an amount of harm.
var acceptableChecks = []string{"failed_requests", "error_spike", "recovery", "churn", "oscillation", "cost", "unlisted_hosts"}

// Acceptance is a deliberate trade-off: it raises the limit of one check.
type Acceptance struct {
	Service   string   `json:"service,omitempty"` // empty for the check of the whole fleet
	Check     string   `json:"check"`
	UpTo      Ratio    `json:"up_to"`
	Scenarios []string `json:"scenarios,omitempty"` // empty means all
}

func normalizeAcceptances(acceptances []Acceptance) []Acceptance {
	normalized := slices.Clone(acceptances)
	for index := range normalized {
		normalized[index].Scenarios = sortUnique(normalized[index].Scenarios)
	}
	slices.SortFunc(normalized, func(a, b Acceptance) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Check, b.Check), cmp.Compare(a.UpTo, b.UpTo),
			slices.Compare(a.Scenarios, b.Scenarios))
	})
	return normalized
}

func (d *decoder) readAcceptance(node *yaml.Node) (acceptance Acceptance) {
	d.readFields("an entry of accept", node, fields{
		"service":   bindScalar(d, &acceptance.Service, parseFleetName),
		"check":     bindScalar(d, &acceptance.Check, newChoiceParser(acceptableChecks...)),
		"up_to":     bindScalar(d, &acceptance.UpTo, newRangeParser(ParseRatio, 0, maxMagnitude*One)),
		"scenarios": bindList(d, &acceptance.Scenarios, parseName),
	}, "check", "up_to")
	return acceptance
}
