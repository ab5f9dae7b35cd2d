package controller

import "slices"

// Pusher stages config changes and distributes membership changes. The
// runtime may use separate instances for the rollout and for membership.
type Pusher = Controller[PusherSettings, PusherObservation]

// PusherInput is the input of a Pusher.
type PusherInput = Input[PusherSettings, PusherObservation]

// PusherSettings holds the pusher.* config keys as they were before the change.
type PusherSettings struct {
	MaxErrorRate       Millionths `json:"max_error_rate"`
	AutoRollback       bool       `json:"auto_rollback"`
	MembershipDebounce Millis     `json:"membership_debounce"`
	// Custom holds the settings that the controller declares.
	Custom CustomSettings `json:"custom,omitempty"`
}

// PusherObservation is the pusher's pending work. The change condition is that
// Membership gained an element, a rollout started, Rollout.Reversing changed
// or Rollout.InFlight fell to 0. The signal is Rollout.ErrorIncrease.
type PusherObservation struct {
	// Rollout is nil unless a rollout is under way.
	Rollout *Rollout `json:"rollout,omitempty"`
	// Membership lists services whose host list changed since it was pushed.
	Membership []MembershipChange `json:"membership,omitempty"`
}

// MembershipChange is a service's unpushed membership change.
type MembershipChange struct {
	// Service identifies the service; it is an action's Target.
	Service int `json:"service"`
	// Since is the time of the oldest unpushed change.
	Since Millis `json:"since"`
}

// Rollout is the plan and the progress of one staged push, simulated or live.
type Rollout struct {
	// Stages is the plan. The last stage repeats until every host is updated.
	Stages []Stage `json:"stages,omitempty"`
	// Groups holds the target hosts, sorted by service.
	Groups []HostGroup `json:"groups,omitempty"`
	// StagesStarted counts the forward stages that have started.
	StagesStarted int `json:"stages_started"`
	// Reversing is true after a Rollback action or an operator's revert.
	Reversing bool `json:"reversing"`
	// InFlight counts hosts of the latest stage that have yet to apply it.
	InFlight int `json:"in_flight"`
	// AppliedAt is the time at which InFlight fell to 0: the start of the bake.
	AppliedAt Millis `json:"applied_at"`
	// ReverseStagesStarted counts the reverse stages that have started.
	ReverseStagesStarted int `json:"reverse_stages_started"`
	// ReverseBake is the delay between two reverse stages.
	ReverseBake Millis `json:"reverse_bake"`
	// ErrorIncrease is the largest increase of an updated service's error rate
	// over its pre-stage rate.
	ErrorIncrease Millionths `json:"error_increase"`
	// MaxStageHosts is the policy's limit on the next stage; 0 is no limit.
	MaxStageHosts int `json:"max_stage_hosts"`
	// MaxServiceShare is the policy's limit on the share of one service in one
	// stage, rounded down and at least one host; 0 is no limit.
	MaxServiceShare Millionths `json:"max_service_share"`
}

// Stage is one step of a rollout plan.
type Stage struct {
	// Budget is the maximum number of hosts that the stage may newly touch.
	Budget int `json:"budget"`
	// Bake is how long the stage must stay healthy once it is applied.
	Bake Millis `json:"bake"`
}

// HostGroup is the target hosts of one service in one zone. The pusher chooses
// how many hosts of each group a stage touches; the runtime chooses which.
type HostGroup struct {
	Service int `json:"service"`
	Zone    int `json:"zone"`
	Hosts   int `json:"hosts"`
	// Updated counts the hosts that have the new config.
	Updated int `json:"updated"`
	// Reserved counts hosts already charged against MaxServiceShare, such as
	// those in the current stages of other rollouts.
	Reserved int `json:"reserved"`
}

// GetNextBudget returns the maximum number of hosts in the next stage. A
// reverse stage has the largest budget that the forward direction reached.
func (r *Rollout) GetNextBudget() int {
	budget := 0
	for index, stage := range r.Stages {
		switch {
		case r.Reversing && index < max(r.StagesStarted, 1):
			budget = max(budget, stage.Budget)
		case !r.Reversing && index <= r.StagesStarted:
			budget = max(0, stage.Budget)
		}
	}
	if r.MaxStageHosts > 0 {
		return min(budget, r.MaxStageHosts)
	}
	return budget
}

// GetStageKind returns the kind of the actions that form the next stage.
func (r *Rollout) GetStageKind() ActionKind {
	if r.Reversing {
		return Revert
	}
	return Push
}

// HasEligibleHosts reports whether a host is left for the current direction.
func (r *Rollout) HasEligibleHosts() bool {
	return slices.ContainsFunc(r.Groups, func(group HostGroup) bool { return group.CountEligible(r.Reversing) > 0 })
}

// CountEligible returns how many of the group's hosts a forward stage, or a
// reverse stage if reversing is true, can still touch.
func (g HostGroup) CountEligible(reversing bool) int {
	if reversing {
		return max(g.Updated, 0)
	}
	return max(g.Hosts-g.Updated, 0)
}
