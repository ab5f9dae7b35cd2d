package access

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Proposal is a rehearsed change, with those who have approved it.
type Proposal struct {
	Submitter Caller
	// Author is the name that the change states, or empty.
	Author          string
	ChangedServices []string
	// RiskedServices holds those whose harm, drift or missing evidence needs an approval.
	RiskedServices []string
	Approvers      []Caller
}

// ListChangedServices returns the services whose owners decide on change.
func ListChangedServices(change *spec.Change) []string {
	if change.Services.IsAll() {
		return []string{WholeFleet}
	}
	return change.Services.Names
}

// ListRiskedServices returns the services of change's `accept` and of its unverified keys, with repetitions.
func ListRiskedServices(change *spec.Change, unverified []verdict.UnverifiedKey) (services []string) {
	for _, acceptance := range change.Accept {
		services = append(services, acceptance.Service)
	}
	for _, key := range unverified {
		services = append(services, key.Service)
	}
	if len(verdict.ListTruncatedKeys(unverified)) > 0 {
		services = append(services, ListChangedServices(change)...)
	}
	return services
}

// isOwnChange ignores letter case, in which the address of a commit's author often differs from the provider's.
func (p *Proposal) isOwnChange(caller Caller) bool {
	return strings.EqualFold(caller.Name, p.Submitter.Name) || strings.EqualFold(caller.Name, strings.TrimSpace(p.Author))
}

// listValidApprovers omits the change's author, who may have approved another rehearsal of it.
func (p *Proposal) listValidApprovers() []Caller {
	return slices.DeleteFunc(slices.Clone(p.Approvers), p.isOwnChange)
}

// ListUnapprovedRisks returns those of p.RiskedServices whose owners have not approved.
func (r Rules) ListUnapprovedRisks(p *Proposal) []string {
	return r.listForeignServices(p.RiskedServices, p.listValidApprovers()...)
}

// ListAwaitedServices returns the sorted services whose owners must approve before starter can start.
// Someone who owns none of the changed services never can, and waits for none of those.
func (r Rules) ListAwaitedServices(p *Proposal, starter Caller) []string {
	awaited := r.ListUnapprovedRisks(p)
	if r.OwnsAnyService(starter, p.ChangedServices) {
		awaited = append(awaited, r.listForeignServices(p.ChangedServices, append(p.listValidApprovers(), starter)...)...)
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// CheckStart refuses unless caller owns a changed service, and all other owners have approved.
func (r Rules) CheckStart(p *Proposal, caller Caller) error {
	if !r.OwnsAnyService(caller, p.ChangedServices) {
		return r.newRefusal(caller, "start this change", p.ChangedServices)
	}
	if foreign := r.listForeignServices(p.ChangedServices, append(p.listValidApprovers(), caller)...); len(foreign) > 0 {
		return r.newRefusal(caller, "start this change until its other owners or an operator have approved it", foreign)
	}
	if risks := r.ListUnapprovedRisks(p); len(risks) > 0 {
		return api.Errorf(api.CodeGateRefused, "the start needs an approval by someone other than its author; %s", r.describeOwners(risks))
	}
	return nil
}

// CheckApproval refuses the author, and anyone whose approval would not count.
func (r Rules) CheckApproval(p *Proposal, caller Caller) error {
	if p.isOwnChange(caller) {
		return api.Errorf(api.CodeForbidden, "%q may not approve this change: nobody approves their own", caller.Name)
	}
	decided := p.RiskedServices
	if len(decided) == 0 || r.hasSeveralOwners(p.ChangedServices) {
		decided = slices.Concat(decided, p.ChangedServices)
	}
	if !r.OwnsAnyService(caller, decided) {
		return r.newRefusal(caller, "approve this change", decided)
	}
	return nil
}

// IsAwaited reports whether the submitter's start waits for an approval that caller can give.
func (r Rules) IsAwaited(p *Proposal, caller Caller) bool {
	return (!r.HasTeams() || !p.isOwnChange(caller)) && r.OwnsAnyService(caller, r.ListAwaitedServices(p, p.Submitter))
}

func (r Rules) hasSeveralOwners(services []string) bool {
	for name := range r.Teams {
		if len(r.listForeignServices(services, Caller{Role: api.RoleProposer, Teams: []string{name}})) == 0 {
			return false
		}
	}
	return true
}
