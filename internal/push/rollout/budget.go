package rollout

import (
	"fmt"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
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
}

// NewBudget returns the budget of r's next stage, with the current stages of the other
// rollouts in open and r's unconfirmed hosts already charged.
func NewBudget(r *Rollout, policy *spec.Policy, serviceSizes map[string]int, open []Rollout, unconfirmed []HostRecord) *Budget {
	b := &Budget{policy: policy, serviceSizes: serviceSizes, serviceCounts: map[string]int{}, stageCount: len(unconfirmed)}
	for _, size := range serviceSizes {
		b.TargetHostCount += size
	}
	b.plan = controller.Rollout{
		StagesStarted: r.ForwardStageCount, ReverseStagesStarted: r.ReverseStageCount, Reversing: r.IsReversing,
		ReverseBake: int64(maxReverseBake), MaxStageHosts: policy.MaxStageHosts, MaxServiceShare: int64(policy.MaxServicePercent / 100),
	}
	stages := r.Stages
	for _, stage := range stages {
		b.plan.Stages = append(b.plan.Stages, controller.Stage{Budget: stage.Budget.CountHosts(b.TargetHostCount), Bake: int64(stage.Bake)})
		b.plan.ReverseBake = min(b.plan.ReverseBake, int64(stage.Bake))
	}
	b.StageHosts, b.Bake = b.plan.GetNextBudget(), stages[min(r.ForwardStageCount, len(stages)-1)].Bake
	if r.IsReversing {
		b.Bake = spec.Duration(b.plan.ReverseBake)
	}
	for index := range open {
		if open[index].ID != r.ID {
			for service, count := range open[index].Charged {
				b.addActiveHosts(service, count)
			}
		}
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

// countRemainingHosts returns how many more hosts the stage may list, whatever their services.
func (b *Budget) countRemainingHosts() int {
	return min(b.StageHosts-b.stageCount, b.policy.MaxActiveHosts-b.activeCount)
}

// ChargeHost adds one host of service to the stage, or names the limit that this would exceed.
func (b *Budget) ChargeHost(service string) error {
	switch serviceBudget := b.policy.CountServiceBudget(b.serviceSizes[service]); {
	case b.stageCount >= b.StageHosts:
		return fmt.Errorf("the stage's budget of %d hosts is used up", b.StageHosts)
	case b.activeCount >= b.policy.MaxActiveHosts:
		return fmt.Errorf("max_active_hosts (%d) is used up", b.policy.MaxActiveHosts)
	case b.serviceCounts[service] >= serviceBudget:
		return fmt.Errorf("max_service_percent (%d hosts of service %q) is used up", serviceBudget, service)
	}
	b.stageCount++
	b.addActiveHosts(service, 1)
	return nil
}
