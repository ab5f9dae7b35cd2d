// Package testsupport holds the assertions that the tests of all packages share. It imports no
// other package of this module, so any test can use it.
package testsupport

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"
)

// Timeout is long, because tests also run on overloaded machines.
const Timeout = 2 * time.Minute

// RequireValue returns value, and panics if err is not nil.
func RequireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// Failer is the part of testing.TB that a property test has too.
type Failer interface {
	Helper()
	Fatal(arguments ...any)
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t Failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireError ends the test unless err wraps expected.
func RequireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v; expected %v", err, expected)
	}
}

// AssertEqual fails the test, which continues, unless the values are deeply equal.
func AssertEqual[Value any](t testing.TB, subject string, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s: got %.2000s\nexpected %.2000s", subject, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

// WaitUntil polls condition, and ends the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", Timeout, description)
		}
	}
}
