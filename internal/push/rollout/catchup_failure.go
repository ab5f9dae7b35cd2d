package rollout

import (
	"strings"
)

// waitingForRecovery precedes, in Rollout.WaitingFor, a confirmed excess that does not reverse the rollout.
const waitingForRecovery = "recovery: "

// CatchUpFailure is a confirmed excess in a catch-up stage. It outlasts the hosts on which it was measured.
type CatchUpFailure struct {
	Reason string `json:"reason"`
	// Hosts holds the sorted names of up to maxFailureHostCount hosts that contributed to the excess. It counts as ended only
	// once the state of most of them is known.
	Hosts []string `json:"hosts,omitempty"`
}

// HasFailedCatchUp reports whether a failed stage stops r's catch-up until its hosts recover or an operator resumes it.
func (r *Rollout) HasFailedCatchUp() bool {
	return r.IsCatchingUp && strings.HasPrefix(r.WaitingFor, waitingForRecovery)
}
