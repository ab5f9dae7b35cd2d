package admission

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger"
)

func TestRequestsOfLaterMinutesShareARefit(t *testing.T) {
	submittedAt := time.Date(2024, 1, 1, 12, 0, 59, 0, time.UTC)
	first := formatSharedAttempt(submittedAt)
	for status, isShared := range map[string]bool{ledger.StatusAccepted: true, ledger.StatusPass: true, ledger.StatusFail: false, "": false} {
		statuses := map[string]string{first: status}
		for _, delay := range []time.Duration{2 * time.Second, 10 * time.Minute} {
			attempt := selectRefitAttempt(submittedAt.Add(delay), func(attempt string) string { return statuses[attempt] })
			if (attempt == first) != isShared {
				t.Errorf("%v after attempt %s with the status %q, a request gets attempt %s", delay, first, status, attempt)
			}
		}
	}
}
