package rollout

// ExclusionError is the HostConfig.Error of an excluded host: one with IsServiceUnverified whose service has a secret value,
// or that may belong to another service. It gets no value of that service, because no part of a config was rehearsed alone.
const ExclusionError = "its service is unverified, so it gets no config; " +
	"store a recording that lists it in that service, or restart its agent with a certificate whose --services name it"

// IsMemberOf reports whether the host with the given name is a member of service.
func (m *Membership) IsMemberOf(name, service string) bool { return m.byName[name].Service == service }
