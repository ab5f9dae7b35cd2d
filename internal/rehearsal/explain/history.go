package explain

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	spanLength = spec.Duration(model.SpanLength)
	// actionResolution bounds a history to 360 actions of each kind in six hours.
	actionResolution = spec.Minute
)

// ServiceHistory is one service in one run. The metrics are means, one per span.
type ServiceHistory struct {
	ErrorRate   []spec.Ratio `json:"error_rate"`
	Hosts       []spec.Ratio `json:"hosts"`
	Utilization []spec.Ratio `json:"utilization"`
	// Actions is sorted by time. Actions of one kind in one minute are merged into the first,
	// with the sum of their host counts.
	Actions []Action `json:"actions"`
}

// Action is a controller action with a description of what the controller observed.
type Action struct {
	Event
	Observation string `json:"observation"`
}

func newAction(event Event) Action { return Action{event, describeObservation(event)} }

func (s *Subject) buildHistory(run *model.Result, service int) ServiceHistory {
	report := s.decodeService(run, service)
	history := ServiceHistory{Actions: s.mergeActions(s.Fleet.Snapshot.Services[service].Name, report.Activities)}
	for index, span := range report.Spans {
		length := min(spanLength, s.Fleet.Snapshot.Duration()-spec.Duration(index)*spanLength)
		tickCount := max(1, (sim.Time(length)+model.TickLength-1)/model.TickLength)
		history.ErrorRate = append(history.ErrorRate, computeErrorRate(span))
		history.Hosts = append(history.Hosts, spec.Ratio(span.HostTicks)*spec.One/spec.Ratio(tickCount))
		history.Utilization = append(history.Utilization, span.Utilization)
	}
	return history
}

func (s *Subject) mergeActions(service string, activities []model.Activity) []Action {
	actions, latestIndexes := []Action{}, map[model.RecordKind]int{}
	for _, activity := range activities {
		if !activity.Kind.IsControllerAction() {
			continue
		}
		index, found := latestIndexes[activity.Kind]
		if found && actions[index].Time/actionResolution == spec.Duration(activity.Time)/actionResolution {
			actions[index].HostCount += activity.HostCount
			continue
		}
		latestIndexes[activity.Kind] = len(actions)
		actions = append(actions, newAction(s.newEvent(service, activity)))
	}
	return actions
}

func computeErrorRate(spans ...model.SpanMetrics) spec.Ratio {
	var failedCount, requestCount float64
	for _, span := range spans {
		failedCount += float64(span.FailedRequests)
		requestCount += float64(span.Requests)
	}
	return spec.Ratio(float64(spec.One) * failedCount / max(1, requestCount))
}
