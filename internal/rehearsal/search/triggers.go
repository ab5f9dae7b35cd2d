package search

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	maxTriggerLevel = 4
	// In a smaller service, the hosts that a boot-outage trigger restarts are most of the capacity.
	minBootOutageHostCount = 6
	percent                = spec.One / 100
)

// trigger is one kind of temporary fault in one service.
type trigger struct {
	name string
	// faults is indexed by level - 1, and lacks the service and the time.
	faults [maxTriggerLevel]spec.Fault
	// isMonotonic is false if a milder level can start a loop that the last does not: repair stops above repair.max_unhealthy.
	isMonotonic bool
	// bootOutage, unless it is 0, is the time for which the service's boot dependencies fail too.
	bootOutage spec.Duration
}

func newHostFault(kind spec.FaultKind, fraction spec.Ratio, duration spec.Duration) spec.Fault {
	fault := spec.Fault{Kind: kind, Duration: duration}
	if fraction < spec.One {
		fault.Fraction = fraction
	}
	if kind == spec.FaultBadValue {
		fault.Set = spec.Settings{"crash": spec.Value(spec.CrashAlways)}
	}
	return fault
}

func listHostFaults(kind spec.FaultKind, duration spec.Duration) (faults [maxTriggerLevel]spec.Fault) {
	for index, fraction := range [maxTriggerLevel]spec.Ratio{10 * percent, 33 * percent, 60 * percent, spec.One} {
		faults[index] = newHostFault(kind, fraction, duration)
	}
	return faults
}

// triggers disturbs each input of a service: its processes, machines, probes, demand, latency and errors.
var triggers = []trigger{
	{name: "restart", faults: listHostFaults(spec.FaultMassRestart, 0)},
	{name: "surge", isMonotonic: true, faults: [...]spec.Fault{
		{Kind: spec.FaultTrafficSurge, Factor: 120 * percent, Duration: 5 * spec.Minute},
		{Kind: spec.FaultTrafficSurge, Factor: 150 * percent, Duration: 10 * spec.Minute},
		{Kind: spec.FaultTrafficSurge, Factor: 175 * percent, Duration: 15 * spec.Minute},
		{Kind: spec.FaultTrafficSurge, Factor: 200 * percent, Duration: 20 * spec.Minute},
	}},
	{name: "slowdown", isMonotonic: true, faults: [...]spec.Fault{
		{Kind: spec.FaultSlowdown, Latency: 500 * spec.Millisecond, Duration: spec.Minute},
		{Kind: spec.FaultSlowdown, Latency: 2 * spec.Second, Duration: 2 * spec.Minute},
		{Kind: spec.FaultSlowdown, Latency: 2 * spec.Second, Duration: 10 * spec.Minute},
		{Kind: spec.FaultSlowdown, Latency: 8 * spec.Second, Duration: 10 * spec.Minute},
	}},
	{name: "errors", isMonotonic: true, faults: [...]spec.Fault{
		{Kind: spec.FaultErrors, Rate: 20 * percent, Duration: spec.Minute},
		{Kind: spec.FaultErrors, Rate: 50 * percent, Duration: 2 * spec.Minute},
		{Kind: spec.FaultErrors, Rate: 90 * percent, Duration: 5 * spec.Minute},
		{Kind: spec.FaultErrors, Rate: spec.One, Duration: 10 * spec.Minute},
	}},
	{name: "crash", isMonotonic: true, faults: listHostFaults(spec.FaultBadValue, 10*spec.Minute)},
	{name: "host-loss", faults: listHostFaults(spec.FaultHostLoss, 2*spec.Minute)},
	{name: "false-health", faults: listHostFaults(spec.FaultFalseHealth, 2*spec.Minute)},
	{name: "boot-outage", isMonotonic: true, bootOutage: spec.Hour, faults: [...]spec.Fault{
		{}, {}, // An outage of this length is never a mild trigger.
		newHostFault(spec.FaultMassRestart, 10*percent, 0), newHostFault(spec.FaultMassRestart, 33*percent, 0),
	}},
}

// listProbedLevels returns the levels that show whether the trigger starts a loop at all.
func (t *trigger) listProbedLevels() []int {
	if t.isMonotonic {
		return []int{maxTriggerLevel}
	}
	return []int{2, maxTriggerLevel}
}

// probe is one trigger in one service. The zero value is the run without faults.
type probe struct {
	Target  int `json:"target"`
	Trigger int `json:"trigger"`
	Level   int `json:"level"`
}

// selectOnset returns the time of the service's highest recorded utilization that leaves time to observe a loop.
func (s *simulator) selectOnset(service int) spec.Duration {
	spans := s.Prepared.GetRecordedSpans(service)
	peak := len(spans) / 18
	for index := peak; index < min(len(spans)/2, len(spans)-countSpans(2*spec.Hour)); index++ {
		if spans[index].Utilization > spans[peak].Utilization {
			peak = index
		}
	}
	return spec.Duration(peak) * spanLength
}

// buildScenario returns false if the trigger does not apply to its target.
func (s *simulator) buildScenario(p probe) (_ spec.Scenario, applies bool) {
	if p.Level == 0 {
		return spec.Scenario{Name: "no-fault", Mode: spec.ModeDeployed, Description: "No fault: the recorded demand and host failures suffice"}, true
	}
	source, name := &triggers[p.Trigger], s.getName(p.Target)
	fault := source.faults[p.Level-1]
	fault.Services, fault.At = spec.ServiceSet{Names: []string{name}}, s.selectOnset(p.Target)
	built := spec.Scenario{Name: source.name, Mode: spec.ModeDeployed, Description: describeFault(&fault, name), Faults: []spec.Fault{fault}}
	if source.bootOutage == 0 {
		return built, true
	}
	dependencies := s.listNames(slices.DeleteFunc(s.listCallees(p.Target, snapshot.CallBoot), func(callee int) bool { return callee == p.Target }))
	outage := spec.Fault{Kind: spec.FaultErrors, Rate: spec.One, At: fault.At, Duration: source.bootOutage}
	outage.Services.Names = dependencies
	built.Faults = append(built.Faults, outage)
	built.Description += fmt.Sprintf(" while its boot dependencies fail for %s", source.bootOutage)
	return built, len(dependencies) > 0 && fault.Kind != "" && len(s.Snapshot.Services[p.Target].Slots) >= minBootOutageHostCount
}

func describeFault(fault *spec.Fault, service string) string {
	hosts := "All hosts of " + service
	if fault.Fraction > 0 {
		hosts = fmt.Sprintf("%s%% of the hosts of %s", fault.Fraction*100, service)
	}
	switch fault.Kind {
	case spec.FaultTrafficSurge:
		return fmt.Sprintf("External demand on %s rises by %s%% for %s", service, (fault.Factor-spec.One)*100, fault.Duration)
	case spec.FaultSlowdown:
		return fmt.Sprintf("Responses of %s take %s longer for %s", service, fault.Latency, fault.Duration)
	case spec.FaultErrors:
		return fmt.Sprintf("%s%% of the responses of %s fail for %s", fault.Rate*100, service, fault.Duration)
	case spec.FaultBadValue:
		return fmt.Sprintf("%s crash for %s", hosts, fault.Duration)
	case spec.FaultHostLoss:
		return fmt.Sprintf("%s are unreachable for %s", hosts, fault.Duration)
	case spec.FaultFalseHealth:
		return fmt.Sprintf("%s fail their probes for %s", hosts, fault.Duration)
	default:
		return hosts + " restart at once"
	}
}

var unsafeNameCharacters = regexp.MustCompile(`[^a-z0-9-]+`)

// formatScenarioName returns a name that is valid in a policy, and differs between services.
func formatScenarioName(service, triggerName string) string {
	const maxServiceBytes = 32
	safe := unsafeNameCharacters.ReplaceAllString(strings.ToLower(service), "-")
	safe = safe[:min(len(safe), maxServiceBytes)]
	if safe != service {
		safe += fmt.Sprintf("-%08x", crc32.ChecksumIEEE([]byte(service)))
	}
	return "scan-" + safe + "-" + triggerName
}
