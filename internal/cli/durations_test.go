package cli

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestDurationFlagsTakeTheSpellingsOfPrometheus(t *testing.T) {
	for _, test := range []struct{ command, flag, text, expected string }{
		{"fleet import", "interval", "90", "1m30s"},
		{"fleet import", "interval", "1m30s", "1m30s"},
		{"fleet import", "every", "1d", "24h0m0s"},
		{"fleet import", "query-timeout", "7.5", "7.5s"},
		{"token create", "validity", "1w1d12h", "204h0m0s"},
		{"token create", "validity", "1.5h", "1h30m0s"},
		{"token create", "validity", "90", "refused"},
		{"worker", "max-inline-cost", "500us", "500µs"},
	} {
		command, _, err := newRootCommand().Find(strings.Fields(test.command))
		testsupport.RequireNoError(t, err)
		actual := "refused"
		if command.Flags().Set(test.flag, test.text) == nil {
			actual = command.Flags().Lookup(test.flag).Value.String()
		}
		testsupport.AssertEqual(t, "--"+test.flag+" "+test.text, actual, test.expected)
	}
}

func TestPolicyTakesDays(t *testing.T) {
	policy := testsupport.RequireValue(spec.ParsePolicy("policy.yaml", []byte("max_snapshot_age: 1d12h")))
	testsupport.AssertEqual(t, "max_snapshot_age", policy.MaxSnapshotAge, 36*spec.Hour)
}
