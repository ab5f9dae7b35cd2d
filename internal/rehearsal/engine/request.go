package engine

import (
	"encoding/json"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// Request identifies one simulation run. It is JSON-serializable, and equal requests give equal results.
type Request struct {
	SnapshotID string `json:"snapshot"`
	model.RunSpec
}

// UnmarshalJSON decodes a request. Unlike a change file, it accepts the empty edit of an inert push.
func (r *Request) UnmarshalJSON(data []byte) error {
	type plainRequest Request
	type plainChange spec.Change
	var decoded struct {
		plainRequest
		Change *struct {
			plainChange
			Services json.RawMessage `json:"services"`
		} `json:"change"`
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	*r = Request(decoded.plainRequest)
	if decoded.Change == nil {
		return nil
	}
	r.Change = (*spec.Change)(&decoded.Change.plainChange)
	if json.Unmarshal(decoded.Change.Services, &r.Change.Services.Group) == nil {
		return nil
	}
	return json.Unmarshal(decoded.Change.Services, &r.Change.Services.Names)
}
