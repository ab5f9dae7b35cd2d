package legacy

import (
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
)

// Checkpoint is the planner's state in the ledger, from which a new leader continues. Its
// clock is a sum of monotonic intervals, so neither a failover nor a jump of any wall clock
// shortens a bake.
type Checkpoint struct {
	Now controller.Millis `json:"now"`
	// StageStartedAt and AppliedAt are valid for StageCount stages and ConfirmedCount hosts.
	StageCount     int               `json:"stage_count"`
	ConfirmedCount int               `json:"confirmed_count"`
	StageStartedAt controller.Millis `json:"stage_started_at"`
	AppliedAt      controller.Millis `json:"applied_at"`
	PusherState    []byte            `json:"pusher_state,omitempty"`
	// RepeatCount counts the stages that repeated a step of the plan. IsRepeat is true if the current one does.
	RepeatCount int  `json:"repeat_count,omitempty"`
	IsRepeat    bool `json:"repeat,omitempty"`
	// IsStageOpen is true from the start of a stage to the end of the rollout or of its catch-up.
	IsStageOpen bool `json:"stage_open,omitempty"`
	// Suspects holds the excesses of earlier stages that the current one may confirm.
	Suspects []Suspect `json:"suspects,omitempty"`
	// LifecycleClock is Lifecycles.Clock at the start of the current stage. It is 0 before ledger version 4.
	LifecycleClock int64 `json:"lifecycle_clock,omitempty"`
	// Absences is nil unless a forward stage has started under ledger version 3.
	Absences *Absences `json:"absences,omitempty"`
	// Failure is zero unless a stage of the current catch-up has failed under ledger version 3.
	Failure CatchUpFailure `json:"failure,omitzero"`
	// Measurements are those of the last forward stage that was judged.
	Measurements []Measurement `json:"measurements,omitempty"`
	// CPUCosts has an entry for each service with an opaque key and a reading in a finished forward stage. It is nil before ledger version 3.
	CPUCosts map[string]CPUCost `json:"cpu_costs,omitempty"`
	// StartupTimes has an entry for each service with a startup reading in a finished forward stage. It is nil before ledger version 3.
	StartupTimes map[string]StartupTime `json:"startup_times,omitempty"`
}

// Absences holds the losses of hosts before the current stage.
type Absences struct {
	// Listed, Other, NextExcess and ControlSizes are unused. They keep the encoding of the checkpoints that ledger version 3 stored.
	Listed map[string]int `json:"listed,omitempty"`
	Other  map[string]int `json:"other,omitempty"`
	// Excess holds the argument of health.Turnover.CountEarlierLosses, by service.
	Excess       map[string]spec.Ratio `json:"excess,omitempty"`
	NextExcess   map[string]spec.Ratio `json:"next_excess,omitempty"`
	ControlSizes []int                 `json:"control_sizes,omitempty"`
}

// Action is what a Proposal asks of the ledger.
type Action string

// Actions.
const (
	// ActionWait stores only the checkpoint and WaitingFor.
	ActionWait    Action = "wait"
	ActionStage   Action = "stage"
	ActionReverse Action = "reverse"
	ActionFinish  Action = "finish"
	// ActionRelease is ActionWait that also frees the budgets of the current stage, which then permits nothing.
	ActionRelease Action = "release"
)

// Proposal is the output of one planning step. The ledger decides whether it takes effect.
type Proposal struct {
	Rollout string `json:"rollout"`
	Action  Action `json:"action"`
	// ExpectedStage is the index of the next stage. With ExpectedRevision it makes a proposal
	// void once anything that it was planned from has changed, a health report included.
	ExpectedStage    int    `json:"expected_stage"`
	ExpectedRevision uint64 `json:"expected_revision"`
	// Hosts are newly listed. The ledger adds the unconfirmed hosts other than Departed. In a completion they are
	// the hosts that have to catch up.
	Hosts    []Member `json:"hosts,omitempty"`
	Departed []string `json:"departed,omitempty"`
	// DownHostCount counts the Hosts of a reverse stage that are down. Only the policy limits them.
	DownHostCount int `json:"down_host_count,omitempty"`
	// Recording is the ID of the recording that the planner knew. ServiceSizes counts the target hosts that exist now.
	Recording    string         `json:"recording,omitempty"`
	ServiceSizes map[string]int `json:"service_sizes,omitempty"`
	// OtherZoneSizes counts the hosts outside the target zones, for each service that has some. It is nil before ledger version 3.
	OtherZoneSizes map[string]int `json:"other_zone_sizes,omitempty"`
	Reason         string         `json:"reason,omitempty"`
	WaitingFor     string         `json:"waiting_for,omitempty"`
	Checkpoint     Checkpoint     `json:"checkpoint"`
}

// Smaller values are raised to these before a factor is taken, because noise dominates them.

// Measurement is the worst result of one check of the current stage.
type Measurement struct {
	Check string `json:"check"`
	// Service is empty if the result covers all changed services.
	Service  string     `json:"service,omitempty"`
	Measured spec.Ratio `json:"measured"`
	Allowed  spec.Ratio `json:"allowed"`
}

// Suspect is a health.Suspect with its surprise, in the form that the ledger stores.
type Suspect struct {
	// Service is empty for the hosts of all changed services.
	Service  string `json:"service,omitempty"`
	Check    uint8  `json:"check"`
	Surprise int64  `json:"surprise"`
}

// CPUCost is the mean factor that a rollout's opaque keys had on the CPU of HostCount hosts of one service.
type CPUCost struct {
	Factor    spec.Ratio `json:"factor"`
	HostCount int64      `json:"hosts"`
}

// StartupTime is the mean time that HostCount hosts of one service needed to start with a rollout's values.
type StartupTime struct {
	Mean      spec.Duration `json:"mean"`
	HostCount int64         `json:"hosts"`
	// Stated is the ServiceLimits.StartupTime of that rollout.
	Stated spec.Duration `json:"stated,omitempty"`
}

// SetStartupTimes stores the startup time that r measured for service in the settings that it commits.
func (r *Rollout) SetStartupTimes(service string, settings []Setting) {
	for index := range settings {
		if !spec.IsControllerKey(settings[index].Key) {
			settings[index].Baseline.StartupTime = r.Checkpoint.StartupTimes[service]
		}
	}
}

// waitingForRecovery precedes, in Rollout.WaitingFor, a confirmed excess that does not reverse the rollout.
const waitingForRecovery = "recovery: "

// CatchUpFailure is a confirmed excess in a catch-up stage. It outlasts the hosts on which it was measured.
type CatchUpFailure struct {
	Reason string `json:"reason"`
	// Hosts holds the sorted names of up to maxFailureHostCount hosts that contributed to the excess. It counts as ended only
	// once the state of most of them is known.
	Hosts []string `json:"hosts,omitempty"`
}

// HasFailedCatchUp reports whether a failed stage stops r's catch-up until its hosts recover or an operator resumes it.
func (r *Rollout) HasFailedCatchUp() bool {
	return r.IsCatchingUp && strings.HasPrefix(r.WaitingFor, waitingForRecovery)
}

// WaitingForOperator precedes, in Rollout.WaitingFor, the cause of a halt by the gate.
const WaitingForOperator = "an operator: "
