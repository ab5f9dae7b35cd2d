package explain

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

const maxListLength = 4

var reasonPhrases = map[string]string{
	model.ReasonStarting.String():       "probes failed during startup",
	model.ReasonOverloaded.String():     "probes queued behind traffic",
	model.ReasonCrashed.String():        "the process had exited",
	model.ReasonDependency.String():     "deep health checks failed with a callee",
	model.ReasonFalseHealth.String():    "probes failed on healthy hosts",
	model.ReasonLost.String():           "the machine was unreachable",
	model.ReasonDemand.String():         "following demand",
	model.ReasonUnreadyHosts.String():   "survivors carried the unready hosts' load",
	model.ReasonWarmup.String():         "fresh processes used extra CPU",
	model.ReasonCallerLoad.String():     "load from callers had changed",
	model.ReasonWaiting.String():        "waiting for slow callees lowered CPU",
	model.ReasonRetries.String():        "callers retried failed calls",
	model.ReasonBootDependency.String(): "a boot call failed",
	model.ReasonHung.String():           "the process had stopped answering",
	model.ReasonOutOfMemory.String():    "the process exceeded its memory limit",
	model.ReasonMissingMetrics.String(): "the hosts' metrics were missing",
	model.ReasonConsolidation.String():  "the pool was below node_autoscaler.min_utilization",
	model.ReasonMachineReimage.String(): "repair or maintenance drained the machine",
	model.ReasonDrainTimeout.String():   "the drain had reached platform.drain_timeout",
}

var kindPhrases = map[string]string{
	model.RecordMembershipPush.String(): "the host list had changed, so every caller reloads",
	model.RecordDrainBlocked.String():   "the disruption budget permitted no eviction",
	model.RecordHostsPending.String():   "no pool had capacity, so the instances waited for machines",
}

// WriteText writes the explanation for a terminal. Table cells are separated by tabs.
func (e *Explanation) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s %s (change %s). %s\n", strings.ToUpper(string(e.Result)), e.Scenario,
		cmp.Or(e.Definition.Mode, spec.ModeDeployed), e.Definition.Description)
	writeList(output, fmt.Sprintf("Worse with the change (paired runs: %d)", e.Replicates), e.Violations, e.ViolationCount, report.FormatViolation)
	writeList(output, "Other services that fail more requests (one exact pair)", e.OtherServices, len(e.OtherServices), formatAffectedService)
	if first := e.FirstDivergence; first == nil {
		fmt.Fprintln(output, "\nThe change alters no controller action, host transition or error count.")
	} else {
		fmt.Fprintf(output, "\nFirst divergence: %s at %s\n  control:\t%s\n  candidate:\t%s\n", first.Service, first.Time, first.Control, first.Candidate)
	}
	writeList(output, "Controller interactions", e.Interactions, len(e.Interactions), report.FormatInteraction)
	if len(e.Timeline) > 0 {
		fmt.Fprintln(output, "\nTimeline\n  TIME\tSERVICE\tACTION\tHOSTS\tWHAT THE CONTROLLER SAW")
	}
	for _, event := range e.Timeline {
		fmt.Fprintf(output, "  %s\t%s\t%s\t%d\t%s\n", event.Time, event.Service, event.Kind, event.HostCount, describeObservation(event))
	}
	e.writeAblations(output)
	writeList(output, "Weaknesses without the change (they do not block it)", e.Weaknesses, e.WeaknessCount, report.FormatWeakness)
	for _, note := range e.Notes {
		fmt.Fprintf(output, "\nNote: %s\n", note.Message)
	}
	fmt.Fprintf(output, "\nReplay: %s\n", e.ReplayCommand)
}

func formatAffectedService(affected AffectedService) string {
	return fmt.Sprintf("%s: %.2f%% (control %.2f%%)", affected.Service, 100*affected.CandidateErrorRate.Float64(), 100*affected.ControlErrorRate.Float64())
}

func (e *Explanation) writeAblations(output io.Writer) {
	if len(e.Ablations) == 0 {
		return
	}
	fmt.Fprintln(output, "\nAblation\n  FROZEN\tRESULT\tORIGINAL FAILURE\tWORST VIOLATION")
	for _, ablation := range e.Ablations {
		outcome, worst := "remains", "-"
		if ablation.RemovesFailure {
			outcome = "gone"
		}
		if len(ablation.Violations) > 0 {
			worst = report.FormatViolation(ablation.Violations[0])
		}
		fmt.Fprintf(output, "  %s\t%s\t%s\t%s\n", joinControllers(ablation.Frozen), ablation.Result, outcome, worst)
	}
	switch allFrozen := e.Ablations[len(e.Ablations)-1]; {
	case len(e.NecessaryControllers) > 0:
		fmt.Fprintln(output, "  Necessary for the failure:", joinControllers(e.NecessaryControllers))
	case allFrozen.RemovesFailure:
		fmt.Fprintln(output, "  The controllers cause the failure, in more than one way: freezing one is not enough.")
	default:
		fmt.Fprintln(output, "  The change does harm even without any controller.")
	}
}

func writeList[T any](output io.Writer, title string, items []T, totalCount int, format func(T) string) {
	if len(items) == 0 {
		return
	}
	fmt.Fprintf(output, "\n%s\n", title)
	items = items[:min(len(items), maxListLength)]
	for _, item := range items {
		fmt.Fprintf(output, "  %s\n", format(item))
	}
	if totalCount > len(items) {
		fmt.Fprintf(output, "  and %d more\n", totalCount-len(items))
	}
}

// describeObservation returns details followed by what was observed at the event.
func describeObservation(event Event, details ...string) string {
	if event.TotalHosts > 0 {
		details = append(details, fmt.Sprintf("%d of %d ready", event.ReadyHosts, event.TotalHosts))
	}
	if event.Utilization > 0 {
		details = append(details, fmt.Sprintf("CPU %.0f%%", (event.Utilization*100).Float64()))
	}
	if event.Reason != "" {
		details = append(details, cmp.Or(reasonPhrases[event.Reason], event.Reason))
	}
	if phrase := kindPhrases[event.Kind]; phrase != "" {
		details = append(details, phrase)
	}
	return strings.Join(details, "; ")
}

func joinControllers(controllers []spec.ControllerName) string {
	names := make([]string, len(controllers))
	for index, controller := range controllers {
		names[index] = string(controller)
	}
	return strings.Join(names, ", ")
}
