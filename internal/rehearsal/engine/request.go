package engine

import (
	"github.com/kobaltline/twin/internal/model"
)

// Request identifies one simulation run. It is JSON-serializable, and equal requests give equal results.
type Request struct {
	SnapshotID string `json:"snapshot"`
	model.RunSpec
}
