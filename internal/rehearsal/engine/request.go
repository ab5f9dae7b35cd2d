package engine

import (
	"encoding/json"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

// Request identifies one simulation run. It is JSON-serializable, and equal requests give equal results.
type Request struct {
	SnapshotID string `json:"snapshot"`
	model.RunSpec
}

// UnmarshalJSON does not apply the limits of a change file, which a reference config can exceed.
func (r *Request) UnmarshalJSON(data []byte) error {
	type requestFields Request
	document := struct {
		*requestFields
		Change json.RawMessage `json:"change"`
	}{requestFields: (*requestFields)(r)}
	if err := json.Unmarshal(data, &document); err != nil || document.Change == nil {
		return err
	}
	change, err := spec.ParseDerivedChange(document.Change)
	r.Change = &change
	return err
}

// ToControl returns the control of a candidate run: the same run without the change.
func ToControl(candidate model.RunSpec) model.RunSpec {
	candidate.Change, candidate.Mode, candidate.PushDelay = nil, "", 0
	return candidate
}
