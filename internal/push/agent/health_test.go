package agent

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOldHealthCheckAnswersNoSurvey(t *testing.T) {
	config := newConfig(t)
	config.HealthInterval = time.Hour
	a := testsupport.RequireValue(Open(config))
	defer a.Close()
	h := a.hosts[0]
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	monitor.Go(func() { a.monitorHealth(ctx) })
	testsupport.WaitUntil(t, "the first check has passed", func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if !h.history.hasPassed {
			return false
		}
		h.history.checkedAt -= 90 * time.Second
		h.answerSurvey(newSurvey(2 * time.Minute))
		testsupport.AssertEqual(t, "reports from a check in the first half of the stage", len(h.reports), 0)
		return true
	})
	testsupport.WaitUntil(t, "a further check answers the survey", func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.answerSurvey(newSurvey(2 * time.Minute))
		return len(h.reports) == 1 && h.reports[0].GetHealthy()
	})
}
