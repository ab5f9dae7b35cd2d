package verdict

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

const (
	// saturatedErrorRate is the error rate, over the window or over its last 30 minutes, from
	// which a control can hide harm to a service.
	saturatedErrorRate = spec.One / 2
	// A control with more than one saturated service in saturatedFleetDivisor has collapsed.
	saturatedFleetDivisor = 10
	maxNoteServiceCount   = 3
)

// Control is a control run with a summary that is computed once. It is safe for concurrent use.
type Control struct {
	Result       *model.Result
	summaryOnce  sync.Once
	summary      *controlSummary
	fidelityOnce sync.Once
	fidelity     *Fidelity
}

type controlSummary struct {
	weaknesses                         []Weakness
	weaknessCount                      int
	saturatedServices, failingServices []int
	starvedCount                       int
}

// NewControl wraps the result of a run without a change.
func NewControl(result *model.Result) *Control { return &Control{Result: result} }

// getSummary takes the snapshot as a parameter, so that a cached Control does not keep it in memory.
func (c *Control) getSummary(prepared *model.Prepared) *controlSummary {
	c.summaryOnce.Do(func() { c.summary = summarizeControl(prepared, c.Result) })
	return c.summary
}

// GetFidelity compares a control run without faults with the recording.
func (c *Control) GetFidelity(prepared *model.Prepared) *Fidelity {
	c.fidelityOnce.Do(func() { c.fidelity = measureFidelity(prepared, c.Result) })
	return c.fidelity
}

// summarizeControl applies the checks to a control run, with the recording as the reference.
func summarizeControl(prepared *model.Prepared, result *model.Result) *controlSummary {
	summary, margins := &controlSummary{}, prepared.Snapshot.Config.GetMargins()
	var violated []Measurement
	pair := servicePair{margins: &margins, duration: prepared.Snapshot.Duration()}
	for service := range prepared.Snapshot.Services {
		pair.control.Spans = prepared.GetRecordedSpans(service)
		prepared.DecodeServiceInto(service, result.GetRecords(service), &pair.candidate)
		for _, measurement := range pair.measureAll(service) {
			if measurement.ComputeScore() > spec.One {
				violated = append(violated, measurement)
			}
		}
		if countHosts(pair.candidate.Activities, model.RecordRequestFailed) > 0 {
			summary.starvedCount++
		}
		if hasErrors(pair.candidate.Spans) {
			summary.failingServices = append(summary.failingServices, service)
		}
		if isSaturated(pair.candidate.Spans) {
			summary.saturatedServices = append(summary.saturatedServices, service)
		}
	}
	summary.weaknessCount = len(violated)
	slices.SortStableFunc(violated, compareByScore)
	for _, m := range truncate(violated, maxWeaknessCount) {
		summary.weaknesses = append(summary.weaknesses, Weakness{Check: m.Check, Service: prepared.Snapshot.Services[m.Service].Name, Control: m.Candidate})
	}
	return summary
}

func (e *Evaluation) describeSaturation(summary *controlSummary) (notes []Note) {
	const condition = "at least half of the requests fail, over the window or in its last 30 minutes, in"
	if count, total := len(summary.saturatedServices), len(e.prepared.Snapshot.Services); count*saturatedFleetDivisor > total {
		notes = append(notes, Note{Code: NoteControlSaturated,
			Message: fmt.Sprintf("the control run can hide harm: without the change, %s %d of %d services", condition, count, total)})
	}
	var names []string
	for _, service := range summary.saturatedServices {
		if e.isChanged(service) {
			names = append(names, e.getServiceName(service))
		}
	}
	if len(names) > 0 {
		notes = append(notes, Note{Code: NoteControlSaturated,
			Message: fmt.Sprintf("the control run can hide harm: without the change, %s %d of the changed services (%s)",
				condition, len(names), strings.Join(truncate(names, maxNoteServiceCount), ", "))})
	}
	if summary.starvedCount > 1 {
		notes = append(notes, Note{Code: NoteHostsExhausted,
			Message: fmt.Sprintf("without the change, the requests of %d services for hosts, repairs or pushes time out", summary.starvedCount)})
	}
	return notes
}

// hasErrors reports whether a service fails so many requests that they can hide further harm.
func hasErrors(spans []model.SpanMetrics) bool {
	const minErrorRate = spec.One / 100
	return computeErrorRate(spans) >= minErrorRate || isSaturated(spans)
}

func isSaturated(spans []model.SpanMetrics) bool {
	return max(computeErrorRate(spans), computeFinalErrorRate(spans)) >= saturatedErrorRate
}
