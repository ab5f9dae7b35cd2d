package legacy

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
)

// maxReverseBake is the delay between reverse stages that rehearsals use. A change with a
// shorter bake is also rolled back with that one.
const maxReverseBake = 2 * spec.Minute

// Budget is the room for a rollout's next stage. The planner fits its proposal into a
// Budget, and the ledger charges the proposal to another one that it builds itself.
type Budget struct {
	// StageHosts is the change's budget in hosts, lowered to the policy's max_stage_hosts.
	StageHosts      int
	Bake            spec.Duration
	TargetHostCount int

	policy       *spec.Policy
	serviceSizes map[string]int
	// plan is the pusher's view of the change's stages.
	plan controller.Rollout
	// The counts cover this stage; activeCount and serviceCounts also those of other rollouts.
	stageCount, activeCount int
	serviceCounts           map[string]int
	// otherZoneCounts counts those hosts of other rollouts that fit into the part of max_service_percent for the zones that are no targets.
	otherZoneCounts map[string]int
}

// GetPlanStep returns a step of the change's plan, whose last step repeats, with the policy's min_bake applied.
func (d *Definition) GetPlanStep(index int, policy *spec.Policy) spec.Stage {
	step := d.Stages[max(0, min(index, len(d.Stages)-1))]
	step.Bake = max(step.Bake, policy.MinBake)
	return step
}

// CountPlanSteps returns the number of steps of the plan that have started. A repeated stage is no new step.
func (r *Rollout) CountPlanSteps() int { return r.ForwardStageCount - r.Checkpoint.RepeatCount }

// GetCurrentBake returns the bake of the latest stage in the rollout's direction.
func (r *Rollout) GetCurrentBake(policy *spec.Policy) spec.Duration {
	if !r.IsReversing {
		return max(r.GetPlanStep(r.CountPlanSteps()-1, policy).Bake, r.CatchUpBake)
	}
	if !r.HasEnded() {
		return r.getReverseBake()
	}
	return max(r.getReverseBake(), r.CatchUpBake)
}

func (r *Rollout) getReverseBake() spec.Duration {
	bake := maxReverseBake
	for _, step := range r.Stages {
		bake = min(bake, step.Bake)
	}
	return bake
}

// NewBudget returns the budget of the stage that proposal starts, with the current stages of the other
// rollouts in open and r's unconfirmed hosts already charged. It ignores proposal.Hosts.
func NewBudget(r *Rollout, policy *spec.Policy, proposal *Proposal, open []Rollout, unconfirmed []HostRecord) *Budget {
	b := &Budget{policy: policy, serviceSizes: proposal.ServiceSizes, serviceCounts: map[string]int{}, stageCount: len(unconfirmed)}
	for _, size := range b.serviceSizes {
		b.TargetHostCount += size
	}
	b.plan = controller.Rollout{
		StagesStarted: max(0, r.ForwardStageCount-proposal.Checkpoint.RepeatCount), Reversing: r.IsReversing,
		MaxStageHosts: policy.MaxStageHosts, MaxServiceShare: int64(policy.MaxServicePercent / 100),
	}
	for index := range r.Stages {
		step := r.GetPlanStep(index, policy)
		b.plan.Stages = append(b.plan.Stages, controller.Stage{Budget: step.Budget.CountHosts(b.TargetHostCount), Bake: int64(step.Bake)})
	}
	b.StageHosts, b.Bake = b.plan.GetNextBudget(), max(r.GetPlanStep(b.plan.StagesStarted, policy).Bake, r.CatchUpBake)
	if r.CatchUpBudget > 0 {
		b.StageHosts = min(b.StageHosts, r.CatchUpBudget)
	}
	if r.IsReversing {
		b.StageHosts = max(b.StageHosts, min(len(unconfirmed)+proposal.DownHostCount, policy.MaxStageHosts))
		b.Bake = r.GetCurrentBake(policy)
	}
	spreadCounts := map[string]int{}
	for index := range open {
		if open[index].ID != r.ID {
			for service, count := range open[index].Charged {
				b.addActiveHosts(service, count)
				// Rollouts that target the same zone share its limit.
				if !slices.ContainsFunc(open[index].Zones[service], func(zone string) bool { return slices.Contains(r.Zones[service], zone) }) {
					spreadCounts[service] += count
				}
			}
		}
	}
	b.otherZoneCounts = map[string]int{}
	for service, otherSize := range proposal.OtherZoneSizes {
		size := b.serviceSizes[service]
		b.otherZoneCounts[service] = min(spreadCounts[service], policy.CountServiceBudget(size+otherSize)-policy.CountServiceBudget(size))
	}
	for _, record := range unconfirmed {
		b.addActiveHosts(record.Service, 1)
	}
	return b
}

func (b *Budget) addActiveHosts(service string, count int) {
	b.activeCount += count
	b.serviceCounts[service] += count
}

// countChargedHosts returns the hosts of service that count against max_service_percent of its target zones.
func (b *Budget) countChargedHosts(service string) int {
	return b.serviceCounts[service] - b.otherZoneCounts[service]
}

// ChargeHost adds one host of service to the stage, or names the limit that this would exceed.
func (b *Budget) ChargeHost(service string) error {
	switch serviceBudget := b.policy.CountServiceBudget(b.serviceSizes[service]); {
	case b.stageCount >= b.StageHosts:
		return fmt.Errorf("the stage's budget of %d hosts is used up", b.StageHosts)
	case b.activeCount >= b.policy.MaxActiveHosts:
		return fmt.Errorf("max_active_hosts (%d) is used up", b.policy.MaxActiveHosts)
	case b.countChargedHosts(service) >= serviceBudget:
		return fmt.Errorf("max_service_percent (%d hosts of service %q) is used up", serviceBudget, service)
	}
	b.stageCount++
	b.addActiveHosts(service, 1)
	return nil
}
