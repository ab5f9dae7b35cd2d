package catalog

import (
	"context"
	"reflect"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// listReplacedControllers returns the controllers in which a new recording differs from the latest one.
// A recording does not replace the controller of a completed upgrade.
func (c *Catalog) listReplacedControllers(ctx context.Context, recording *snapshot.Snapshot) ([]spec.ControllerName, error) {
	if recording.Manifest.BaseID != "" {
		return nil, nil
	}
	latest, err := c.readLatestRecording(ctx)
	if err != nil || latest.ID == "" || len(latest.Controllers)+len(recording.ControllerDigests) == 0 {
		return nil, err
	}
	previous, err := c.GetTopology(ctx, latest.ID)
	if err != nil {
		// An unreadable recording must not prevent its replacement, so every executable counts as new.
		previous = &snapshot.Snapshot{}
	}
	committed, err := c.readCommitted()
	if err != nil {
		return nil, err
	}
	return mix.ListReplacedControllers(&previous.Fleet, &recording.Fleet, committed[""])
}

// checkSameControllers keeps an importer from choosing what the workers execute.
func (c *Catalog) checkSameControllers(ctx context.Context, id string) error {
	uploaded, err := c.GetTopology(ctx, id)
	if err != nil {
		return err
	}
	var latest ledger.Snapshot
	err = c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	previous := &snapshot.Snapshot{}
	if err == nil && len(latest.Controllers) > 0 {
		previous, err = c.GetTopology(ctx, latest.ID)
	}
	if err != nil {
		return err
	}
	isSame := len(uploaded.ControllerDigests)+len(previous.ControllerDigests) == 0 ||
		reflect.DeepEqual(uploaded.ControllerDigests, previous.ControllerDigests) && reflect.DeepEqual(uploaded.Config.Controllers, previous.Config.Controllers)
	if !isSame || uploaded.Manifest.BaseID != "" {
		return api.Errorf(api.CodeForbidden, "an importer stores only recordings with the controllers of the latest one; an operator must store this snapshot")
	}
	return nil
}
