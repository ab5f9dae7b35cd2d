package outcome

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// level is the constant load of api, on 10 hosts unless hostCount is set.
type level struct {
	// endOffset is added to the end of the later recording, which otherwise starts an hour after the rollout.
	endOffset                                    time.Duration
	cpu, requestRate, errorRate, calleeErrorRate float64
	hostCount                                    int
	// callerRequestRate is that of web, which sends callerShare of api's demand.
	callerRequestRate, callerShare float64
	failures                       []snapshot.Failure
}

var (
	testStart   = time.Date(2026, time.March, 2, 12, 0, 0, 0, time.UTC)
	normalLevel = level{cpu: 0.4, requestRate: 100}
)

func (l level) buildFleet(t *testing.T, end time.Time) *snapshot.Fleet {
	listPoints := func(requestRate, errorRate float64) (points []snapshot.MetricsPoint) {
		for sample := 0; sample < 720 && requestRate > 0; sample += 10 {
			points = append(points, snapshot.MetricsPoint{FirstSample: sample, RequestsPerSecond: snapshot.RoundToRatio(requestRate), ErrorRate: snapshot.RoundToRatio(errorRate)})
		}
		return points
	}
	calls := []snapshottest.Call{{Caller: "api", Callee: "db", Share: 1}}
	if l.callerShare > 0 {
		calls = append(calls, snapshottest.Call{Caller: "web", Callee: "api", Share: l.callerShare})
	}
	return &snapshottest.New(t, snapshottest.Fleet{
		End: end, ConfigYAML: "defaults: {autoscaler.enabled: false, replicas: 10}", Calls: calls,
		Services: []snapshottest.Service{
			{Name: "api", HostCount: max(l.hostCount, 10), CPU: l.cpu, Metrics: listPoints(l.requestRate, l.errorRate), Failures: l.failures},
			{Name: "db", HostCount: 3, CPU: 0.3, Metrics: listPoints(100, l.calleeErrorRate)},
			{Name: "web", HostCount: 3, CPU: 0.3, Metrics: listPoints(l.callerRequestRate, 0)},
		},
	}).Fleet
}

func compareLevels(t *testing.T, changeText string, before, after level, predecessors ...Predecessor) Result {
	fleet, envelope := before.buildFleet(t, testStart), spec.NewDefaultPolicy().Envelope
	change := testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("{services: [api], "+changeText+"}")))
	input := EffectInput{
		Fleet: fleet, Inferred: spec.Inferred{TargetCPU: spec.One / 2, MinHosts: 1, MaxHosts: 40, Replicas: 10},
		Change: fleet.Config.StartFit(&change, envelope), Service: "api", Tolerance: envelope,
	}
	prediction := Prediction{Service: "api", Baseline: ReadBaseline(NewRecording(fleet), "api", testStart, nil, predecessors), Effect: testsupport.RequireValue(ComputeEffect(input))}
	result, isCompared := prediction.Compare(NewRecording(after.buildFleet(t, testStart.Add(7*time.Hour+after.endOffset))), Span{testStart, testStart.Add(observationTime)}, nil)
	testsupport.AssertEqual(t, "isCompared", isCompared, true)
	return result
}

// listFailures returns ten failures of one sample each.
func listFailures(selectSlot func(index int) int, selectSample func(index int) int) (failures []snapshot.Failure) {
	for index := range 10 {
		failures = append(failures, snapshot.Failure{Slot: selectSlot(index), FirstSample: selectSample(index), LastSample: selectSample(index)})
	}
	return failures
}

func TestHarmIsWhatNothingElseExplains(t *testing.T) {
	const version = "set: {version: v2}"
	eachSlot, oneSlot := func(index int) int { return index }, func(int) int { return 0 }
	eachSample, oneSample := func(index int) int { return 600 + 10*index }, func(int) int { return 600 }
	for name, c := range map[string]struct {
		change        string
		before, after level
		expected      string
	}{
		"unchanged":                              {version, normalLevel, normalLevel, ""},
		"within the envelope":                    {version, normalLevel, level{cpu: 0.47, requestRate: 100}, ""},
		"beyond the envelope":                    {version, normalLevel, level{cpu: 0.55, requestRate: 100}, "cpu_cost"},
		"stated envelope":                        {version + ", envelope: {cpu_cost: 1.5}", normalLevel, level{cpu: 0.55, requestRate: 100}, ""},
		"modelled cost":                          {"multiply: {cpu_cost: 2}", normalLevel, level{cpu: 0.8, requestRate: 100}, ""},
		"modelled cost of one zone":              {"multiply: {cpu_cost: 2}, zones: [east-2]", normalLevel, level{cpu: 0.8, requestRate: 100}, "cpu_cost"},
		"missing saving":                         {"multiply: {cpu_cost: 0.5}", normalLevel, normalLevel, ""},
		"twice the demand":                       {version, normalLevel, level{cpu: 0.8, requestRate: 200}, ""},
		"idle work at a low demand":              {version, normalLevel, level{cpu: 0.38, requestRate: 10}, ""},
		"no request metrics":                     {version, level{cpu: 0.4}, level{cpu: 0.8}, ""},
		"end of an overload":                     {"set: {replicas: 20}", level{cpu: 1, requestRate: 100, errorRate: 0.4}, level{cpu: 0.85, requestRate: 100, hostCount: 20}, ""},
		"errors":                                 {version, normalLevel, level{cpu: 0.4, requestRate: 100, errorRate: 0.03}, "error_rate"},
		"errors that callers retry":              {version, normalLevel, level{cpu: 0.57, requestRate: 143, errorRate: 0.3}, "error_rate"},
		"errors of a surge at a low utilization": {version, normalLevel, level{cpu: 0.5, requestRate: 180, errorRate: 0.3}, ""},
		"errors of a callee":                     {version, normalLevel, level{cpu: 0.4, requestRate: 100, errorRate: 0.03, calleeErrorRate: 0.03}, ""},
		"errors of a surge":                      {version, normalLevel, level{cpu: 1, requestRate: 300, errorRate: 0.2}, ""},
		"accepted errors":                        {version + ", accept: [{service: api, check: failed_requests, up_to: 0.03}]", normalLevel, level{cpu: 0.4, requestRate: 100, errorRate: 0.03}, ""},
		"restarts":                               {version, normalLevel, level{cpu: 0.4, requestRate: 100, failures: listFailures(eachSlot, eachSample)}, "restarts"},
		"one broken host":                        {version, normalLevel, level{cpu: 0.4, requestRate: 100, failures: listFailures(oneSlot, eachSample)}, ""},
		"one outage":                             {version, normalLevel, level{cpu: 0.4, requestRate: 100, failures: listFailures(eachSlot, oneSample)}, ""},
	} {
		checks := ""
		for _, harm := range compareLevels(t, c.change, c.before, c.after).Harms {
			checks += harm.Check
		}
		testsupport.AssertEqual(t, name, checks, c.expected)
	}
}

// listSaturationHarms returns the harms of a saturated api that gets three times its requests, and fails four fifths of them.
func listSaturationHarms(t *testing.T, callerShare, callerRequestRate, calleeErrorRate float64) (checks []string) {
	before := level{cpu: 0.4, requestRate: 100, callerRequestRate: 50, callerShare: callerShare}
	after := level{cpu: 1, requestRate: 300, errorRate: 0.8, calleeErrorRate: calleeErrorRate, callerRequestRate: callerRequestRate, callerShare: callerShare}
	for _, harm := range compareLevels(t, "set: {version: v2}", before, after).Harms {
		checks = append(checks, harm.Check)
	}
	return checks
}

func TestRetriesOfStableCallersAreNoDemand(t *testing.T) {
	testsupport.AssertEqual(t, "stable caller", listSaturationHarms(t, 1, 50, 0), []string{"cpu_cost", "error_rate"})
	testsupport.AssertEqual(t, "surge of the caller", listSaturationHarms(t, 1, 150, 0), nil)
	testsupport.AssertEqual(t, "retries of a callee's errors", listSaturationHarms(t, 1, 50, 0.8), nil)
	testsupport.AssertEqual(t, "half of the demand from outside", listSaturationHarms(t, 0.5, 50, 0), nil)
}

func TestRetriesOfOutsideClientsSinceTheRolloutAreNoDemand(t *testing.T) {
	for name, c := range map[string]struct {
		after             level
		expectedHarmCount int
	}{
		"collapse since the rollout":  {level{requestRate: 300, errorRate: 0.8, endOffset: -time.Hour}, 2},
		"collapse before the rollout": {level{requestRate: 300, errorRate: 0.8, endOffset: -2 * time.Hour}, 0},
		"surge that is partly served": {level{requestRate: 300, errorRate: 0.2, endOffset: -time.Hour}, 0},
		"surge of a caller":           {level{requestRate: 300, errorRate: 0.8, endOffset: -time.Hour, callerShare: 0.5, callerRequestRate: 150}, 0},
	} {
		before := level{cpu: 0.4, requestRate: 100, callerShare: c.after.callerShare, callerRequestRate: 50}
		c.after.cpu = 1
		testsupport.AssertEqual(t, name, len(compareLevels(t, "set: {version: v2}", before, c.after).Harms), c.expectedHarmCount)
	}
}

func TestRetriesOfOutsideClientsAreNoDemand(t *testing.T) {
	knownbug.Expect(t, "retries-pass-as-demand", len(listSaturationHarms(t, 0, 0, 0)) == 0, "a version that saturates an entry point, whose clients retry, has no harm")
}

func TestPredictionsFollowTheRehearsedConfig(t *testing.T) {
	for change, expected := range map[string][2]float64{
		"multiply: {cpu_cost: 1.5}": {0.9, 10},
		"set: {replicas: 20}":       {0.3, 20},
		"set: {autoscaler.enabled: true, autoscaler.target_cpu: 0.35}":                           {6.0 / 18, 18},
		"set: {autoscaler.enabled: true, autoscaler.target_cpu: 0.35, autoscaler.max_hosts: 12}": {0.5, 12},
	} {
		result := compareLevels(t, change, normalLevel, level{cpu: 0.6, requestRate: 150})
		if math.Abs(result.Utilization.Predicted-expected[0]) > 0.005 || math.Abs(result.Hosts.Predicted-expected[1]) > 0.005 || math.Abs(result.DemandFactor-1.5) > 0.005 {
			t.Errorf("%s: utilization %+v, hosts %+v, demand %v; expected %v at 1.5", change, result.Utilization, result.Hosts, result.DemandFactor, expected)
		}
	}
}

func TestTheCostOfAPredecessorIsNotBlamed(t *testing.T) {
	doubled := Predecessor{CompletedAt: testStart.Add(-time.Minute), Effect: Effect{CPUCost: 2, MaxCPUCost: 2.4}}
	result := compareLevels(t, "set: {version: v2}", normalLevel, level{cpu: 0.8, requestRate: 100}, doubled)
	if len(result.Harms) > 0 || result.Utilization.Error > 0.005 {
		t.Errorf("harms %+v and utilization %+v; expected no harm and no error", result.Harms, result.Utilization)
	}
}

func TestAWindowEndsAtTheNextRolloutWhoseValuesStay(t *testing.T) {
	newRollout := func(status plan.Status, startHour, endHour time.Duration) *rollout {
		return &rollout{Rollout: &plan.Rollout{Status: status, StartedAt: testStart.Add(startHour * time.Hour), EndedAt: testStart.Add(endHour * time.Hour)}}
	}
	earlier, judged, reverted, next := newRollout(plan.StatusComplete, -3, -2), newRollout(plan.StatusComplete, 0, 1), newRollout(plan.StatusReverted, 2, 3), newRollout(plan.StatusComplete, 5, 6)
	rollouts := timeline{"api": {next, reverted, judged, earlier}}
	window, gaps := rollouts.selectWindow(judged, "api")
	testsupport.AssertEqual(t, "window", window, Span{judged.EndedAt, next.StartedAt})
	testsupport.AssertEqual(t, "gaps", gaps, []Span{next.getSpan(), reverted.getSpan(), earlier.getSpan()})
	testsupport.AssertEqual(t, "predecessors", rollouts.listPredecessors(next, "api", testStart), []*rollout{judged})
	intervals := readIntervals(normalLevel.buildFleet(t, testStart.Add(6*time.Hour)), "api", window, gaps)
	if hours := sumIntervals(intervals, (*interval).getHours); hours > 3 || hours < 2.8 {
		t.Errorf("%v hours are compared; expected just under 3", hours)
	}
}

func TestHarmAlsoNamesThePredecessorsThatTheBaselineLacks(t *testing.T) {
	newPredecessor := func(id string, age time.Duration) Predecessor {
		return Predecessor{ID: id, CompletedAt: testStart.Add(-age), Effect: Effect{CPUCost: 1, MaxCPUCost: 1.2}}
	}
	observed, failing := newPredecessor("observed", time.Hour), level{cpu: 0.4, requestRate: 100, errorRate: 0.03}
	for expected, predecessors := range map[string][]Predecessor{
		"are allowed":          {observed},
		"shows: second, first": {newPredecessor("first", 5*time.Minute), observed, newPredecessor("second", time.Minute)},
	} {
		if harms := compareLevels(t, "set: {version: v2}", normalLevel, failing, predecessors...).Harms; len(harms) != 1 || !strings.HasSuffix(harms[0].Description, expected) {
			t.Errorf("the harms are %+v; expected one that ends with %q", harms, expected)
		}
	}
}
