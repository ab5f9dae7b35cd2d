package mix

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newOverloadedSeries returns a series whose service fails requests in surge-fleet unless its cpu_cost is below about 0.7.
func newOverloadedSeries(t *testing.T) *stepSeries {
	return newStepSeries(t, snapshottest.Service{HostCount: 12, CPU: 0.85}, "services: {db: {autoscaler.enabled: false, cpu_cost: 1}}", "surge-fleet")
}

// getFixedValue returns the value that db's latest fix gives to key, or "".
func (s *stepSeries) getFixedValue(key string) (value spec.Value) {
	pinned, _ := s.pinChange("image: v2")
	for _, edit := range snapshot.SelectEdits(pinned.GetLatestFix("db"), "") {
		if edit.Set[key] != "" {
			value = edit.Set[key]
		}
	}
	return value
}

func TestStepsAfterAFixEndWhereTheWholeChangeFails(t *testing.T) {
	s := newOverloadedSeries(t)
	s.commitChange("cpu_cost: 0.6")
	formatCost := func(thousandths int) string { return fmt.Sprint("cpu_cost: ", float64(thousandths)/1000) }
	wholeLimit, steppedLimit := 600, 600
	for wholeLimit < 1000 && s.passesScenario(formatCost(wholeLimit+4), "surge-fleet") {
		wholeLimit += 4
	}
	for steppedLimit < 1000 && s.passesScenario(formatCost(steppedLimit+4), "surge-fleet") {
		steppedLimit += 4
		s.commitChange(formatCost(steppedLimit) + fmt.Sprint(", image: v", steppedLimit))
	}
	// Near the limit, the comparison with the fix is inconclusive, and a step passes with an approval.
	if wholeLimit >= 900 || steppedLimit < wholeLimit || steppedLimit > wholeLimit+8 {
		t.Errorf("one change reaches %d thousandths, and steps reach %d; expected the same limit below 900, within 8", wholeLimit, steppedLimit)
	}
}

func TestOnlyAnImprovementByAMarginIsAFix(t *testing.T) {
	s := newOverloadedSeries(t)
	for _, step := range []struct {
		settings string
		expected spec.Value
	}{
		{"cpu_cost: 0.999", ""}, {"cpu_cost: 0.8", "0.8"}, {"cpu_cost: 0.5", "0.5"}, {"cpu_cost: 0.45", "0.5"},
		{"cpu_cost: 0.55, drain_time: 4m", "0.5"}, {"image: v3", "0.5"}, {"replicas: 7, cpu_cost: 0.3", "0.5"},
	} {
		s.commitChange(step.settings)
		testsupport.AssertEqual(t, "reference after "+step.settings, s.getFixedValue("cpu_cost"), step.expected)
	}
}

func TestARevertedFixIsNoReference(t *testing.T) {
	s := newOverloadedSeries(t)
	s.commitChange("cpu_cost: 0.8")
	fix := s.commitChange("cpu_cost: 0.5")
	testsupport.AssertEqual(t, "reference", s.getFixedValue("cpu_cost"), "0.5")
	s.revertRollout(fix)
	testsupport.AssertEqual(t, "reference after the revert", s.getFixedValue("cpu_cost"), "0.8")
}

func TestAnAdoptionIsNoFixAndHidesNone(t *testing.T) {
	s := newOverloadedSeries(t)
	s.commitChange("cpu_cost: 0.5")
	s.reportValues("db", "cpu_cost: 0.5")
	s.reportValues("db", "cpu_cost: 0.9")
	s.adoptDrift("db")
	testsupport.AssertEqual(t, "reference", s.getFixedValue("cpu_cost"), "0.5")
}

func TestEveryRolloutOfAnEarlierModelVersionIsAFix(t *testing.T) {
	saved := map[string]ledger.Verdict{"surge-fleet": {Canonical: []byte(`{"result":"pass","model_version":6,"assessment":{"edit_count":1}}`)}}
	testsupport.AssertEqual(t, "fixed services", ListFixedServices(saved, []plan.Target{{}, {Service: "db"}}), []string{"db"})
}

func TestAFixOfThePlatformIsAReference(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 9, CPU: 0.2}, `
defaults: {platform.provision_time: 3h}
services: {db: {autoscaler.enabled: true, autoscaler.min_hosts: 9, autoscaler.max_hosts: 18, autoscaler.target_cpu: 0.7}}`)
	buildChange := func(value string) *spec.Change {
		return parseChange("services: all, set: {platform.provision_time: " + value + "}")
	}
	evaluateValue := func(value string) verdict.Verdict {
		return s.evaluateChange(s.pinCommitted(), buildChange(value), "changed-load-ramp")
	}
	saved := map[string]ledger.Verdict{"": {Canonical: testsupport.RequireValue(json.Marshal(evaluateValue("4m")))}}
	s.commitRollout(s.startChange(buildChange("4m"), plan.Request{FixedServices: ListFixedServices(saved, []plan.Target{{}, {Service: "db"}})}))
	testsupport.AssertEqual(t, "first step", evaluateValue("4m10s").Result, verdict.Pass)
	s.commitRollout(s.startChange(buildChange("40m"), plan.Request{}))
	testsupport.AssertEqual(t, "last step", evaluateValue("40m10s").Result, verdict.Fail)
	testsupport.AssertEqual(t, "step back", evaluateValue("39m").Result, verdict.Pass)
}
