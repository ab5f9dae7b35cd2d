package spec

import (
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

const maxStageCount = 100

// Stage is one step of a rollout. The last stage repeats until the push is done.
type Stage struct {
	Budget Budget   `json:"budget"`
	Bake   Duration `json:"bake"`
}

// Budget is the most hosts that a stage may newly touch. One field is non-zero.
type Budget struct {
	Hosts    int
	Fraction Ratio // of the change's target hosts
}

// CountHosts returns the budget in hosts, at least one.
func (b Budget) CountHosts(targetHostCount int) int {
	return max(1, b.Hosts, int(Ratio(targetHostCount)*b.Fraction/One))
}

func (b Budget) String() string {
	if b.Fraction > 0 {
		return (b.Fraction * 100).String() + "%"
	}
	return strconv.Itoa(b.Hosts)
}

// MarshalText encodes the budget as a host count or a percentage.
func (b Budget) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText decodes a host count or a percentage.
func (b *Budget) UnmarshalText(data []byte) (err error) {
	*b, err = parseBudget(string(data))
	return err
}

func parseBudget(text string) (budget Budget, err error) {
	if strings.Contains(text, "%") {
		budget.Fraction, err = newRangeParser(ParseRatio, 1, One)(text)
	} else {
		budget.Hosts, err = parseHostCount(text)
	}
	if err != nil {
		err = Errorf("", 0, "%q is not a positive host count or a percentage above 0%% and up to 100%%", text)
	}
	return budget, err
}

var parseHostCount = newRangeParser(parseInteger, 1, maxHostCount)

// GetStages returns the change's rollout plan, or the default plan.
func (c *Change) GetStages() []Stage {
	if len(c.Rollout) > 0 {
		return c.Rollout
	}
	return []Stage{
		{Budget{Hosts: 1}, 10 * Minute},
		{Budget{Fraction: One / 100}, 10 * Minute},
		{Budget{Fraction: One / 10}, 10 * Minute},
		{Budget{Fraction: One / 4}, 10 * Minute},
	}
}

func (d *decoder) readStage(node *yaml.Node) Stage {
	stage := Stage{Bake: 10 * Minute}
	d.readFields("a rollout stage", node, fields{
		"budget": bindScalar(d, &stage.Budget, parseBudget),
		"bake":   bindScalar(d, &stage.Bake, newRangeParser(ParseDuration, 0, maxDuration)),
	}, "budget")
	return stage
}

// WithStages returns a copy of the change that has stages.
func (c *Change) WithStages(stages []Stage) *Change {
	staged := *c
	staged.Rollout = stages
	return &staged
}
