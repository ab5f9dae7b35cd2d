package supervisor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestHourlyActionRunsUnderFrequentElections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		for range 26 {
			term, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
			repeatEachFullHour(term, func(context.Context) { callCount++ })
			cancel()
		}
		testsupport.AssertEqual(t, "calls in three hours", callCount, 3)
	})
}
