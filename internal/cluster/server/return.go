package server

import (
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (s *Server) findReturns(fleet *snapshot.Fleet, change *spec.Change) (returns map[string]spec.Return, err error) {
	err = s.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		returns = mix.FindReturns(mirror.State, fleet, change, time.Now())
		return nil
	})
	return returns, err
}

// startFit is spec.FleetConfig.StartFit that gives a service which returns to a recent revision its measured effect.
func (s *Server) startFit(fleet *snapshot.Fleet, change *spec.Change, policyEnvelope spec.Envelope) (*spec.Change, error) {
	if change = fleet.Config.StartFit(change, policyEnvelope); !change.MayReturn() {
		return change, nil
	}
	returns, err := s.findReturns(fleet, change)
	return fleet.Config.AddReturns(change, returns, fleet.ServiceNames()), err
}

// checkReturns refuses a start whose rehearsal has omitted an envelope that the committed config of fleet would now need.
func (a *startAttempt) checkReturns(fleet *snapshot.Fleet) error {
	if len(a.change.Returns) == 0 {
		return nil
	}
	current, err := a.findReturns(fleet, a.change)
	for _, service := range slices.Sorted(maps.Keys(a.change.Returns)) {
		rehearsed := a.change.Returns[service]
		found, isReturn := current[service]
		if err == nil && (!isReturn || found.Effect.CPUCost > rehearsed.Effect.CPUCost || found.Effect.StartupTime > rehearsed.Effect.StartupTime) {
			return api.Errorf(api.CodeGateRefused, "the change no longer returns service %s to the values and the measured effect of rollout %s; rehearse it again",
				service, rehearsed.Rollout)
		}
	}
	return err
}
