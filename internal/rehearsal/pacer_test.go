package rehearsal

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestPacedRunLastsForTheWholeWindow(t *testing.T) {
	fleet, err := NewFleet(snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.4}}}))
	testsupport.RequireNoError(t, err)
	change, source := parseInput(t, "services: [api], set: {max_retries: 1}", "")
	for _, engine := range []string{EngineOptimistic, EngineSequential} {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, _, err := Evaluate(ctx, LocalRunner{}, fleet, change, source, Options{Engine: engine, Speed: 600})
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("engine %s: error = %v; expected a run of 36 s to reach the timeout", engine, err)
		}
	}
}
