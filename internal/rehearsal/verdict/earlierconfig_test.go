package verdict_test

import (
	"math"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newRemovedPush returns a push to db that the whole recording reflects, and that was removed after it.
func newRemovedPush(fleet *rehearsal.Fleet, key, value string) snapshot.Push {
	push := newPush("db", key, value)
	push.AppliedUnixMilli, push.RemovedUnixMilli = 1, fleet.Snapshot.SampleTime(fleet.Snapshot.SampleCount).UnixMilli()
	return push
}

func derivePushes(fleet *rehearsal.Fleet, pushes ...snapshot.Push) *rehearsal.Fleet {
	return deriveFleet(fleet, snapshot.Mix{Pushes: pushes})
}

func TestARevertedSavingGivesNoHeadroom(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.3}, "")
	change := parseChange(fleet, "services: [db], set: {cpu_cost: 1.5}")
	for _, test := range []struct {
		fleet                  *rehearsal.Fleet
		isFailure, isPlainPass bool
	}{
		{fleet, false, true},
		{derivePushes(fleet, newRemovedPush(fleet, "cpu_cost", "0.5")), true, false},
		{derivePushes(fleet, newRemovedPush(fleet, "cpu_cost", "3")), false, true},
		{derivePushes(fleet, newRemovedPush(fleet, "replicas", "12")), false, false},
	} {
		result := rehearseChange(t, test.fleet, change, "steady-state", "surge-fleet")
		if len(result.failed) > 0 != test.isFailure || result.isPlainPass() != test.isPlainPass {
			t.Errorf("after %+v: failures %v and unverified keys %v", test.fleet.Snapshot.Mix.Pushes, result.failed, result.Unverified)
		}
	}
}

func TestStepsAddUpAfterAnImportOfTheirValues(t *testing.T) {
	whole := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65}, "")
	change := parseChange(whole, "services: [db], set: {cpu_cost: 1.151}")
	testsupport.AssertEqual(t, "failures of the whole change", len(rehearseChange(t, whole, change, "surge-fleet").failed), 1)
	imported := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65 * 1.15}, "services: {db: {cpu_cost: 1.15}}")
	push := newPush("db", "cpu_cost", "1.15")
	push.AppliedUnixMilli, push.Baseline = 1, newPush("db", "cpu_cost", "1").Edit
	result := rehearseChange(t, derivePushes(imported, push), change, "surge-fleet")
	testsupport.AssertEqual(t, "failure of the last step", len(result.failed) > 0 && result.hasNote(verdict.NoteEarlierSteps), true)
}

func TestTwoPushesOfTheMinimumNeedNoApproval(t *testing.T) {
	const key = "autoscaler.min_hosts"
	fleet := newCallerFleet(t, idleService, idleService, "services: {db: {autoscaler.enabled: true, autoscaler.target_cpu: 0.6, autoscaler.min_hosts: 12}}")
	for firstValue, secondValue := range map[string]string{"8": "7", "16": "18"} {
		first, second := newRemovedPush(fleet, key, firstValue), newPush("db", key, secondValue)
		first.AppliedUnixMilli, first.Previous, second.Previous = 0, newPush("db", key, "12").Edit, first.Edit
		pushed := derivePushes(fleet, first, second)
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v2}"), "steady-state")
		testsupport.AssertEqual(t, "plain pass after "+secondValue, result.isPlainPass(), true)
	}
}

func TestAnEarlierMinimumMayExceedTheCurrentMaximum(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "services: {db: {autoscaler.enabled: true, autoscaler.min_hosts: 12, autoscaler.max_hosts: 15}}")
	pushed := derivePushes(fleet, newRemovedPush(fleet, "autoscaler.min_hosts", "20"))
	result := rehearseChange(t, pushed, parseChange(pushed, "services: [web], set: {image: v2}"), "steady-state")
	testsupport.AssertEqual(t, "plain pass", result.isPlainPass(), true)
}

func TestStepsOfAnOpaqueKeyAddUp(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.45}, "")
	whole := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {cpu_cost: 1.7}"), "surge-fleet")
	testsupport.AssertEqual(t, "failures of three envelopes together", len(whole.failed), 1)
	for _, test := range []struct {
		// costs holds the percentages that the stages of the earlier pushes measured, which the recording shows from sample on.
		costs       []spec.Ratio
		sample      int
		change      string
		isPlainPass bool
	}{
		{[]spec.Ratio{119, 119}, lastSample + 1, "[db], set: {image: v3}", false},
		{[]spec.Ratio{119, 119}, lastSample - 30, "[db], set: {image: v3}", false},
		{[]spec.Ratio{119, 119}, 10, "[db], set: {image: v3}", true},
		{[]spec.Ratio{103, 102, 101}, lastSample + 1, "[db], set: {image: v3}", true},
		{[]spec.Ratio{119, 119, 70}, lastSample + 1, "[db], set: {image: v3}", true},
		{[]spec.Ratio{119, 119}, lastSample + 1, "[db], set: {cpu_cost: 1.2}", false},
		{[]spec.Ratio{119, 119}, lastSample + 1, "[web], set: {call_factor: 1.2}", false},
		{[]spec.Ratio{119, 119, 119}, lastSample + 1, "[db], set: {cpu_cost: 0.99}", true},
		{[]spec.Ratio{119, 119, 119}, lastSample + 1, "[web], set: {image: v3}", true},
	} {
		pushed := derivePushes(fleet, listMeasuredPushes(fleet, test.sample, test.costs...)...)
		result := rehearseChange(t, pushed, parseChange(pushed, "services: "+test.change), "steady-state", "no-fault", "surge-fleet")
		if len(result.failed) > 0 || result.isPlainPass() != test.isPlainPass {
			t.Errorf("%+v: failures %v and unverified keys %v", test, result.failed, result.Unverified)
		}
	}
}

func TestUnmeasuredStepsAddUpOnceARecordingHasThem(t *testing.T) {
	const firstSample, secondSample = 620, 680
	for name, test := range map[string]struct {
		// The CPU and the request rate rise by these factors at each of the two samples.
		cpuFactor, requestFactor float64
		otherPush                snapshot.Push
		lacksApproval, isCharged bool
	}{
		"costly versions":         {cpuFactor: 1.19, requestFactor: 1, isCharged: true},
		"no request metrics":      {cpuFactor: 1.19, isCharged: true},
		"versions without a cost": {cpuFactor: 1, requestFactor: 1},
		"idle work":               {cpuFactor: 1, requestFactor: 0.7},
		"more requests":           {cpuFactor: 1.19, requestFactor: 1.19},
		"simultaneous pushes":     {cpuFactor: 1.19, requestFactor: 1, otherPush: snapshot.Push{Service: "db", MeasuredCPUCost: spec.One}},
		"a stage":                 {cpuFactor: 1.19, requestFactor: 1, lacksApproval: true},
	} {
		db := snapshottest.Service{HostCount: 12, GetCPU: func(_ int, at time.Duration) float64 {
			return 0.45 * math.Pow(test.cpuFactor, float64(min(at/(firstSample*30*time.Second), 1)+at/(secondSample*30*time.Second)))
		}}
		for index, sample := range []int{0, firstSample, secondSample} {
			if test.requestFactor > 0 {
				rate := snapshot.RoundToRatio(20_000 * math.Pow(test.requestFactor, float64(index)))
				db.Metrics = append(db.Metrics, snapshot.MetricsPoint{FirstSample: sample, RequestsPerSecond: rate})
			}
		}
		fleet, mix := newCallerFleet(t, idleService, db, ""), snapshot.Mix{LacksApproval: test.lacksApproval}
		for _, sample := range []int{firstSample, secondSample} {
			test.otherPush.AppliedUnixMilli = fleet.Snapshot.SampleTime(sample).UnixMilli()
			mix.Pushes = append(mix.Pushes, snapshot.Push{Service: "db", AppliedUnixMilli: test.otherPush.AppliedUnixMilli, IsUnmeasured: true})
			if test.otherPush.Service != "" {
				mix.Pushes = append(mix.Pushes, test.otherPush)
			}
		}
		pushed := deriveFleet(fleet, mix)
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v3}"), "surge-fleet")
		if len(result.failed) > 0 || result.isPlainPass() == test.isCharged {
			t.Errorf("%s: failures %v and unverified keys %v", name, result.failed, result.Unverified)
		}
	}
}

func TestUnmeasuredStepsOfAnOpaqueKeyAddUp(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.45}, "")
	pushed := derivePushes(fleet, newPush("db", "image", "v2"), newPush("db", "flag", "b"))
	result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v3}"), "steady-state", "surge-fleet")
	knownbug.Expect(t, "unmeasured-opaque-steps-add-up", result.isPlainPass(), "the third opaque change since the recording passes")
}

func TestStartupTimesOfOpaqueKeysAddUp(t *testing.T) {
	newStatedFleet := func(seconds spec.Duration) *rehearsal.Fleet {
		return newCallerFleet(t, idleService, idleService, "services: {db: {repair.startup_grace: 2m, startup_time: "+(seconds*spec.Second).String()+"}}")
	}
	fleet := newStatedFleet(55)
	for _, test := range []struct {
		measuredSeconds spec.Duration
		change          string
		isPlainPass     bool
	}{
		{40, "[db], set: {image: v3}", true},
		{58, "[db], set: {image: v3}", true},
		{74, "[db], set: {image: v3}", false},
		{135, "[db], set: {image: v3}", false},
		{135, "[db], set: {repair.startup_grace: 90s}", false},
		{135, "[db], set: {repair.startup_grace: 4m}", true},
		{135, "[db], set: {cpu_cost: 1.01}", true},
		{135, "[web], set: {image: v3}", true},
	} {
		pushed := derivePushes(fleet, newPush("db", "image", "v2"), snapshot.Push{Service: "db", AppliedUnixMilli: 1, MeasuredStartupTime: test.measuredSeconds * spec.Second})
		result, stated := rehearseChange(t, pushed, parseChange(pushed, "services: "+test.change)), newStatedFleet(test.measuredSeconds)
		statedResult := rehearseChange(t, stated, parseChange(stated, "services: "+test.change))
		testsupport.AssertEqual(t, "plain pass of "+test.change+" if the fleet states that time", statedResult.isPlainPass(), test.isPlainPass)
		if len(result.failed) > 0 || result.isPlainPass() != test.isPlainPass {
			t.Errorf("%+v: failures %v and unverified keys %v", test, result.failed, result.Unverified)
		}
	}
}

func TestAMeasurementOfTheStatedStartupTimeDoesNotOverrideALaterStatement(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "services: {db: {repair.startup_grace: 2m, repair.failure_threshold: 1, startup_time: 10s}}")
	for statedSeconds, isPlainPass := range map[spec.Duration]bool{50: true, 10: false} {
		pushed := derivePushes(fleet, snapshot.Push{Service: "db", AppliedUnixMilli: 1, MeasuredStartupTime: 50 * spec.Second, StatedStartupTime: statedSeconds * spec.Second})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {repair.startup_grace: 30s}"), "steady-state", "restart-zone")
		if len(result.failed) > 0 || result.isPlainPass() != isPlainPass {
			t.Errorf("after a stated %d s: failures %v and unverified keys %v", statedSeconds, result.failed, result.Unverified)
		}
	}
}

func listMeasuredPushes(fleet *rehearsal.Fleet, sample int, percentages ...spec.Ratio) []snapshot.Push {
	pushes := []snapshot.Push{newPush("db", "image", "v2"), newPush("db", "flag", "b")}
	for _, percent := range percentages {
		pushes = append(pushes, snapshot.Push{Service: "db", AppliedUnixMilli: fleet.Snapshot.SampleTime(sample).UnixMilli(), MeasuredCPUCost: percent * spec.One / 100})
	}
	return pushes
}

func TestMeasuredCostsFailAStageWithoutAnApproval(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.45}, "")
	lastStage := []snapshot.Push{newPush("db", "image", "v3")}
	for name, mix := range map[string]snapshot.Mix{
		"stage": {Stage: lastStage, LacksApproval: true}, "approved stage": {Stage: lastStage}, "revert": {LacksApproval: true},
	} {
		mix.Pushes = listMeasuredPushes(fleet, lastSample+1, 119, 119)
		pushed := deriveFleet(fleet, mix)
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v3}"), "surge-fleet")
		hasViolation := len(result.failed) > 0 && len(result.verdicts[0].Violations) > 0 && result.hasNote(verdict.NoteEarlierSteps)
		testsupport.AssertEqual(t, "failure of the "+name, hasViolation, name == "stage")
	}
}

func TestAnOpaqueKeyDoesNotHideMeasuredCostsFromARevert(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.37}, "")
	pushed := deriveFleet(fleet, snapshot.Mix{LacksApproval: true, Pushes: listMeasuredPushes(fleet, lastSample+1, 119, 119, 119)})
	for settings, expectedCount := range map[string]int{"replicas: 10": 1, "replicas: 10, version: 1": 1, "replicas: 13, version: 1": 0, "cpu_cost: 0.9": 0, "version: 1": 0} {
		change := parseChange(pushed, "services: [db], set: {"+settings+"}")
		testsupport.AssertEqual(t, "failures without the costs: "+settings, len(rehearseChange(t, fleet, change, "surge-fleet").failed), 0)
		testsupport.AssertEqual(t, "failures: "+settings, len(rehearseChange(t, pushed, change, "surge-fleet").failed), expectedCount)
	}
}

func TestNoHeldValueStopsARehearsal(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, `keys: {cache: {effects: {startup_time: "duration('20s') + duration(string(30 * value) + 's')"}}}
services: {db: {cache: 1, startup_time: 30s}}`)
	overridden := snapshot.Push{
		Service: "db", Edit: spec.Edit{Set: spec.Settings{"cache": "0", "startup_time": "20s"}},
		Previous: spec.Edit{Set: spec.Settings{"cache": "1", "startup_time": "30s"}},
	}
	for _, test := range []struct {
		push        snapshot.Push
		change      string
		isPlainPass bool
	}{
		{overridden, "services: [web], set: {image: v2}", true},
		{overridden, "services: [db], set: {cache: 1, startup_time: 30s}", true},
		{newPush("db", "cache", "auto"), "services: [web], set: {image: v2}", true},
		{newPush("db", "cache", "auto"), "services: [db], set: {cache: 0}", false},
	} {
		pushed := derivePushes(fleet, test.push)
		result := rehearseChange(t, pushed, parseChange(pushed, test.change))
		if len(result.failed) > 0 || result.isPlainPass() != test.isPlainPass {
			t.Errorf("%s after %v: failures %v and unverified keys %v", test.change, test.push.Set, result.failed, result.Unverified)
		}
	}
}

func newTimeoutFleet(t *testing.T, medianMillis spec.Ratio, configYAML string) *rehearsal.Fleet {
	metrics := []snapshot.MetricsPoint{{RequestsPerSecond: 5 * spec.One, LatencyP50Millis: medianMillis * spec.One}}
	return testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "db", HostCount: 6, CPU: 0.2, Metrics: metrics}, {Name: "web", HostCount: 6, CPU: 0.2}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}}, ConfigYAML: configYAML,
	})))
}

func TestATimeoutIsUnverifiedUnlessTheRecordedOneIsKnown(t *testing.T) {
	newFleet := func(configYAML string) *rehearsal.Fleet { return newTimeoutFleet(t, 3500, configYAML) }
	unstated, recordedPush := newFleet("defaults: {max_retries: 2}"), newPush("web", "request_timeout", "5m")
	recordedPush.AppliedUnixMilli = 1
	removal := snapshot.Push{Service: "web", Edit: spec.Edit{Unset: []string{"request_timeout"}}, AppliedUnixMilli: 1}
	laterPush := newPush("web", "request_timeout", "5m")
	laterPush.Previous.Set = spec.Settings{"request_timeout": "1s"} // Earlier releases stored the assumed value as the old one.
	for _, test := range []struct {
		name        string
		fleet       *rehearsal.Fleet
		timeout     string
		isPlainPass bool
	}{
		{"no old value", unstated, "2s", false},
		{"a push after the recording", derivePushes(unstated, laterPush), "2s", false},
		{"its export", derivePushes(newFleet("defaults: {max_retries: 2}\nservices: {web: {request_timeout: 5m}}"), laterPush), "2s", false},
		{"a raise of such a push", derivePushes(unstated, laterPush), "6m", true},
		{"a push over a stated default", derivePushes(newFleet("defaults: {max_retries: 2, request_timeout: 1s}"), laterPush), "4m", true},
		{"the revert of an export", derivePushes(newFleet("defaults: {max_retries: 2, request_timeout: 5m}"), removal), "4m", false},
		{"a push before the recording", derivePushes(unstated, recordedPush), "4m", true},
		{"a stated value", newFleet("defaults: {max_retries: 2, request_timeout: 5m}"), "4m", true},
	} {
		result := rehearseChange(t, test.fleet, parseChange(test.fleet, "services: [web], set: {request_timeout: "+test.timeout+"}"), "steady-state")
		testsupport.AssertEqual(t, "plain pass with "+test.name, result.isPlainPass(), test.isPlainPass)
	}
}

func TestADefaultTimeoutOfUnknownOriginMattersOnlyForSlowCalls(t *testing.T) {
	restored, exported := newPush("web", "request_timeout", "1s"), newPush("web", "request_timeout", "5s")
	restored.AppliedUnixMilli, exported.Previous.Set = 1, restored.Set
	for medianMillis, isPlainPass := range map[spec.Ratio]bool{20: true, 3500: false} {
		fleet := newTimeoutFleet(t, medianMillis, "defaults: {max_retries: 2, request_timeout: 5s}")
		for name, push := range map[string]snapshot.Push{"revert": restored, "export": exported} {
			pushed := derivePushes(fleet, push)
			result := rehearseChange(t, pushed, parseChange(pushed, "services: [web], set: {request_timeout: 2s}"), "steady-state")
			testsupport.AssertEqual(t, "plain pass after the "+name+" with a median of "+(medianMillis*spec.One).String(), result.isPlainPass(), isPlainPass)
		}
	}
}

func TestATimeoutBelowTheLatencyOfASlowPeriodIsNoPlainPass(t *testing.T) {
	newPoint := func(firstSample int, p50, p99 spec.Ratio) snapshot.MetricsPoint {
		return snapshot.MetricsPoint{FirstSample: firstSample, RequestsPerSecond: 5 * spec.One, LatencyP50Millis: p50 * spec.One, LatencyP99Millis: p99 * spec.One}
	}
	for _, test := range []struct {
		slowP50     spec.Ratio
		timeout     string
		isPlainPass bool
	}{{3000, "2s", false}, {3000, "10s", true}, {10, "2s", false}, {10, "10s", true}} {
		db := snapshottest.Service{HostCount: 6, CPU: 0.2}
		for sample := 0; sample < 720; sample += 10 {
			db.Metrics = append(db.Metrics, newPoint(sample, 10, 25))
		}
		db.Metrics[30] = newPoint(300, test.slowP50, 5000)
		fleet := newCallerFleet(t, idleService, db, "services: {web: {request_timeout: 1m}}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [web], set: {request_timeout: "+test.timeout+"}"), "steady-state")
		testsupport.AssertEqual(t, "plain pass of "+test.timeout+" with a median of "+(test.slowP50*spec.One).String(), result.isPlainPass(), test.isPlainPass)
	}
}

func TestCallsThatAPushHasRemovedAreNoRestoredTraffic(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "db", HostCount: 3, CPU: 0.55}, {Name: "web", HostCount: 3, CPU: 0.1}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1, Kind: snapshot.CallAsync}},
	})
	for _, pushedFactor := range []string{"1", "0.5", "0.2"} {
		pushed := derivePushes(fleet, newPush("web", "call_factor", pushedFactor))
		for factor, expectedFailureCount := range map[string]int{"1.1": 0, "2.5": 1} {
			result := rehearseChange(t, pushed, parseChange(pushed, "services: [web], set: {call_factor: "+factor+"}"), "steady-state")
			testsupport.AssertEqual(t, "failures of a call_factor from "+pushedFactor+" to "+factor, len(result.failed), expectedFailureCount)
		}
	}
}

func TestTheEndOfAnOutageIsNoCostOfItsFix(t *testing.T) {
	const fixTime = 5*time.Hour + 30*time.Minute
	for name, test := range map[string]struct {
		duration                     time.Duration
		normalCPU, cpu, cpuAfterPush float64
		isCharged                    bool
	}{
		"a short outage":        {12 * time.Minute, 0.45, 0.15, 0.45, false},
		"an outage":             {32 * time.Minute, 0.45, 0.15, 0.45, false},
		"a long outage":         {3 * time.Hour, 0.45, 0.15, 0.45, false},
		"a fix that has a cost": {32 * time.Minute, 0.45, 0.15, 0.64, true},
		"no outage":             {0, 0.45, 0, 0.64, true},
	} {
		fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, GetCPU: func(_ int, at time.Duration) float64 {
			switch {
			case at >= fixTime:
				return test.cpuAfterPush
			case at >= fixTime-test.duration:
				return test.cpu
			}
			return test.normalCPU
		}}, "")
		pushed := derivePushes(fleet, snapshot.Push{Service: "db", AppliedUnixMilli: fleet.Snapshot.SampleTime(0).Add(fixTime).UnixMilli(), IsUnmeasured: true})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v3}"), "surge-fleet")
		if len(result.failed) > 0 || result.isPlainPass() == test.isCharged {
			t.Errorf("%s: failures %v and unverified keys %v", name, result.failed, result.Unverified)
		}
	}
}
