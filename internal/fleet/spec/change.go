package spec

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	maxStageCount = 100
	// maxNarrowServiceCount is the largest count of services that a narrow change names.
	maxNarrowServiceCount = 10
)

// Change is a configuration change and its rollout plan.
type Change struct {
	Name     string     `json:"name,omitempty"`
	Services ServiceSet `json:"services"` // names, or GroupAll
	Edit
	Rollout []Stage `json:"rollout,omitempty"` // empty means the default; read it with GetStages

	source *changeSource
}

// changeSource locates a parsed change's keys and services for error messages.
type changeSource struct {
	file                   string
	keyLines, serviceLines map[string]int
}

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

// IsBroad reports whether the change targets so many services that some of them are at a threshold by chance.
func (c *Change) IsBroad() bool {
	return c.Services.IsAll() || len(c.Services.Names) > maxNarrowServiceCount
}

// TargetsService reports whether the change applies to the service.
func (c *Change) TargetsService(service string) bool {
	return c.Services.IsAll() || slices.Contains(c.Services.Names, service)
}

// ListKeys returns the sorted keys that the edit sets or multiplies.
func (e Edit) ListKeys() []string {
	return e.appendKeys(nil)
}

// appendKeys is ListKeys with an empty buffer for the result.
func (e Edit) appendKeys(keys []string) []string {
	for key := range e.Set {
		keys = append(keys, key)
	}
	for key := range e.Multiply {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// Digest returns the SHA-256 of every field but Name, in canonical form.
func (c *Change) Digest() string {
	return computeDigest("twin change 1", Change{
		Services: c.Services.normalize(),
		Edit:     Edit{Set: c.Set.normalize(), Multiply: c.Multiply},
		Rollout:  c.GetStages(),
	})
}

// LoadChange reads a change file.
func LoadChange(path string) (Change, error) { return loadDocument(path, ParseChange) }

// ParseChange parses a change in YAML or JSON. Errors name file.
func ParseChange(file string, data []byte) (Change, error) {
	return parseDocument(file, data, (*decoder).readChange)
}

// UnmarshalJSON decodes and validates a change as ParseChange does.
func (c *Change) UnmarshalJSON(data []byte) (err error) {
	*c, err = parseJSONDocument(data, (*decoder).readChange)
	c.source = nil
	return err
}

func (d *decoder) readChange(node *yaml.Node) Change {
	source := &changeSource{file: d.file, keyLines: map[string]int{}, serviceLines: map[string]int{}}
	change := Change{source: source}
	recordKey := func(keyName string, value *yaml.Node) {
		if source.keyLines[keyName] != 0 {
			d.failf(value, "%s is in both set and multiply", keyName)
		}
		source.keyLines[keyName] = value.Line
	}
	d.readFields("the change", node, fields{
		"name": bindScalar(d, &change.Name, parseName),
		"services": func(name string, node *yaml.Node) {
			change.Services = d.readServiceSet(name, node, GroupAll)
			for _, item := range listItems(node) {
				source.serviceLines[item.Value] = item.Line
			}
		},
		"set":      func(name string, node *yaml.Node) { change.Set = d.readSettings(name, node, recordKey) },
		"multiply": func(name string, node *yaml.Node) { change.Multiply = d.readFactors(name, node, recordKey) },
		"rollout": func(name string, node *yaml.Node) {
			change.Rollout = readList(d, name, node, maxStageCount, d.readStage)
		},
	}, "services")
	if len(source.keyLines) == 0 {
		d.failf(node, "the change needs at least one key in set or multiply")
	}
	return change
}

func (d *decoder) readFactors(name string, node *yaml.Node, inspect func(string, *yaml.Node)) map[string]Ratio {
	factors := map[string]Ratio{}
	d.visitKeys(name, node, func(keyName string, value *yaml.Node) {
		if key := keysByName[keyName]; key != nil && key.multiply == nil {
			d.failf(value, "%s is a %s and cannot be multiplied", keyName, key.Type)
		}
		factors[keyName] = readScalar(d, keyName, value, newRangeParser(ParseRatio, 0, 1000*One))
		inspect(keyName, value)
	})
	return factors
}

func (d *decoder) readStage(node *yaml.Node) Stage {
	stage := Stage{Bake: 10 * Minute}
	d.readFields("a rollout stage", node, fields{
		"budget": bindScalar(d, &stage.Budget, parseBudget),
		"bake":   bindScalar(d, &stage.Bake, newRangeParser(ParseDuration, 0, maxDuration)),
	}, "budget")
	return stage
}
