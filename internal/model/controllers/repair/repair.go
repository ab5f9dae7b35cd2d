// Package repair is the stock repair controller. It escalates from restart to
// reimage to replacement, with exponential backoff and a circuit breaker.
//
// It keeps no state: each host's history is part of the observation.
package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/controller"
)

// Controller is the stock repair controller.
type Controller struct{}

// Decide repairs each host that has reached the failure threshold, unless too much of the service is unhealthy. As the
// kubelet does, it kills a process at once, and keeps it down during the backoff.
func (Controller) Decide(input *controller.RepairInput, decision *controller.Decision) error {
	decision.Wake.OnChange = true
	observation := &input.Observation
	breaker, err := newCircuitBreaker(input)
	if err != nil {
		return err
	}
	for i := range observation.Failing {
		host := &observation.Failing[i]
		settings := &input.Settings[host.SettingsIndex]
		if !settings.Enabled {
			continue
		}
		dueTime := getDetectionTime(host, settings)
		// The limit is at least one host, or a small service is never repaired.
		if breaker.exceedsLimit(max(1, int(settings.MaxUnhealthy*int64(observation.Hosts)/controller.One)), host, dueTime) {
			continue
		}
		if dueTime <= input.Now {
			action := controller.Action{Kind: chooseAction(host, settings), Target: host.Host}
			if action.Kind == controller.Restart && hasHistory(host) {
				action.Count = int(getBackoff(input.Seed, host, settings))
			}
			decision.Actions = append(decision.Actions, action)
		} else if decision.Wake.At == 0 || dueTime < decision.Wake.At {
			decision.Wake.At = dueTime
		}
	}
	return nil
}

// circuitBreaker counts the unhealthy hosts: those past the failure threshold, under repair, or not yet recovered from
// one. A host in its first startup grace is not unhealthy.
type circuitBreaker struct {
	unhealthyCount int
	// recentDetections holds the sorted times at which hosts became unhealthy within their last probe period.
	recentDetections []controller.Millis
}

func newCircuitBreaker(input *controller.RepairInput) (breaker circuitBreaker, err error) {
	breaker.unhealthyCount = input.Observation.Repairing
	for i := range input.Observation.Failing {
		host := &input.Observation.Failing[i]
		if host.SettingsIndex < 0 || host.SettingsIndex >= len(input.Settings) {
			return breaker, fmt.Errorf("host %d has settings_index %d, but there are %d settings", host.Host, host.SettingsIndex, len(input.Settings))
		}
		settings := &input.Settings[host.SettingsIndex]
		detectionTime := getDetectionTime(host, settings)
		if !hasHistory(host) && !isLooping(host, settings) && detectionTime > input.Now {
			continue
		}
		breaker.unhealthyCount++
		if !hasHistory(host) && detectionTime > input.Now-settings.ProbePeriod && detectionTime <= input.Now {
			breaker.recentDetections = append(breaker.recentDetections, detectionTime)
		}
	}
	slices.Sort(breaker.recentDetections)
	return breaker, nil
}

// exceedsLimit judges a recently detected host by the count at its dueTime, so that a late call decides as a prompt one would.
func (b *circuitBreaker) exceedsLimit(limit int, host *controller.FailingHost, dueTime controller.Millis) bool {
	if b.unhealthyCount <= limit {
		return false
	}
	earlierCount, _ := slices.BinarySearch(b.recentDetections, dueTime+1)
	return hasHistory(host) || earlierCount == 0 || b.unhealthyCount-len(b.recentDetections)+earlierCount > limit
}

func hasHistory(host *controller.FailingHost) bool {
	return host.Restarts > 0 || host.Reimages > 0
}

// isLooping reports whether a starting host had reached the failure threshold before a supervisor restarted it.
func isLooping(host *controller.FailingHost, settings *controller.RepairSettings) bool {
	return host.Starting && host.FailingSince+int64(settings.FailureThreshold)*settings.ProbePeriod <= host.StartedAt
}

// getDetectionTime returns when the host reaches the failure threshold. Probes
// that fail during the startup grace do not count.
func getDetectionTime(host *controller.FailingHost, settings *controller.RepairSettings) controller.Millis {
	firstFailure := host.FailingSince
	if host.Starting {
		firstFailure = max(firstFailure, host.StartedAt+settings.StartupGrace)
	}
	return firstFailure + int64(max(settings.FailureThreshold-1, 0))*settings.ProbePeriod
}

// getBackoff returns how long a restarted process stays down. It doubles
// with each restart up to MaxBackoff, and jitter shortens it by up to half.
func getBackoff(seed uint32, host *controller.FailingHost, settings *controller.RepairSettings) controller.Millis {
	backoff := settings.Backoff
	for restarts := 1; restarts < host.Restarts && 0 < backoff && backoff < settings.MaxBackoff; restarts++ {
		backoff *= 2
	}
	backoff = min(backoff, settings.MaxBackoff)
	if backoff <= 0 {
		return 0
	}
	var source rand.PCG
	source.Seed(uint64(seed)<<32|uint64(uint32(host.Host)), uint64(host.LastRepairAt))
	return backoff - int64(source.Uint64()%uint64(backoff/2+1))
}

// chooseAction returns the next step of the escalation.
func chooseAction(host *controller.FailingHost, settings *controller.RepairSettings) controller.ActionKind {
	switch {
	case host.Unreachable:
		return controller.Replace
	case host.Restarts < settings.RestartsBeforeReimage:
		return controller.Restart
	case host.Reimages == 0:
		return controller.Reimage
	default:
		return controller.Replace
	}
}
