package access

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Proposal is a rehearsed change, with those who have approved it.
type Proposal struct {
	Submitter Caller
	// Proposers holds the submitters and the stated authors of all rehearsals of the change.
	Proposers       []string
	ChangedServices []string
	// Risks holds the harm, the drift and the missing evidence that need an approval.
	Risks []ledger.Risk
	// Consents holds the unexpired ones for the change's current old values.
	Consents []ledger.Consent
}

// ListChangedServices returns the services whose owners decide on change.
func ListChangedServices(change *spec.Change) []string {
	if change.Services.IsAll() {
		return []string{WholeFleet}
	}
	return change.Services.Names
}

// isOwnChange is false without teams. It ignores letter case, in which the address of a commit's author often differs from the provider's.
func (r Rules) isOwnChange(p *Proposal, name string) bool {
	return r.HasTeams() && slices.ContainsFunc(p.Proposers, func(proposer string) bool { return strings.EqualFold(name, proposer) })
}

// ListValidConsents omits those of the change's proposers, who may have submitted it after their approval, and of those who can no longer propose.
func (r Rules) ListValidConsents(p *Proposal) []ledger.Consent {
	return slices.DeleteFunc(slices.Clone(p.Consents), func(consent ledger.Consent) bool {
		return r.isOwnChange(p, consent.Name) || !r.resolveApprover(consent).Role.Includes(api.RoleProposer)
	})
}

// listUnapprovedChanges returns the changed services that neither starter nor an approver owns.
func (r Rules) listUnapprovedChanges(p *Proposal, starter Caller) []string {
	callers := []Caller{starter}
	for _, consent := range r.ListValidConsents(p) {
		callers = append(callers, r.resolveApprover(consent))
	}
	return r.listForeignServices(p.ChangedServices, callers...)
}

// ListAwaitedServices returns the sorted services whose owners must approve before starter can start.
// Someone who owns none of the changed services never can, and waits for none of those.
func (r Rules) ListAwaitedServices(p *Proposal, starter Caller) []string {
	awaited := ListRiskedServices(r.ListUnapprovedRisks(p))
	if r.mayStart(p, starter) {
		awaited = append(awaited, r.listUnapprovedChanges(p, starter)...)
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// mayStart reports whether caller owns a changed service. A change of only unreviewed files has none, so its approval alone decides.
func (r Rules) mayStart(p *Proposal, caller Caller) bool {
	return r.OwnsAnyService(caller, p.ChangedServices) || slices.Equal(p.ChangedServices, []string{spec.UnreviewedService})
}

// CheckStarter refuses unless mayStart holds, or there are no teams.
func (r Rules) CheckStarter(p *Proposal, caller Caller) error {
	if r.HasTeams() && !r.mayStart(p, caller) {
		return r.newRefusal(caller, "start this change", p.ChangedServices)
	}
	return nil
}

// CheckIncident refuses a caller who may declare no incident. With teams, CheckStarter decides.
func (r Rules) CheckIncident(caller Caller) error {
	if !r.HasTeams() && caller.Role != api.RoleOperator {
		return api.Errorf(api.CodeForbidden, "%q may not declare an incident: that needs an operator, or a team of the policy that owns the service", caller.Name)
	}
	return nil
}

// CheckOtherOwners is CheckStarter that also needs an approval for each changed service that caller does not own.
func (r Rules) CheckOtherOwners(p *Proposal, caller Caller) error {
	if err := r.CheckStarter(p, caller); err != nil || !r.HasTeams() {
		return err
	}
	if foreign := r.listUnapprovedChanges(p, caller); len(foreign) > 0 {
		return r.newRefusal(caller, "start this change until its other owners or an operator have approved it", foreign)
	}
	return nil
}

// DescribeMissingApproval says whose approval of risks a start needs.
func (r Rules) DescribeMissingApproval(risks []ledger.Risk) string {
	if !r.HasTeams() {
		return "the start needs an operator's approval"
	}
	return "the start needs an approval by someone other than its author; " + r.describeOwners(ListRiskedServices(risks))
}

// CheckApproval refuses the change's proposers, and anyone whose approval would not count.
func (r Rules) CheckApproval(p *Proposal, caller Caller) error {
	if r.isOwnChange(p, caller.Name) {
		return api.Errorf(api.CodeForbidden, "%q may not approve this change: nobody approves their own", caller.Name)
	}
	decided := ListRiskedServices(p.Risks)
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
	return !r.isOwnChange(p, caller.Name) && r.OwnsAnyService(caller, r.ListAwaitedServices(p, p.Submitter))
}

func (r Rules) hasSeveralOwners(services []string) bool {
	for name := range r.Teams {
		if len(r.listForeignServices(services, Caller{Role: api.RoleProposer, Teams: []string{name}})) == 0 {
			return false
		}
	}
	return true
}
