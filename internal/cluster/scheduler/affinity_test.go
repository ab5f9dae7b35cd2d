package scheduler

import (
	"testing"
	"time"
)

func TestFurtherVersionGoesToTheWorkersOfTheFirst(t *testing.T) {
	for _, plan := range []taskPlan{{control: 2, candidate: 0.1}, {control: 2, candidate: 2, spreads: true}} {
		s := newSimulation(t, 16, 2)
		s.setPlan(plan)
		submit := func(id, fields string) map[string]string {
			s.mustSubmit(id, "a", 20, func(r *Rehearsal) { r.ChangeJSON = []byte(`{"name":"` + id + `","services":["web"],` + fields + `}`) })
			s.drainQueue()
			reporters := map[string]string{}
			for _, save := range s.saves {
				if task := save.Result.GetTask(); task.GetChangeDigest() == id {
					reporters[task.GetScenarioDigest()] = save.Reporter
				}
			}
			return reporters
		}
		first := submit("v1", `"set":{"image":"v1"}`)
		submit("other", `"multiply":{"cpu_cost":1.1}`)
		assignmentCount, further := len(s.assignments), submit("v2", `"set":{"flag":"on"}`)
		for scenario, expected := range first {
			if further[scenario] != expected {
				t.Errorf("plan %+v: %s has its verdict from %q; expected %q", plan, scenario, further[scenario], expected)
			}
		}
		if count := len(s.assignments) - assignmentCount; len(first) != 20 || count != 20 {
			t.Errorf("plan %+v: %d assignments for %d scenarios", plan, count, len(first))
		}

		for _, w := range s.workers {
			w.storedPairs = nil
		}
		if reporters := submit("v3", `"set":{"image":"v3"}`); len(reporters) != 20 || s.completed["v3"].wait > s.completed["v1"].wait+time.Second {
			t.Errorf("plan %+v: after the workers lost their pairs, %d verdicts took %v", plan, len(reporters), s.completed["v3"].wait)
		}
	}
}
