package verdict_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// The rehearsals are the reference: a listed gap is the reason of a real approval, and stating the setting removes both.
func TestGapsPredictApprovals(t *testing.T) {
	for _, test := range []struct{ setting, value, key, edit string }{
		{"autoscaler.enabled", "false", verdict.OpaqueKeys, "image: v2"},
		{"startup_time", "20s", "repair.startup_grace", "repair.startup_grace: 5m"},
		{"concurrency", "8", "concurrency", "concurrency: 16"},
		{"warmup_time", "1m", "cold_call_factor", "cold_call_factor: 1.1"},
	} {
		for _, config := range []string{"", "defaults: {" + test.setting + ": " + test.value + "}"} {
			fleet := newShop(t, 12, 0.5, config)
			isListed := slices.ContainsFunc(verdict.ListGaps(fleet.Prepared), func(gap verdict.Gap) bool {
				return gap.Name == test.setting && slices.Contains(gap.Keys, test.key)
			})
			result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.edit+"}"), "steady-state")
			isReason := slices.ContainsFunc(result.Unverified, func(key verdict.UnverifiedKey) bool { return strings.Contains(key.Reason, test.setting+" (assumed") })
			testsupport.AssertEqual(t, "gap and reason for "+test.edit+" with "+config, [2]bool{isListed, isReason}, [2]bool{config == "", config == ""})
		}
	}
}

func TestGapsCountOnlyTheServicesThatHaveThem(t *testing.T) {
	gaps := verdict.ListGaps(newShop(t, 12, 0.5, "services: {db: {warmup_time: 1m}}").Prepared)
	warmup := gaps[slices.IndexFunc(gaps, func(gap verdict.Gap) bool { return gap.Name == "warmup_time" })]
	testsupport.AssertEqual(t, "gap", warmup, verdict.Gap{
		Kind: "setting", Name: "warmup_time", ApprovalCount: 4, ServiceCount: 2, Keys: []string{"cold_call_factor", "warmup_cpu_cost"},
	})
	testsupport.AssertEqual(t, "order", slices.IsSortedFunc(gaps, func(a, b verdict.Gap) int { return b.ApprovalCount - a.ApprovalCount }), true)
}
