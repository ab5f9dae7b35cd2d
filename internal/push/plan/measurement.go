package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/revision"
)

// maxStartupTimeCount bounds Service.StartupTimes. Those before the last matter only after reverts, and for single zones.
const maxStartupTimeCount = 8

// Measurement is what the stages of a rollout have measured in one service.
type Measurement struct {
	// CPUCost is the mean factor that the opaque keys had on the CPU of CPUHostCount hosts.
	CPUCost      spec.Ratio `json:"cpu_cost,omitempty"`
	CPUHostCount int64      `json:"cpu_hosts,omitempty"`
	// StartupTime is the mean of StartupHostCount hosts.
	StartupTime      spec.Duration `json:"startup_time,omitempty"`
	StartupHostCount int64         `json:"startup_hosts,omitempty"`
	// StatedStartupTime is the service's startup_time at the start of the rollout, or 0 if that was a default.
	StatedStartupTime spec.Duration `json:"stated_startup_time,omitempty"`
}

// CPUCost is a factor that a rollout's opaque keys have had on the CPU of a whole service since AppliedAt.
type CPUCost struct {
	Rollout   string     `json:"rollout"`
	Factor    spec.Ratio `json:"factor"`
	AppliedAt time.Time  `json:"applied_at"`
	// AbortedPaths holds the paths of an aborted rollout.
	AbortedPaths revision.Paths `json:"aborted_paths,omitempty"`
}

// StartupTime is the time that the hosts of Zones, or of all if that is empty, needed to start after a completed rollout.
type StartupTime struct {
	Rollout string        `json:"rollout"`
	EndedAt time.Time     `json:"ended_at"`
	Zones   []string      `json:"zones,omitempty"`
	Mean    spec.Duration `json:"mean"`
	Stated  spec.Duration `json:"stated,omitempty"`
}

// computeCPUCost spreads the cost of a rollout on the hosts for which hasValues is true over their service. It returns nil if there is none.
func (s *State) computeCPUCost(rollout *Rollout, service *serviceState, appliedAt time.Time, hasValues func(*hostState) bool) []CPUCost {
	factor := rollout.Measurements[service.Name].CPUCost
	if factor == 0 {
		return nil
	}
	if excess := (factor - spec.One) * service.computeHostShare(hasValues) / spec.One; excess != 0 {
		return []CPUCost{{Rollout: rollout.ID, Factor: spec.One + excess, AppliedAt: appliedAt}}
	}
	return nil
}

// computeHostShare returns the fraction of the service's hosts for which isSelected is true.
func (service *serviceState) computeHostShare(isSelected func(*hostState) bool) spec.Ratio {
	var selectedCount, hostCount spec.Ratio
	for _, host := range service.hosts {
		if host.IsController {
			continue
		}
		if hostCount++; isSelected(host) {
			selectedCount++
		}
	}
	return spec.One * selectedCount / max(hostCount, 1)
}

// computeChangedShare returns the fraction of the service's hosts whose zones have other values in after than in before. It is 1 if there is none.
func (service *serviceState) computeChangedShare(before, after revision.Revision) spec.Ratio {
	isChanged := map[string]bool{}
	return cmp.Or(service.computeHostShare(func(host *hostState) bool {
		if _, isKnown := isChanged[host.Zone]; !isKnown {
			scope := revision.Scope{Zone: host.Zone}
			isChanged[host.Zone] = !before.SelectConfig(scope).ListValues().Equals(after.SelectConfig(scope).ListValues())
		}
		return isChanged[host.Zone]
	}), spec.One)
}

// addMeasurement keeps what a rollout has measured in the service of target, whose After it has committed.
func (d *Decision) addMeasurement(rollout *Rollout, target *Target, isAborted bool) {
	service, measured := d.editService(target.Service), rollout.Measurements[target.Service]
	costs := d.state.computeCPUCost(rollout, d.state.services[target.Service], d.WallTime, func(host *hostState) bool {
		return target.After.SelectConfig(host.GetScope()).HasRollout(rollout.ID)
	})
	service.updateAbortedBaselines(rollout, isAborted)
	if isAborted && len(costs) > 0 {
		costs[0].AbortedPaths = target.Paths
	}
	service.CPUCosts = slices.DeleteFunc(slices.Concat(service.CPUCosts, costs), func(cost CPUCost) bool { return d.state.isExpired(cost.AppliedAt) })
	if measured.StartupTime > 0 && !isAborted {
		kept := service.StartupTimes[max(0, len(service.StartupTimes)+1-maxStartupTimeCount):]
		service.StartupTimes = append(slices.Clip(kept), StartupTime{rollout.ID, d.WallTime, target.listZones(), measured.StartupTime, measured.StatedStartupTime})
	}
}

func (service *Service) removeMeasurement(rolloutID string) {
	service.CPUCosts = slices.DeleteFunc(slices.Clone(service.CPUCosts), func(cost CPUCost) bool { return cost.Rollout == rolloutID })
	service.StartupTimes = slices.DeleteFunc(slices.Clone(service.StartupTimes), func(measured StartupTime) bool { return measured.Rollout == rolloutID })
}

// SelectStartupTime returns the longest of times that no later one of the same hosts supersedes. times is in the order of completion.
func SelectStartupTime(times []StartupTime) (longest StartupTime) {
	for index, measured := range times {
		isLater := func(other StartupTime) bool {
			return len(other.Zones) == 0 || slices.Equal(other.Zones, measured.Zones)
		}
		if measured.Mean > longest.Mean && !slices.ContainsFunc(times[index+1:], isLater) {
			longest = measured
		}
	}
	return longest
}

// ListHeldSources returns the rollouts whose overrides give all connected target hosts the values of target's edits, so that it would need no stage.
func (s *State) ListHeldSources(target *Target) (ids []string) {
	service := s.findService(target.Service)
	if !slices.ContainsFunc(service.Committed.ListScopes(), func(scope revision.Scope) bool { return scope.Host != "" }) {
		return nil
	}
	for _, edit := range target.Edits {
		values, _ := revision.ParseValues(edit.Path, edit.Value) // Invalid text counts as no value.
		for _, host := range service.hosts {
			if !host.presence.isConnected() || host.IsController || edit.IsImplied || edit.Zone != "" && edit.Zone != host.Zone {
				continue
			}
			if !host.Observed.SelectPaths(revision.Paths{edit.Path}).Equals(values) {
				return nil
			}
			for _, setting := range s.getView(host).committed {
				if id := setting.Source.Rollout; id != "" && edit.Path.Overlaps(setting.Path) && !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
			}
		}
	}
	return ids
}

// FindCPUExcess returns the factor on a service's CPU that has failed the rollout's last check, if it also exceeds envelope, and otherwise 0.
func (r *Rollout) FindCPUExcess(service string, envelope spec.Ratio) spec.Ratio {
	for _, check := range r.Checks {
		isExcess := check.Measured > max(check.Allowed, envelope*health.DemandTolerance/spec.One)
		if isExcess && check.Name == health.CheckCPU.String() && (check.Service == "" || check.Service == service) {
			return check.Measured
		}
	}
	return 0
}
