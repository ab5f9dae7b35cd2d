package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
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
	// sharedMachines holds the MACHINE of each member with the name MACHINE/NAME.
	sharedMachines map[string]bool
}

// Recording is the membership at the end of the latest recording.
type Recording struct {
	Membership
	// ID is the snapshot's; it is empty if the cluster has no recording.
	ID  string
	End time.Time
	// IsDown holds the members that were recorded as down at End.
	IsDown map[string]bool
	// Spares holds the names of the hosts without a service, which are no members.
	Spares []string
	Zones  []snapshot.Zone
	// Config is the fleet.yaml of the recording.
	Config spec.FleetConfig
}

// AddMember adds a host unless its name is known.
func (m *Membership) AddMember(member Member) {
	if m.byName == nil {
		m.byName, m.byService, m.sharedMachines = map[string]Member{}, map[string][]Member{}, map[string]bool{}
	}
	if !m.HasMember(member.Name) {
		m.byName[member.Name] = member
		if machine, _, isShared := strings.Cut(member.Name, "/"); isShared {
			m.sharedMachines[machine] = true
		}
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

// ListMembers returns the hosts of service. Callers must not modify the slice.
func (m *Membership) ListMembers(service string) []Member { return m.byService[service] }

// ListServices returns the sorted names of the services that have a host.
func (m *Membership) ListServices() []string { return slices.Sorted(maps.Keys(m.byService)) }

// ValidateMember checks the names that an agent gives for its host. The service may be empty.
func ValidateMember(member Member) error {
	const maxNameBytes = 253
	if member.Name == "" || max(len(member.Name), len(member.Service)) > maxNameBytes || strings.ContainsFunc(member.Name+member.Service, unicode.IsControl) {
		return fmt.Errorf("host %.80q and service %.80q must have 1 to %d bytes and no control character", member.Name, member.Service, maxNameBytes)
	}
	return nil
}

// FindMember returns the member with the given name.
func (m *Membership) FindMember(name string) (Member, bool) {
	member, found := m.byName[name]
	return member, found
}

// IsSharedMachine reports whether a member has the name MACHINE/NAME.
func (m *Membership) IsSharedMachine(machine string) bool { return m.sharedMachines[machine] }

// IsMemberOf reports whether the host with the given name is a member of service.
func (m *Membership) IsMemberOf(name, service string) bool { return m.byName[name].Service == service }
