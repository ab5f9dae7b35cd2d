// Package controller is the contract between twin and the controllers that it
// rehearses: the autoscaler, repair, the pusher and the node autoscaler. Package sdk
// runs a controller as a child process, and package wire defines the messages.
//
// A controller is a pure function from an Input to a Decision. The runtime
// stores its state, rolls that state back, and may repeat or reorder calls. A
// controller must not read a clock, a file or a random source, depend on map
// order, or keep anything between calls. Every number is an integer.
package controller

// Millis is a time or a duration in milliseconds. The epoch is arbitrary.
type Millis = int64

// MaxTime is the latest valid time. Every JSON implementation represents it exactly.
const MaxTime Millis = 1 << 53

// MinPeriod is the shortest interval between two calls of one instance, and the period of a polling Repair.
const MinPeriod Millis = 10_000

// Millionths is a ratio in millionths.
type Millionths = int64

// One is the ratio 1.0.
const One Millionths = 1_000_000

// Role identifies one of the controllers.
type Role uint8

// The controller roles.
const (
	RoleAutoscaler Role = iota
	RoleRepair
	RolePusher
	RoleNodeAutoscaler
)

// RoleCount is the number of roles.
const RoleCount = 4

// Controller makes the decisions of one role, with settings S and observation O.
type Controller[S, O any] interface {
	// Decide fills in decision, which arrives empty: append to its slices to
	// reuse their capacity. It must not modify or retain input, and must be
	// safe for concurrent use.
	Decide(input *Input[S, O], decision *Decision) error
}

// Input is everything that a decision may depend on.
type Input[S, O any] struct {
	// Now is the current time. For a polling controller, time 0 is the previous poll.
	Now Millis `json:"now"`
	// Seed is a random value that is constant for one controller instance in
	// one run. Hash it with other inputs to derive jitter. It is 0 for a polling controller.
	Seed uint32 `json:"seed"`
	// Service is the name of the instance's service, if the controller declares the input `service`.
	Service string `json:"service,omitempty"`
	// State is the State of this instance's previous Decision; initially empty.
	State       []byte `json:"state,omitempty"`
	Settings    S      `json:"settings"`
	Observation O      `json:"observation"`
}

// Decision is a controller's output.
type Decision struct {
	// State is passed to the next call. It should be canonical: empty when the
	// controller is idle, and free of history that no longer has an effect.
	// Otherwise a candidate run can never rejoin its control run.
	State   []byte   `json:"state,omitempty"`
	Actions []Action `json:"actions,omitempty"`
	Wake    Wake     `json:"wake"`
}

// Reset empties the decision and keeps the capacity of its slices.
func (d *Decision) Reset() {
	*d = Decision{State: d.State[:0], Actions: d.Actions[:0]}
}

// Wake lists the conditions for the next call; any one of them suffices. The
// zero value never wakes. The runtime also calls a controller initially and
// whenever its settings change. Each observation type defines its change
// condition and its signal.
type Wake struct {
	// At is the time of the next call, later than Now; 0 sets no timer.
	At Millis `json:"at,omitempty"`
	// OnChange requests a call when the observation's change condition holds.
	OnChange bool `json:"on_change,omitempty"`
	// Below requests a call when the signal is less than Below; 0 disables it.
	Below Millionths `json:"below,omitempty"`
	// AtLeast requests a call when the signal reaches AtLeast; 0 disables it.
	AtLeast Millionths `json:"at_least,omitempty"`
}

// IsDue reports whether the controller must be called at time now, given
// whether the change condition has held since the last call, and the signal.
func (w Wake) IsDue(now Millis, changed bool, signal Millionths) bool {
	return (w.At != 0 && now >= w.At) ||
		(w.OnChange && changed) ||
		(w.Below != 0 && signal < w.Below) ||
		(w.AtLeast != 0 && signal >= w.AtLeast)
}

// Action is one request to the platform. Kind defines the other fields.
type Action struct {
	Kind   ActionKind `json:"kind"`
	Target int        `json:"target,omitempty"`
	Count  int        `json:"count,omitempty"`
}

// ActionKind is the type of an Action.
type ActionKind uint8

// The action kinds, grouped by role. The values are part of the wire format.
const (
	// ScaleUp (autoscaler) requests Count more hosts. A node autoscaler launches Count machines.
	ScaleUp ActionKind = iota + 1
	// ScaleDown (autoscaler) removes Count hosts, pending ones first. A node
	// autoscaler drains and removes up to Count ready machines.
	ScaleDown
	// Restart (repair) restarts the process on host Target. The process stays
	// down for Count milliseconds before it starts, as in the kubelet's backoff.
	Restart
	// Reimage (repair) reinstalls host Target.
	Reimage
	// Replace (repair) discards host Target and provisions another.
	Replace
	// Push (pusher) applies the new config to Count more hosts of
	// Rollout.Groups[Target]. The Push actions of one decision form one stage.
	Push
	// Revert (pusher) restores the old config on Count hosts of
	// Rollout.Groups[Target]. Those of one decision form one reverse stage.
	Revert
	// Rollback (pusher) reverses the rollout because the health gate failed.
	Rollback
	// Complete (pusher) ends the rollout in its current direction.
	Complete
	// PushMembership (pusher) sends the host list of service Target to its callers.
	PushMembership
)
