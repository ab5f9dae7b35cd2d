package mix

import (
	"context"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
)

// inferredKeys are the keys whose defaults come from telemetry.
var inferredKeys = []string{"autoscaler.target_cpu", "autoscaler.min_hosts", "autoscaler.max_hosts", "replicas"}

// Inferred holds the defaults that come from telemetry, by service. It may be nil unless NeedsInferred is true.
type Inferred map[string]spec.Inferred

// NeedsInferred reports whether an old or a new value of change may come from telemetry.
func NeedsInferred(change *spec.Change) bool {
	return slices.ContainsFunc(change.ListKeys(), func(key string) bool { return slices.Contains(inferredKeys, key) })
}

// LoadInferred reads the telemetry of a snapshot that was opened without it.
func LoadInferred(ctx context.Context, topology *snapshot.Snapshot) (Inferred, error) {
	full, err := snapshot.Open(ctx, topology.ID, topology.FetchChunk)
	if err == nil {
		// Inference does not depend on the mix, and must work on a snapshot of an older model version.
		full, err = full.DeriveMix(snapshot.Mix{})
	}
	if err != nil {
		return nil, err
	}
	prepared, err := model.Prepare(full)
	if err != nil {
		return nil, err
	}
	return CollectInferred(&full.Fleet, prepared), nil
}

// CollectInferred returns the inferred defaults of a prepared fleet.
func CollectInferred(fleet *snapshot.Fleet, prepared *model.Prepared) Inferred {
	inferred := Inferred{}
	for index := range fleet.Services {
		inferred[fleet.Services[index].Name] = prepared.GetInferred(index)
	}
	return inferred
}

// DescribeConfig returns the config that fleet pins for one service, or for all if service is empty.
func DescribeConfig(fleet *snapshot.Fleet, inferred Inferred, service string) (api.Config, error) {
	document := api.Config{Services: map[string]map[string]api.ConfigValue{}}
	services := fleet.ServiceNames()
	if service != "" {
		if !slices.Contains(services, service) {
			return document, spec.Errorf("", 0, "service %.80q does not exist%s", service, spec.SuggestName(service, services))
		}
		services = []string{service}
	}
	for _, name := range services {
		values, err := ResolveValues(fleet, inferred, name, "")
		if err != nil {
			return document, err
		}
		document.Services[name] = map[string]api.ConfigValue{}
		for key, setting := range values {
			value := DescribeValue(&fleet.Config, records.Edit{Key: key}, revision.NewValue(setting.Value))
			document.Services[name][key] = api.ConfigValue{Value: *value, Origin: setting.Origin}
		}
	}
	return document, nil
}

// ExportConfig returns the fleet.yaml that states the config which fleet pins, without secret values.
// fleet is from BuildCommitted, and so has no values of single hosts.
func ExportConfig(fleet *snapshot.Fleet) spec.FleetConfig {
	exported := fleet.Config
	exported.Controllers = fleet.Config.RedactControllers(fleet.Config.Controllers)
	isOmitted := func(key string, value spec.Value) bool {
		return isSecret(&fleet.Config, key, value) || fleet.Config.IsUndeclaredControllerKey(key)
	}
	copySettings := func(service string, settings spec.Settings, isTopLayer bool) spec.Settings {
		copied := spec.Settings{}
		maps.Copy(copied, settings)
		for _, edit := range fleet.ListCurrentEdits(service, nil) {
			edit = edit.FilterKeys(func(key string) bool { return spec.IsPlatformKey(key) == (service == "") })
			for _, parent := range edit.ListKeys() {
				maps.DeleteFunc(copied, func(key string, _ spec.Value) bool { return revision.Path(parent).Contains(revision.Path(key)) })
			}
			if isTopLayer {
				maps.Copy(copied, edit.Set)
			}
		}
		maps.DeleteFunc(copied, isOmitted)
		return copied
	}
	exported.Defaults = copySettings("", fleet.Config.Defaults, true)
	exported.Imported, exported.Services = map[string]spec.Settings{}, map[string]spec.Settings{}
	for _, service := range fleet.ServiceNames() {
		if imported := copySettings(service, fleet.Config.Imported[service], false); len(imported) > 0 {
			exported.Imported[service] = imported
		}
		if given := copySettings(service, fleet.Config.Services[service], true); len(given) > 0 {
			exported.Services[service] = given
			restorePushedValues(fleet, &exported, service)
		}
		if removal := buildRemovalOfDefaults(fleet, &exported, service); !removal.IsEmpty() {
			exported.Overrides = append(exported.Overrides, spec.ScopedEdit{Services: spec.ServiceSet{Names: []string{service}}, Edit: removal})
		}
	}
	for _, push := range fleet.Mix.Pushes {
		if len(push.Zones) == 0 || push.RemovedUnixMilli != 0 {
			continue
		}
		if edit := push.FilterKeys(func(key string) bool {
			return !spec.IsPlatformKey(key) && (push.Set[key] == "" || !isOmitted(key, push.Set[key]))
		}); !edit.IsEmpty() {
			exported.Overrides = append(exported.Overrides, spec.ScopedEdit{Services: spec.ServiceSet{Names: []string{push.Service}}, Zones: push.Zones, Edit: edit})
		}
	}
	return exported
}

// buildRemovalOfDefaults unsets the exported defaults that the pushes of service have removed, and keeps the service's own members of those keys.
func buildRemovalOfDefaults(fleet *snapshot.Fleet, exported *spec.FleetConfig, service string) spec.Edit {
	removal := assignments{}
	var editedPaths revision.Paths
	for _, edit := range fleet.ListCurrentEdits(service, nil) {
		for _, key := range edit.ListKeys() {
			editedPaths = editedPaths.Add(revision.Path(key))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(mergeSettings(exported.ImportedDefaults, exported.Defaults))) {
		isEdited := slices.ContainsFunc(editedPaths, func(parent revision.Path) bool { return parent.Contains(revision.Path(key)) })
		if isEdited && !spec.IsPlatformKey(key) && exported.Services[service][key] == "" {
			removal[key] = ""
		}
	}
	maps.Copy(removal, assignments(exported.Services[service]).selectKeys(removal.removesParent))
	return removal.toEdit()
}

// DescribeOverrides returns the edits that fleet pins, which snapshot.BuildLocal has read, for one service, or for all if service is empty.
func DescribeOverrides(fleet *snapshot.Fleet, service string) (overrides []api.ConfigOverride) {
	for _, push := range fleet.Mix.Pushes {
		if service != "" && push.Service != service {
			continue
		}
		zones := push.Zones
		if len(zones) == 0 {
			zones = []string{""}
		}
		for _, zone := range zones {
			for _, key := range push.ListKeys() {
				override := api.ConfigOverride{Service: push.Service, Key: key, Zone: zone}
				if value, isSet := push.Set[key]; isSet {
					override.Value = &value
				}
				overrides = append(overrides, override)
			}
		}
	}
	return overrides
}

// restorePushedValues states the built-in keys that resolve differently once a service's pushes are one level of
// exported, as those do on which a pushed key has an effect.
func restorePushedValues(fleet *snapshot.Fleet, exported *spec.FleetConfig, service string) {
	committed, _ := ResolveValues(fleet, nil, service, "")           // The snapshot has validated its mix.
	flattened, _ := exported.ResolveValues(service, spec.Inferred{}) // After a conflict of effects, every key differs.
	for key, setting := range committed {
		if spec.IsBuiltInKey(key) && !spec.IsPlatformKey(key) && setting.Origin == spec.OriginPushed && flattened[key].Value != setting.Value {
			exported.Services[service][key] = setting.Value
		}
	}
	if cores := fleet.Config.Imported[service][spec.AssumedCoresKey]; cores != "" && committed[spec.AssumedCoresKey].Origin == spec.OriginPushed {
		exported.Services[service][spec.AssumedCoresKey] = cores // The resolved target refers to this capacity.
	}
}
