package mix

import (
	"maps"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// addBaseline gives push the values of its service's baseline that differ from fleet.yaml. Only a person moves
// a baseline: by giving the key another value, or by approving an `accept`. An import and the telemetry merely follow the pushes.
func addBaseline(push *snapshot.Push, fleet *spec.FleetConfig, config rollout.ServiceConfig) {
	resolveValues := sync.OnceValues(func() (map[string]spec.Setting, error) { return fleet.ResolveValues(push.Service, spec.Inferred{}) })
	isAdded := map[string]bool{}
	for _, committed := range config.Committed {
		if isAdded[committed.Key] || !hasEffect(fleet, committed.Key) {
			continue
		}
		isAdded[committed.Key] = true
		values, _ := resolveValues() // A run reports the error.
		stated := values[committed.Key]
		var given rollout.Value
		if stated.Origin == spec.OriginGiven {
			given = rollout.NewValue(stated.Value)
		}
		isStated := func(value rollout.Value) bool {
			return value == "" && stated.Value == "" || value != "" && spec.EqualValues(committed.Key, stated.Value, value.Decode())
		}
		setting, hasBaseline := config.FindBaselineSetting(committed.Key, given)
		// A zone's original value must not undo an import that no push explains.
		if !hasBaseline || setting.Zone != "" && stated.Value != "" && !config.ExplainsValue(setting.Key, rollout.NewValue(stated.Value)) {
			continue
		}
		baseline := config.GetBaseline(setting)
		value, isReverted := baseline.Original, baseline.IsGivenReverted && isStated(baseline.Given)
		if baseline.AcceptedRevision > 0 {
			value = baseline.Accepted
		} else if value == "" && !isReverted {
			continue
		}
		isRestated := given != "" && !isReverted && !isStated(baseline.Original) && !isStated(baseline.GetStatedValue(setting.Key))
		if !isRestated && !isStated(value) && (value == "" || fleet.AcceptsValue(setting.Key, value.Decode())) {
			addValue(&push.Baseline, setting.Key, value)
		}
	}
}

// AddStatedValues records in each edit what fleet.yaml gives to its key, and with an `accept` to all pushed keys
// of its service. A later fleet.yaml moves a baseline only if it differs from that.
func (e Edits) AddStatedValues(fleet *snapshot.Fleet, change *spec.Change) {
	statedByService := map[string]map[string]rollout.Value{}
	alteredKeyCounts := map[[2]string]int{} // by service and zone
	for _, edit := range e {
		if hasEffect(&fleet.Config, edit.Key) && !rollout.EqualValues(edit.Key, edit.Old, edit.Value) {
			alteredKeyCounts[[2]string{edit.Service, edit.Zone}]++
		}
	}
	for index := range e {
		edit := &e[index]
		if edit.IsSecret || len(change.Accept) == 0 && !hasEffect(&fleet.Config, edit.Key) {
			continue
		}
		if statedByService[edit.Service] == nil {
			pushed := fleet.ListServiceEdits(edit.Service)
			for _, zone := range append(change.ListZones(edit.Service), "") {
				pushed = append(pushed, change.GetEdit(edit.Service, zone))
			}
			statedByService[edit.Service] = listStatedValues(&fleet.Config, edit.Service, pushed)
		}
		edit.Baseline.Given, edit.Baseline.IsBundled = statedByService[edit.Service][edit.Key], alteredKeyCounts[[2]string{edit.Service, edit.Zone}] > 1
		if len(change.Accept) > 0 && edit.Zone == "" {
			edit.Baseline.Stated = rollout.EncodeStatedValues(statedByService[edit.Service])
		}
	}
}

// listStatedValues returns the values that fleet.yaml gives to those keys of edits that have a baseline.
func listStatedValues(fleet *spec.FleetConfig, service string, edits []spec.Edit) map[string]rollout.Value {
	values, _ := fleet.ResolveValues(service, spec.Inferred{}) // A run reports the error.
	stated := map[string]rollout.Value{}
	for _, edit := range edits {
		for _, key := range edit.ListKeys() {
			if hasEffect(fleet, key) && !fleet.IsSecret(key) && values[key].Origin == spec.OriginGiven {
				stated[key] = rollout.NewValue(values[key].Value)
			}
		}
	}
	return stated
}

// markConcurrentPushes sets IsConcurrent in the pushes with modelled keys of unfinished and aborted rollouts, and of those that completed after the start of stage.
// It also sets IsAccepted.
func markConcurrentPushes(pushes []sequencedPush, fleet *spec.FleetConfig, config rollout.ServiceConfig, stage Stage) {
	isConcurrent, accepted := map[uint64]bool{}, map[uint64][]string{}
	for _, setting := range listAllSettings(config) {
		if setting.Rollout != "" && hasEffect(fleet, setting.Key) && (setting.CommitRevision == 0 || setting.CommittedAt.After(stage.StartedAt)) {
			isConcurrent[setting.Sequence], accepted[setting.Sequence] = setting.Corrects == nil, stage.AcceptedServices[setting.Rollout]
		}
	}
	for index := range pushes {
		pushes[index].IsConcurrent = isConcurrent[pushes[index].sequence]
		_, pushes[index].IsAccepted = slices.BinarySearch(accepted[pushes[index].sequence], pushes[index].Service)
	}
}

// ListAcceptedServices returns the sorted services of edits whose baseline accept moves: those that it names, and those whose modelled
// edits may cause the accepted harm: to the whole fleet, to a direct or indirect caller or callee, or as the only such edits.
func ListAcceptedServices(fleet *snapshot.Fleet, accept []spec.Acceptance, edits []ledger.ServiceEdit) (services []string) {
	if len(accept) == 0 {
		return nil
	}
	isNamed, callers, callees := map[string]bool{}, map[string][]string{}, map[string][]string{}
	for _, acceptance := range accept {
		isNamed[acceptance.Service] = true
	}
	for _, call := range fleet.Calls {
		caller, callee := fleet.Services[call.Caller].Name, fleet.Services[call.Callee].Name
		callers[callee], callees[caller] = append(callers[callee], caller), append(callees[caller], callee)
	}
	var modelled []string
	for _, edit := range edits {
		services = append(services, slices.DeleteFunc(slices.Clone(edit.Services), func(service string) bool { return !isNamed[service] })...)
		if slices.ContainsFunc(edit.Settings, func(setting rollout.Setting) bool {
			return len(fleet.Config.ListAffectedKeys(setting.Key)) > 0 || fleet.Config.IsControllerSetting(setting.Key)
		}) {
			modelled = append(modelled, edit.Services...)
		}
	}
	isCaller, isCallee := findReachable(isNamed, callers), findReachable(isNamed, callees)
	for _, service := range modelled {
		if len(modelled) == 1 || isNamed[""] || isCaller[service] || isCallee[service] {
			services = append(services, service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

func findReachable(isSource map[string]bool, successors map[string][]string) map[string]bool {
	isReached := maps.Clone(isSource)
	for pending := slices.Collect(maps.Keys(isSource)); len(pending) > 0; pending = pending[1:] {
		for _, successor := range successors[pending[0]] {
			if !isReached[successor] {
				isReached[successor], pending = true, append(pending, successor)
			}
		}
	}
	return isReached
}
