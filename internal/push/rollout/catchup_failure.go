package rollout

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/push/health"
)

// waitingForRecovery precedes, in Rollout.WaitingFor, a confirmed excess that does not reverse the rollout.
const waitingForRecovery = "recovery: "

// CatchUpFailure is a confirmed excess in a catch-up stage. It outlasts the hosts on which it was measured.
type CatchUpFailure struct {
	Reason string `json:"reason"`
	// HostCount is the number of the stage's hosts whose state must be known before the excess counts as ended.
	HostCount int `json:"host_count"`
}

// HasFailedCatchUp reports whether a failed stage stops r's catch-up until its hosts recover or an operator resumes it.
func (r *Rollout) HasFailedCatchUp() bool {
	return r.IsCatchingUp && strings.HasPrefix(r.WaitingFor, waitingForRecovery)
}

func (r *Rollout) describeRecovery(reason string) string {
	if !r.HasEnded() {
		return waitingForRecovery + reason
	}
	return fmt.Sprintf("%s%s; if the value is not the cause, `twin rollout resume %s` continues the catch-up", waitingForRecovery, reason, r.ID)
}

// trackCatchUpFailure updates Checkpoint.Failure from the assessment of a catch-up stage. It keeps result at
// health.DecisionReverse if the excess has ended only because hosts have vanished or stopped answering.
func (p *Planner) trackCatchUpFailure(hosts *hostInventory, result *assessment) {
	switch failure := p.checkpoint.Failure; {
	case hosts.Rollout.ResumedStageCount == hosts.Rollout.CountStages():
		p.checkpoint.Failure, *result = CatchUpFailure{}, assessment{}
		if p.isBakeOver(hosts) {
			result.Decision = health.DecisionPass
		}
	case result.Decision == health.DecisionReverse:
		if result.Cause != health.CheckEvidence && result.Cause != health.CheckLostHosts {
			p.checkpoint.Failure = CatchUpFailure{Reason: result.reason, HostCount: max(failure.HostCount, result.knownHostCount)}
		}
	case failure.Reason == "" || result.Decision == health.DecisionBake || result.Decision == health.DecisionPause:
	case result.knownHostCount >= failure.HostCount:
		p.checkpoint.Failure = CatchUpFailure{}
	case result.knownHostCount+hosts.countFailedCandidates() < failure.HostCount:
		result.Decision, result.Cause, result.reason = health.DecisionReverse, health.CheckFailedHosts, failure.Reason
	}
}

// countFailedCandidates returns the number of candidates that failed a catch-up stage and have lost the values since.
func (c *hostInventory) countFailedCandidates() (count int) {
	for _, service := range c.services {
		for _, host := range service.candidates {
			if host.record.IsUnhealthy {
				count++
			}
		}
	}
	return count
}

// restrictToFailedHosts removes all other candidates unless countFailedCandidates is 0.
func (c *hostInventory) restrictToFailedHosts() {
	if c.countFailedCandidates() > 0 {
		for _, service := range c.services {
			service.candidates = slices.DeleteFunc(service.candidates, func(host *observedHost) bool { return !host.record.IsUnhealthy })
		}
	}
}
