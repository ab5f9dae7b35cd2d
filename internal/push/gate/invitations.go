package gate

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// maxInvitedReportCount bounds the hosts that are invited to report at one time. All hosts of a large fleet
// at once would let most requests expire in the relays, and delay those of the stages.
const maxInvitedReportCount = 8192

// reportWindow is the flow control of the invitations to report.
type reportWindow struct {
	// invitedAt is empty unless more hosts have had to report than fit into the window. It then holds the invited ones that still have to.
	invitedAt map[string]time.Duration
	// deferredAt is the last time at which hosts had to wait for their first invitation, and firstDeferred the first of them.
	deferredAt    time.Duration
	firstDeferred string
}

// selectHosts returns those of hosts to invite now: the first ones that have had no invitation, and then those whose one is older than timeout.
func (w *reportWindow) selectHosts(hosts []string, now, timeout time.Duration) []string {
	if len(hosts) <= maxInvitedReportCount && len(w.invitedAt) == 0 {
		return hosts
	}
	var uninvited, overdue []string
	invitedAt := make(map[string]time.Duration, len(w.invitedAt))
	for _, host := range hosts {
		at, isInvited := w.invitedAt[host]
		if !isInvited {
			uninvited = append(uninvited, host)
		} else if invitedAt[host] = at; now-at >= timeout {
			overdue = append(overdue, host)
		}
	}
	freeCount := max(0, maxInvitedReportCount-(len(invitedAt)-len(overdue)))
	if len(uninvited) > freeCount {
		w.deferredAt, w.firstDeferred, overdue = now, uninvited[freeCount], nil
	}
	slices.SortStableFunc(overdue, func(a, b string) int { return cmp.Compare(invitedAt[a], invitedAt[b]) })
	selected := slices.Concat(uninvited[:min(len(uninvited), freeCount)], overdue)
	selected = selected[:min(len(selected), freeCount)]
	for _, host := range selected {
		invitedAt[host] = now
	}
	if w.invitedAt = invitedAt; len(hosts) <= maxInvitedReportCount && now-w.deferredAt >= timeout {
		w.invitedAt = nil
	}
	return selected
}

// inviteHosts repeats all invitations after Timeouts.Invitation. A decision prompts the hosts of the stages that have started since the last ones,
// and those that it has left with a write or a path to report. A report makes room in a full reportWindow.
func (g *Gate) inviteHosts() {
	number, isRepetition := g.state.GetProgress().Number, g.clock-g.invitedAt >= g.config.Timeouts.Invitation
	if !isRepetition && number == g.invitedNumber && len(g.reports.invitedAt) == 0 {
		return
	}
	for _, invitation := range g.state.ListInvitations() {
		isNew := number != g.invitedNumber && (invitation.Stage == nil || invitation.Stage.ID > plan.FormatStageID(g.invitedNumber))
		if invitation.IsReport {
			hosts := g.reports.selectHosts(invitation.Hosts, g.clock, g.config.Timeouts.Permit)
			g.output.Invitations = append(g.output.Invitations, g.state.InviteReports(hosts)...)
			g.extendReportTimeouts()
		} else if isRepetition || isNew {
			g.output.Invitations = append(g.output.Invitations, invitation)
		}
	}
	if g.invitedNumber = number; isRepetition {
		g.invitedAt = g.clock
	}
}

// extendReportTimeouts follows selectHosts. It restarts the timeout of each start that may have a host without an invitation.
func (g *Gate) extendReportTimeouts() {
	if g.reports.firstDeferred == "" || g.reports.deferredAt != g.clock {
		return
	}
	for _, e := range g.queue {
		if e.claim.Status == plan.StatusQueued && !g.state.IsInvitedBefore(e.claim.Rollout, g.reports.firstDeferred) {
			e.reportsDeferredAt = g.clock
		}
	}
}
