package checker

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/faults/history"
)

const (
	haltDeadline   = 5 * time.Second
	permitLifetime = 3 * time.Second
	// startupAllowance is how long after the end of a fault a process still counts as unreachable.
	startupAllowance = time.Second
)

// endOfTime is later than any record.
var endOfTime = time.Unix(1<<33, 0)

// haltRecord is one halt, with the attempts that sent it.
type haltRecord struct {
	api.HaltRequest
	attempts []*history.Exchange
	// commitTime is when a client learned of the commit.
	commitTime time.Time
	// releases are the requests that may have ended the halt.
	releases []*history.Exchange
}

// listHalts omits a halt of a rollout that had already ended, which is never in force.
func (c *checker) listHalts() (halts []*haltRecord) {
	byID := map[string]*haltRecord{}
	for attempt := range c.listExchanges("POST /v1/halts") {
		request := decodeDocument[api.HaltRequest](c, attempt.Request)
		if byID[request.ID] == nil {
			byID[request.ID] = &haltRecord{HaltRequest: request}
		}
		halt := byID[request.ID]
		halt.attempts = append(halt.attempts, attempt)
		if attempt.IsSuccess() && !decodeDocument[api.Halt](c, attempt.Response).Cleared {
			halt.commitTime, halts = attempt.ReturnTime, append(halts, halt)
		}
	}
	for _, release := range c.listRequests("POST /v1/rollouts/resume", "POST /v1/rollouts/*/resume", "POST /v1/rollouts/*/revert") {
		for _, id := range decodeDocument[api.ResumeRequest](c, release.Request).Halts {
			if halt := byID[id]; halt != nil {
				halt.releases = append(halt.releases, release)
			}
		}
	}
	for _, abort := range c.listRequests("POST /v1/rollouts/*/abort") {
		for _, halt := range halts {
			if halt.Rollout == abort.GetResourceID() {
				halt.releases = append(halt.releases, abort)
			}
		}
	}
	return halts
}

// findReleaseTime returns the call time of the first release that matches one of patterns.
func (h *haltRecord) findReleaseTime(patterns ...string) time.Time {
	first := endOfTime
	for _, release := range h.releases {
		if slices.ContainsFunc(patterns, release.Matches) && release.CallTime.Before(first) {
			first = release.CallTime
		}
	}
	return first
}

func (c *checker) checkHalts() {
	var latencies []time.Duration
	for _, halt := range c.halts {
		c.report.Counts["halts"]++
		receiptTimes := map[string]time.Time{}
		for _, event := range slices.Backward(c.haltEvents[halt.ID]) {
			receiptTimes[event.Host] = event.Time
		}
		c.checkHaltObeyed(halt, receiptTimes)
		latencies = append(latencies, c.checkHaltDelivered(halt, receiptTimes)...)
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		c.report.Counts["halt deliveries to reachable hosts"] = len(latencies)
		c.report.Counts["halt latency in ms, p99"] = int(latencies[len(latencies)*99/100].Milliseconds())
		c.report.Counts["halt latency in ms, maximum"] = int(latencies[len(latencies)-1].Milliseconds())
	}
}

// checkHaltObeyed forbids an apply from the time a host has the halt, or at the latest from the
// expiry of the last permit before the commit, until a client asks to release the halt.
func (c *checker) checkHaltObeyed(halt *haltRecord, receiptTimes map[string]time.Time) {
	releaseTimes := map[api.Direction]time.Time{
		api.DirectionForward: halt.findReleaseTime("POST /v1/rollouts/resume", "POST /v1/rollouts/*/resume"),
		api.DirectionReverse: halt.findReleaseTime("POST /v1/rollouts/resume", "POST /v1/rollouts/*/resume", "POST /v1/rollouts/*/revert"),
	}
	for id, events := range c.applies {
		if !halt.All && halt.Rollout != id {
			continue
		}
		for _, event := range events {
			receiptTime, hasHalt := receiptTimes[event.Host]
			mustStop := hasHalt && event.Time.After(receiptTime) || event.Time.After(halt.commitTime.Add(permitLifetime+clockTolerance))
			if mustStop && event.Time.Add(clockTolerance).Before(releaseTimes[event.Direction]) {
				c.addViolation(history.CheckHalt, "%+v disobeys halt %s, committed by %s", event, halt.ID, history.FormatTime(halt.commitTime))
			}
		}
	}
}

// checkHaltDelivered requires a host's record of the halt within haltDeadline of the first attempt
// that had a working path to the host. It returns the latencies of those hosts.
func (c *checker) checkHaltDelivered(halt *haltRecord, receiptTimes map[string]time.Time) (latencies []time.Duration) {
	releaseTime := halt.findReleaseTime("POST /v1/rollouts/resume", "POST /v1/rollouts/*/*")
	for host, agent := range c.agentsByHost {
		receiptTime, hasHalt := receiptTimes[host]
		if hasHalt = hasHalt && receiptTime.Before(releaseTime); !hasHalt {
			receiptTime = releaseTime
		}
		for _, attempt := range halt.attempts {
			latency := receiptTime.Sub(attempt.CallTime)
			if latency < -clockTolerance || !c.hasWorkingPath(attempt, agent, min(latency, haltDeadline)) {
				continue
			}
			if latency > haltDeadline {
				c.addViolation(history.CheckHaltLatency, "host %s of %s had not recorded halt %s after %v: %v", host, agent, halt.ID, latency, attempt)
			}
			if hasHalt {
				latencies = append(latencies, latency)
			}
			break
		}
	}
	return latencies
}

// hasWorkingPath reports whether the agent, one relay and one server that the attempt addressed were
// all reachable for duration. It assumes at most two relays, so that each agent uses all of them.
func (c *checker) hasWorkingPath(attempt *history.Exchange, agent string, duration time.Duration) bool {
	isUnreachable := map[string]bool{}
	for _, fault := range c.Faults {
		if !fault.IsReachable && fault.StartTime.Before(attempt.CallTime.Add(duration)) && fault.EndTime.Add(startupAllowance).After(attempt.CallTime) {
			isUnreachable[fault.Target] = true
		}
	}
	hasReachable := func(role, address string) bool {
		return slices.ContainsFunc(c.Processes, func(process history.Process) bool {
			return process.Role == role && !isUnreachable[process.Name] && (address == "" || address == process.Address)
		})
	}
	return !isUnreachable[agent] && hasReachable("relay", "") && hasReachable("server", attempt.Server)
}

// checkIsolatedAgents requires that an agent starts no apply once its last permit has expired.
func (c *checker) checkIsolatedAgents() {
	for _, events := range c.applies {
		for _, event := range events {
			for _, fault := range c.Faults {
				if fault.IsIsolated && fault.Target == event.agent &&
					event.Time.After(fault.StartTime.Add(permitLifetime+clockTolerance)) && event.Time.Add(clockTolerance).Before(fault.EndTime) {
					c.addViolation(history.CheckPermitExpiry, "%+v follows %s of its agent by %v", event, fault.Kind, event.Time.Sub(fault.StartTime))
				}
			}
		}
	}
}
