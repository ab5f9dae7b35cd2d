package api

import "time"

// OutcomeStatus says what later recordings have shown of a completed rollout.
type OutcomeStatus string

// Outcome statuses.
const (
	// OutcomePending has no recording of enough time after the completion, without another rollout of the same services.
	OutcomePending OutcomeStatus = "pending"
	OutcomeNoHarm  OutcomeStatus = "no_harm"
	// OutcomeHarmed is permanent.
	OutcomeHarmed OutcomeStatus = "harmed"
)

// EventHarmDetected is the HistoryEvent.Action of the first LateHarm of a rollout.
const EventHarmDetected = "harm_detected"

// Outcome compares the predictions for one completed rollout with a later recording.
type Outcome struct {
	Rollout     string        `json:"rollout"`
	ChangeName  string        `json:"change_name,omitempty"`
	CompletedAt time.Time     `json:"completed_at"`
	Status      OutcomeStatus `json:"status"`
	// Recording is the compared one, and ComparedUntil its end.
	Recording     string    `json:"recording,omitempty"`
	ComparedUntil time.Time `json:"compared_until,omitzero"`
	Precision     Precision `json:"precision"`
	// Services holds the first of Precision.ServiceCount comparisons, those with the largest error of the utilization first. Lists omit it.
	Services []ServiceOutcome `json:"services,omitempty"`
	// Harms holds the first that were found, also in earlier recordings.
	Harms []LateHarm `json:"harms,omitempty"`
}

// ServiceOutcome is the comparison of one changed service.
type ServiceOutcome struct {
	Service         string  `json:"service"`
	ComparedSeconds float64 `json:"compared_seconds"`
	// DemandFactor divides the request rate by that before the rollout. It is 0 if either is unknown. The CPU is then not predicted or judged.
	DemandFactor float64 `json:"demand_factor,omitempty"`
	// Utilization and ErrorRate are fractions, and nil without request metrics. Restarts counts recorded failures of hosts.
	Utilization *Comparison `json:"utilization,omitempty"`
	ErrorRate   *Comparison `json:"error_rate,omitempty"`
	Restarts    Comparison  `json:"restarts"`
	Hosts       Comparison  `json:"hosts"`
}

// Comparison holds two means over the compared time, or two counts.
type Comparison struct {
	Predicted float64 `json:"predicted"`
	Recorded  float64 `json:"recorded"`
	// Error is the mean absolute difference, in the same unit.
	Error float64 `json:"error"`
}

// LateHarm is a lasting excess over what was rehearsed, which neither the demand nor a callee explains.
type LateHarm struct {
	Service string `json:"service"`
	// Check is cpu_cost, as a factor of the CPU before the rollout at equal demand; error_rate; or restarts.
	Check    string    `json:"check"`
	Since    time.Time `json:"since"`
	Recorded float64   `json:"recorded"`
	Allowed  float64   `json:"allowed"`
	// Description is one sentence with the other fields.
	Description string `json:"description"`
}

// Precision holds the mean errors of ServiceCount comparisons.
type Precision struct {
	ServiceCount int `json:"service_count"`
	// Utilization and ErrorRate are in the unit of their Comparison. Hosts is a fraction of the recorded hosts, and Restarts is per host and hour.
	Utilization MeanError `json:"utilization"`
	ErrorRate   MeanError `json:"error_rate"`
	Restarts    MeanError `json:"restarts"`
	Hosts       MeanError `json:"hosts"`
}

// MeanError is the mean absolute error of the Count comparisons that have the measure.
type MeanError struct {
	Mean  float64 `json:"mean"`
	Count int     `json:"count"`
}

// OutcomeList holds the outcomes of the newest completed rollouts, by descending start. Its other fields cover the newest 1,000.
type OutcomeList struct {
	Precision Precision             `json:"precision"`
	Counts    map[OutcomeStatus]int `json:"counts"`
	Outcomes  []Outcome             `json:"outcomes"`
}
