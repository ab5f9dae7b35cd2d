package spec

import (
	"fmt"
	"net/url"
	"path"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Policy holds the required scenarios and the blast-radius limits.
type Policy struct {
	MaxStageHosts     int        `json:"max_stage_hosts"`
	MaxServicePercent Ratio      `json:"max_service_percent"` // 25*One is 25%
	MaxActiveHosts    int        `json:"max_active_hosts"`
	MaxSnapshotAge    Duration   `json:"max_snapshot_age"`
	MinBake           Duration   `json:"min_bake"`       // the live push raises any shorter forward bake to this
	MaxErrorRate      Ratio      `json:"max_error_rate"` // the live push lowers any higher pusher.max_error_rate to this
	Envelope          Envelope   `json:"envelope"`
	Signals           *Signals   `json:"signals,omitempty"`
	Scenarios         []Scenario `json:"scenarios,omitempty"` // empty: the built-in scenarios
	Access
}

// Signals names the PromQL queries that live stages read. ErrorRate and RequestsPerSecond return series of hosts.
type Signals struct {
	Prometheus        string `json:"prometheus"` // base URL
	ErrorRate         string `json:"error_rate,omitempty"`
	RequestsPerSecond string `json:"requests_per_second,omitempty"`
	// HostLabel is the label that holds the host's name. If it is empty, the reader looks for one.
	HostLabel string `json:"host_label,omitempty"`
	// DesiredHosts returns the size that each autoscaler requests, with the service's name in the label `service`.
	DesiredHosts string `json:"desired_hosts,omitempty"`
	// ExemptServices holds the names of the services that need no series, or patterns in the syntax of path.Match.
	ExemptServices []string `json:"exempt_services,omitempty"`
}

// RequiresSeries reports whether the stages of service need series of its requests. s may be nil.
func (s *Signals) RequiresSeries(service string) bool {
	return s != nil && s.ErrorRate+s.RequestsPerSecond != "" && !MatchesService(s.ExemptServices, service)
}

// NewDefaultPolicy returns the policy of a cluster on which none was applied.
func NewDefaultPolicy() Policy {
	return Policy{
		MaxStageHosts: 4000, MaxServicePercent: 25 * One, MaxActiveHosts: 8000, MaxSnapshotAge: Hour,
		MinBake: 2 * Minute, MaxErrorRate: One / 10, Envelope: Envelope{CPUCost: One * 6 / 5, StartupTime: One * 5 / 4},
	}
}

// CountServiceBudget returns how many of a service's hosts one stage may touch.
func (p *Policy) CountServiceBudget(serviceHostCount int) int {
	return Budget{Fraction: p.MaxServicePercent / 100}.CountHosts(serviceHostCount)
}

// LoadPolicy reads a policy file.
func LoadPolicy(file string) (Policy, error) { return loadDocument(file, ParsePolicy) }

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
		"max_snapshot_age":    bindScalar(d, &policy.MaxSnapshotAge, newRangeParser(ParseLongDuration, Millisecond, 2_000_000*Hour)),
		"min_bake":            bindScalar(d, &policy.MinBake, newRangeParser(ParseLongDuration, 0, maxDuration)),
		"max_error_rate":      bindScalar(d, &policy.MaxErrorRate, newRangeParser(ParseRatio, 0, One)),
		"envelope":            d.bindEnvelope(&policy.Envelope),
		"signals":             func(name string, node *yaml.Node) { policy.Signals = d.readSignals(name, node) },
		"scenarios":           d.bindScenarios(&policy.Scenarios),
		"teams":               func(name string, node *yaml.Node) { policy.Teams = d.readTeams(name, node) },
		"urgent":              bindList(d, &policy.Urgent, parseName),
		"sign_in":             func(name string, node *yaml.Node) { policy.SignIn = d.readSignIn(name, node) },
	})
	return policy
}

func (d *decoder) readSignals(name string, node *yaml.Node) *Signals {
	if node.Kind == yaml.MappingNode && len(node.Content) == 0 || isNull(node) {
		return nil
	}
	signals := &Signals{}
	d.readFields(name, node, fields{
		"prometheus":          bindScalar(d, &signals.Prometheus, parseHTTPURL),
		"error_rate":          bindScalar(d, &signals.ErrorRate, parseText),
		"requests_per_second": bindScalar(d, &signals.RequestsPerSecond, parseText),
		"host_label":          bindScalar(d, &signals.HostLabel, parseName),
		"desired_hosts":       bindScalar(d, &signals.DesiredHosts, parseText),
		"exempt_services": func(name string, node *yaml.Node) {
			signals.ExemptServices = readList(d, name, node, maxExemptServiceCount, func(item *yaml.Node) string {
				return readScalar(d, name, item, parseServicePattern)
			})
		},
	}, "prometheus")
	if signals.ErrorRate+signals.RequestsPerSecond+signals.DesiredHosts == "" {
		d.failf(node, "%s needs a query in error_rate, requests_per_second or desired_hosts", name)
	}
	return signals
}

const maxExemptServiceCount = 10_000

func parseServicePattern(text string) (string, error) {
	if _, err := path.Match(text, ""); err != nil {
		return "", fmt.Errorf("%q is neither a name nor a pattern such as \"batch-*\"", text)
	}
	return parseFleetName(text)
}

func parseHTTPURL(text string) (string, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("%q is not a URL such as http://prometheus:9090", text)
	}
	return text, nil
}

// UnmarshalJSON decodes and validates a policy as ParsePolicy does.
func (p *Policy) UnmarshalJSON(data []byte) (err error) {
	*p, err = parseJSONDocument(data, (*decoder).readPolicy)
	return err
}

func parsePercent(text string) (Ratio, error) {
	return newRangeParser(ParseRatio, One/100, 100*One)(strings.TrimSuffix(text, "%"))
}
