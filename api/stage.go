package api

// RolloutProgress says what a rollout does next, and on which evidence.
type RolloutProgress struct {
	// NextStageInSeconds is the rest of the current bake. It is up to 5 s too long, and absent unless the rollout runs.
	NextStageInSeconds *float64 `json:"next_stage_in_seconds,omitempty"`
	// ComingStages estimates the forward stages that remain.
	ComingStages []ComingStage `json:"coming_stages,omitempty"`
	// Health holds the worst result of each check on the last forward stage, and Unmeasured the checks without data.
	Health     []HealthCheck `json:"health,omitempty"`
	Unmeasured []string      `json:"unmeasured,omitempty"`
	// UncheckedHostCount counts the connected target hosts without a health command. A successful reload
	// and heartbeats are their only evidence.
	UncheckedHostCount int `json:"unchecked_host_count,omitempty"`
	// HostProblems holds the first 100 of HostProblemCount hosts, sorted by service and name.
	HostProblems     []HostProblem `json:"host_problems,omitempty"`
	HostProblemCount int           `json:"host_problem_count,omitempty"`
}

// ComingStage is StageCount consecutive stages of one size.
type ComingStage struct {
	StageCount  int     `json:"stage_count"`
	HostCount   int     `json:"host_count"`
	BakeSeconds float64 `json:"bake_seconds"`
}

// HealthCheck compares the updated hosts with the others. The values of cpu_cost and startup_time are factors.
// Those of hosts_without_evidence, failed_hosts, lost_hosts and error_rate are shares from 0 to 1.
type HealthCheck struct {
	Check string `json:"check"`
	// Service is empty if the result covers all changed services.
	Service  string  `json:"service,omitempty"`
	Measured float64 `json:"measured"`
	Allowed  float64 `json:"allowed"`
}

// HostProblemKind says what is wrong with a target host of a rollout.
type HostProblemKind string

// Host problem kinds. After a rollout's end, all but HostUnhealthy mean that the host lacks its final values.
const (
	HostDisconnected HostProblemKind = "disconnected"
	HostConfigError  HostProblemKind = "config_error"
	HostBehind       HostProblemKind = "behind"
	HostUnhealthy    HostProblemKind = "unhealthy"
	// HostStarting and HostStartBlocked occur only before a rollout's end.
	HostStarting     HostProblemKind = "starting"
	HostStartBlocked HostProblemKind = "start_blocked"
)

// HostProblem is a target host that lacks a rollout's values, cannot get them, or does not serve.
type HostProblem struct {
	Host    string          `json:"host"`
	Service string          `json:"service"`
	Problem HostProblemKind `json:"problem"`
	// Error is set for HostConfigError and HostStartBlocked.
	Error string `json:"error,omitempty"`
}
