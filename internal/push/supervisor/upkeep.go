package supervisor

import (
	"context"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// For identityRefreshTime after a new recording, the hosts whose records it outdates are invited again. Other servers may load it later.
	identityRefreshTime = 10 * time.Second
	// removalInterval is the time between two searches for hosts that have left the fleet, and before the first.
	removalInterval = time.Hour
	removalTimeout  = time.Minute
	maxRemovalCount = 5000
)

// maintainHosts keeps the hosts' records in line with the newest recording until ctx ends.
func (s *Supervisor) maintainHosts(ctx context.Context) {
	var recording *rollout.Recording
	var loadedAt, invitedAt time.Time
	removedAt := time.Now()
	repeatUntilDone(ctx, nil, func(ctx context.Context) time.Duration {
		if current := s.Hub.GetRecording(); recording == nil || current.ID != recording.ID {
			recording, loadedAt, invitedAt = current, time.Now(), time.Time{}
		}
		// A replica that cannot be read or written does not lead for long.
		if time.Since(loadedAt) < identityRefreshTime && time.Since(invitedAt) >= time.Second {
			invitation := &twinv1.Invitation{}
			_ = s.Hub.store.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
				invitation.Hosts = listOutdatedHosts(mirror.State, recording)
				return nil
			})
			s.Hub.Presence.sendInvitation(invitation)
			invitedAt = time.Now()
		}
		if time.Since(removedAt) >= removalInterval && recording.ID != "" {
			_ = s.Hub.store.CommitDecision(ctx, "", removalTimeout, func(_ *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
				decision.RemoveHosts(listDepartedHosts(mirror.State, recording, s.lifecycles.getView().lifecycles)...)
				return nil
			})
			removedAt = time.Now()
		}
		return planningInterval
	})
}

// listOutdatedHosts returns the hosts to which recording gives another zone or trust than their records have.
func listOutdatedHosts(state *plan.State, recording *rollout.Recording) (names []string) {
	for _, service := range recording.ListServices() {
		for _, member := range recording.ListMembers(service) {
			host := state.GetHost(member.Name)
			if host != nil && !host.IsController && (host.Zone != member.Zone || (host.Trust == plan.TrustVerified) != (host.Service == service)) {
				names = append(names, member.Name)
			}
		}
	}
	return names
}

// listDepartedHosts returns hosts that the recording lacks, and that have been disconnected for longer than their lifecycles are kept.
func listDepartedHosts(state *plan.State, recording *rollout.Recording, lifecycles rollout.Lifecycles) (names []string) {
	isSpare := map[string]bool{}
	for _, name := range recording.Spares {
		isSpare[name] = true
	}
	for _, service := range state.ListServiceNames() {
		known := lifecycles.ByService[service]
		if service == plan.SpareService {
			known = lifecycles.ByService[""]
		}
		for _, host := range state.ListHosts(service) {
			if _, hasLifecycle := known[host.Name]; !hasLifecycle && !host.IsController && !recording.HasMember(host.Name) && !isSpare[host.Name] {
				names = append(names, host.Name)
			}
		}
	}
	return names[:min(len(names), maxRemovalCount)]
}
