package plan

import (
	"encoding/json"
	"slices"
)

// Narrowing lowers the envelope of a forward rollout to the one with which its next step has passed.
type Narrowing struct {
	// Details replaces Request.Details, which has the envelope. Description is for the history.
	Details     json.RawMessage
	Description string
}

// GetMeasurements returns the Measurements that a rollout has once its next step is taken.
func (s *State) GetMeasurements(rolloutID string) map[string]Measurement {
	if stage := s.findLastStage(rolloutID); stage != nil {
		return s.healths[stage.ID].Measurements
	}
	if rollout := s.rollouts[rolloutID]; rollout != nil {
		return rollout.Measurements
	}
	return nil
}

// NarrowEnvelope follows TakeStep, and does nothing unless that has taken the step. It drops the credit of the earlier stages,
// which have only shown that their hosts are within the wider envelope.
func (d *Decision) NarrowEnvelope(rolloutID string, narrowing *Narrowing) {
	if len(d.Evidence) == 0 {
		return
	}
	rollout := d.editRollout(rolloutID)
	rollout.Details = narrowing.Details
	rollout.Findings.Suspects = slices.DeleteFunc(slices.Clone(rollout.Findings.Suspects), func(suspect Suspect) bool { return suspect.Surprise < 0 })
	d.Events = slices.Insert(d.Events, 0, Event{Kind: "envelope_narrowed", Rollout: rolloutID, Detail: narrowing.Description})
}
