package document

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxNamedHostCount bounds each list of hosts in a document.
const maxNamedHostCount = 100

// HostScan holds the problems of a rollout's hosts in its first services. A caller can extend it in several reads, none of which
// delays the permits for long. The zero value has no service.
type HostScan struct {
	progress     api.RolloutProgress
	serviceCount int
	// The problems are those of a rollout with this status and direction.
	status     plan.Status
	isReversed bool
}

// ScanHosts extends scan by the services of edits that follow, until it has read maxHostCount hosts. It reports whether scan is complete.
// It starts again if the rollout's status has changed.
func (r *Reader) ScanHosts(scan *HostScan, record *plan.Rollout, edits []records.ServiceEdits, maxHostCount int) (isComplete bool) {
	if scan.status != record.Status || scan.isReversed != record.IsReversed {
		*scan = HostScan{status: record.Status, isReversed: record.IsReversed}
	}
	isWorkload := records.DecodeDetails(record).Workload != ""
	for hostCount := 0; scan.serviceCount < len(edits) && hostCount < maxHostCount; scan.serviceCount++ {
		if service := edits[scan.serviceCount].Service; service != "" {
			r.addHostProblems(&scan.progress, record, &edits[scan.serviceCount], isWorkload)
			hostCount += max(len(r.Recording.ListMembers(service)), len(r.Agents.ByService[service]))
		}
	}
	return scan.serviceCount == len(edits)
}

func (r *Reader) addProgress(document *api.Rollout, record *plan.Rollout, edits []records.ServiceEdits, stages []records.StageSummary) {
	stepIndex := record.PassedStageCount
	if len(stages) > 0 && document.Status == api.RolloutRunning && record.Status != plan.StatusRevertQueued {
		document.NextStageInSeconds = new(0.0)
	}
	for _, stage := range r.Mirror.State.ListStages() {
		if stage.Rollout == record.ID {
			stepIndex++
		}
		if document.NextStageInSeconds != nil && stage.ID == stages[len(stages)-1].ID {
			remaining := stage.Bake
			if stage.Phase == plan.PhaseBaking {
				remaining = max(0, remaining-(r.Mirror.State.GetProgress().Clock-stage.PhaseStart))
			}
			document.NextStageInSeconds = new(remaining.Seconds())
		}
	}
	serviceSizes := map[string]int{}
	for index := range edits {
		if service := edits[index].Service; service != "" {
			serviceSizes[service] = len(r.Recording.ListMembers(service))
		}
	}
	if record.Status == plan.StatusForward || record.Status == plan.StatusQueued {
		steps := record.Plan[min(stepIndex, len(record.Plan)-1):]
		document.ComingStages = listComingStages(steps, r.View.GetPolicyRules(), serviceSizes, document.TargetHostCount, document.UpdatedHostCount)
	}
	if checks := r.Mirror.State.GetProgress().CatchUps[record.ID].Checks; len(checks) > 0 && !record.Status.IsOpen() {
		addHealth(&document.RolloutProgress, checks)
	} else {
		addHealth(&document.RolloutProgress, record.Checks)
	}
}

func addHealth(progress *api.RolloutProgress, results []plan.Check) {
	for check := range health.CheckCount {
		if index := slices.IndexFunc(results, func(result plan.Check) bool { return result.Name == check.String() }); index >= 0 {
			result := results[index]
			progress.Health = append(progress.Health, api.HealthCheck{
				Check: result.Name, Service: result.Service,
				Measured: float64(result.Measured) / float64(spec.One), Allowed: float64(result.Allowed) / float64(spec.One),
			})
		} else if len(results) > 0 {
			progress.Unmeasured = append(progress.Unmeasured, check.String())
		}
	}
}

// PreviewStages returns the stages that a rollout of change would have on the hosts of recording.
func PreviewStages(change *spec.Change, rules ledger.PolicyRules, recording *rollout.Recording) []api.ComingStage {
	serviceSizes, hostCount := map[string]int{}, 0
	for _, service := range recording.ListServices() {
		for _, member := range recording.ListMembers(service) {
			if change.TargetsHost(service, member.Zone) {
				serviceSizes[service]++
				hostCount++
			}
		}
	}
	return listComingStages(change.GetStages(), rules, serviceSizes, hostCount, 0)
}

// listComingStages assumes that every stage is as large as steps and the policy allow. The last step repeats.
func listComingStages(steps []spec.Stage, rules ledger.PolicyRules, serviceSizes map[string]int, targetCount, updatedCount int) (stages []api.ComingStage) {
	serviceLimit, policy := 0, spec.Policy{MaxServicePercent: rules.MaxServicePercent}
	for _, size := range serviceSizes {
		serviceLimit += policy.CountServiceBudget(size)
	}
	for index, remainingCount := 0, targetCount-updatedCount; remainingCount > 0; index++ {
		step := steps[min(index, len(steps)-1)]
		hostCount := max(1, min(step.Budget.CountHosts(targetCount), rules.MaxStageHosts, serviceLimit, remainingCount))
		remainingCount -= hostCount
		bakeSeconds, last := max(step.Bake, rules.MinBake).Standard().Seconds(), len(stages)-1
		if last >= 0 && stages[last].HostCount == hostCount && stages[last].BakeSeconds == bakeSeconds {
			stages[last].StageCount++
		} else {
			stages = append(stages, api.ComingStage{StageCount: 1, HostCount: hostCount, BakeSeconds: bakeSeconds})
		}
	}
	return stages
}

// scanMembers yields the hosts of service that are recorded or connected, and those of further, each once, with its agent or nil.
func (r *Reader) scanMembers(service string, further map[string]revision.Path) iter.Seq2[rollout.Member, *twinv1.HostPresence] {
	return func(yield func(rollout.Member, *twinv1.HostPresence) bool) {
		recordedAgentCount := 0
		for _, member := range r.Recording.ListMembers(service) {
			agent := r.Agents.ByName[member.Name]
			if agent != nil && agent.GetService() == service {
				recordedAgentCount++
			}
			if !yield(member, agent) {
				return
			}
		}
		if agents := r.Agents.ByService[service]; len(agents) > recordedAgentCount {
			for _, agent := range agents {
				if !r.Recording.IsMemberOf(agent.GetHost(), service) && !yield(rollout.Member{Name: agent.GetHost(), Service: service}, agent) {
					return
				}
			}
		}
		for name := range further {
			host, agent := r.Mirror.State.GetHost(name), r.Agents.ByName[name]
			isListed := r.Recording.IsMemberOf(name, service) || agent.GetService() == service
			if host != nil && !host.IsController && !isListed && !yield(rollout.Member{Name: name, Service: service, Zone: host.Zone}, agent) {
				return
			}
		}
	}
}

// selectDifferences returns, by host, a path of edits in which it has one of differences.
func selectDifferences(differences []plan.Difference, edits *records.ServiceEdits) map[string]revision.Path {
	paths := map[string]revision.Path{}
	for _, difference := range differences {
		if slices.ContainsFunc(edits.Edits, func(edit records.Edit) bool { return revision.ParsePath(edit.Key).Overlaps(difference.Path) }) {
			paths[difference.Host] = difference.Path
		}
	}
	return paths
}

func (r *Reader) addHostProblems(progress *api.RolloutProgress, record *plan.Rollout, edits *records.ServiceEdits, isWorkload bool) {
	state, service := r.Mirror.State, edits.Service
	isOwn := func(difference plan.Difference) bool { return difference.Rollout == record.ID }
	drifted := selectDifferences(slices.DeleteFunc(state.ListDrift(service), func(difference plan.Difference) bool { return !isOwn(difference) }), edits)
	canCatchUp := record.Status == plan.StatusComplete || record.Status == plan.StatusReverted
	var behind map[string]revision.Path
	if canCatchUp {
		behind = selectDifferences(slices.DeleteFunc(append(state.ListBehind(service), state.ListUnconfirmed(service)...), func(difference plan.Difference) bool {
			isWithdrawn := func(edit records.Edit) bool { return edit.Value == difference.From }
			return !isOwn(difference) && (!record.IsReversed || !slices.ContainsFunc(edits.Edits, isWithdrawn))
		}), edits)
	}
	// A host that has left the fleet matters only while it may hold a reverted value.
	maps.DeleteFunc(behind, func(name string, _ revision.Path) bool { return !record.IsReversed && !state.IsInFleet(name) })
	var problems []api.HostProblem
	for member, agent := range r.scanMembers(service, behind) {
		name, host := member.Name, state.GetHost(member.Name)
		isTarget := slices.ContainsFunc(edits.Edits, func(edit records.Edit) bool { return edit.Zone == "" || edit.Zone == member.Zone })
		// The hosts of a workload are the connected replicas, and not the recorded pods.
		if !isTarget || agent != nil && agent.GetService() != service || isWorkload && agent.GetDiskId() != record.ID {
			continue
		}
		if agent.GetUnchecked() {
			progress.UncheckedHostCount++
		}
		isUnknown := host == nil || host.Incarnation == 0 || host.IsUnreadable
		mayLackValues := record.Status.IsOpen() || behind[name] != "" || isUnknown && record.Status == plan.StatusComplete
		problem := api.HostProblem{Host: name, Service: service, Problem: classifyHost(agent, mayLackValues, canCatchUp), Error: agent.GetError()}
		if problem.Problem == api.HostStartBlocked {
			problem.Error = agent.GetStartError()
		}
		if agent != nil && mayLackValues && !isUnknown && state.DescribeHostError(host) != "" {
			problem.Problem, problem.Error = api.HostConfigError, state.DescribeHostError(host)
		}
		if problem.Problem == "" && drifted[name] != "" {
			problem.Problem, problem.Error = api.HostConfigError, "key "+r.Recording.Config.RedactUnknownKey(string(drifted[name]))+" has drifted from the rollout's value"
		}
		if problem.Problem != "" {
			problems = append(problems, problem)
		}
	}
	if progress.HostProblemCount += len(problems); len(progress.HostProblems) < maxNamedHostCount {
		slices.SortFunc(problems, func(a, b api.HostProblem) int { return cmp.Compare(a.Host, b.Host) })
		progress.HostProblems = append(progress.HostProblems, problems...)[:min(progress.HostProblemCount, maxNamedHostCount)]
	}
}

// classifyHost returns "" for a host without a problem.
func classifyHost(agent *twinv1.HostPresence, mayLackValues, hasEnded bool) api.HostProblemKind {
	switch {
	case mayLackValues && agent == nil:
		return api.HostDisconnected
	case mayLackValues && agent.GetError() != "":
		return api.HostConfigError
	case mayLackValues && hasEnded:
		return api.HostBehind
	case mayLackValues && agent.GetStartError() != "":
		return api.HostStartBlocked
	case mayLackValues && agent.GetStarting():
		return api.HostStarting
	case agent.GetUnavailable() && !agent.GetStarting():
		return api.HostUnhealthy
	}
	return ""
}
