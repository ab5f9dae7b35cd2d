package pusher

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/controller"
)

type (
	action = controller.Action
	wake   = controller.Wake
)

const zoneCount = 3

// newInput returns a rollout over services with the given hosts in each zone.
func newInput(hostsPerZone ...int) *controller.PusherInput {
	rollout := &controller.Rollout{Stages: []controller.Stage{{Budget: 1, Bake: 600}, {Budget: 12, Bake: 300}}, ReverseBake: 100}
	for service, hostCount := range hostsPerZone {
		for zone := range zoneCount {
			rollout.Groups = append(rollout.Groups, controller.HostGroup{Service: service, Zone: zone, Hosts: hostCount})
		}
	}
	return &controller.PusherInput{
		Now: 1000, Observation: controller.PusherObservation{Rollout: rollout},
		Settings: controller.PusherSettings{MaxErrorRate: 20, AutoRollback: true, MembershipDebounce: 300},
	}
}

func getDecision(t *testing.T, input *controller.PusherInput) controller.Decision {
	t.Helper()
	var decision controller.Decision
	if err := (Controller{}).Decide(input, &decision); err != nil {
		t.Fatal(err)
	}
	return decision
}

func checkDecision(t *testing.T, input *controller.PusherInput, expectedWake wake, expectedActions ...action) {
	t.Helper()
	expectedWake.OnChange = true
	if decision := getDecision(t, input); decision.Wake != expectedWake || !slices.Equal(decision.Actions, expectedActions) {
		t.Errorf("decision is %+v, expected actions %v and wake %+v", decision, expectedActions, expectedWake)
	}
}

func TestMembershipPushIsDebounced(t *testing.T) {
	input := newInput()
	input.Observation = controller.PusherObservation{Membership: []controller.MembershipChange{
		{Service: 4, Since: 900}, {Service: 5, Since: 700}, {Service: 6, Since: 800},
	}}
	checkDecision(t, input, wake{At: 1100}, action{Kind: controller.PushMembership, Target: 5})
}

func TestHealthGateAndRollback(t *testing.T) {
	input := newInput(2, 10)
	rollout := input.Observation.Rollout
	checkDecision(t, input, wake{AtLeast: 21}, action{Kind: controller.Push, Target: 3, Count: 1})
	rollout.StagesStarted, rollout.InFlight = 1, 1
	checkDecision(t, input, wake{AtLeast: 21})
	rollout.InFlight, rollout.AppliedAt, rollout.Groups[3].Updated, rollout.ErrorIncrease = 0, 900, 1, 20
	checkDecision(t, input, wake{At: 1500, AtLeast: 21})
	rollout.ErrorIncrease = 21
	checkDecision(t, input, wake{}, action{Kind: controller.Rollback})
	input.Settings.AutoRollback, input.Now = false, 2000
	checkDecision(t, input, wake{Below: 21})
	rollout.Reversing = true
	checkDecision(t, input, wake{}, action{Kind: controller.Revert, Target: 3, Count: 1})
	rollout.ReverseStagesStarted, rollout.AppliedAt = 1, input.Now
	checkDecision(t, input, wake{At: 2100})
	rollout.Groups[3].Updated = 0
	checkDecision(t, input, wake{}, action{Kind: controller.Complete})
}

func TestStageIsSpreadOverServicesAndZones(t *testing.T) {
	rollout := newInput(10, 30).Observation.Rollout
	rollout.StagesStarted = 1
	if actual, expected := spreadStage(rollout), []int{1, 1, 1, 3, 3, 3}; !slices.Equal(actual, expected) {
		t.Errorf("counts are %v, expected %v", actual, expected)
	}
	rollout = newInput(1, 1, 1).Observation.Rollout
	rollout.Stages[0].Budget = 3
	if actual, expected := spreadStage(rollout), []int{1, 0, 0, 0, 1, 0, 0, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("counts are %v, expected %v", actual, expected)
	}
}

func TestStageWaitsForReservedHosts(t *testing.T) {
	input := newInput(4)
	input.Observation.Rollout.MaxServiceShare, input.Observation.Rollout.Groups[0].Reserved = controller.One/4, 3
	checkDecision(t, input, wake{At: input.Now + retryDelay, AtLeast: 21})
}

func TestRandomRolloutsRespectBudgetsInBothDirections(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		input := newInput(random.IntN(3), random.IntN(10), 1+random.IntN(50))
		rollout := input.Observation.Rollout
		rollout.MaxStageHosts, rollout.MaxServiceShare = 1+random.IntN(20), 1+random.Int64N(controller.One)
		for _, rollout.Reversing = range []bool{false, true} {
			for stageCount := 0; ; stageCount++ {
				input.Now += 600
				actions := getDecision(t, input).Actions
				if len(actions) == 0 || stageCount > 200 {
					t.Fatalf("seed %d: no progress in %+v", seed, rollout)
				}
				if actions[0].Kind == controller.Complete {
					break
				}
				applyStage(t, input, actions)
			}
			if rollout.HasEligibleHosts() {
				t.Fatalf("seed %d: completed early: %+v", seed, rollout)
			}
		}
	}
}

// applyStage checks a stage against every limit, and applies it.
func applyStage(t *testing.T, input *controller.PusherInput, actions []action) {
	t.Helper()
	rollout := input.Observation.Rollout
	budget, direction, stageCounter := 12, 1, &rollout.StagesStarted
	if rollout.Reversing {
		direction, stageCounter = -1, &rollout.ReverseStagesStarted
	} else if rollout.StagesStarted == 0 {
		budget = 1
	}
	total, countByService := 0, map[int]int{}
	for _, action := range actions {
		group := &rollout.Groups[action.Target]
		group.Updated += direction * action.Count
		total += action.Count
		countByService[group.Service] += action.Count
		serviceLimit := max(1, group.Hosts*zoneCount*int(rollout.MaxServiceShare)/int(controller.One))
		if total > min(budget, rollout.MaxStageHosts) || countByService[group.Service] > serviceLimit || group.Updated < 0 || group.Updated > group.Hosts {
			t.Fatalf("stage %v exceeds a limit of %+v", actions, rollout)
		}
	}
	*stageCounter++
	rollout.AppliedAt = input.Now
}
