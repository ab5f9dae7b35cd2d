package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// hasConnectedServiceChanged is revertContext.hasConnectedChange on the newest recording. It is also true if that cannot be read.
func (s *Server) hasConnectedServiceChanged(ctx context.Context, r *rollout.Rollout) bool {
	if r.IsUnmodelled && len(r.Checkpoint.CPUCosts) == 0 {
		return false
	}
	latest, err := s.readLatestRecording(ctx)
	if err != nil || latest.ID == "" {
		return err != nil
	}
	recording, err := s.topologies.getTopology(ctx, latest.ID)
	if err != nil {
		return true
	}
	current, hasChanged := s.newRevertContext(ctx, r, recording), false
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		policy, err := s.readPolicy(view)
		hasChanged = err == nil && current.hasConnectedChange(view, policy.Envelope)
		return err
	})
	return hasChanged || err != nil
}

// revertContext holds a completed rollout, the fleet.yaml of its start, and the newest recording.
type revertContext struct {
	reverted *rollout.Rollout
	// started is nil if the snapshot cannot be read. Any key may then have been restated.
	started *spec.FleetConfig
	fleet   *snapshot.Fleet
}

func (s *Server) newRevertContext(ctx context.Context, r *rollout.Rollout, recording *snapshot.Snapshot) revertContext {
	started, err := s.topologies.getTopology(ctx, r.Snapshot)
	if err != nil { // A prune may have deleted it.
		return revertContext{r, nil, &recording.Fleet}
	}
	return revertContext{r, &started.Config, &recording.Fleet}
}

// configHistory is the part of ledger.View that hasConnectedChange uses.
type configHistory interface {
	GetServiceConfig(service string) rollout.ServiceConfig
	ListRevertedRollouts(since time.Time) []rollout.Rollout
}

// hasConnectedChange reports whether a modelled key has been pushed, adopted, reverted or restated since the rollout's start, in a service that
// calls connect with one where the rollout has a modelled key, or was measured to save more CPU than tolerance. That change may depend on the rollout.
func (c revertContext) hasConnectedChange(history configHistory, tolerance spec.Envelope) bool {
	r, sources := c.reverted, c.reverted.Services
	isModelled := func(key string) bool { return isModelledKey(&c.fleet.Config, key) }
	if r.IsUnmodelled || !slices.ContainsFunc(r.Keys, isModelled) {
		sources = slices.DeleteFunc(slices.Clone(sources), func(service string) bool {
			return mix.ComputeRestoredCPUCost(c.fleet, r, service) <= max(tolerance.CPUCost, spec.One)
		})
	}
	services := listConnectedServices(c.fleet, sources)
	pushed := services
	if len(sources) > 1 { // One may call another.
		pushed = slices.Concat(services, sources)
	}
	isLater := func(setting rollout.Setting) bool {
		return setting.Sequence > 0 && setting.Rollout != r.ID && isModelled(setting.Key) && (setting.CommitRevision == 0 || !setting.CommittedAt.Before(r.StartedAt))
	}
	return slices.ContainsFunc(pushed, func(service string) bool {
		config := history.GetServiceConfig(service)
		return slices.ContainsFunc(config.Committed, isLater) || c.hasRestatedKey(service, config) || slices.ContainsFunc(config.Layers, func(layer rollout.Layer) bool {
			return layer.Rollout != "" && len(layer.Hosts) > 0 && slices.ContainsFunc(layer.Settings, isLater)
		})
	}) || len(services) > 0 && slices.ContainsFunc(history.ListRevertedRollouts(r.StartedAt), func(other rollout.Rollout) bool {
		return !other.CompletedAt.IsZero() && other.SharesService(services) && slices.ContainsFunc(other.Keys, isModelled)
	})
}

// hasRestatedKey reports whether fleet.yaml has given another value to a modelled key of service that config does not override.
// Of imported keys only those of repair count, because sizes, targets and startup times follow the telemetry.
func (c revertContext) hasRestatedKey(service string, config rollout.ServiceConfig) bool {
	before, after := c.started, &c.fleet.Config
	return before == nil || before != after && slices.ContainsFunc(append(rollout.ListGivenKeys(before, service), rollout.ListGivenKeys(after, service)...), func(key string) bool {
		isStated := func(fleet *spec.FleetConfig) bool {
			return fleet.Services[service][key] != "" || fleet.Defaults[key] != "" && fleet.Imported[service][key] == ""
		}
		isOverride := func(setting rollout.Setting) bool {
			return setting.Key == key && setting.Zone == "" && setting.Corrects == nil
		}
		return (isStated(before) || isStated(after) || strings.HasPrefix(key, "repair.")) && isModelledKey(after, key) && !slices.ContainsFunc(config.Committed, isOverride) &&
			!rollout.EqualValues(key, rollout.GetGivenValue(before, service, key), rollout.GetGivenValue(after, service, key))
	})
}

// listConnectedServices returns the direct and indirect callees of names, and all services that put load on names or on those. It omits names.
func listConnectedServices(fleet *snapshot.Fleet, names []string) (connected []string) {
	callees, callers := make([][]int, len(fleet.Services)), make([][]int, len(fleet.Services))
	for _, call := range fleet.Calls {
		callees[call.Caller] = append(callees[call.Caller], call.Callee)
		callers[call.Callee] = append(callers[call.Callee], call.Caller)
	}
	var visited []int
	isVisited := make([]bool, len(fleet.Services))
	for _, name := range names {
		if index, found := fleet.FindService(name); found {
			visited, isVisited[index] = append(visited, index), true
		}
	}
	for _, neighbors := range [][][]int{callees, callers} {
		for position := 0; position < len(visited); position++ {
			for _, index := range neighbors[visited[position]] {
				if !isVisited[index] {
					visited, connected, isVisited[index] = append(visited, index), append(connected, fleet.Services[index].Name), true
				}
			}
		}
	}
	return connected
}
