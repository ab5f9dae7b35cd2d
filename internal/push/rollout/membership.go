package rollout

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Member is a host of a service.
type Member struct {
	Name    string `json:"name"`
	Service string `json:"service"`
	// Zone is empty for a host that no recording knows.
	Zone string `json:"zone,omitempty"`
}

// Membership indexes hosts by name and by service. The zero value is empty.
type Membership struct {
	byName    map[string]Member
	byService map[string][]Member
}

// Recording is the membership at the end of the latest recording.
type Recording struct {
	Membership
	// ID is the snapshot's; it is empty if the cluster has no recording.
	ID  string
	End time.Time
	// IsDown holds the members that were recorded as down at End.
	IsDown map[string]bool
}

// AddMember adds a host unless its name is known.
func (m *Membership) AddMember(member Member) {
	if m.byName == nil {
		m.byName, m.byService = map[string]Member{}, map[string][]Member{}
	}
	if !m.HasMember(member.Name) {
		m.byName[member.Name] = member
		m.byService[member.Service] = append(m.byService[member.Service], member)
	}
}

// HasMember reports whether the host with the given name is a member.
func (m *Membership) HasMember(name string) bool {
	_, found := m.byName[name]
	return found
}

// CountMembers returns the number of hosts.
func (m *Membership) CountMembers() int { return len(m.byName) }

// CountTargets returns the size of each service that change targets.
func (m *Membership) CountTargets(change *spec.Change) map[string]int {
	sizes := map[string]int{}
	for service := range m.listServices(change) {
		sizes[service] = len(m.byService[service])
	}
	delete(sizes, "")
	return sizes
}

func (m *Membership) listServices(change *spec.Change) iter.Seq[string] {
	if change.Services.IsAll() {
		return maps.Keys(m.byService)
	}
	return slices.Values(change.Services.Names)
}

// visitTargets calls visit for the hosts that change targets. A spare is never a target.
func (m *Membership) visitTargets(change *spec.Change, visit func(Member)) {
	for service := range m.CountTargets(change) {
		for _, member := range m.byService[service] {
			visit(member)
		}
	}
}

// ValidateMember checks the names that an agent gives for its host. The service may be empty.
func ValidateMember(member Member) error {
	const maxNameBytes = 253
	if member.Name == "" || max(len(member.Name), len(member.Service)) > maxNameBytes || strings.ContainsFunc(member.Name+member.Service, unicode.IsControl) {
		return fmt.Errorf("host %.80q and service %.80q must have 1 to %d bytes and no control character", member.Name, member.Service, maxNameBytes)
	}
	return nil
}

// ListTargets returns the names of the hosts that change targets, in any order.
func (m *Membership) ListTargets(change *spec.Change) (names []string) {
	m.visitTargets(change, func(member Member) { names = append(names, member.Name) })
	return names
}
