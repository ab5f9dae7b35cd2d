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
	// maxRequestDecrease is the largest factor by which a host's requests may fall beyond those of the others. It admits the daily variation of traffic.
	maxRequestDecrease = 20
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
	previousCount, controlFactor := a.unsampled.Count, a.computeControlRequestFactor(service)
	for index := range a.entries {
		entry, name := &a.entries[index], service.hosts[index].name
		if entry.State != health.StateHealthy {
			continue
		}
		hasSamples := a.Signals.hasSamples(name)
		coverage.AddHost(entry.Cohort, hasSamples)
		// A sum of ports hides that the series of the failing requests have ended. Errors of the remaining ones still count.
		factor, hasFactor := a.Signals.RequestFactors[name]
		hasLostRequests := hasFactor && maxRequestDecrease*factor < controlFactor
		hasExcess := entry.ErrorRate.After-entry.ErrorRate.Before > int64(a.Limits.Services[service.name].MaxErrorRate)
		isUnreliable := (hasLostRequests || a.Signals.IsUnconfirmed[name]) && !hasExcess
		if entry.Cohort == health.CohortStage && hasSeries && (!entry.ErrorRate.IsKnown || isUnreliable) {
			if entry.State = health.StateUnknown; !hasSamples || a.Signals.IsUnconfirmed[name] {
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

// computeControlRequestFactor returns the mean of Signals.RequestFactors over the service's hosts outside the stage, or 1 if none has one.
func (a *assessment) computeControlRequestFactor(service *watchedService) spec.Ratio {
	var sum, count spec.Ratio
	for index, entry := range a.entries {
		if factor, found := a.Signals.RequestFactors[service.hosts[index].name]; found && entry.Cohort != health.CohortStage {
			sum, count = sum+factor, count+1
		}
	}
	if count == 0 {
		return spec.One
	}
	return sum / count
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
