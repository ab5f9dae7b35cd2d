package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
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

func TestStepBudgetCountsTheCurrentPods(t *testing.T) {
	change := testsupport.RequireValue(spec.ParseChange("", []byte("{services: [web], set: {a: 1}, rollout: [{budget: 1}, {budget: 25%}]}")))
	policy := &spec.Policy{MaxServicePercent: 25 * spec.One, MaxStageHosts: 1000}
	for request, isAllowed := range map[api.StepRequest]bool{
		{ToPercent: 25, PodCount: 4, ToPodCount: 1}:                                    true,
		{ToPercent: 25, PodCount: 40, ToPodCount: 10}:                                  false,
		{PodCount: 4, ToPodCount: 4}:                                                   false,
		{FromPercent: 2, ToPercent: 27, PodCount: 40, FromPodCount: 1, ToPodCount: 11}: true,
	} {
		testsupport.AssertEqual(t, fmt.Sprintf("%+v is allowed", request), describeStepExcess(request, change.GetStages(), policy, 4) == "", isAllowed)
	}
}
