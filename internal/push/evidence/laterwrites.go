package evidence

import (
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
)

// isExplainedByLaterWrites reports whether only hosts fail that were healthy until another stage changed them. That stage judges them,
// and the failures count again if they outlast it.
func (a *assessment) isExplainedByLaterWrites() bool {
	if !a.hasFailures() {
		return false
	}
	causes := otherCauses{excused: a.excused, laterStages: map[string]*plan.Stage{}}
	for _, stage := range a.OtherStages {
		for index := range stage.Writes {
			write := &stage.Writes[index]
			if last := causes.laterStages[write.Host]; (write.WasHealthy || stage.IsReverse) && (last == nil || last.ID < stage.ID) {
				causes.laterStages[write.Host] = stage
			}
		}
	}
	return len(causes.laterStages) > 0 && !assessStage(a.Observation, a.watched, a.answeredAt, causes).hasFailures()
}

// omitLaterWrites removes the failures of the hosts in laterStages from entries. Those of the comparison group remain.
func (a *assessment) omitLaterWrites(service *watchedService) {
	for index := 0; index < len(a.entries) && len(a.laterStages) > 0; index++ {
		host, entry := &service.hosts[index], &a.entries[index]
		own := a.Stage
		if host.listing != nil {
			own = host.listing.Stage
		}
		if other := a.laterStages[host.name]; other == nil || other.ID < own.ID || !service.isCaller && host.listing == nil {
			continue
		}
		if entry.RestartCount, entry.ErrorRate = 0, (health.Reading{}); entry.State != health.StateHealthy {
			entry.State = health.StateUnknown
		}
	}
}
