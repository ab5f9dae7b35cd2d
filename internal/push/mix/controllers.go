package mix

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
)

// GetControllerPath returns the path of the platform that holds the process of a controller.
func GetControllerPath(name spec.ControllerName) revision.Path {
	return revision.Path(spec.ControllerKeyPrefix + name)
}

// decodeController returns the stock controller for empty text.
func decodeController(name spec.ControllerName, text string) (process spec.ControllerProcess, err error) {
	if err := json.Unmarshal([]byte(cmp.Or(text, "{}")), &process); err != nil {
		return process, fmt.Errorf("decode the committed %s controller: %w", name, err)
	}
	return process, nil
}

// resolveControllers returns the controllers of the platform s that replace those of fleet.yaml: the upgraded ones, and the
// original ones while fleet.yaml has a reverted upgrade.
func (s *service) resolveControllers() (controllers map[spec.ControllerName]spec.ControllerProcess, err error) {
	controllers = map[spec.ControllerName]spec.ControllerProcess{}
	for _, name := range spec.ControllerNames {
		path := GetControllerPath(name)
		text, original := s.Revision.SelectConfig(revision.Scope{}).ListValues().FormatJSON(path), s.Record.Originals[path]
		isGiven := func(reverted revision.Value) bool {
			process, err := decodeController(name, string(reverted))
			return err == nil && s.fleet.Config.HasController(name, process)
		}
		if text == "" && !slices.ContainsFunc(original.Reverted, isGiven) {
			continue
		}
		if controllers[name], err = decodeController(name, cmp.Or(text, string(original.Value))); err != nil {
			return nil, err
		}
	}
	return controllers, nil
}

// resolveAcceptedControllers returns the controllers that an `accept` has made the baseline of the platform s. committed is the
// result of resolveControllers. A committed controller that fleet.yaml states is its own baseline.
func (s *service) resolveAcceptedControllers(committed map[spec.ControllerName]spec.ControllerProcess) (map[spec.ControllerName]spec.ControllerProcess, error) {
	baseline := s.Record.SelectReferences().Baseline
	if baseline == nil {
		return nil, nil
	}
	accepted, values := map[spec.ControllerName]spec.ControllerProcess{}, baseline.Revision.SelectConfig(revision.Scope{}).ListValues()
	for _, name := range slices.Sorted(maps.Keys(committed)) {
		text := values.FormatJSON(GetControllerPath(name))
		if text == "" || s.fleet.Config.HasController(name, committed[name]) {
			continue
		}
		process, err := decodeController(name, text)
		if err != nil {
			return nil, err
		}
		accepted[name] = process
	}
	return accepted, nil
}

// listControllersInForce returns the process of each controller on a recording. platform may lack a record.
func listControllersInForce(recording *snapshot.Fleet, platform plan.ServiceConfig) (controllers map[spec.ControllerName]spec.ControllerProcess, err error) {
	platform.Record = cmp.Or(platform.Record, &plan.Service{})
	controllers, err = newBuilder(recording).newService("", platform).resolveControllers()
	for _, name := range spec.ControllerNames {
		if _, isCommitted := controllers[name]; !isCommitted && err == nil {
			controllers[name] = recording.GetController(name)
		}
	}
	return controllers, err
}

// ListReplacedControllers returns the controllers in force that differ between two recordings, under the platform's committed config.
func ListReplacedControllers(previous, next *snapshot.Fleet, platform plan.ServiceConfig) (names []spec.ControllerName, err error) {
	before, beforeError := listControllersInForce(previous, platform)
	after, afterError := listControllersInForce(next, platform)
	for _, name := range spec.ControllerNames {
		if !before[name].IsEquivalent(after[name]) {
			names = append(names, name)
		}
	}
	return names, cmp.Or(beforeError, afterError)
}
