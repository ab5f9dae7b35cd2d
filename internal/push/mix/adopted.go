package mix

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// AdoptedLayers is what is known of the single hosts' adopted values that a rollout of ledger version 2 replaced.
type AdoptedLayers struct {
	// ByService holds the recovered values.
	ByService map[string][]rollout.Layer
	// Gaps holds those that may have existed, and that no record has.
	Gaps []AdoptionGap
}

// AdoptionGap is a key whose adopted value is unknown. Host is empty if the hosts are unknown too.
type AdoptionGap struct{ Service, Host, Key string }

// RecoverAdoptedLayers reads the values of the keys of adoptions from pinned, which is the snapshot of a rollout's first stage, or nil if none is left.
// A snapshot has no secret value.
func RecoverAdoptedLayers(view *ledger.View, rolloutID string, pinned *snapshot.Fleet, adoptions []ledger.PastAdoption) AdoptedLayers {
	recovered := AdoptedLayers{ByService: map[string][]rollout.Layer{}}
	r, _ := view.GetRollout(rolloutID)
	var abortedIDs []string
	for event := range view.ScanHistory("") {
		if event.Kind == ledger.EventAborted && !event.Time.After(r.StartedAt) {
			abortedIDs = append(abortedIDs, event.Rollout)
		}
	}
	for _, edit := range view.ListRolloutEdits(rolloutID) {
		switch {
		case slices.ContainsFunc(edit.ReplacedLayers, func(layer rollout.Layer) bool { return layer.Rollout == "" }):
		case pinned == nil:
			for _, setting := range edit.Settings {
				if mayHaveAdoptedLayer(view, abortedIDs, &edit, adoptions, setting.Key) {
					recovered.Gaps = append(recovered.Gaps, AdoptionGap{Service: edit.Service, Key: setting.Key})
				}
			}
		default:
			hadDrift := r.Approval != nil && slices.Contains(r.Approval.DriftedServices, edit.Service)
			recovered.readPushes(view, abortedIDs, &edit, adoptions, pinned, hadDrift)
		}
	}
	return recovered
}

func (a *AdoptedLayers) readPushes(view *ledger.View, abortedIDs []string, edit *ledger.RolloutEdit, adoptions []ledger.PastAdoption, pinned *snapshot.Fleet, hadDrift bool) {
	pushes := slices.DeleteFunc(slices.Clone(pinned.Mix.Pushes), func(push snapshot.Push) bool { return push.Service != edit.Service })
	driftIndex := len(pushes)
	for hadDrift && driftIndex > 0 && mayBeDrift(pushes[driftIndex-1]) {
		driftIndex--
	}
	for index, push := range pushes {
		for _, name := range push.Hosts {
			host, _ := view.GetHostConfig(name)
			for _, key := range push.ListKeys() {
				setting := rollout.Setting{Key: key, Old: rollout.GetGivenValue(&pinned.Config, edit.Service, key), Sequence: findAdoptionSequence(adoptions, edit.Service, key)}
				if setting.Sequence == 0 || overridesKey(pushes[min(index+1, driftIndex):driftIndex], host.Member, key) {
					continue
				}
				isGap := false
				if value := push.Set[key]; value == spec.RedactedValue || IsSecretReference(value) {
					isGap = !isPlaceholderOfOther(view, abortedIDs, value)
				} else if completeAdoptedSetting(&setting, value, &host, edit) && !isAbortedValue(view, abortedIDs, host.Member, setting) {
					if index < driftIndex {
						// A sequence is at least the Unix time in milliseconds.
						layer := rollout.Layer{Settings: []rollout.Setting{setting}, Hosts: map[string]int64{name: int64(setting.Sequence)}}
						a.ByService[edit.Service] = append(a.ByService[edit.Service], layer)
					}
					// An adopted value has the one of fleet.yaml as its previous value, if that states one.
					isGap = index >= driftIndex && setting.Old == "" && setting.Corrects == nil
				}
				isReplaced := func(own rollout.Setting) bool {
					return rollout.ContainsKey(own.Key, key) && (own.Zone == "" || own.Zone == host.Zone)
				}
				if isGap && host.Service == edit.Service && slices.ContainsFunc(edit.Settings, isReplaced) && mayHaveAdoptedLayer(view, abortedIDs, edit, adoptions, key) {
					a.Gaps = append(a.Gaps, AdoptionGap{edit.Service, name, key})
				}
			}
		}
	}
}

// mayBeDrift reports whether push has the form of drift: one host, no previous value, and no recording that reflects it.
func mayBeDrift(push snapshot.Push) bool {
	return len(push.Hosts) == 1 && push.Previous.IsEmpty() && push.AppliedUnixMilli == 0
}

// isPlaceholderOfOther reports whether value is the result of maskSecret for drift, or for one of the rollouts with abortedIDs.
func isPlaceholderOfOther(view *ledger.View, abortedIDs []string, value spec.Value) bool {
	isMaskOf := func(sequence uint64) bool {
		return maskSecret(rollout.Setting{IsSecret: true, Sequence: sequence}, "null").Decode() == value
	}
	return isMaskOf(math.MaxUint64) || slices.ContainsFunc(abortedIDs, func(id string) bool {
		aborted, _ := view.GetRollout(id)
		return isMaskOf(aborted.Sequence)
	})
}

// mayHaveAdoptedLayer reports whether edit may have replaced an adopted value of key or of a member, which a host does not return to by itself.
// A later commit of the key had deleted such a value, and that of a never pushed key is the host's own.
func mayHaveAdoptedLayer(view *ledger.View, abortedIDs []string, edit *ledger.RolloutEdit, adoptions []ledger.PastAdoption, key string) bool {
	overlapsKey := func(other string) bool { return rollout.ContainsKey(other, key) || rollout.ContainsKey(key, other) }
	isPushed := func(setting rollout.Setting) bool { return setting.Corrects == nil && overlapsKey(setting.Key) }
	wasPushed := slices.ContainsFunc(edit.Replaced, isPushed) ||
		slices.ContainsFunc(abortedIDs, func(id string) bool { return slices.ContainsFunc(view.ListRolloutSettings(id, edit.Service), isPushed) })
	return wasPushed && slices.ContainsFunc(adoptions, func(adoption ledger.PastAdoption) bool {
		return adoption.Service == edit.Service && slices.ContainsFunc(adoption.Keys, func(adopted string) bool {
			return overlapsKey(adopted) && !slices.ContainsFunc(edit.Replaced, func(setting rollout.Setting) bool {
				return setting.Zone == "" && setting.Sequence > adoption.Sequence && (rollout.ContainsKey(setting.Key, adopted) || rollout.ContainsKey(setting.Key, key))
			})
		})
	})
}

// isAbortedValue reports whether one of the rollouts with abortedIDs has listed host and has the value of setting.
func isAbortedValue(view *ledger.View, abortedIDs []string, host rollout.Member, setting rollout.Setting) bool {
	return slices.ContainsFunc(abortedIDs, func(id string) bool {
		_, isListed := view.GetRolloutHost(id, host.Name)
		return isListed && slices.ContainsFunc(view.ListRolloutSettings(id, host.Service), func(other rollout.Setting) bool {
			return other.Key == setting.Key && other.Value == setting.Value
		})
	})
}

// findAdoptionSequence returns the Sequence of the last adoption of a key or of its mapping, or 0.
func findAdoptionSequence(adoptions []ledger.PastAdoption, service, key string) (sequence uint64) {
	for _, adoption := range adoptions {
		if adoption.Service == service && slices.ContainsFunc(adoption.Keys, func(parent string) bool { return rollout.ContainsKey(parent, key) }) {
			sequence = adoption.Sequence
		}
	}
	return sequence
}

// overridesKey reports whether one of pushes replaces a key of host.
func overridesKey(pushes []snapshot.Push, host rollout.Member, key string) bool {
	return slices.ContainsFunc(pushes, func(push snapshot.Push) bool {
		return (len(push.Hosts) == 0 || slices.Contains(push.Hosts, host.Name)) && (len(push.Zones) == 0 || slices.Contains(push.Zones, host.Zone)) &&
			slices.ContainsFunc(push.ListKeys(), func(parent string) bool { return rollout.ContainsKey(parent, key) })
	})
}

// completeAdoptedSetting gives setting a pinned value, as an adoption did. It returns false for a value that the revert restores anyway.
func completeAdoptedSetting(setting *rollout.Setting, value spec.Value, host *rollout.HostConfig, edit *ledger.RolloutEdit) bool {
	if value != "" {
		setting.Value = rollout.NewValue(value)
	}
	replaced := rollout.ServiceConfig{Committed: edit.Replaced, Layers: edit.ReplacedLayers}
	restored, isRestored := replaced.ResolveHost(host.Name, host.Zone)[setting.Key]
	setting.Rollout = replaced.ResolveHost("", "")[setting.Key].Rollout
	// No agent may write a value that the host held by itself.
	if (!isRestored || restored.Corrects != nil) && rollout.EqualValues(setting.Key, host.Keys[setting.Key].Original, setting.Value) {
		setting.Corrects = new(setting.Old)
	}
	return !isRestored || restored.Value != setting.Value
}
