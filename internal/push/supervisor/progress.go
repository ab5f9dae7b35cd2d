package supervisor

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const maxHostProblemCount = 100

// DescribeProgress combines r's checkpoint with this server's view of the hosts.
func (h *Hub) DescribeProgress(view *ledger.View, r *rollout.Rollout, policy *spec.Policy) (progress api.RolloutProgress) {
	checkpoint := &r.Checkpoint
	if !r.HasEnded() && r.CountStages() > 0 && len(view.ListStoppingHalts(r)) == 0 {
		remaining := r.GetCurrentBake(policy)
		if checkpoint.StageCount == r.CountStages() {
			remaining = max(0, remaining-spec.Duration(checkpoint.Now-checkpoint.AppliedAt))
		}
		progress.NextStageInSeconds = new(remaining.Standard().Seconds())
	}
	if !r.HasEnded() && !r.IsReversing {
		progress.ComingStages = listComingStages(r, policy, h.GetRecording().CountTargets(r))
	}
	for check := range health.CheckCount {
		index := slices.IndexFunc(checkpoint.Measurements, func(m rollout.Measurement) bool { return m.Check == check.String() })
		if index >= 0 {
			m := checkpoint.Measurements[index]
			progress.Health = append(progress.Health, api.HealthCheck{
				Check: m.Check, Service: m.Service,
				Measured: float64(m.Measured) / float64(spec.One), Allowed: float64(m.Allowed) / float64(spec.One),
			})
		} else if len(checkpoint.Measurements) > 0 {
			progress.Unmeasured = append(progress.Unmeasured, check.String())
		}
	}
	agents, unconfirmed := h.Presence.Agents(), listUnconfirmedHosts(view, r)
	drifted := listDriftedHosts(view, r)
	for _, service := range r.Services {
		h.addHostProblems(&progress, view, r, service, agents, unconfirmed[service], drifted)
	}
	return progress
}

// listUnconfirmedHosts returns, by service, the listed hosts that have not confirmed an ended rollout's final values.
// One that is disconnected and that the recording lacks is known only from that record.
func listUnconfirmedHosts(view *ledger.View, r *rollout.Rollout) map[string][]rollout.Member {
	hosts := map[string][]rollout.Member{}
	if !r.CanCatchUp() {
		return hosts
	}
	for _, record := range view.ListRolloutHosts(r.ID) {
		if record.Status != rollout.HostConfirmed || record.IsReverse != r.IsReversing {
			hosts[record.Service] = append(hosts[record.Service], record.Member)
		}
	}
	return hosts
}

// listDriftedHosts returns, by host, a key in which an edit outside twin has replaced the value of r.
func listDriftedHosts(view *ledger.View, r *rollout.Rollout) map[string]string {
	drifted := map[string]string{}
	for name := range view.ScanDriftedHosts() {
		host, _ := view.GetHostConfig(name)
		for key, state := range host.Keys {
			if state.HasDrifted && state.Rollout == r.ID && !r.IsReversing {
				drifted[name] = max(drifted[name], key)
			}
		}
	}
	return drifted
}

// PreviewStages returns the stages that a rollout of change would have on the hosts of the latest recording.
func (h *Hub) PreviewStages(change *spec.Change, policy *spec.Policy) []api.ComingStage {
	recording, serviceSizes := h.GetRecording(), map[string]int{}
	r := rollout.Rollout{Definition: rollout.Definition{Stages: change.GetStages()}}
	for _, service := range recording.ListServices() {
		for _, member := range recording.ListMembers(service) {
			if change.TargetsHost(service, member.Zone) {
				serviceSizes[service]++
				r.TargetHostCount++
			}
		}
	}
	return listComingStages(&r, policy, serviceSizes)
}

// listComingStages assumes that every stage is as large as the plan and the policy allow.
func listComingStages(r *rollout.Rollout, policy *spec.Policy, serviceSizes map[string]int) (stages []api.ComingStage) {
	serviceLimit := 0
	for _, size := range serviceSizes {
		serviceLimit += policy.CountServiceBudget(size)
	}
	remainingCount := r.TargetHostCount - r.UpdatedHostCount
	for index := r.CountPlanSteps(); remainingCount > 0; index++ {
		step := r.GetPlanStep(index, policy)
		hostCount := max(1, min(step.Budget.CountHosts(r.TargetHostCount), policy.MaxStageHosts, serviceLimit, remainingCount))
		remainingCount -= hostCount
		bakeSeconds, last := step.Bake.Standard().Seconds(), len(stages)-1
		if last >= 0 && stages[last].HostCount == hostCount && stages[last].BakeSeconds == bakeSeconds {
			stages[last].StageCount++
		} else {
			stages = append(stages, api.ComingStage{StageCount: 1, HostCount: hostCount, BakeSeconds: bakeSeconds})
		}
	}
	return stages
}

func (h *Hub) addHostProblems(
	progress *api.RolloutProgress, view *ledger.View, r *rollout.Rollout, service string,
	agents *rollout.Agents, unconfirmed []rollout.Member, drifted map[string]string,
) {
	recording, members := h.GetRecording(), map[string]rollout.Member{}
	for _, agent := range agents.ByService[service] {
		members[agent.GetHost()] = rollout.Member{Name: agent.GetHost(), Service: service}
	}
	for _, member := range slices.Concat(unconfirmed, recording.ListMembers(service)) {
		members[member.Name] = member
	}
	lacksValues := func(rollout.Member) bool { return !r.HasEnded() }
	if r.CanCatchUp() {
		resolver := rollout.NewHostResolver(recording, service, view.GetServiceConfig(service))
		lacksValues = func(member rollout.Member) bool {
			host, isKnown := view.GetHostConfig(member.Name)
			if !isKnown {
				record, isListed := view.GetRolloutHost(r.ID, member.Name) // Ledger version 1 stored only these.
				return !r.IsReversing || isListed && record.NeedsStage(true)
			}
			desired := resolver.ResolveHost(member)
			return desired.MayLackValues(&host, r.Keys)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		agent := agents.ByName[name]
		if !r.TargetsHost(members[name]) || agent != nil && agent.GetService() != service {
			continue
		}
		if agent.GetUnchecked() {
			progress.UncheckedHostCount++
		}
		problem := api.HostProblem{Host: name, Service: service, Problem: classifyHost(r, agent, lacksValues(members[name])), Error: agent.GetError()}
		if agent != nil && !recording.IsMemberOf(name, service) && lacksValues(members[name]) {
			if host, _ := view.GetHostConfig(name); host.IsExcluded() {
				problem.Problem, problem.Error = api.HostConfigError, host.Error
			}
		}
		if problem.Problem == "" && drifted[name] != "" {
			problem.Problem, problem.Error = api.HostConfigError, "key "+drifted[name]+" has drifted from the rollout's value"
		}
		if problem.Problem != "" {
			progress.HostProblemCount++
			progress.HostProblems = append(progress.HostProblems, problem)[:min(progress.HostProblemCount, maxHostProblemCount)]
		}
	}
}

// classifyHost returns "" for a host without a problem.
func classifyHost(r *rollout.Rollout, agent *twinv1.HostPresence, mayLackValues bool) api.HostProblemKind {
	switch {
	case mayLackValues && agent == nil:
		return api.HostDisconnected
	case mayLackValues && agent.GetInstance() == "":
		return api.HostOutdatedAgent
	case mayLackValues && agent.GetError() != "":
		return api.HostConfigError
	case mayLackValues && r.HasEnded():
		return api.HostBehind
	case agent.GetUnavailable():
		return api.HostUnhealthy
	}
	return ""
}
