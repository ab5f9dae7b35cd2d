package workload

import (
	"testing"

	"github.com/kobaltline/twin/api"
)

func TestOnlyItsOwnFailedRehearsalExplainsTheRefusalOfARevert(t *testing.T) {
	refusal := api.Errorf(api.CodeGateRefused, "the change fails on snapshot 06ff0d664247 in: zone-loss-1")
	for _, test := range []struct {
		rehearsal api.RehearsalSummary
		expected  bool
	}{
		{api.RehearsalSummary{Status: api.StatusFail, ChangeName: "revert of rollout a", Snapshot: "06ff0d664247aa"}, true},
		{api.RehearsalSummary{Status: api.StatusPass, ChangeName: "revert of rollout a", Snapshot: "06ff0d664247aa"}, false},
		{api.RehearsalSummary{Status: api.StatusFail, ChangeName: "revert of rollout b", Snapshot: "06ff0d664247aa"}, false},
		{api.RehearsalSummary{Status: api.StatusFail, ChangeName: "revert of rollout a", Snapshot: "16ff0d664247aa"}, false},
	} {
		if actual := isRefusalForFailedRehearsal(refusal, "a", []api.RehearsalSummary{test.rehearsal}); actual != test.expected {
			t.Errorf("%+v: result = %t; expected %t", test.rehearsal, actual, test.expected)
		}
	}
}
