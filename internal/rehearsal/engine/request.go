package engine

import (
	"github.com/kobaltline/twin/internal/model"
)

// Request identifies one simulation run. It is JSON-serializable, and equal requests give equal results.
type Request struct {
	SnapshotID string `json:"snapshot"`
	model.RunSpec
}

// ToControl returns the control of a candidate run: the same run without the change.
func ToControl(candidate model.RunSpec) model.RunSpec {
	candidate.Change, candidate.Mode, candidate.PushDelay = nil, "", 0
	return candidate
}
