package explain

import (
	"fmt"
	"iter"
	"reflect"

	"github.com/dustin/go-humanize/english"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/causes"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
)

const maxTimelineLength = 9

func (s *Subject) newEvent(service string, activity model.Activity) Event {
	event := Event{
		Time: spec.Duration(activity.Time), Service: service, Kind: activity.Kind.String(), Reason: activity.Reason.String(),
		HostCount: activity.HostCount, ReadyHosts: activity.Ready, TotalHosts: activity.Total, Utilization: activity.Utilization,
	}
	if activity.Kind == model.RecordReload {
		event.Source = s.Fleet.Snapshot.Services[activity.Source].Name
	}
	return event
}

func (s *Subject) decodeService(run *model.Result, service int) model.ServiceReport {
	return s.Fleet.Prepared.DecodeService(service, run.GetRecords(service))
}

// serviceDifference is a service whose records differ between the two runs.
type serviceDifference struct {
	name               string
	control, candidate model.ServiceReport
}

// listDifferences decodes one service at a time, because a collapse affects all of them.
func (s *Subject) listDifferences(runs Runs) iter.Seq[serviceDifference] {
	return func(yield func(serviceDifference) bool) {
		for _, service := range runs.Candidate.ListDifferences(runs.Control) {
			name := s.Fleet.Snapshot.Services[service].Name
			if !yield(serviceDifference{name, s.decodeService(runs.Control, service), s.decodeService(runs.Candidate, service)}) {
				return
			}
		}
	}
}

func (s *Subject) findDivergence(d serviceDifference) *Divergence {
	return selectEarlier(s.compareActivities(d.name, d.control.Activities, d.candidate.Activities), compareErrors(d.name, d.control.Spans, d.candidate.Spans))
}

// selectEarlier accepts nil for either argument.
func selectEarlier(a, b *Divergence) *Divergence {
	if a == nil || b != nil && b.Time < a.Time {
		return b
	}
	return a
}

func (s *Subject) compareActivities(service string, control, candidate []model.Activity) *Divergence {
	for len(control) > 0 && len(candidate) > 0 && reflect.DeepEqual(control[0], candidate[0]) {
		control, candidate = control[1:], candidate[1:]
	}
	getFirstTime := func(activities []model.Activity) sim.Time {
		if len(activities) == 0 {
			return sim.Never
		}
		return activities[0].Time
	}
	earliest := min(getFirstTime(control), getFirstTime(candidate))
	if earliest == sim.Never {
		return nil
	}
	describeFirst := func(activities []model.Activity) string {
		if getFirstTime(activities) != earliest {
			return "no such event"
		}
		event := s.newEvent(service, activities[0])
		return fmt.Sprintf("%s (%s)", event.Kind, describeObservation(event, english.Plural(event.HostCount, "host", "")))
	}
	return &Divergence{spec.Duration(earliest), service, describeFirst(control), describeFirst(candidate)}
}

// compareErrors dates a difference at the end of its span, when the model records it.
func compareErrors(service string, control, candidate []model.SpanMetrics) *Divergence {
	describeSpan := func(span model.SpanMetrics) string {
		return fmt.Sprintf("%.3g%% of requests failed in the last %s",
			100*float64(span.FailedRequests)/float64(max(1, span.Requests)), spec.Duration(model.SpanLength))
	}
	for index := range control {
		if control[index].FailedRequests != candidate[index].FailedRequests {
			return &Divergence{spec.Duration(sim.Time(index+1) * model.SpanLength), service, describeSpan(control[index]), describeSpan(candidate[index])}
		}
	}
	return nil
}

func (s *Subject) buildTimeline(runs Runs) []Event {
	timeline := []Event{}
	if len(s.Verdict.Interactions) > 0 {
		timeline = append(timeline, s.traceInteraction(runs.Candidate, &s.Verdict.Interactions[0])...)
	}
	for index := 0; index < len(s.Verdict.Violations) && len(timeline) == 0; index++ {
		if service, found := s.Fleet.Snapshot.FindService(s.Verdict.Violations[index].Service); found {
			timeline = append(timeline, s.listAddedActions(runs, service)...)
		}
	}
	return timeline
}

// traceInteraction returns one occurrence of an interaction, in which each event caused the next.
func (s *Subject) traceInteraction(candidate *model.Result, interaction *verdict.Interaction) (events []Event) {
	var services []int
	for _, name := range interaction.Services {
		if service, found := s.Fleet.Snapshot.FindService(name); found {
			services = append(services, service)
		}
	}
	maxLength := len(interaction.Chain)
	if interaction.Cyclic {
		maxLength = maxTimelineLength
	}
	graph := causes.NewGraph(s.Fleet.Prepared, candidate, s.Change)
	for _, node := range graph.TraceChain(causes.ParseChain(interaction.Chain), services, maxLength) {
		event := s.newEvent(s.Fleet.Snapshot.Services[node.Service].Name, node.Activity)
		event.Kind = node.Kind.String()
		events = append(events, event)
	}
	return events
}

// listAddedActions returns the first controller actions on a service that only the candidate run has.
func (s *Subject) listAddedActions(runs Runs, service int) (events []Event) {
	isInControl := map[string]bool{}
	for _, activity := range s.decodeService(runs.Control, service).Activities {
		isInControl[fmt.Sprint(activity)] = true
	}
	for _, activity := range s.decodeService(runs.Candidate, service).Activities {
		if activity.Kind.IsControllerAction() && !isInControl[fmt.Sprint(activity)] && len(events) < maxTimelineLength {
			events = append(events, s.newEvent(s.Fleet.Snapshot.Services[service].Name, activity))
		}
	}
	return events
}
