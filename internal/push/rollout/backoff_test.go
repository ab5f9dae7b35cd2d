package rollout

import (
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestUnansweredHostBacksOffUnlessItsRequestIsUrgent(t *testing.T) {
	for name, prompt := range map[string]func(*Host){
		"stage":          func(h *Host) { h.ScheduleRequest(&twinv1.Invitation{Rollout: "a"}) },
		"unknown halt":   func(h *Host) { h.ScheduleRequest(&twinv1.Invitation{Urgent: true}) },
		"servers return": (*Host).ResetClearedHalts,
		"restore":        func(h *Host) { h.ReceiveNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "restore-0123456789abcdef"}}) },
	} {
		h, now, requestCount := NewHost(&twinv1.HostState{}, "instance"), time.Duration(0), 0
		for ; now < 5*time.Minute || h.isWaiting; now += time.Second {
			if request, _ := h.PollRequest(now); request != nil {
				requestCount++
			}
		}
		if requestCount < int(now/(PermitLifetime+maxRetryDelay)) || requestCount > int(now/PermitLifetime/3) {
			t.Errorf("%d requests in %v; expected a third of those without a backoff at most", requestCount, now)
		}
		h.retryAt = now + maxRetryDelay
		h.ScheduleRequest(&twinv1.Invitation{})
		testsupport.AssertEqual(t, "a request is due after a plain invitation", h.IsRequestDue(now), false)
		prompt(h)
		testsupport.AssertEqual(t, "a request is due after: "+name, h.IsRequestDue(now), true)
	}
}
