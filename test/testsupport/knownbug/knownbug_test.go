package knownbug

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

type recorder struct{ outcome string }

func (*recorder) Helper()                 {}
func (r *recorder) Fatalf(string, ...any) { r.outcome += "failed" }
func (r *recorder) Skipf(string, ...any)  { r.outcome += "skipped" }

func TestOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		mark      func(Reporter, string, bool, string)
		isPresent bool
		expected  string
	}{
		"present":              {Expect, true, "skipped"},
		"fixed":                {Expect, false, "failed"},
		"intermittent present": {ExpectIntermittent, true, "skipped"},
		"intermittent absent":  {ExpectIntermittent, false, ""},
	} {
		var actual recorder
		test.mark(&actual, "bug", test.isPresent, "symptom")
		testsupport.AssertEqual(t, name, actual.outcome, test.expected)
	}
}
