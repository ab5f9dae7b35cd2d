package verdict_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func newPush(service, key, value string) snapshot.Push {
	return snapshot.Push{Service: service, Edit: spec.Edit{Set: spec.Settings{key: spec.Value(value)}}}
}

func TestAStepWithoutAMeasurableEffectCountsWithEarlierStepsOfItsKey(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65}, "")
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{newPush("db", "cpu_cost", "1.15"), newPush("db", "drain_time", "11s")}})
	for edit, isBlocked := range map[string]bool{"cpu_cost: 1.15001": true, "cpu_cost: 1.14999": false, "drain_time: 12s": false} {
		change := parseChange(pushed, "services: [db], set: {"+edit+"}")
		result := rehearseChange(t, pushed, change, "surge-fleet")
		testsupport.AssertEqual(t, "failure of "+edit, len(result.failed) > 0 && result.hasNote(verdict.NoteEarlierSteps), isBlocked)
		change.Accept = result.SuggestedAccept
		testsupport.AssertEqual(t, "failures with the suggested accept", len(rehearseChange(t, pushed, change, "surge-fleet").failed), 0)
	}
}

func TestStepsThatLowerTheLargestSizeDoNotLowerTheRamp(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.3},
		"services: {db: {autoscaler.enabled: true, autoscaler.max_hosts: 24, autoscaler.target_cpu: 0.5}}")
	for limit := 24; limit > 12; limit-- {
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{newPush("db", "autoscaler.max_hosts", fmt.Sprint(limit))}})
		change := parseChange(pushed, fmt.Sprintf("services: [db], set: {autoscaler.max_hosts: %d}", limit-1))
		if len(rehearseChange(t, pushed, change, "changed-load-ramp").failed) > 0 {
			testsupport.AssertEqual(t, "failure of the first step", limit == 24, false)
			return
		}
	}
	t.Error("every step from 24 hosts to 12 passes")
}

func TestStepsOfDifferentCallersAddUpInTheirCallee(t *testing.T) {
	callers, _ := listServices("caller", 60, 2, 0.1)
	description := snapshottest.Fleet{Services: append(callers, snapshottest.Service{Name: "db", HostCount: 12, CPU: 0.65})}
	var pushes []snapshot.Push
	for _, caller := range callers {
		description.Calls = append(description.Calls, snapshottest.Call{Caller: caller.Name, Callee: "db", Share: 1.0 / 61})
		pushes = append(pushes, newPush(caller.Name, "call_factor", "1.2"))
	}
	fleet := newStatedFleet(t, description)
	for pushCount, failureCount := range map[int]int{0: 0, len(pushes) - 1: 1} {
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: pushes[:pushCount]})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [caller59], set: {call_factor: 1.2}"), "surge-fleet")
		testsupport.AssertEqual(t, fmt.Sprint("failures after ", pushCount, " pushes"), len(result.failed), failureCount)
	}
}

func TestARecordingOfAPushedSizeDoesNotMoveTheBaselineAtOnce(t *testing.T) {
	const appliedSample = 600
	fleet := newCallerFleet(t, idleService, snapshottest.Service{
		HostCount: 120, GetMembership: func(slot int) (int, int) { return 0, []int{lastSample, appliedSample - 1}[slot/90] },
		GetCPU: func(_ int, at time.Duration) float64 {
			return []float64{0.4, 0.4 * 120 / 90}[at/(appliedSample*30*time.Second)]
		},
	}, "")
	push := newPush("db", "replicas", "90")
	push.AppliedUnixMilli = fleet.Snapshot.SampleTime(appliedSample).UnixMilli()
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{push}})
	result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {replicas: 89}"), "surge-entry-points")
	testsupport.AssertEqual(t, "failure with earlier steps", len(result.failed) > 0 && result.hasNote(verdict.NoteEarlierSteps), true)
}

func TestAPassedCutOfTheSizeDoesNotBlockVersions(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.15}, "services: {db: {replicas: 12}}")
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{newPush("db", "replicas", "9")}})
	testsupport.AssertEqual(t, "failures", len(rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v2}"), "changed-load-ramp").failed), 0)
}
