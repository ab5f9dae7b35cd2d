package verdict

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/sim"
)

// shortageSpanCount covers 30 minutes, which is several times what provisioning takes.
const shortageSpanCount = int(int64(30*spec.Minute) / int64(model.SpanLength))

// listMissingHosts returns, in a scenario without faults, the size keys of each service that does not get the hosts that they request.
// No check shows that, because the service is no worse off than in the control.
func (e *Evaluation) listMissingHosts() (unverified unverifiedList) {
	first := e.getFirstPair()
	if len(e.source.Faults) > 0 || e.run.Mode != spec.ModeDeployed && first.rollout.status != model.RolloutCompleted {
		return nil
	}
	for index := range e.effects.Groups {
		group := &e.effects.Groups[index]
		if !requestsHosts(group.Before, group.After) {
			continue
		}
		if cause := e.describeMissingHosts(group, first); cause != "" {
			unverified.addKeys(e.getServiceName(group.Service), e.listSizeKeys(group), formatReason(cause,
				"the service may stay smaller than the change states, and its pending requests take every spare that other services need",
				"request fewer hosts, or add spares to the fleet"))
		}
	}
	return unverified
}

// requestsHosts reports whether after can give a service more hosts than before at an equal load.
func requestsHosts(before, after *spec.Config) bool {
	old, updated := &before.Autoscaler, &after.Autoscaler
	return getMinimumSize(after) > getMinimumSize(before) ||
		updated.Enabled && (!old.Enabled || updated.MaxHosts > old.MaxHosts || updated.TargetCPU < old.TargetCPU)
}

func (e *Evaluation) listSizeKeys(group *scenario.Effect) (keys []string) {
	for _, edit := range listModelledEdits(&e.prepared.Snapshot.Config, group) {
		if edit.builtInKey == "replicas" || spec.CoversKey("autoscaler", edit.builtInKey) {
			keys = append(keys, edit.key)
		}
	}
	return keys
}

// describeMissingHosts returns "" if the service of group gets the hosts that the change requests.
func (e *Evaluation) describeMissingHosts(group *scenario.Effect, pair *PairResult) string {
	window := e.prepared.Snapshot.Duration()
	candidate := e.prepared.DecodeService(group.Service, pair.candidate.GetRecords(group.Service))
	var largestSize int
	for span := range candidate.Spans {
		largestSize = max(largestSize, countSpanHosts(&candidate, span, window))
	}
	if size := getMinimumSize(group.After); size > getMinimumSize(group.Before) && largestSize < size {
		return fmt.Sprintf("the change requests %d hosts, and without any fault the service gets only %d", size, largestSize)
	}
	control := e.prepared.DecodeService(group.Service, pair.control.Result.GetRecords(group.Service))
	if missingCount := computeLastingShortage(&candidate, window); missingCount > computeLastingShortage(&control, window) {
		return fmt.Sprintf("without any fault, the service waits at least 30 minutes for %d of the hosts that its autoscaler requests", missingCount)
	}
	return ""
}

// countSpanHosts returns the mean count of provisioned hosts in a span, rounded up.
func countSpanHosts(report *model.ServiceReport, span int, window spec.Duration) int {
	tickCount := countSpanTicks(span, window)
	return int((report.Spans[span].HostTicks + tickCount - 1) / tickCount)
}

// computeLastingShortage returns the most hosts that a service has requested and lacks in shortageSpanCount consecutive spans.
func computeLastingShortage(report *model.ServiceReport, window spec.Duration) (missingCount int) {
	shortages, activities, requestedSize := make([]int, len(report.Spans)), report.Activities, 0
	for span := range shortages {
		for ; len(activities) > 0 && activities[0].Time < sim.Time(span+1)*model.SpanLength; activities = activities[1:] {
			if change := getSizeChange(&activities[0]); change != 0 {
				requestedSize = activities[0].Total + change
			}
		}
		shortages[span] = requestedSize - countSpanHosts(report, span, window)
		if span >= shortageSpanCount {
			missingCount = max(missingCount, slices.Min(shortages[span-shortageSpanCount:span+1]))
		}
	}
	return missingCount
}
