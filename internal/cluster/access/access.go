// Package access decides what a caller may do under the policy's teams. It does no I/O.
package access

import (
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// WholeFleet is the service of a change to all services, and of a check of the whole fleet. Only the pattern "*" selects it.
const WholeFleet = ""

const maxNamedServiceCount = 5

// Caller is an authenticated person or program.
type Caller struct {
	Name  string   `json:"name"`
	Role  api.Role `json:"role"`
	Teams []string `json:"teams,omitempty"`
	// Credential lets ResolveCaller and the ledger check a stored caller again.
	Credential ledger.Credential `json:"credential,omitzero"`
}

// Rules applies one revision of the policy.
type Rules struct{ spec.Access }

// HasTeams reports whether services have owners. Otherwise only roles count.
func (r Rules) HasTeams() bool { return len(r.Teams) > 0 }

// ResolveGroups returns the role and the sorted teams of a provider's user. The role is empty if the policy gives none.
func (r Rules) ResolveGroups(groups []string) (role api.Role, teams []string) {
	hasGroup := func(listed []string) bool {
		return slices.ContainsFunc(groups, func(group string) bool { return slices.Contains(listed, group) })
	}
	if r.SignIn == nil {
		return "", nil
	}
	for _, name := range slices.Sorted(maps.Keys(r.Teams)) {
		if hasGroup(r.Teams[name].Groups) {
			teams = append(teams, name)
		}
	}
	switch {
	case hasGroup(r.SignIn.Operators):
		role = api.RoleOperator
	case hasGroup(r.SignIn.Proposers) || len(teams) > 0:
		role = api.RoleProposer
	case hasGroup(r.SignIn.Viewers):
		role = api.RoleViewer
	}
	return role, teams
}

// HasProvider reports whether the policy lets people sign in at issuer.
func (r Rules) HasProvider(issuer string) bool {
	return r.SignIn != nil && slices.ContainsFunc(r.SignIn.Providers, func(provider spec.IdentityProvider) bool { return provider.Issuer == issuer })
}

// ResolveCaller returns a stored caller with the role and the teams that its credential has under r. The role is empty if it has none.
func (r Rules) ResolveCaller(caller Caller) Caller {
	if issuer := caller.Credential.Issuer; r.HasProvider(issuer) {
		caller.Role, caller.Teams = r.ResolveGroups(caller.Credential.Groups)
	} else if issuer != "" {
		caller.Role, caller.Teams = "", nil
	}
	return caller
}

// OwnsService reports whether caller may decide for service. An operator may for all.
func (r Rules) OwnsService(caller Caller, service string) bool {
	return caller.Role == api.RoleOperator || caller.Role == api.RoleProposer && slices.ContainsFunc(caller.Teams, func(team string) bool {
		return spec.MatchesService(r.Teams[team].Services, service)
	})
}

// OwnsAnyService reports whether caller may decide for one of services.
func (r Rules) OwnsAnyService(caller Caller, services []string) bool {
	return slices.ContainsFunc(services, func(service string) bool { return r.OwnsService(caller, service) })
}

// listForeignServices returns those of services that none of callers owns.
func (r Rules) listForeignServices(services []string, callers ...Caller) []string {
	return slices.DeleteFunc(slices.Clone(services), func(service string) bool {
		return slices.ContainsFunc(callers, func(caller Caller) bool { return r.OwnsService(caller, service) })
	})
}

// ListOwners returns the sorted teams that own one of services, with spec.OperatorsTeam for a service without an owner.
func (r Rules) ListOwners(services []string) []string {
	isOwner := map[string]bool{}
	for _, service := range services {
		hasOwner := false
		for name, team := range r.Teams {
			if spec.MatchesService(team.Services, service) {
				isOwner[name], hasOwner = true, true
			}
		}
		if !hasOwner {
			isOwner[spec.OperatorsTeam] = true
		}
	}
	return slices.Sorted(maps.Keys(isOwner))
}

// CheckOwner refuses unless caller owns all of services. action completes "may not".
func (r Rules) CheckOwner(caller Caller, action string, services []string) error {
	if foreign := r.listForeignServices(services, caller); len(foreign) > 0 {
		return r.newRefusal(caller, action, foreign)
	}
	return nil
}

func (r Rules) newRefusal(caller Caller, action string, services []string) error {
	return api.Errorf(api.CodeForbidden, "%q may not %s: %s", caller.Name, action, r.describeOwners(services))
}

func (r Rules) describeOwners(services []string) string {
	names := slices.Clone(services[:min(len(services), maxNamedServiceCount)])
	if index := slices.Index(names, WholeFleet); index >= 0 {
		names[index] = "the whole fleet"
	}
	if len(services) > len(names) {
		names = append(names, "further services")
	}
	return "the owners of " + strings.Join(names, ", ") + " are: " + strings.Join(r.ListOwners(services), ", ")
}

// CheckUrgent refuses unless caller may submit with api.PriorityUrgent. While a halt is in force, so may an owner of all services of change,
// which may be nil.
func (r Rules) CheckUrgent(caller Caller, change *spec.Change, hasHalt bool) error {
	if hasHalt && change != nil && len(change.Services.Names) > 0 && !change.Services.IsRelative() && len(r.listForeignServices(change.Services.Names, caller)) == 0 {
		return nil
	}
	isListed := func(name string) bool { return name == caller.Name || slices.Contains(caller.Teams, name) }
	if caller.Role == api.RoleOperator || r.Urgent == nil && !r.HasTeams() || slices.ContainsFunc(r.Urgent, isListed) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "%q may not use the priority urgent: the policy's `urgent` names neither that submitter nor its team, "+
		"and an owner of the services may only while a halt is in force", caller.Name)
}

// GetShare returns the name under which caller's work shares the queue: its first team's, or else its own.
func (c Caller) GetShare() string {
	if len(c.Teams) == 0 {
		return c.Name
	}
	return "team " + c.Teams[0]
}
