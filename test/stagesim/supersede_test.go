package stagesim

import (
	"strings"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

// supersedeRollout replaces the rollout by one of another value, with which the hosts of api use cpu millicores. They used 500 before their outage.
func (f *testFleet) supersedeRollout(cpu int64) {
	id := f.Rollout.ID + "+"
	request := plan.Request{ID: id, Plan: f.Stages, Supersedes: []string{f.Rollout.ID}}
	f.decide(func(decision *plan.Decision) error {
		return decision.QueueRollout(request, []plan.Target{{Service: "api", Edits: []plan.Edit{{Path: pushedKey, Value: `"` + id + `"`}}}})
	})
	for _, answer := range f.answers {
		answer.PastCpuMillicores = answer.GetCpuMillicores()
	}
	f.onApply = func(host string) {
		answer := &twinv1.HealthReport{Healthy: true, CpuMillicores: cpu, PastCpuMillicores: f.answers[host].GetCpuMillicores(), HealthyCpuMillicores: 500}
		f.agents[host].Unavailable, f.answers[host] = false, answer
	}
}

func TestReplacementOfACostlyFixKeepsItsBaseline(t *testing.T) {
	// The first fix waits for its completion, or has repaired 10 of 12 hosts.
	for _, duration := range []int{3000, 420} {
		f := startOutage(t, 12, 1500)
		f.runFor(duration)
		for range 2 {
			f.supersedeRollout(1500)
			f.runFor(3000)
			isHeld := strings.Contains(f.describeState(), "the cpu_cost is 3 times that before the outage")
			testsupport.AssertEqual(t, "status and hold of "+f.Rollout.ID, []any{f.Rollout.Status, isHeld}, []any{plan.StatusForward, true})
		}
		f.supersedeRollout(550)
		f.runFor(3000)
		testsupport.AssertEqual(t, "status of a cheap value", f.Rollout.Status, plan.StatusComplete)
		testsupport.AssertEqual(t, "remaining baselines", len(f.state.GetService("api").AbortedBaselines), 0)
	}
}
