package supervisor

import (
	"context"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// reminderInterval is the time between the invitations to a host that has missed the end of a rollout.
const reminderInterval = 2 * time.Second

// remindHosts invites the hosts that have missed the end of a recent rollout, until ctx ends. It finds those
// ends in the history, so it also covers the ones of an earlier leader.
func (h *Hub) remindHosts(ctx context.Context) {
	// reminders is keyed by the sequence number of the event.
	reminders := map[uint64]*rollout.Reminder{}
	repeatUntilDone(ctx, nil, func(context.Context) time.Duration {
		invitation := &twinv1.Invitation{}
		// A replica that cannot be read does not lead for long.
		_ = h.ledger.ReadLocal(func(view *ledger.View) error {
			reminders = updateReminders(view, reminders)
			for _, reminder := range reminders {
				for _, connected := range []*rollout.Membership{h.Presence.Connected(), h.Presence.GetControllers()} {
					invitation.Hosts = append(invitation.Hosts, reminder.ListHosts(view, h.GetRecording(), connected)...)
				}
			}
			return nil
		})
		h.Presence.sendInvitation(invitation)
		return reminderInterval
	})
}

// updateReminders returns a reminder for each recent end of a rollout. It reuses those in previous.
func updateReminders(view *ledger.View, previous map[uint64]*rollout.Reminder) map[uint64]*rollout.Reminder {
	reminders := map[uint64]*rollout.Reminder{}
	for event := range view.ScanHistory("") {
		if time.Since(event.Time) > rollout.MaxPollInterval {
			break
		}
		if event.Kind != ledger.EventCompleted && event.Kind != ledger.EventRevertFinished {
			continue
		}
		reminders[event.Sequence] = previous[event.Sequence]
		if previous[event.Sequence] == nil {
			reminders[event.Sequence] = rollout.NewReminder(event.Rollout)
		}
	}
	return reminders
}
