package server

import (
	"context"
	"maps"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkMayUpgradeControllers refuses a change with executables, which the workers would run, from anyone but an operator.
// The gate's own rehearsals repeat a change that has passed this check.
func checkMayUpgradeControllers(caller ledger.Token, request *api.RehearsalRequest) error {
	if request.Change != nil && len(request.Change.Controllers) > 0 && caller.Role != ledger.RoleOperator {
		return api.Errorf(api.CodeForbidden, "a change with `controllers` needs the role operator, and the token of %q has the role %s",
			caller.Name, caller.Role)
	}
	return nil
}

// storeUpgradedControllers stores a snapshot that references the change's uploaded executables. They are then
// replicated, backed up and kept for as long as the recording.
func (s *Server) storeUpgradedControllers(ctx context.Context, base *snapshot.Snapshot, request submission) error {
	processes := maps.Clone(request.Change.Controllers)
	// Only the change that undoes an upgrade names a stock controller.
	maps.DeleteFunc(processes, func(_ spec.ControllerName, process spec.ControllerProcess) bool {
		return request.isSealed && process.IsStock()
	})
	if len(processes) == 0 {
		return nil
	}
	for name, process := range processes {
		if process.Digest == "" {
			return api.Errorf(api.CodeInvalidInput, "controllers.%s has no digest; `twin rehearse` uploads the executable and sets it", name)
		}
	}
	_, err := s.deriveSnapshot(ctx, base, snapshot.Mix{Controllers: processes})
	return err
}

// listReplacedControllers returns the controllers in which a new recording differs from the latest one.
// A recording does not replace the controller of a completed upgrade.
func (s *Server) listReplacedControllers(ctx context.Context, recording *snapshot.Snapshot) ([]spec.ControllerName, error) {
	if recording.Manifest.BaseID != "" {
		return nil, nil
	}
	latest, err := s.readLatestRecording(ctx)
	if err != nil || latest.ID == "" || len(latest.Controllers)+len(recording.ControllerDigests) == 0 {
		return nil, err
	}
	previous, err := s.topologies.getTopology(ctx, latest.ID)
	if err != nil {
		// An unreadable recording must not prevent its replacement, so every executable counts as new.
		previous = &snapshot.Snapshot{}
	}
	committed, err := s.readCommitted()
	if err != nil {
		return nil, err
	}
	return mix.ListReplacedControllers(&previous.Fleet, &recording.Fleet, committed[""])
}
