package rollout

import "slices"

// Reminder finds the hosts that have missed the end of a rollout. The invitation at its end can be lost with
// a leader or a relay's link, and a host whose own links stay open then has no reason to ask. A reminder is
// needed only for MaxPollInterval: by then every host has sent a request, and repeats it until it is answered.
type Reminder struct {
	rolloutID string
	// isSettled holds the hosts that had the final values when they were last examined.
	isSettled map[string]bool
}

// NewReminder returns the reminder of an ended rollout.
func NewReminder(rolloutID string) *Reminder {
	return &Reminder{rolloutID: rolloutID, isSettled: map[string]bool{}}
}

// ListHosts returns the members of connected that may lack the rollout's final values, and that its catch-up
// does not know of.
func (m *Reminder) ListHosts(view View, recording *Recording, connected *Membership) (hosts []string) {
	r, _ := view.GetRollout(m.rolloutID)
	if !r.CanCatchUp() {
		return nil
	}
	for _, service := range r.Services {
		members := connected.ListMembers(service)
		members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return m.isSettled[member.Name] })
		if len(members) == 0 {
			continue
		}
		resolver := NewHostResolver(recording, service, view.GetServiceConfig(service))
		for _, member := range members {
			host, isKnown := view.GetHostConfig(member.Name)
			desired := resolver.ResolveAgent(&host)
			// An unknown host is still repeating its first request.
			if !isKnown || !desired.MayLackValues(&host, r.Keys) {
				m.isSettled[member.Name] = true
			} else if !r.IsCatchingUp || host.CatchUpRollout != r.ID {
				hosts = append(hosts, member.Name)
			}
		}
	}
	return hosts
}
