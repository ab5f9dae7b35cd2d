package permit

import (
	"cmp"
	"slices"
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// IdentifyHost returns what the certificate, the newest recording and the stored record say of the sender of request.
func IdentifyHost(state *plan.State, recording *rollout.Recording, request *twinv1.PermitRequest) plan.Identity {
	identity := plan.Identity{Name: request.GetHost(), Service: cmp.Or(request.GetService(), plan.SpareService), IsController: request.GetController()}
	previous := cmp.Or(state.GetHost(identity.Name), &plan.Host{Identity: plan.Identity{Trust: plan.TrustUnverified}})
	isSameService := previous.Service == identity.Service
	if member, isRecorded := recording.FindMember(identity.Name); isRecorded && !identity.IsController {
		identity.Zone = member.Zone
	} else if isSameService && !identity.IsController {
		identity.Zone = previous.Zone
	}
	switch scope := request.GetCertificateScope(); {
	case isVerified(recording, identity, scope, isSameService && previous.Trust == plan.TrustVerified):
		identity.Trust = plan.TrustVerified
	case scope == twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST && mayClaimOtherService(state, recording, identity, previous):
		identity.Trust = plan.TrustNone
	default:
		identity.Trust = plan.TrustUnverified
	}
	return identity
}

// isVerified reports whether a certificate or a recording confirms the service of identity. A host that recordings no longer list
// stays verified, unlike a spare. The certificate of a machine also covers the names MACHINE/NAME.
func isVerified(recording *rollout.Recording, identity plan.Identity, scope twinv1.CertificateScope, wasVerified bool) bool {
	machine, _, _ := strings.Cut(identity.Name, "/")
	member, isRecorded := recording.FindMember(identity.Name)
	if !isRecorded {
		member, isRecorded = recording.FindMember(machine)
	}
	switch {
	case scope == twinv1.CertificateScope_CERTIFICATE_SCOPE_SERVICE || isRecorded && member.Service == identity.Service:
		return true
	case isRecorded && !identity.IsController:
		return false
	case scope == twinv1.CertificateScope_CERTIFICATE_SCOPE_UNSPECIFIED && recording.ID != "":
		return true
	case wasVerified && !identity.IsController && identity.Service != plan.SpareService:
		return !slices.ContainsFunc(recording.Spares, func(spare string) bool { return spare == identity.Name || spare == machine })
	}
	return wasVerified
}

// mayClaimOtherService reports whether an agent whose certificate names only its machine could otherwise read the values of a second
// service: a recording lists the machine, the name is one of many that the certificate covers, or it has named another service that has values.
// Only a verification ends that. A lost recording may have listed any machine, so no new claim of a service with values is then trusted.
func mayClaimOtherService(state *plan.State, recording *rollout.Recording, identity plan.Identity, previous *plan.Host) bool {
	if name := identity.Name; recording.HasMember(name) || recording.IsSharedMachine(name) || strings.Contains(name, "/") || previous.Trust == plan.TrustNone {
		return true
	}
	if recording.ID == "" && previous.Service != identity.Service && len(state.GetService(identity.Service).Committed.Paths) > 0 {
		return true
	}
	return previous.Service != "" && previous.Service != identity.Service && len(state.GetService(previous.Service).Committed.Paths) > 0
}
