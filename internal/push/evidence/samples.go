package evidence

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
)

const (
	// scrapeTimeout is how long after its bake a stage waits for the next scrape of its hosts.
	scrapeTimeout = 2 * spec.Minute
	// outageTimeout replaces it while no host of a service has samples. It covers the restart of a store, and a query's offset.
	outageTimeout = 15 * spec.Minute
)

// requireSamples takes the evidence from the stage's hosts that have no error rate. It sets unsampled, sampleTimeout and unmonitoredService.
func (a *assessment) requireSamples(service *watchedService) {
	if !a.requiresSeries(service.name) {
		return
	}
	// A service without any series waits for them. That is no reason to reverse.
	hasSeries := a.Signals.Err != nil || slices.ContainsFunc(service.hosts, func(host observedHost) bool {
		_, found := a.Signals.ErrorRates[host.name]
		return found
	})
	var coverage health.SampleCoverage
	previousCount := a.unsampled.Count
	// A stalled rule is rare, and the wait for its window would prolong an outage in each stage of the fix.
	awaitsRule := len(a.Signals.IsUnconfirmed) > 0 && !a.isOutageRelated(service)
	for index := range a.entries {
		entry, name := &a.entries[index], service.hosts[index].name
		if entry.State != health.StateHealthy {
			continue
		}
		hasSamples := a.Signals.hasSamples(name)
		coverage.AddHost(entry.Cohort, hasSamples)
		hasExcess := entry.ErrorRate.After-entry.ErrorRate.Before > int64(a.Limits.Services[service.name].MaxErrorRate)
		isUnconfirmed := awaitsRule && a.Signals.IsUnconfirmed[name] && !hasExcess
		if entry.Cohort == health.CohortStage && hasSeries && (!entry.ErrorRate.IsKnown || isUnconfirmed) {
			if entry.State = health.StateUnknown; !hasSamples || isUnconfirmed {
				a.unsampled.AddHost(name, "")
			}
		}
	}
	if a.unsampled.Count > previousCount {
		timeout := scrapeTimeout
		if !coverage.HasSamples() {
			timeout = outageTimeout
		}
		a.sampleTimeout = max(a.sampleTimeout, timeout+convertDuration(a.Signals.RuleWindow))
	}
	if coverage.IsMissing() {
		a.unmonitoredService = cmp.Or(a.unmonitoredService, service.name)
	}
}

// requireCallerSamples sets unmonitoredService if the error rates of a caller have ended, or the store cannot tell.
func (a *assessment) requireCallerSamples(service *watchedService) {
	if !a.requiresSeries(service.name) {
		return
	}
	hasSamples, isStalled := false, false
	addHost := func(name string) {
		hasSamples, isStalled = hasSamples || a.Signals.hasSamples(name), isStalled || a.Signals.IsStalled[name] || a.Signals.Err != nil
	}
	for index, entry := range a.entries {
		if entry.State == health.StateHealthy {
			addHost(service.hosts[index].name)
		}
	}
	for _, member := range a.Recording.ListMembers(service.name) {
		if a.Agents.ByName[member.Name] == nil && !a.Recording.IsDown[member.Name] {
			addHost(member.Name)
		}
	}
	if isStalled && !hasSamples {
		a.unmonitoredService = cmp.Or(a.unmonitoredService, service.name)
	}
}

func (a *assessment) requiresSeries(service string) bool {
	return !a.Limits.Services[service].IsUnmonitored && a.Policy.Signals.RequiresSeries(service)
}

// mustAwaitSamples reports whether the stage as a whole lacks evidence, and samples may still arrive. An objection
// that names a service is about hosts that failed or vanished, and does not wait.
func (a *assessment) mustAwaitSamples() bool {
	lacksEvidence := a.Decision > health.DecisionPass && a.Cause == health.CheckEvidence
	return lacksEvidence && a.Judgment.Measurements[health.CheckEvidence].Service == health.AllServices &&
		a.unsampled.Count > 0 && a.stage.Elapsed < a.stage.Bake+a.sampleTimeout
}
