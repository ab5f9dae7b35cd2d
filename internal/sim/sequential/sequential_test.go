package sequential_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// runNaively executes one step at a time by linear search, without the shared queue, fan-out or batching.
func runNaively(t *testing.T, model sim.Model) *sim.Result {
	t.Helper()
	executor, pending := sim.NewExecutor(&model), make([][]sim.Event, model.LPCount)
	var processes []sim.Process
	for id := range sim.LPID(model.LPCount) {
		processes = append(processes, sim.NewProcess(&model, id))
	}
	deliver := func(_ *sim.Process, outputs []sim.Event, _ []sim.Call) {
		for _, event := range outputs {
			receivers := []sim.LPID{event.Target.LP()}
			if event.Target.IsTopic() {
				receivers = model.Subscribers[event.Target.Topic()]
			}
			for _, id := range receivers {
				pending[id] = append(pending[id], event)
			}
		}
	}
	for now := range model.EndTime {
		for id := range slices.Backward(processes) {
			pending[id] = slices.DeleteFunc(pending[id], func(event sim.Event) bool { return event.ReceiveTime < now })
			inbox := slices.DeleteFunc(slices.Clone(pending[id]), func(event sim.Event) bool { return event.ReceiveTime > now })
			if len(inbox) == 0 && processes[id].WakeTime != now {
				continue
			}
			slices.SortFunc(inbox, func(a, b sim.Event) int { return sim.CompareEvents(&a, &b) })
			outputs, _ := executor.Step(&processes[id], now, inbox)
			deliver(nil, outputs, nil)
			if err := executor.ResumeSuspended(deliver); err != nil {
				t.Fatal(err)
			}
		}
	}
	var results []sim.LPResult
	for id := range processes {
		results = append(results, processes[id].BuildResult(new([]byte)))
	}
	return sim.NewResult(results, sim.Stats{})
}

func TestRunMatchesNaiveEngineAndReportsEveryRecord(t *testing.T) {
	for seed := range uint64(500) {
		model := simtest.NewRandomModel(seed)
		observed, lastTime := make([][]sim.Record, model.LPCount), sim.Time(-1)
		actual, err := sequential.Run(t.Context(), model, sequential.Options{
			BeforeTime: func(now sim.Time) error { lastTime = now; return nil },
			OnRecord:   func(id sim.LPID, record sim.Record) error { observed[id] = append(observed[id], record); return nil },
			OnEvent: func(event sim.Event) error {
				if event.SendTime != lastTime {
					t.Errorf("seed %d: event %+v is reported at time %d", seed, event, lastTime)
				}
				return nil
			},
		})
		if err == nil {
			err = simtest.CompareResults(runNaively(t, model), actual)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for id, records := range observed {
			if !slices.Equal(records, actual.DecodeRecords(sim.LPID(id))) {
				t.Fatalf("seed %d: the observed records of LP %d differ from the result's", seed, id)
			}
		}
	}
}
