package dispatch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAnalysisWaitsUntilItsCallersDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan *twinv1.TaskResult, 1)
		time.AfterFunc(3*analysisTimeout, func() { results <- &twinv1.TaskResult{Output: []byte("1")} })
		if _, err := waitForAnalysis(t.Context(), nil, results); err == nil {
			t.Fatal("an analysis without a deadline has outlasted analysisTimeout")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		testsupport.AssertEqual(t, "output", string(testsupport.RequireValue(waitForAnalysis(ctx, nil, results))), "1")
	})
}
