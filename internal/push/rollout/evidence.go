package rollout

import (
	"fmt"
	"math"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
)

// Smaller values are raised to these before a factor is taken, because noise dominates them.
const (
	MinStartupMillis = 2000
	minCPUMillicores = 20
)

// Measurement is the worst result of one check of the current stage.
type Measurement struct {
	Check string `json:"check"`
	// Service is empty if the result covers all changed services.
	Service  string     `json:"service,omitempty"`
	Measured spec.Ratio `json:"measured"`
	Allowed  spec.Ratio `json:"allowed"`
}

// assessment is the judgment of the current stage.
type assessment struct {
	health.Judgment
	stage        health.Stage
	measurements []Measurement
	suspects     []Suspect
	// watched lists the judged services, and evidence has their order.
	watched  []*serviceInventory
	evidence []health.Evidence
	// reason describes the cause of a decision that has one.
	reason string
	// isProven is true if at least half of the hosts that got the value are healthy with it, in the
	// current stage and in all stages together.
	isProven bool
	// unmonitoredService is the first changed service or caller whose samples the rollout must wait for, or "".
	unmonitoredService string
	// knownHosts holds, by name, the hosts of a catch-up stage that are known to be healthy, failing or down.
	knownHosts map[string]health.Host
	// excessLosses is Absences.Excess of the next stage.
	excessLosses map[string]spec.Ratio
}

// evidenceBuilder converts the reports of hosts to the input of health.JudgeStage.
type evidenceBuilder struct {
	*hostInventory
	stage health.Stage
	now   controller.Millis
	// stageAge is the time since the start of the current stage.
	stageAge controller.Millis
	// A report of a survey before answeredAt is out of date.
	answeredAt controller.Millis
	// lifecycleClock is that of the checkpoint.
	lifecycleClock int64
	// entries and turnover describe the hosts of the service in addService, in their order.
	entries  []health.Host
	turnover health.Turnover
	// scaledDownCount counts the hosts of the current stage that a scale-down has removed.
	scaledDownCount int64
	// latestTested is the last stage that updated a host that was not already down.
	latestTested stageEvidence
	// latestRemaining is the same without the hosts that have shut down and left the recording.
	latestRemaining stageEvidence
	// unsampled holds the healthy hosts of the current stage that are no evidence, because their series lack current samples.
	unsampled hostSet
	// sampleTimeout is how long after its bake the stage waits for them.
	sampleTimeout spec.Duration
	// These become those of the assessment.
	unmonitoredService string
	knownHosts         map[string]health.Host
	excessLosses       map[string]spec.Ratio
}

// stageEvidence counts the updated hosts of the stage with the given index.
type stageEvidence struct{ index, hostCount, healthyCount int }

func (s *stageEvidence) isSufficient() bool { return 2*s.healthyCount >= s.hostCount }

// addHost keeps the counts of the highest index.
func (s *stageEvidence) addHost(index int, state health.State) {
	if index > s.index {
		*s = stageEvidence{index: index}
	}
	if index == s.index {
		s.hostCount++
		if state == health.StateHealthy {
			s.healthyCount++
		}
	}
}

// listWatchedServices returns the services with a listed host, and their hard callers.
func (c *hostInventory) listWatchedServices() (watched []*serviceInventory) {
	isCaller := map[string]bool{}
	for _, service := range c.services {
		if service.hasListedHost {
			for _, name := range c.Limits.Services[service.name].Callers {
				isCaller[name] = true
			}
		}
	}
	for _, service := range c.services {
		if service.hasListedHost || isCaller[service.name] {
			watched = append(watched, service)
		}
	}
	return watched
}

// findOldestAnswer returns the time of the latest survey that all connected hosts of watched have answered.
func (c *hostInventory) findOldestAnswer(watched []*serviceInventory) controller.Millis {
	oldest := controller.Millis(math.MaxInt64)
	for _, service := range watched {
		for index := range service.hosts {
			if host := &service.hosts[index]; host.agent.GetInstance() != "" {
				oldest = min(oldest, host.report.GetClockMillis())
			}
		}
	}
	return oldest
}

// assessStage needs the largest number of hosts that have confirmed the stage.
func (b *evidenceBuilder) assessStage(watched []*serviceInventory, confirmedCount int) assessment {
	evidence := make([]health.Evidence, len(watched))
	b.knownHosts, b.excessLosses = map[string]health.Host{}, map[string]spec.Ratio{}
	var stagedCount, updatedCount, healthyCount, stagedUpCount, stagedHealthyCount int64
	for index, service := range watched {
		b.addService(&evidence[index], service, b.stage.Suspects[health.Suspect{Service: index, Check: health.CheckEvidence}] > 0)
		if cohorts := &evidence[index].Cohorts; service.hasListedHost {
			staged := &cohorts[health.CohortStage]
			stagedCount += staged.HostCount
			stagedUpCount, stagedHealthyCount = stagedUpCount+staged.HostCount-staged.DownCount, stagedHealthyCount+staged.HealthyCount
			for _, totals := range cohorts[health.CohortEarlier:] {
				updatedCount, healthyCount = updatedCount+totals.HostCount-totals.DownCount, healthyCount+totals.HealthyCount
			}
		}
	}
	// A host that is reimaged during a catch-up stage loses its record of that stage.
	first := slices.IndexFunc(watched, func(service *serviceInventory) bool { return service.hasListedHost })
	for ; first >= 0 && b.Rollout.HasEnded() && stagedCount < int64(confirmedCount); stagedCount++ {
		evidence[first].AddHost(health.Host{Cohort: health.CohortStage, State: health.StateLost}, b.stage.Bake)
	}
	result := assessment{Judgment: health.JudgeStage(b.stage, evidence), stage: b.stage, knownHosts: b.knownHosts, watched: watched, evidence: evidence}
	result.suspects, result.excessLosses = encodeSuspects(result.Suspects, watched), b.excessLosses
	result.unmonitoredService = b.unmonitoredService
	if b.mustAwaitSamples(&result.Judgment) {
		result.Decision = health.DecisionPause
	}
	if b.stage.IsRepeat && b.hasUnresolvedDoubt() {
		b.scaledDownCount = 0
	}
	result.isProven = healthyCount > 0 && 2*healthyCount >= updatedCount-b.scaledDownCount && 2*stagedHealthyCount >= stagedUpCount-b.scaledDownCount-int64(b.unwrittenCount)
	// Hosts that were already down cannot supply the evidence for which a stage was repeated.
	lacksEvidence := b.stage.IsRepeat && stagedUpCount == 0 && !b.latestTested.isSufficient()
	if lacksEvidence && result.Decision == health.DecisionPass && !b.Rollout.HasEnded() {
		result.Decision, result.Cause, result.isProven = health.DecisionRepeat, health.CheckEvidence, false
		result.Measurements[health.CheckEvidence] = health.Measurement{
			IsMeasured: true, Service: health.AllServices, Measured: spec.One, Allowed: spec.One / 2, Decision: health.DecisionRepeat,
		}
	}
	for check, measured := range result.Measurements {
		entry := Measurement{Check: health.Check(check).String(), Measured: measured.Measured, Allowed: measured.Allowed}
		if measured.Service != health.AllServices && measured.Service < len(watched) {
			entry.Service = watched[measured.Service].name
		}
		// Hosts have until the end of the bake to give their evidence.
		isPending := health.Check(check) == health.CheckEvidence && measured.Decision == health.DecisionBake && measured.Measured > measured.Allowed
		if measured.IsMeasured && !isPending {
			result.measurements = append(result.measurements, entry)
		}
		if health.Check(check) == result.Cause {
			result.reason = b.describeCause(result.Cause, entry)
		}
	}
	return result
}

// addService needs to know whether no host of the service's previous stage has survived it.
func (b *evidenceBuilder) addService(evidence *health.Evidence, service *serviceInventory, hasFailedBefore bool) {
	limits := b.Limits.Services[service.name]
	evidence.Limits, evidence.IsCaller = limits.Limits, !service.hasListedHost
	if evidence.IsCaller && b.Signals != nil {
		for _, member := range b.Recording.ListMembers(service.name) {
			if b.Agents.ByName[member.Name] == nil {
				evidence.AddErrorRate(health.CohortEarlier, b.Signals.ErrorRates[member.Name])
			}
		}
	}
	var pastCPUSum, pastCPUCount int64
	b.entries = b.entries[:0]
	for index := range service.hosts {
		entry := b.describeHost(&service.hosts[index], &limits)
		if entry.CPU.IsKnown {
			pastCPUSum, pastCPUCount = pastCPUSum+entry.CPU.Before, pastCPUCount+1
		}
		b.entries = append(b.entries, entry)
	}
	if !hasFailedBefore {
		b.deferSharedRestarts(service)
	}
	b.dropDisturbedControls(service)
	if evidence.IsCaller {
		b.requireCallerSamples(service)
	} else {
		b.requireSamples(service)
	}
	scaledDown := b.assessTurnover(evidence, service)
	for index, entry := range b.entries {
		host, member := &service.hosts[index], &b.turnover.Members[index]
		_, isScaledDown := slices.BinarySearch(scaledDown, index)
		// A new host is compared with the past of the others. A scale-up would otherwise hide the CPU that caused it.
		if entry.Cohort == health.CohortOther && !entry.CPU.IsKnown && entry.CPU.After > 0 && pastCPUCount > 0 {
			entry.CPU.IsKnown, entry.CPU.Before = true, pastCPUSum/pastCPUCount
		}
		if entry.State != health.StateDown && (host.record.Status == HostConfirmed || host.record.HasLostValue) {
			b.latestTested.addHost(host.record.Stage, entry.State)
			if !isScaledDown && !b.turnover.IsDecommissioned(member) {
				b.latestRemaining.addHost(host.record.Stage, entry.State)
			}
		}
		if evidence.IsCaller {
			entry.Cohort = health.CohortEarlier
		}
		isLost := entry.State == health.StateLost || entry.State == health.StateReimaged
		if b.Rollout.HasEnded() && entry.Cohort == health.CohortStage && !isLost && entry.State != health.StateUnknown {
			b.knownHosts[host.record.Name] = entry
		}
		// The cohorts hold the losses of one stage.
		isRecentLoss := entry.Cohort == health.CohortStage || member.HasLeftSince(b.lifecycleClock)
		if isScaledDown && entry.Cohort == health.CohortStage {
			entry.State = health.StateScaledDown
			b.scaledDownCount++
		}
		// The hosts of earlier stages have given their evidence.
		if !isLost || isRecentLoss && (!isScaledDown || entry.Cohort != health.CohortEarlier) {
			evidence.AddHost(entry, b.stage.Bake)
		}
	}
}

// assessTurnover sets turnover, the service's excessLosses and evidence.EarlierLosses. It returns the sorted indexes of the scaled-down hosts.
func (b *evidenceBuilder) assessTurnover(evidence *health.Evidence, service *serviceInventory) (scaledDown []int) {
	b.turnover = health.Turnover{Members: b.turnover.Members[:0], StageStartedAt: b.lifecycleClock, RecordingID: b.Recording.ID}
	if b.Signals != nil {
		b.turnover.Desired = b.Signals.DesiredSizes[service.name]
	}
	lifecycles := b.Lifecycles.ByService[service.name]
	for index, entry := range b.entries {
		host := &service.hosts[index]
		b.turnover.Members = append(b.turnover.Members, health.Member{
			Lifecycle: lifecycles[host.record.Name], Cohort: entry.Cohort, State: entry.State,
			IsOriginal: host.isOriginal, IsRecorded: b.Recording.HasMember(host.record.Name),
		})
	}
	scaledDown = b.turnover.FindScaledDownHosts()
	if !service.hasListedHost || b.Rollout.HasEnded() {
		return scaledDown
	}
	var excess spec.Ratio
	if absences := b.Rollout.Checkpoint.Absences; absences != nil {
		excess = absences.Excess[service.name]
	}
	if evidence.EarlierLosses, excess = b.turnover.CountEarlierLosses(scaledDown, excess); excess != 0 {
		b.excessLosses[service.name] = excess
	}
	return scaledDown
}

// hasUnresolvedDoubt reports whether a repeated stage has another cause than a scale-down.
func (b *evidenceBuilder) hasUnresolvedDoubt() bool {
	getSurprise := func(check health.Check) int64 {
		return b.stage.Suspects[health.Suspect{Service: health.AllServices, Check: check}]
	}
	return !b.latestRemaining.isSufficient() || getSurprise(health.CheckCPU)+getSurprise(health.CheckStartupTime) > 0
}

// dropDisturbedControls removes the CPU readings of the control hosts that another rollout has changed, unless they
// are the majority. The rest would then be too few to cancel a change of load.
func (b *evidenceBuilder) dropDisturbedControls(service *serviceInventory) {
	var disturbed []int
	controlCount := 0
	for index, entry := range b.entries {
		if entry.Cohort != health.CohortStage && entry.CPU.IsKnown {
			controlCount++
			if b.CPUCorrections[service.hosts[index].record.Name].IsUpperBound {
				disturbed = append(disturbed, index)
			}
		}
	}
	if 2*len(disturbed) <= controlCount {
		for _, index := range disturbed {
			b.entries[index].CPU = health.Reading{}
		}
	}
}

// deferSharedRestarts lets repeated restarts confirm a failure only if they go on in the second bake. It applies
// to a caller, and to one of several changed services if hosts restart that have passed an earlier bake. Among
// many services, some restart all their hosts for reasons of their own, and unlike a crash loop that ends.
func (b *evidenceBuilder) deferSharedRestarts(service *serviceInventory) {
	hasEarlierRestart := slices.ContainsFunc(b.entries, func(entry health.Host) bool {
		return entry.Cohort == health.CohortEarlier && entry.RestartCount > 0
	})
	if service.hasListedHost && (len(b.Rollout.Services) == 1 || !hasEarlierRestart) {
		return
	}
	for index := range b.entries {
		if spec.Duration(service.hosts[index].report.GetRestartAgeMillis()) >= b.stage.Elapsed-b.stage.Bake {
			b.entries[index].RestartCount = min(1, b.entries[index].RestartCount)
		}
	}
}

func (b *evidenceBuilder) describeHost(host *observedHost, limits *ServiceLimits) (entry health.Host) {
	record, report := &host.record, host.report
	switch {
	case b.isInCurrentStage(record):
		entry.Cohort = health.CohortStage
	case record.Status != "" && record.Status != HostBehind:
		entry.Cohort = health.CohortEarlier
	}
	if record.HasLostValue && record.Status == HostDeparted {
		entry.State = health.StateReimaged
		return entry
	}
	if host.agent == nil {
		entry.State = health.StateLost
		// A catch-up cannot reverse, so a failed host holds it also after disconnecting.
		if b.Rollout.HasEnded() && entry.Cohort == health.CohortStage && record.IsUnhealthy {
			entry.State, entry.FailingFor = health.StateFailing, b.stage.Elapsed
		}
		return entry
	}
	// A report from the future answers a survey from before a restore.
	if report == nil || report.GetClockMillis() < b.answeredAt || report.GetClockMillis() > b.now || entry.Cohort != health.CohortOther && !record.IsUpdated {
		return entry
	}
	entry.FailingFor, entry.RestartCount = spec.Duration(report.GetFailingMillis()), int(report.GetRestartCount())
	if entry.Cohort != health.CohortOther && report.GetStarting() {
		// A start that takes twice as long as rehearsed, or a whole bake longer, has failed.
		entry.FailingFor -= limits.RestartTime + min(limits.RestartTime, b.stage.Bake)
	}
	entry.State = b.getHostState(entry, report)
	if entry.State == health.StateHealthy && record.IsUnhealthy {
		// The host has failed since it answered.
		entry.State = health.StateFailing
	}
	if correction := b.CPUCorrections[record.Name]; report.GetCpuMillicores() > 0 {
		pastCPU := report.GetPastCpuMillicores()
		if entry.Cohort == health.CohortStage && correction.Factor > 0 {
			pastCPU = pastCPU * int64(correction.Factor) / int64(spec.One)
		}
		entry.CPU = newReading(pastCPU, report.GetCpuMillicores(), minCPUMillicores, limits.Envelope.CPUCost)
		entry.CPU.IsKnown = entry.CPU.IsKnown && report.GetPastCpuMillicores() > 0
	}
	if before := max(int64(limits.StartupTime), report.GetPastStartupMillis()); before > 0 && report.GetStartupMillis() > 0 {
		entry.StartupTime = newReading(before, report.GetStartupMillis(), MinStartupMillis, limits.Envelope.StartupTime)
	}
	if b.Signals != nil {
		entry.ErrorRate = b.Signals.ErrorRates[record.Name]
	}
	return entry
}

// newReading returns an unknown reading if allowedFactor demands a decrease that floor would hide.
func newReading(before, after, floor int64, allowedFactor spec.Ratio) health.Reading {
	isHidden := after <= floor && allowedFactor > 0 && allowedFactor < spec.One
	return health.Reading{IsKnown: !isHidden, Before: max(before, floor), After: max(after, floor)}
}

func (b *evidenceBuilder) getHostState(entry health.Host, report *twinv1.HealthReport) health.State {
	isUpdated := entry.Cohort != health.CohortOther
	switch {
	case report.GetHealthy():
		return health.StateHealthy
	case report.GetReloadFailed() && isUpdated:
		return health.StateReloadFailed
	case report.GetReloadFailed() || !report.GetWasHealthy() || !isUpdated && report.GetFailingMillis() > b.now:
		return health.StateDown
	case b.Rollout.HasEnded() && entry.Cohort != health.CohortStage && report.GetFailingMillis() > b.stageAge:
		return health.StateDown // A catch-up is judged only by the failures since the start of its stage.
	case entry.FailingFor <= 0:
		return health.StateUnknown
	}
	return health.StateFailing
}

func (b *evidenceBuilder) describeCause(check health.Check, measurement Measurement) string {
	hosts := "the updated hosts"
	if _, isChanged := slices.BinarySearch(b.Rollout.Services, measurement.Service); isChanged {
		hosts = fmt.Sprintf("the updated hosts of service %q", measurement.Service)
	} else if measurement.Service != "" {
		hosts = fmt.Sprintf("the hosts of the caller %q", measurement.Service)
	}
	percent := 100 * float64(measurement.Measured) / float64(spec.One)
	switch check {
	case health.CheckFailedHosts:
		return fmt.Sprintf("%.1f%% of %s turned unhealthy", percent, hosts)
	case health.CheckLostHosts:
		return fmt.Sprintf("%.1f%% of %s vanished or were reimaged", percent, hosts)
	case health.CheckErrorRate:
		return fmt.Sprintf("the error rate of %s rose by %.1f points", hosts, percent)
	case health.CheckCPU, health.CheckStartupTime:
		return fmt.Sprintf("the %s of %s rose by a factor of %v; the limit is %v", check, hosts, measurement.Measured, measurement.Allowed)
	}
	text := fmt.Sprintf("%.0f%% of the hosts of stage %d gave no evidence that they run the value and are healthy",
		percent, b.Rollout.CountStages()-1)
	if measurement.Service != "" {
		text = fmt.Sprintf("%s failed or vanished, and none of the latest ones stayed healthy", hosts)
	}
	if b.broken.count > 0 {
		text += fmt.Sprintf("; the config file is unusable on %v", b.broken)
	}
	if b.Signals != nil && b.Signals.Err != nil {
		text += fmt.Sprintf("; the policy's signals are missing: %v", b.Signals.Err)
	} else if b.unsampled.count > 0 {
		text += fmt.Sprintf("; the policy's signals have no current sample of %v", b.unsampled)
	}
	return text
}
