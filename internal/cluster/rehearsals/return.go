package rehearsals

import (
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// FindReturns is mix.FindReturns on the local replica.
func (s *Service) FindReturns(fleet *snapshot.Fleet, change *spec.Change) (returns map[string]spec.Return, err error) {
	err = s.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		returns = mix.FindReturns(mirror.State, fleet, change, time.Now())
		return nil
	})
	return returns, err
}

// startFit is spec.FleetConfig.StartFit that gives a service which returns to a recent revision its measured effect.
func (s *Service) startFit(fleet *snapshot.Fleet, change *spec.Change, policyEnvelope spec.Envelope) (*spec.Change, error) {
	if change = fleet.Config.StartFit(change, policyEnvelope); !change.MayReturn() {
		return change, nil
	}
	returns, err := s.FindReturns(fleet, change)
	return fleet.Config.AddReturns(change, returns, fleet.ServiceNames()), err
}
