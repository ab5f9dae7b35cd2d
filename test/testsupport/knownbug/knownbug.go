// Package knownbug marks a test as an expected failure.
package knownbug

// Reporter is the part of testing.TB that this package uses.
type Reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// Expect ends the test of the open bug name. isPresent must be true only for that bug's own
// symptom; a broken set-up has to fail the test before this call. The test is skipped while the bug
// is present, and fails once it is fixed, so that the marker is replaced by an assertion.
func Expect(t Reporter, name string, isPresent bool, symptom string) {
	t.Helper()
	if !isPresent {
		t.Fatalf("known bug %s did not occur: make this a regular test, and remove it from the known issues in README.md", name)
		return
	}
	ExpectIntermittent(t, name, isPresent, symptom)
}

// ExpectIntermittent is Expect for a bug that depends on timing: a run without the symptom passes.
func ExpectIntermittent(t Reporter, name string, isPresent bool, symptom string) {
	t.Helper()
	if isPresent {
		t.Skipf("expected failure, known bug %s: %s", name, symptom)
	}
}
