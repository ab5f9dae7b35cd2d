package spec

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v4"
)

// ServiceGroup names a set of services without listing them.
type ServiceGroup string

// Service groups. All but GroupAll are relative to the rehearsed change.
const (
	GroupAll              ServiceGroup = "all"
	GroupChanged          ServiceGroup = "changed"
	GroupCallersOfChanged ServiceGroup = "callers_of_changed"
	GroupCalleesOfChanged ServiceGroup = "callees_of_changed"
)

// ServiceSet is a list of service names or a group. The zero value is all services.
type ServiceSet struct {
	Names []string
	Group ServiceGroup
}

// IsAll reports whether the set is every service.
func (s ServiceSet) IsAll() bool { return len(s.Names) == 0 && !s.IsRelative() }

// Contains reports whether a set that is not relative includes the service.
func (s ServiceSet) Contains(service string) bool {
	return s.IsAll() || slices.Contains(s.Names, service)
}

// IsRelative reports whether the set depends on the rehearsed change.
func (s ServiceSet) IsRelative() bool { return s.Group != "" && s.Group != GroupAll }

// MarshalJSON encodes the set as a list of names or a group name.
func (s ServiceSet) MarshalJSON() ([]byte, error) {
	if len(s.Names) > 0 {
		return json.Marshal(s.Names)
	}
	return json.Marshal(cmp.Or(s.Group, GroupAll))
}

func (s ServiceSet) normalize() ServiceSet {
	return ServiceSet{Names: sortUnique(s.Names), Group: s.Group}
}

// RankMetric is the quantity by which services are ranked, largest first.
type RankMetric string

// Rank metrics.
const (
	RankByHosts       RankMetric = "hosts"
	RankByFanIn       RankMetric = "fan_in"
	RankByFanOut      RankMetric = "fan_out"
	RankByHardFanIn   RankMetric = "hard_fan_in"
	RankByBootFanIn   RankMetric = "boot_fan_in"
	RankByUtilization RankMetric = "utilization"
)

var rankMetrics = []RankMetric{RankByHosts, RankByFanIn, RankByFanOut, RankByHardFanIn, RankByBootFanIn, RankByUtilization}

// ServiceRank selects Count services starting at rank From; rank 1 is the largest.
type ServiceRank struct {
	By    RankMetric `json:"by"`
	From  int        `json:"from"`
	Count int        `json:"count"`
	// MaxFraction, unless it is 0, divides the Count services into consecutive batches of that share of the ranked services, or of three.
	MaxFraction Ratio `json:"max_fraction,omitempty"`
}

// Selector chooses hosts. Its fields are intersected, and a zero field selects
// everything. Regions, zones and racks are ranked by host count, from 1.
type Selector struct {
	Services    ServiceSet  `json:"services"`
	ServiceRank ServiceRank `json:"service_rank,omitzero"`
	// MaxServices omits spares, and thins the selected services to at most this many, evenly spaced by size.
	MaxServices int `json:"max_services,omitempty"`
	// MinServiceHosts omits spares, and services with fewer recorded hosts.
	MinServiceHosts int      `json:"min_service_hosts,omitempty"`
	Regions         []string `json:"regions,omitempty"`
	Zones           []string `json:"zones,omitempty"`
	Racks           []string `json:"racks,omitempty"`
	Hosts           []string `json:"hosts,omitempty"`
	RegionRanks     []int    `json:"region_ranks,omitempty"`
	ZoneRanks       []int    `json:"zone_ranks,omitempty"`
	RackRanks       []int    `json:"rack_ranks,omitempty"`
	Fraction        Ratio    `json:"fraction,omitempty"` // of the hosts that the other fields select
	// Cohort selects one of CohortCount disjoint, equal parts of each service's recorded hosts, from 1.
	Cohort int `json:"cohort,omitempty"`
}

// CohortCount is the largest Selector.Cohort.
const CohortCount = 5

func (s Selector) normalize() Selector {
	return Selector{
		Services: s.Services.normalize(), ServiceRank: s.ServiceRank, MaxServices: s.MaxServices, MinServiceHosts: s.MinServiceHosts,
		Regions: sortUnique(s.Regions), Zones: sortUnique(s.Zones), Racks: sortUnique(s.Racks), Hosts: sortUnique(s.Hosts),
		RegionRanks: sortUnique(s.RegionRanks), ZoneRanks: sortUnique(s.ZoneRanks), RackRanks: sortUnique(s.RackRanks),
		Fraction: s.Fraction % One, Cohort: s.Cohort,
	}
}

func sortUnique[T cmp.Ordered](values []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

// serviceIndex holds the names of a fleet's services.
type serviceIndex struct {
	names   []string
	isKnown map[string]bool
}

func newServiceIndex(serviceNames []string) serviceIndex {
	isKnown := make(map[string]bool, len(serviceNames))
	for _, name := range serviceNames {
		isKnown[name] = true
	}
	return serviceIndex{serviceNames, isKnown}
}

// findUnknownService returns the first of names that is not in the index and
// an error cause for it, or two empty strings.
func (s serviceIndex) findUnknownService(names []string) (service, cause string) {
	for _, name := range names {
		if !s.isKnown[name] {
			return name, fmt.Sprintf("the fleet has no service %q%s", name, SuggestName(name, s.names))
		}
	}
	return "", ""
}

func (d *decoder) readServiceSet(name string, node *yaml.Node, groups ...ServiceGroup) (set ServiceSet) {
	if group := ServiceGroup(normalizeName(node.Value)); slices.Contains(groups, group) {
		return ServiceSet{Group: group}
	}
	bindList(d, &set.Names, parseFleetName)(name, node)
	return set.normalize()
}

func (d *decoder) bindSelector(selector *Selector) fields {
	return fields{
		"services": func(name string, node *yaml.Node) {
			selector.Services = d.readServiceSet(name, node, GroupAll, GroupChanged, GroupCallersOfChanged, GroupCalleesOfChanged)
		},
		"service_rank": func(name string, node *yaml.Node) {
			selector.ServiceRank = ServiceRank{From: 1, Count: 1}
			d.readFields(name, node, fields{
				"by":           bindScalar(d, &selector.ServiceRank.By, newChoiceParser(rankMetrics...)),
				"from":         bindScalar(d, &selector.ServiceRank.From, parseHostCount),
				"count":        bindScalar(d, &selector.ServiceRank.Count, parseHostCount),
				"max_fraction": bindScalar(d, &selector.ServiceRank.MaxFraction, newRangeParser(ParseRatio, 1, One)),
			}, "by")
		},
		"max_services":      bindScalar(d, &selector.MaxServices, parseHostCount),
		"min_service_hosts": bindScalar(d, &selector.MinServiceHosts, parseHostCount),
		"cohort":            bindScalar(d, &selector.Cohort, newRangeParser(parseInteger, 1, CohortCount)),
		"regions":           bindList(d, &selector.Regions, parseFleetName),
		"zones":             bindList(d, &selector.Zones, parseFleetName),
		"racks":             bindList(d, &selector.Racks, parseFleetName),
		"hosts":             bindList(d, &selector.Hosts, parseFleetName),
		"region_ranks":      bindList(d, &selector.RegionRanks, parseHostCount),
		"zone_ranks":        bindList(d, &selector.ZoneRanks, parseHostCount),
		"rack_ranks":        bindList(d, &selector.RackRanks, parseHostCount),
		"fraction":          bindScalar(d, &selector.Fraction, newRangeParser(ParseRatio, 1, One)),
	}
}
