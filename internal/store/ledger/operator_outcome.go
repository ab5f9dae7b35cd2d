package ledger

import "slices"

// HasOperatorOutcome reports whether an approval, a resume, an abort or a revert has stored an outcome for requestID.
func (v *View) HasOperatorOutcome(requestID string) bool {
	kinds := []string{approveCommand.kind, resumeCommand.kind, "abort_rollout", "revert_rollout", commitDecisionCommand.kind}
	return slices.ContainsFunc(kinds, func(kind string) bool {
		_, encoded := v.findAttempt(kind, requestID)
		return encoded != nil
	})
}
