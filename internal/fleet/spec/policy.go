package spec

import (
	"strings"

	"go.yaml.in/yaml/v3"
)

// Policy holds the required scenarios and the blast-radius limits.
type Policy struct {
	MaxStageHosts     int        `json:"max_stage_hosts"`
	MaxServicePercent Ratio      `json:"max_service_percent"` // 25*One is 25%
	MaxActiveHosts    int        `json:"max_active_hosts"`
	MaxSnapshotAge    Duration   `json:"max_snapshot_age"`
	Scenarios         []Scenario `json:"scenarios,omitempty"` // empty: the built-in scenarios
}

// NewDefaultPolicy returns the policy of a cluster on which none was applied.
func NewDefaultPolicy() Policy {
	return Policy{MaxStageHosts: 4000, MaxServicePercent: 25 * One, MaxActiveHosts: 8000, MaxSnapshotAge: Hour}
}

// CountServiceBudget returns how many of a service's hosts one stage may touch.
func (p *Policy) CountServiceBudget(serviceHostCount int) int {
	return Budget{Fraction: p.MaxServicePercent / 100}.CountHosts(serviceHostCount)
}

// LoadPolicy reads a policy file.
func LoadPolicy(path string) (Policy, error) { return loadDocument(path, ParsePolicy) }

// ParsePolicy parses a policy in YAML or JSON. Omitted fields take their defaults.
func ParsePolicy(file string, data []byte) (Policy, error) {
	return parseDocument(file, data, (*decoder).readPolicy)
}

func (d *decoder) readPolicy(node *yaml.Node) Policy {
	policy := NewDefaultPolicy()
	if isNull(node) {
		d.failf(node, "the policy is empty; write {} for the defaults")
	}
	d.readFields("the policy", node, fields{
		"max_stage_hosts":     bindScalar(d, &policy.MaxStageHosts, parseHostCount),
		"max_service_percent": bindScalar(d, &policy.MaxServicePercent, parsePercent),
		"max_active_hosts":    bindScalar(d, &policy.MaxActiveHosts, parseHostCount),
		"max_snapshot_age":    bindScalar(d, &policy.MaxSnapshotAge, newRangeParser(ParseDuration, Millisecond, 2_000_000*Hour)),
		"scenarios":           d.bindScenarios(&policy.Scenarios),
	})
	return policy
}

// UnmarshalJSON decodes and validates a policy as ParsePolicy does.
func (p *Policy) UnmarshalJSON(data []byte) (err error) {
	*p, err = parseJSONDocument(data, (*decoder).readPolicy)
	return err
}

func parsePercent(text string) (Ratio, error) {
	return newRangeParser(ParseRatio, One/100, 100*One)(strings.TrimSuffix(text, "%"))
}
