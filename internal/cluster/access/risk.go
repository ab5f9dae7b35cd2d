package access

import (
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ListRisks returns those of change's `accept` and of its unverified keys. A truncated list of a key may omit any changed service.
func ListRisks(change *spec.Change, unverified []verdict.UnverifiedKey) (risks []ledger.Risk) {
	for _, acceptance := range change.Accept {
		risks = append(risks, ledger.Risk{Service: acceptance.Service, Kind: ledger.RiskHarm})
	}
	for _, key := range unverified {
		risks = append(risks, ConvertUnverifiedKey(key))
	}
	for _, key := range verdict.ListTruncatedKeys(unverified) {
		for _, service := range ListChangedServices(change) {
			risks = append(risks, ledger.Risk{Service: service, Kind: ledger.RiskUnverified, Key: key})
		}
	}
	return risks
}

// ConvertUnverifiedKey returns a risk that stays equal while only the measured amounts change, as they do with each recording.
func ConvertUnverifiedKey(key verdict.UnverifiedKey) ledger.Risk {
	return ledger.Risk{Service: key.Service, Kind: ledger.RiskUnverified, Key: key.Key, Detail: verdict.IdentifyRisk(key)}
}

// ListRiskedServices returns the sorted services of risks.
func ListRiskedServices(risks []ledger.Risk) (services []string) {
	for _, risk := range risks {
		services = append(services, risk.Service)
	}
	slices.Sort(services)
	return slices.Compact(services)
}

func (r Rules) resolveApprover(consent ledger.Consent) Caller {
	return r.ResolveCaller(Caller{Name: consent.Name, Role: api.Role(consent.Role), Teams: consent.Teams, Credential: consent.Credential})
}

// RemoveCoveredRisks returns those of risks that named lacks. In named, an empty service, key or detail stands for any.
func RemoveCoveredRisks(risks, named []ledger.Risk) []ledger.Risk {
	isNamed := make(map[ledger.Risk]bool, len(named))
	for _, risk := range named {
		isNamed[risk] = true
	}
	return slices.DeleteFunc(slices.Clone(risks), func(risk ledger.Risk) bool {
		return slices.ContainsFunc([]string{risk.Service, WholeFleet}, func(service string) bool {
			return isNamed[ledger.Risk{Service: service, Kind: risk.Kind, Key: risk.Key, Detail: risk.Detail}] ||
				isNamed[ledger.Risk{Service: service, Kind: risk.Kind, Key: risk.Key}] || isNamed[ledger.Risk{Service: service, Kind: risk.Kind}]
		})
	})
}

// ListApprovedRisks returns the risks that were shown to an approver of p who owns their service.
func (r Rules) ListApprovedRisks(p *Proposal) (approved []ledger.Risk) {
	for _, consent := range r.ListValidConsents(p) {
		approver := r.resolveApprover(consent)
		for _, risk := range consent.Risks {
			if r.OwnsService(approver, risk.Service) {
				approved = append(approved, risk)
			}
		}
	}
	return approved
}

// ListUnapprovedRisks returns those of p.Risks that ListApprovedRisks does not cover.
func (r Rules) ListUnapprovedRisks(p *Proposal) []ledger.Risk {
	return RemoveCoveredRisks(p.Risks, r.ListApprovedRisks(p))
}
