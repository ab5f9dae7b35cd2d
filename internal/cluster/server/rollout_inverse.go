package server

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// invertRollout returns the change that undoes a completed rollout on pinned. The old values of opaque keys
// are assumed to be no worse than the new ones, so the rollout's narrower envelope and its `accept` of that apply.
// mix.AddRestoredCosts adds what the stages measured to the contrary.
func (l *leaderState) invertRollout(ctx context.Context, pinned pinnedConfig, rolloutID string) (inverse *spec.Change, err error) {
	recording, err := l.topologies.getTopology(ctx, pinned.recordingID)
	if err != nil {
		return nil, err
	}
	reverted, original, err := l.stages.describeStageRehearsal(rolloutID)
	if reverted == nil {
		return nil, err
	} else if err != nil { // An unreadable change must not prevent its revert.
		original.change = &spec.Change{}
	}
	current := l.newRevertContext(ctx, reverted, recording)
	err = l.readLedger(ctx, func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		if err != nil {
			return err
		}
		edits := mix.DeclassifiedView{View: view, Fleet: &recording.Fleet}.ListRolloutEdits(rolloutID)
		updateOldDefaults(edits, cmp.Or(current.started, &recording.Config), &pinned.Config)
		if inverse, err = mix.InvertRollout(&recording.Fleet, reverted, edits); err != nil {
			return err
		}
		envelope, own := policy.Envelope, original.change.Envelope
		envelope.CPUCost = min(envelope.CPUCost, cmp.Or(own.CPUCost, envelope.CPUCost))
		envelope.StartupTime = min(envelope.StartupTime, cmp.Or(own.StartupTime, envelope.StartupTime))
		inverse = mix.RemoveUndeclaredControllerKeys(&pinned.Config, inverse)
		if inverse = pinned.Config.PinEnvelope(inverse, envelope); isUnmodelledChange(&pinned.Config, inverse) {
			inverse.Accept = selectAcceptances(&recording.Fleet, original.change)
		}
		later := mix.LaterChanges{HasConnectedService: current.hasConnectedChange(view, policy.Envelope)}
		for _, edit := range edits {
			config := view.GetServiceConfig(edit.Service)
			later.HasGivenValue = current.hasRestatedKey(edit.Service, config)
			mix.AddRestoredCosts(inverse, &pinned.Fleet, reverted, edit, config, policy.Envelope, later)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return l.sealSecrets(ctx, &pinned.Config, inverse)
}

// updateOldDefaults replaces each old value that was a controller's default in started with the default in current, because the revert removes that key.
func updateOldDefaults(edits []ledger.RolloutEdit, started, current *spec.FleetConfig) {
	for _, edit := range edits {
		replaced := rollout.ServiceConfig{Committed: edit.Replaced}
		for index, setting := range edit.Settings {
			if !current.IsControllerSetting(setting.Key) || setting.IsSecret || setting.IsOldUnknown {
				continue
			}
			earlier, isReplaced := replaced.ResolveHost("", setting.Zone)[setting.Key]
			if (!isReplaced || earlier.Sequence == 0) && rollout.GetGivenValue(started, edit.Service, setting.Key) == "" {
				name, _, _ := strings.Cut(setting.Key, ".")
				edit.Settings[index].Old = rollout.NewValue(current.Controllers[spec.ControllerName(name)].Settings[setting.Key])
			}
		}
	}
}

// selectAcceptances returns the `accept` entries of change that apply to a service of fleet.
func selectAcceptances(fleet *snapshot.Fleet, change *spec.Change) []spec.Acceptance {
	services := fleet.ServiceNames()
	return slices.DeleteFunc(slices.Clone(change.Accept), func(acceptance spec.Acceptance) bool {
		return acceptance.Service != "" && !slices.Contains(services, acceptance.Service)
	})
}
