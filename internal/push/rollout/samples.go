package rollout

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
)

const (
	// scrapeTimeout is how long after its bake a stage waits for the next scrape of its hosts.
	scrapeTimeout = 2 * spec.Minute
	// outageTimeout replaces it while no host of a service has samples. It covers the restart of a store, and a query's offset.
	outageTimeout = 15 * spec.Minute
)

// requireSamples takes the evidence from the stage's hosts that have no error rate. It sets unsampled, sampleTimeout and unmonitoredService.
func (b *evidenceBuilder) requireSamples(service *serviceInventory) {
	if !b.requiresSeries(service.name) {
		return
	}
	// A service without any series waits for them. That is no reason to reverse.
	hasSeries := b.Signals.Err != nil || slices.ContainsFunc(service.hosts, func(host observedHost) bool {
		_, found := b.Signals.ErrorRates[host.record.Name]
		return found
	})
	var coverage health.SampleCoverage
	previousCount := b.unsampled.count
	for index := range b.entries {
		entry, name := &b.entries[index], service.hosts[index].record.Name
		if entry.State != health.StateHealthy {
			continue
		}
		hasSamples := b.Signals.hasSamples(name)
		coverage.AddHost(entry.Cohort, hasSamples)
		if entry.Cohort == health.CohortStage && hasSeries && !entry.ErrorRate.IsKnown {
			if entry.State = health.StateUnknown; !hasSamples {
				b.unsampled.addHost(name, "")
			}
		}
	}
	if b.unsampled.count > previousCount {
		if b.sampleTimeout = max(b.sampleTimeout, scrapeTimeout); !coverage.HasSamples() {
			b.sampleTimeout = outageTimeout
		}
	}
	if coverage.IsMissing() {
		b.unmonitoredService = cmp.Or(b.unmonitoredService, service.name)
	}
}

// requireCallerSamples sets unmonitoredService if the error rates of a caller have ended, or the store cannot tell.
func (b *evidenceBuilder) requireCallerSamples(service *serviceInventory) {
	if !b.requiresSeries(service.name) {
		return
	}
	hasSamples, isStalled := false, false
	addHost := func(name string) {
		hasSamples, isStalled = hasSamples || b.Signals.hasSamples(name), isStalled || b.Signals.IsStalled[name] || b.Signals.Err != nil
	}
	for index, entry := range b.entries {
		if entry.State == health.StateHealthy {
			addHost(service.hosts[index].record.Name)
		}
	}
	for _, member := range b.Recording.ListMembers(service.name) {
		if b.Agents.ByName[member.Name] == nil && !b.Recording.IsDown[member.Name] {
			addHost(member.Name)
		}
	}
	if isStalled && !hasSamples {
		b.unmonitoredService = cmp.Or(b.unmonitoredService, service.name)
	}
}

func (b *evidenceBuilder) requiresSeries(service string) bool {
	_, isApproved := slices.BinarySearch(b.Rollout.UnmonitoredServices, service)
	return !isApproved && b.Policy.Signals.RequiresSeries(service)
}

// mustAwaitSamples reports whether the stage as a whole lacks evidence, and samples may still arrive. An objection
// that names a service is about hosts that failed or vanished, and does not wait.
func (b *evidenceBuilder) mustAwaitSamples(judgment *health.Judgment) bool {
	lacksEvidence := judgment.Decision > health.DecisionPass && judgment.Cause == health.CheckEvidence
	return lacksEvidence && judgment.Measurements[health.CheckEvidence].Service == health.AllServices &&
		b.unsampled.count > 0 && b.stage.Elapsed < b.stage.Bake+b.sampleTimeout
}
