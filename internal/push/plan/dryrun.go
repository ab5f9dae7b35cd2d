package plan

import "time"

// CheckStart returns the refusal that QueueRollout and then TakeStart would give now. It changes nothing.
func (s *State) CheckStart(request Request, targets []Target) error {
	d := s.BeginDecision(time.Time{})
	if err := d.QueueRollout(request, targets); err != nil {
		return err
	}
	return d.startRollout(&rolloutState{d.Rollouts[request.ID], d.Targets[request.ID]})
}
