package verdict

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// Callers learn of added hosts through membership pushes, and those that reload by restart then fail some requests. No
// way of adding capacity avoids that. So those restarts are excused like an inert push's, as long as they are brief.

// reloadSpanCount covers a rolling restart and its warm-up, from the span in which it begins.
const reloadSpanCount = 3

// raisesOnlySize reports whether after differs from before in nothing but higher size limits.
func raisesOnlySize(before, after *spec.Config) bool {
	enlarged := *before
	enlarged.Replicas = max(before.Replicas, after.Replicas)
	enlarged.Autoscaler.MinHosts = max(before.Autoscaler.MinHosts, after.Autoscaler.MinHosts)
	enlarged.Autoscaler.MaxHosts = max(before.Autoscaler.MaxHosts, after.Autoscaler.MaxHosts)
	return enlarged == *after
}

// findEnlargedServices returns the services whose smallest size change raises. It returns none if change does more
// than raise size limits, because its other edits may be the cause of the callers' errors.
func findEnlargedServices(prepared *model.Prepared, change *spec.Change) map[int]bool {
	if change.HasZones() || len(change.Controllers) > 0 {
		return nil
	}
	isEnlarged := map[int]bool{}
	for service := range prepared.Snapshot.Services {
		edit := change.GetEdit(prepared.Snapshot.Services[service].Name, "")
		if edit.IsEmpty() {
			continue
		}
		before, after, err := prepared.ResolveEdit(service, edit)
		if err != nil || !raisesOnlySize(before, after) {
			return nil
		}
		isEnlarged[service] = after.Replicas > before.Replicas || after.Autoscaler.MinHosts > before.Autoscaler.MinHosts
	}
	return isEnlarged
}

// countMembershipReloads gives the control the candidate's errors during reloads for the pushes of enlarged services,
// unless they are more than brief. It returns what it added to the control's error rate.
func (p *servicePair) countMembershipReloads(isEnlarged map[int]bool) (added excusedErrors) {
	var spans []int
	var excessCount, requestCount int64
	nextSpan := 0
	for index := range p.candidate.Activities {
		activity := &p.candidate.Activities[index]
		if activity.Kind != model.RecordReload || !isEnlarged[activity.Source] {
			continue
		}
		first := int(activity.Time / model.SpanLength)
		for nextSpan = max(nextSpan, first); nextSpan < min(first+reloadSpanCount, len(p.control.Spans)); nextSpan++ {
			if excess := p.candidate.Spans[nextSpan].FailedRequests - p.control.Spans[nextSpan].FailedRequests; excess > 0 {
				spans = append(spans, nextSpan)
				excessCount += excess
			}
		}
	}
	for index := 0; index < len(p.control.Spans) && len(spans) > 0; index++ {
		requestCount += p.control.Spans[index].Requests
	}
	added.meanRate = divide(excessCount, requestCount)
	if added.meanRate > computeBriefErrorRate(p.duration) {
		return excusedErrors{}
	}
	for _, span := range spans {
		control, candidate := &p.control.Spans[span], &p.candidate.Spans[span]
		added.peakRate = max(added.peakRate, divide(candidate.FailedRequests-control.FailedRequests, control.Requests))
		control.FailedRequests = candidate.FailedRequests
	}
	return added
}
