package scheduler

import (
	"slices"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestAnalysisPrefersTheHolderThenTheReporterThenTheSnapshot(t *testing.T) {
	now := time.Now()
	s := New(now, Config{})
	s.ReceiveHeartbeat(now, 1, &twinv1.Heartbeat{Address: "cold:1"})
	s.ReceiveHeartbeat(now, 2, &twinv1.Heartbeat{Address: "busy:1", SnapshotIds: []string{"snapshot"}})
	s.ReceiveHeartbeat(now, 3, &twinv1.Heartbeat{Address: "idle:1", SnapshotIds: []string{"snapshot"}})
	s.ReceiveHeartbeat(now, 4, &twinv1.Heartbeat{Address: "draining:1", SnapshotIds: []string{"snapshot"}, Draining: true})
	input := Input{SnapshotID: "snapshot"}
	for reporter, expected := range map[string]SessionID{"cold:1": 1, "busy:1": 2, "draining:1": 3, "unknown:1": 3} {
		if actual := s.SelectAnalysisSession(AnalysisTarget{input, "scenario", reporter}, map[SessionID]int{2: 1}); actual != expected {
			t.Errorf("reporter %s: session %d; expected %d", reporter, actual, expected)
		}
	}
	s.RestoreHolder(now, input, Scenario{Digest: "scenario"}, "busy:1")
	if actual := s.SelectAnalysisSession(AnalysisTarget{input, "scenario", "idle:1"}, map[SessionID]int{2: 1}); actual != 2 {
		t.Errorf("session %d; expected 2, which holds the control run", actual)
	}
}

func TestRunningTasksAreLimitedToTheOldest(t *testing.T) {
	now := time.Now()
	s := New(now, Config{})
	w := s.getWorker(now, "worker:1")
	for _, age := range []time.Duration{2, 1, 5, 3, 0, 4} {
		w.attempts = append(w.attempts, &attempt{task: &task{}, worker: w, startedAt: now.Add(-age * time.Second)})
	}
	var ages []float64
	for _, running := range s.ListRunningTasks(now, 3) {
		ages = append(ages, running.ElapsedSeconds)
	}
	if !slices.Equal(ages, []float64{5, 4, 3}) {
		t.Errorf("elapsed seconds = %v", ages)
	}
}
