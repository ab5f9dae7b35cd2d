package testbed

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kobaltline/twin/controller"
)

// rollingRestartDuration is the time in which a rolling restart takes every host of a service, one after another.
const rollingRestartDuration = 4 * minute

// belongsInList reports whether an up-to-date host list has the host. A reimaged machine keeps its address.
func (h *host) belongsInList() bool { return h.isActive() || h.state == hostRepairing && h.isListed }

// runPusher updates the service's host list: at once, or with membership_push when the pusher decides to.
func (s *service) runPusher(now Duration) error {
	changed := s.selectHosts(func(h *host) bool { return h.isListed != h.belongsInList() })
	if len(changed) == 0 {
		s.membershipChangedAt = 0
		return nil
	}
	if s.config.MembershipPush {
		s.membershipChangedAt = cmp.Or(s.membershipChangedAt, now)
		actions, err := requestActions(s.system, controller.RolePusher, &s.pusher,
			controller.PusherSettings{MembershipDebounce: toMillis(s.config.MembershipDebounce)},
			controller.PusherObservation{Membership: []controller.MembershipChange{{Since: toMillis(s.membershipChangedAt)}}})
		if len(actions) == 0 {
			return err
		}
		s.current.pushCount++
		for _, caller := range s.system.services {
			if caller.hasCallee(s.Name) {
				caller.reloadHosts()
			}
		}
	}
	for _, host := range changed {
		host.isListed = !host.isListed
	}
	s.membershipChangedAt = 0
	return nil
}

func (s *service) reloadHosts() {
	for _, host := range s.selectHosts((*host).isActive) {
		if s.config.Reload == "restart" {
			host.needsRestart = true
		} else {
			host.signalReload()
		}
	}
}

// signalReload skips a process that may not handle SIGHUP yet, which would end it.
func (h *host) signalReload() {
	if h.service.system.now > h.startedAt+second || h.hasPassedProbe {
		h.server.sendSignal(syscall.SIGHUP)
	}
}

// continueRollingRestart restarts the oldest process that predates a push.
func (s *service) continueRollingRestart(now Duration) error {
	active := s.selectHosts(func(h *host) bool { return h.isActive() && !h.isLost })
	isStarting := slices.ContainsFunc(active, func(h *host) bool { return !h.hasPassedProbe })
	outdated := slices.DeleteFunc(slices.Clone(active), func(h *host) bool { return !h.needsRestart })
	if len(outdated) == 0 || now < s.nextRollingRestartAt || s.config.RestartWaitsForReady && isStarting {
		return nil
	}
	s.nextRollingRestartAt = now + rollingRestartDuration/Duration(len(active))
	return slices.MinFunc(outdated, func(a, b *host) int { return cmp.Compare(a.startedAt, b.startedAt) }).restartServer(false)
}
