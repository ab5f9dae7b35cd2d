package server

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/drift"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// listImportedDrift returns a setting for each result of drift.FindImported, with the imported Value and the committed one as Old.
func listImportedDrift(view *ledger.View, recording *rollout.Recording, service string) (drifted []rollout.Setting) {
	fleet, imported := &recording.Config, recording.Config.SelectObserved(service)
	if len(imported) == 0 {
		return nil
	}
	config := view.GetServiceConfig(service)
	expectations := listExpectations(fleet, service, config.SelectEffective(fleet, recording.Zones, service))
	if len(drift.FindImported(imported, recording.End, expectations)) == 0 {
		return nil // Finding the reverts may read the whole history.
	}
	for _, r := range view.ListRevertedRollouts(recording.End) {
		for _, setting := range view.ListRolloutSettings(r.ID, service) {
			for _, key := range listDecidedKeys(fleet, service, setting) {
				if expectation, found := expectations[key]; found && !r.CompletedAt.IsZero() {
					expectation.ChangedAt = recording.End
					expectations[key] = expectation
				}
			}
		}
	}
	for _, key := range drift.FindImported(imported, recording.End, expectations) {
		setting := rollout.Setting{Key: key, Value: rollout.NewValue(imported[key])}
		if committed := expectations[key].Values[0]; committed != "" {
			setting.Old = rollout.NewValue(committed)
		}
		drifted = append(drifted, setting)
	}
	return drifted
}

// listDecidedKeys returns the public imported keys of service to which setting gives a value, directly or through an effect.
func listDecidedKeys(fleet *spec.FleetConfig, service string, setting rollout.Setting) (keys []string) {
	affectedKeys := fleet.ListAffectedKeys(setting.Key)
	for key, value := range fleet.SelectObserved(service) {
		if (rollout.ContainsKey(setting.Key, key) || slices.Contains(affectedKeys, key)) && !setting.IsSecret && value != spec.RedactedValue {
			keys = append(keys, key)
		}
	}
	return keys
}

// listExpectations covers the imported keys that the committed settings of all zones decide.
func listExpectations(fleet *spec.FleetConfig, service string, config rollout.ServiceConfig) map[string]drift.Expectation {
	committed, changeTimes := slices.Collect(maps.Values(config.ResolveHost("", ""))), map[string]time.Time{}
	for _, setting := range committed {
		for _, key := range listDecidedKeys(fleet, service, setting) {
			if !setting.CommittedAt.Before(changeTimes[key]) {
				changeTimes[key] = setting.CommittedAt
			}
		}
	}
	if len(changeTimes) == 0 {
		return nil
	}
	variants, zones := [][]rollout.Setting{committed}, map[string]bool{}
	for _, setting := range config.Committed {
		for _, key := range listDecidedKeys(fleet, service, setting) {
			if changedAt, isDecided := changeTimes[key]; isDecided && setting.Zone != "" {
				changeTimes[key] = slices.MaxFunc([]time.Time{changedAt, setting.CommittedAt}, time.Time.Compare)
				if !zones[setting.Zone] {
					variants, zones[setting.Zone] = append(variants, slices.Collect(maps.Values(config.ResolveHost("", setting.Zone)))), true
				}
			}
		}
	}
	for _, layer := range config.Layers {
		if layer.Rollout != "" && len(layer.Hosts) > 0 {
			variants = append(variants, slices.Concat(committed, layer.Settings))
		}
	}
	expectations := map[string]drift.Expectation{}
	for _, settings := range variants {
		values := resolveSettings(fleet, service, settings)
		for key, changedAt := range changeTimes {
			expectations[key] = drift.Expectation{Values: append(expectations[key].Values, values[key].Value), ChangedAt: changedAt}
		}
	}
	return expectations
}

// resolveSettings returns the values of a service with settings. They lack all effects if the import contradicts a pushed host limit.
func resolveSettings(fleet *spec.FleetConfig, service string, settings []rollout.Setting) map[string]spec.Setting {
	edits := mix.ListEdits(settings)
	observedCount, _ := strconv.Atoi(string(fleet.Imported[service][spec.DesiredReplicasKey])) // Without a pushed count, any is expected.
	values, err := fleet.ResolveValues(service, spec.Inferred{Replicas: observedCount}, edits...)
	if err != nil {
		values = map[string]spec.Setting{}
		for _, edit := range edits {
			for key, value := range edit.Set {
				values[key] = spec.Setting{Value: value}
			}
		}
	}
	return values
}

// compareImport adds the imported drift of service to differences.
func (d *hostDirectory) compareImport(service string, differences *api.HostDifferences) {
	difference := api.HostDifference{Host: snapshot.ImportedFileName, Service: service, IsImported: true}
	for _, setting := range listImportedDrift(d.view, d.recording, service) {
		difference.Keys = append(difference.Keys, api.KeyDifference{
			Key: setting.Key, Desired: mix.DescribeValue(&d.recording.Config, setting, setting.Old), Held: mix.DescribeValue(&d.recording.Config, setting, setting.Value),
		})
	}
	if len(difference.Keys) > 0 {
		differences.DriftCount++
		differences.ImportedDriftCount++
		differences.Drift = append(differences.Drift, difference)[:min(differences.DriftCount, maxNamedHostCount)]
	}
}

// adoptImportedDrift adds the imported drift of a service to its adoption, except for the keys that most hosts have drifted in.
func adoptImportedDrift(view *ledger.View, recording *rollout.Recording, adoption *rollout.Adoption) {
	fleet, config := &recording.Config, view.GetServiceConfig(adoption.Service)
	committed, drifted := config.ResolveHost("", ""), listImportedDrift(view, recording, adoption.Service)
	for _, setting := range addTargetUnit(fleet, adoption.Service, drifted) {
		if slices.ContainsFunc(adoption.Committed, func(other rollout.Setting) bool { return rollout.ContainsKey(other.Key, setting.Key) }) {
			continue
		}
		setting.Old, setting.EditedUnixMilli = rollout.GetGivenValue(fleet, adoption.Service, setting.Key), recording.End.UnixMilli()
		if pushed, found := committed[setting.Key]; found && pushed.Corrects == nil {
			setting.Rollout = pushed.Rollout
		} else {
			setting.Corrects = new(setting.Old) // No agent has written the key, and none may.
		}
		adoption.Keys, adoption.Committed = append(adoption.Keys, setting.Key), append(adoption.Committed, setting)
		for _, other := range config.Committed {
			if other.Key == setting.Key && other.Zone != "" && other.Corrects == nil && other.Sequence >= committed[setting.Key].Sequence {
				adoption.Committed = append(adoption.Committed, other)
			}
		}
	}
	adoption.Keys = slices.Compact(slices.Sorted(slices.Values(adoption.Keys)))
}

// addTargetUnit adds the capacity to which an imported CPU target among settings refers.
func addTargetUnit(fleet *spec.FleetConfig, service string, settings []rollout.Setting) []rollout.Setting {
	cores := fleet.Imported[service][spec.AssumedCoresKey]
	if cores != "" && slices.ContainsFunc(settings, func(setting rollout.Setting) bool { return setting.Key == "autoscaler.target_cpu" }) {
		return append(settings, rollout.Setting{Key: spec.AssumedCoresKey, Value: rollout.NewValue(cores)})
	}
	return settings
}

// addImportedDrift gives the recorded hosts of each service its imported drift, except in the keys that an unfinished rollout replaces.
// It skips values that the model rejects, as addDrift does.
func (s *Server) addImportedDrift(view *ledger.View, configs mix.Configs) {
	recording := s.getRecording()
	for service, config := range configs {
		drifted := slices.DeleteFunc(listImportedDrift(view, recording, service), func(setting rollout.Setting) bool {
			return slices.ContainsFunc(config.Layers, func(layer rollout.Layer) bool {
				return layer.IsLocked && slices.ContainsFunc(layer.Settings, func(pushed rollout.Setting) bool {
					return slices.Contains(listDecidedKeys(&recording.Config, service, pushed), setting.Key)
				})
			})
		})
		layer := rollout.Layer{Hosts: map[string]int64{}}
		for _, setting := range addTargetUnit(&recording.Config, service, drifted) {
			layer.Settings = append(layer.Settings, rollout.Setting{Key: setting.Key, Value: setting.Value, Sequence: math.MaxUint64})
		}
		if len(drifted) == 0 || mix.CheckHostValues(&recording.Config, service, slices.AppendSeq(slices.Clone(layer.Settings), maps.Values(config.ResolveHost("", "")))) != nil {
			continue
		}
		for _, member := range recording.ListMembers(service) {
			layer.Hosts[member.Name] = recording.End.UnixMilli()
		}
		config.Layers = append(config.Layers, layer)
		configs[service] = config
	}
}
