// Package explain executes the runs of a verdict again, to show why it came out
// as it did and to export its trace.
package explain

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Explanation is the document of `twin explain`.
type Explanation struct {
	verdict.Verdict
	Definition spec.Scenario `json:"definition"`
	// OtherServices is for a verdict with the note verdict.NoteTargetsOnly. It has those of Playback.AffectedServices
	// that fail more requests, and have no violation.
	OtherServices []AffectedService `json:"other_services,omitempty"`
	// FirstDivergence is nil if no service behaves differently with the change.
	FirstDivergence *Divergence `json:"first_divergence"`
	// Timeline is one occurrence of the first interaction, or else the controller
	// actions on the most affected service that the control run lacks.
	Timeline []Event `json:"timeline"`
	// Ablations and NecessaryControllers are empty for a passing verdict.
	Ablations            []Ablation            `json:"ablations"`
	NecessaryControllers []spec.ControllerName `json:"necessary_controllers"`
	ReplayCommand        string                `json:"replay_command,omitempty"`
}

// Divergence is the earliest difference between the control and the candidate run.
type Divergence struct {
	Time      spec.Duration `json:"time"`
	Service   string        `json:"service"`
	Control   string        `json:"control"`
	Candidate string        `json:"candidate"`
}

// Event is a controller action or a host transition, with what was observed at that time.
type Event struct {
	Time        spec.Duration `json:"time"`
	Service     string        `json:"service"`
	Kind        string        `json:"kind"`
	Reason      string        `json:"reason,omitempty"`
	HostCount   int           `json:"hosts"`
	ReadyHosts  int           `json:"ready_hosts"`
	TotalHosts  int           `json:"total_hosts"`
	Utilization spec.Ratio    `json:"utilization,omitempty"`
	// Source is the service whose membership push caused a reload.
	Source string `json:"source,omitempty"`
}

// Ablation is the verdict with some controllers frozen in both runs.
type Ablation struct {
	Frozen []spec.ControllerName `json:"frozen"`
	Result verdict.Result        `json:"result"`
	// RemovesFailure is true if none of the original violations recurs.
	RemovesFailure bool                `json:"removes_failure"`
	Violations     []verdict.Violation `json:"violations"`
}
