package mix

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
)

// ListHostPushes returns the modelled values of single hosts that BuildCommitted omits for a service.
func ListHostPushes(recording *snapshot.Fleet, name string, config plan.ServiceConfig) []snapshot.Push {
	s := newBuilder(recording).newService(name, config)
	if len(s.slots) == 0 || !slices.ContainsFunc(s.Revision.Paths, s.recording.IsModelled) {
		return nil
	}
	pushes := s.listHostPushes(&controlOptions{})
	if len(pushes) > 0 {
		pushes[0].IsAccepted = slices.ContainsFunc(s.Record.AcceptedAborts, s.Record.HasOverride)
	}
	return pushes
}
