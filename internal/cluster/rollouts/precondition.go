package rollouts

import (
	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkRolloutState refuses a conditional call if rollout id has another state. Within a decision, the ledger then checks that state too.
func (s *Service) checkRolloutState(view *ledger.View, mirror *records.Mirror, call Call, id string) error {
	if call.ExpectedState == "" {
		return nil
	}
	current, err := records.ReadRollout(view, id)
	if err != nil {
		return err
	}
	summary, err := s.NewDocumentReader(view, mirror).SummarizeRollout(current)
	if err == nil && summary.State != call.ExpectedState {
		return api.Errorf(api.CodeConflict, "nothing was done, because rollout %s has changed since it was shown; it is now: %s", summary.ID, summary.Phase)
	}
	return err
}

// Call identifies a client's request, and holds its precondition.
type Call struct {
	// RequestID is equal for the retries of the request.
	RequestID string
	// RolloutID is that of the rollout which the request starts. It is empty for any other request.
	RolloutID string
	// ExpectedState is empty for an unconditional request.
	ExpectedState string
}
