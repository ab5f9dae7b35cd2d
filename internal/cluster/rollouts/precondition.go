package rollouts

import (
	"context"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ReadExpectedState returns "" if call is unconditional, or is the retry of a request that has acted.
func (s *Service) ReadExpectedState(ctx context.Context, call Call) (expected string, err error) {
	if expected = call.ExpectedState; expected == "" {
		return "", nil
	}
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		if _, err := records.ReadRollout(view, call.RolloutID); err == nil || view.HasOperatorOutcome(call.RequestID) {
			expected = ""
		}
		return nil
	})
	return expected, err
}

// CheckRolloutState refuses a conditional call if rollout id has another state.
func (s *Service) CheckRolloutState(ctx context.Context, call Call, id string) error {
	expected, err := s.ReadExpectedState(ctx, call)
	if expected == "" || err != nil {
		return err
	}
	return s.ReadDocuments(ctx, func(reader *document.Reader) error {
		current, err := records.ReadRollout(reader.View, id)
		if err != nil {
			return err
		}
		summary, err := reader.SummarizeRollout(current)
		if err == nil && summary.State != expected {
			return api.Errorf(api.CodeConflict, "nothing was done, because rollout %s has changed since it was shown; it is now: %s", summary.ID, summary.Phase)
		}
		return err
	})
}

// Call identifies a client's request, and holds its precondition.
type Call struct {
	// RequestID is equal for the retries of the request.
	RequestID string
	// RolloutID is that of the rollout which the request starts, if it starts one.
	RolloutID string
	// ExpectedState is empty for an unconditional request.
	ExpectedState string
}
