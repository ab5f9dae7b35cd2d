package plan

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// ListServices returns the sorted services of a stage's writes.
func (stage *Stage) ListServices() []string {
	isListed := map[string]bool{}
	for _, write := range stage.Writes {
		isListed[write.Service] = true
	}
	return slices.Sorted(maps.Keys(isListed))
}

// findUndecidedServices returns the services with a catch-up stage that has baked, and waits for its judgement. They get no further one.
func (s *State) findUndecidedServices() map[string]bool {
	isUndecided := map[string]bool{}
	for _, stage := range s.ListStages() {
		if stage.Rollout == "" && stage.IsReleased {
			for _, write := range stage.Writes {
				isUndecided[write.Service] = true
			}
		}
	}
	return isUndecided
}

// storeCatchUpFindings gives each service of a catch-up stage its part of findings.
func (d *Decision) storeCatchUpFindings(stage *Stage, findings Findings) {
	for _, name := range stage.ListServices() {
		own, stored := Findings{IsRepeat: findings.IsRepeat}, d.getService(name).Findings
		for _, suspect := range findings.Suspects {
			if suspect.Service == "" || suspect.Service == name {
				own.Suspects = append(own.Suspects, suspect)
			}
		}
		if own.IsRepeat != stored.IsRepeat || !slices.Equal(own.Suspects, stored.Suspects) {
			d.editService(name).Findings = own
		}
	}
}

// stopCatchUp records the failed writes of a catch-up stage.
func (d *Decision) stopCatchUp(stage *Stage, health Health) {
	d.storeCatchUpFindings(stage, Findings{})
	for _, write := range stage.Writes {
		if slices.Contains(health.FailedHosts, write.Host) {
			service := d.editService(write.Service)
			service.Failures = append(slices.Clip(service.Failures), Failure{write, health.Reason, health.NeedsResume})
		}
	}
}

// EndRecoveredFailures continues the catch-ups whose failed hosts are healthy with the values that the next hosts would get.
// A host's own overrides do not count. Its presence alone is no evidence, because that can precede the report of other values.
// A rollout that a fix has wholly replaced stays stopped, because the revert of that fix would bring it back.
func (d *Decision) EndRecoveredFailures() {
	for _, service := range d.state.listUnsettledServices() {
		d.releaseFailedSources(service.Name, func(failure *Failure, source Source) bool {
			host := d.state.hosts[failure.Host]
			if failure.NeedsResume || host == nil || !host.HasRecovered || host.presence != PresenceHealthy || host.service != service {
				return false
			}
			committed := service.Committed.SelectConfig(revision.Scope{Zone: host.Zone})
			isLacking := func(change revision.Change) bool {
				return host.Observed.GetValue(change.Path) != committed.GetValue(change.Path) && service.Committed.Paths.Covers(change.Path)
			}
			return !slices.ContainsFunc(failure.Changes, isLacking) && (source.Rollout == "" || committed.HasRollout(source.Rollout))
		})
	}
}

// releaseFailedSources removes sources from a service's failures, and then the failures that have none left.
func (d *Decision) releaseFailedSources(name string, isReleased func(failure *Failure, source Source) bool) {
	var failures []Failure
	isChanged := false
	for _, failure := range d.getService(name).Failures {
		remaining := slices.DeleteFunc(slices.Clone(failure.Sources), func(source Source) bool { return isReleased(&failure, source) })
		if isChanged, failure.Sources = isChanged || len(remaining) < len(failure.Sources), remaining; len(remaining) > 0 {
			failures = append(failures, failure)
		}
	}
	if isChanged {
		d.editService(name).Failures = failures
	}
}
