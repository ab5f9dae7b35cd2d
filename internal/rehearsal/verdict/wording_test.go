package verdict_test

import (
	"encoding/json"
	"testing"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAnEstimateIsShownInTheUnitOfItsCheck(t *testing.T) {
	for fields, expected := range map[string]string{
		`"service":"db","check":"failed_requests","mean":3,"lower":1.5,"upper":4,"margin":0.002,"worst":0.01,"pairs":4`: "db: failed_requests " +
			"+0.60 percentage points (interval +0.30 to +0.80, margin 0.20, 4 pairs)",
		`"service":"db","check":"failed_requests","mean":8,"lower":-2,"upper":14,"margin":0.001,"worst":0.31,"pairs":12`: "db: failed_requests " +
			"at least +0.80 percentage points (interval -0.20 to +1.40 or more, worst pair +31.00, margin 0.10, 12 pairs)",
		`"service":"db","check":"error_spike","mean":5,"lower":-12,"upper":15,"margin":0.1,"worst":1,"pairs":2`: "db: error_spike " +
			"+50.0 percentage points (interval -100.0 to +100.0, margin 10.0, 2 pairs)",
		`"service":"db","check":"churn","mean":-0.5,"lower":-1,"upper":0,"margin":7,"pairs":2`: "db: churn " +
			"-3.5 restarts and reimages (interval -7.0 to +0.0, margin 7.0, 2 pairs)",
		`"check":"rollout","mean":5,"lower":5,"upper":5,"margin":0.2,"worst":1,"pairs":4`: "fleet: rollout " +
			"+100.0 percentage points of unfinished pushes (interval +100.0 to +100.0, margin 20.0, 4 pairs)",
	} {
		var estimate verdict.Estimate
		testsupport.RequireNoError(t, json.Unmarshal([]byte("{"+fields+"}"), &estimate))
		testsupport.AssertEqual(t, "description", verdict.DescribeEstimate(&estimate), expected)
	}
}

func TestAnEstimateShowsTheSizeOfAnOutage(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "db", HostCount: 12, CPU: 0.5}}})
	// The service can serve half of its requests, give or take the load's jitter of a tenth.
	estimate := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {cpu_cost: 4}"), "steady-state").verdicts[0].Estimate
	if worst := estimate.Worst.Float64(); worst < 0.45 || worst > 0.6 {
		t.Errorf("estimate is %s; expected a worst pair that fails about half of the requests", verdict.DescribeEstimate(estimate))
	}
}
