package rollout

import (
	"slices"
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// ExclusionError is the HostConfig.Error of an excluded host: one with IsServiceUnverified whose service has a secret value,
// or that may belong to another service. It gets no value of that service, because no part of a config was rehearsed alone.
const ExclusionError = "its service is unverified, so it gets no config; " +
	"store a recording that lists it in that service, or restart its agent with a certificate whose --services name it"

// otherServiceError replaces ExclusionError for a host that may belong to another service. Only a verification ends it.
const otherServiceError = "it may belong to another service, and " + ExclusionError

// IsExcluded reports whether the host got no config at its last request because its service is unverified.
func (c *HostConfig) IsExcluded() bool { return strings.HasSuffix(c.Error, ExclusionError) }

// verifyService updates HostConfig.IsServiceUnverified. A host that recordings no longer list stays verified, unlike a spare.
func (h *reconciler) verifyService() {
	member, isRecorded := h.recording.findMachine(h.host.Name)
	switch {
	case !h.view.HasVersion3() || h.isServiceCertified() || isRecorded && member.Service == h.host.Service:
		h.host.IsServiceUnverified = false
	case isRecorded && !h.host.IsController:
		h.host.IsServiceUnverified = true
	case h.request.GetCertificateScope() == twinv1.CertificateScope_CERTIFICATE_SCOPE_UNSPECIFIED && h.recording.ID != "":
		h.host.IsServiceUnverified = false
	case !h.host.IsServiceUnverified && !h.host.IsController:
		machine, _, _ := strings.Cut(h.host.Name, "/")
		h.host.IsServiceUnverified = h.host.Service != "" && slices.ContainsFunc(h.recording.Spares, func(spare string) bool { return spare == h.host.Name || spare == machine })
	}
}

// selectOriginal makes ImageValue.SharedSecret the Original of a host for as long as that is verified, until a revert has passed it.
func (h *reconciler) selectOriginal(key string, state KeyState) KeyState {
	switch {
	case state.Image.SharedSecret == "":
	case state.Rollout == "" && state.Held == h.host.selectPart(key, state.Original).computeFingerprint():
		state.Image.SharedSecret = ""
	case !h.host.IsServiceUnverified:
		state.Original, state.Image = state.Image.SharedSecret, ImageValue{SharedSecret: state.Image.SharedSecret}
	default:
		state.Original = h.removeSharedSecret(key, state)
	}
	return state
}

// removeSharedSecret returns the Original of state, or the value of the host's image if that is the other hosts' secret.
func (h *reconciler) removeSharedSecret(key string, state KeyState) Value {
	held := h.decodeHeldValue(key)
	switch {
	case state.Image.SharedSecret == "" || state.Original != state.Image.SharedSecret:
		return state.Original
	case held.isWritten:
		return held.original
	}
	return held.text
}

func (h *reconciler) isServiceCertified() bool {
	return h.request.GetCertificateScope() == twinv1.CertificateScope_CERTIFICATE_SCOPE_SERVICE
}

// mayClaimOtherService reports whether an agent whose certificate names only its machine could otherwise read the values of a second
// service: a recording lists the machine, the name is one of many that the certificate covers, or it has named another service that has values.
func (h *reconciler) mayClaimOtherService(previous *HostConfig) bool {
	if h.request.GetCertificateScope() != twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST {
		return false
	}
	if name := h.host.Name; h.recording.HasMember(name) || h.recording.sharedMachines[name] || strings.Contains(name, "/") || previous.Error == otherServiceError {
		return true
	}
	if previous.Service == "" || previous.Service == h.host.Service {
		return false
	}
	previousConfig := &h.getResolver(previous.Service).config
	return len(previousConfig.Committed)+len(previousConfig.Layers) > 0
}

// updateExclusion sets h.isExcluded. A host that has been excluded ever since it named its service joins afterwards,
// but only in catch-up stages if the service has got a value since, because one recording can verify many such hosts.
func (h *reconciler) updateExclusion(previous *HostConfig, isJoining, needsSecret bool) {
	isDoubtful := h.mayClaimOtherService(previous)
	h.isExcluded = h.host.IsServiceUnverified && (isDoubtful || needsSecret || h.config.hasSecretValue(&h.recording.Config, h.host.IsController))
	followsArrival := func(setting Setting) bool { return setting.CommitRevision >= h.host.JoinRevision }
	if h.host.IsJoinDeferred && !h.isExcluded && slices.ContainsFunc(h.config.Committed, followsArrival) {
		h.host.JoinRevision = emptyJoinRevision
	}
	h.host.IsJoinDeferred = h.isExcluded && (isJoining || h.host.IsJoinDeferred)
	if h.isExcluded && isDoubtful {
		h.host.Error = otherServiceError
	} else if h.isExcluded {
		h.host.Error = ExclusionError
	}
}

// reconcileExcluded is reconcileCommitted for an excluded host. If that has a value that only its previous service had,
// it permits the return to all of the host's own values.
func (h *reconciler) reconcileExcluded() {
	h.isBehind = true
	var own DesiredConfig
	writtenKeys := slices.DeleteFunc(own.listKeys(&h.host), func(key string) bool {
		return own.isHeld(&h.host, key) || h.host.Keys[key].HasDrifted || h.host.Keys[key].Rollout != "" && !h.hasWritten(key)
	})
	isLeftOver := func(key string) bool { return h.host.Keys[key].Rollout == "" && !h.desired.isHeld(&h.host, key) }
	if h.host.IsJoinDeferred && slices.ContainsFunc(writtenKeys, isLeftOver) {
		for _, key := range writtenKeys {
			h.permitExemptKey(h.getRollout(""), key, Setting{}, "")
		}
	}
}

// hasSecretValue reports whether a host, or a controller's agent, may get a secret value of c.
func (c *ServiceConfig) hasSecretValue(fleet *spec.FleetConfig, isController bool) bool {
	isSecret := func(setting Setting) bool {
		return setting.Value != "" && setting.Corrects == nil && isSecretSetting(fleet, setting) && (!isController || spec.IsControllerKey(setting.Key))
	}
	return slices.ContainsFunc(c.Committed, isSecret) ||
		!isController && slices.ContainsFunc(c.Layers, func(layer Layer) bool { return slices.ContainsFunc(layer.Settings, isSecret) })
}

// FindExcludedHosts returns the excluded ones among the connected hosts of the rollout's services.
func (o *Observation) FindExcludedHosts(view View) map[string]bool {
	isExcluded := map[string]bool{}
	for _, service := range o.Rollout.Services {
		var config *ServiceConfig
		for _, agent := range o.Agents.ByService[service] {
			if o.Recording.IsMemberOf(agent.GetHost(), service) {
				continue
			}
			if host, _ := view.GetHostConfig(agent.GetHost()); host.IsServiceUnverified {
				if config == nil {
					config = new(view.GetServiceConfig(service))
				}
				isExcluded[host.Name] = host.IsExcluded() || config.hasSecretValue(&o.Recording.Config, false)
			}
		}
	}
	return isExcluded
}

// IsMemberOf reports whether the host with the given name is a member of service.
func (m *Membership) IsMemberOf(name, service string) bool { return m.byName[name].Service == service }

// isMachineElsewhere reports whether the machine of the named host is a member of another service.
func (m *Membership) isMachineElsewhere(name, service string) bool {
	member, isRecorded := m.findMachine(name)
	return isRecorded && member.Service != service
}

// findMachine returns the member with the name, or else that of its machine, whose certificate also covers the names MACHINE/NAME.
func (m *Membership) findMachine(name string) (Member, bool) {
	if !m.HasMember(name) {
		name, _, _ = strings.Cut(name, "/")
	}
	member, isRecorded := m.byName[name]
	return member, isRecorded
}
