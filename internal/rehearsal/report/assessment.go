package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const approvalNotice = "A rollout needs an approval."

// groupByService returns one line for each distinct text, with all services that have it.
func groupByService[T any](items []T, formatServices func([]string) string, describe func(T) (service, text string)) (lines []string) {
	var texts []string
	servicesByText := map[string][]string{}
	for _, item := range items {
		service, text := describe(item)
		if servicesByText[text] == nil {
			texts = append(texts, text)
		}
		servicesByText[text] = append(servicesByText[text], service)
	}
	for _, text := range texts {
		lines = append(lines, formatServices(servicesByText[text])+": "+text)
	}
	return lines
}

func joinNames(names []string) string { return strings.Join(names, ", ") }

// describeEnforcement says what enforces the envelope of rehearsal.
func describeEnforcement(rehearsal api.Rehearsal) string {
	if rehearsal.HasManifests {
		return "Nothing enforces that on Kubernetes, except for the CPU of a Deployment that is updated in stages, in a cluster that serves metrics.k8s.io."
	}
	return "The live stages reverse the rollout if they measure more, or if hosts fail. They cannot see wrong output."
}

// describeEvidence says what a pass assumes.
func describeEvidence(rehearsal api.Rehearsal) (lines []string) {
	assessment := rehearsal.Assessment
	if assessment.Evidence == verdict.EvidenceModelled {
		return []string{"The effect of every key is built in or declared."}
	}
	if envelope := assessment.Envelope; envelope != nil {
		lines = append(lines,
			fmt.Sprintf("The effect of some keys is unknown. A pass assumes at most %s times the CPU per request and %s times the startup time.",
				envelope.CPUCost, envelope.StartupTime),
		)
		lines = slices.Concat(lines, listServiceEnvelopes(assessment.ServiceEnvelopes), listReturns(assessment.Returns), []string{describeEnforcement(rehearsal)})
	}
	if unverified := ListUnverified(assessment.Unverified); len(unverified) > 0 {
		lines = append(append(lines, unverified...), approvalNotice)
	}
	return lines
}

func listServiceEnvelopes(envelopes map[string]spec.Envelope) []string {
	return groupByService(slices.Sorted(maps.Keys(envelopes)), formatNames, func(service string) (_, text string) {
		return service, "narrower, " + envelopes[service].String()
	})
}

func listReturns(returns map[string]spec.Return) []string {
	return groupByService(slices.Sorted(maps.Keys(returns)), formatNames, func(service string) (_, text string) {
		own := returns[service]
		if own.RehearsedCPUCost > 0 {
			text = fmt.Sprintf(", of which the recording lacks only a cpu_cost of %v", own.RehearsedCPUCost)
		}
		return service, fmt.Sprintf("returns to the values of rollout %s, with their measured effect %s%s; the stages allow the policy's envelope on top of it",
			own.Rollout, own.Effect, text)
	})
}

// describeFit says which values twin chose, and what a failure with those means.
func describeFit(rehearsal api.Rehearsal) (lines []string) {
	fitsCPU, fitsStartup := slices.Contains(rehearsal.Fitted, spec.FittedCPUCost), slices.Contains(rehearsal.Fitted, spec.FittedStartupTime)
	switch {
	case !fitsCPU && !fitsStartup || len(rehearsal.Returns) > 0: // The evidence has the effect of each service.
	// The gate rehearses the envelope of an earlier fit.
	case rehearsal.Status == api.StatusFail && fitsCPU && fitsStartup && rehearsal.Envelope != nil && *rehearsal.Envelope == spec.Envelope{CPUCost: spec.One, StartupTime: spec.One}:
		lines = append(lines, "The change fails even if its unknown keys have no effect.")
	case rehearsal.Status == api.StatusPass && rehearsal.Envelope != nil:
		lines = append(lines, "envelope: "+rehearsal.Envelope.String()+", the widest within the policy's that passes")
	}
	if slices.Contains(rehearsal.Fitted, spec.FittedRollout) {
		var budgets []string
		for _, stage := range rehearsal.Rollout {
			budgets = append(budgets, stage.Budget.String())
		}
		lines = append(lines, "stages of "+joinNames(budgets)+" of the hosts, because larger ones cause harm")
	}
	return lines
}

// ListUnverified returns one line for each key and reason.
func ListUnverified(keys []verdict.UnverifiedKey) []string {
	lines := groupByService(keys, joinNames, func(key verdict.UnverifiedKey) (service, text string) {
		return key.Service, key.Key + ": " + key.Reason
	})
	for _, key := range verdict.ListTruncatedKeys(keys) {
		lines = append(lines, "possibly any other changed service: "+key+": a verdict names only the first services of a key")
	}
	return lines
}

// listRemedies returns what to add to the change file, so that a failed change passes.
func listRemedies(rehearsal api.Rehearsal) (sections []api.SummarySection) {
	addRemedy := func(title string, lines ...string) {
		sections = append(sections, api.SummarySection{Kind: api.SectionRemedy, Title: title, Lines: lines})
	}
	if envelope := rehearsal.SuggestedEnvelope; envelope != nil {
		addRemedy("It passes with a narrower envelope", "envelope: "+envelope.String())
	}
	var entries []string
	for _, acceptance := range rehearsal.SuggestedAccept {
		entries = append(entries, fmt.Sprintf("{service: %q, check: %s, up_to: %s}", acceptance.Service, acceptance.Check, acceptance.UpTo))
	}
	if len(entries) > 0 {
		addRemedy("If the harm is deliberate, list it under accept; that needs an approval", entries...)
	}
	return sections
}
