package server

import (
	"cmp"
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestIdleCoresComputeTheProbableVerdictsOfAFit(t *testing.T) {
	const firstSpeculativeLevel = 8
	c := startRehearsalCluster(t, 1, Config{})
	var widestDigest string
	var hasSpeculated atomic.Bool
	// The widest envelope fails. The verdicts of narrower ones end only once the leader has assigned a speculative one.
	worker := c.startWorker(func(assignment *twinv1.Assignment) *twinv1.TaskResult {
		task := assignment.GetTask()
		if assignment.GetPriority() >= firstSpeculativeLevel {
			hasSpeculated.Store(true)
		}
		if widestDigest = cmp.Or(widestDigest, task.GetChangeDigest()); task.GetChangeDigest() == widestDigest {
			failed := verdict.Verdict{
				Scenario: getScenarioName(assignment), ScenarioDigest: task.GetScenarioDigest(), Result: verdict.Fail,
				Estimate: &verdict.Estimate{Service: "checkout", Mean: 2 * spec.One},
			}
			return &twinv1.TaskResult{Task: task, Output: testsupport.RequireValue(json.Marshal(failed))}
		}
		if !hasSpeculated.Load() {
			return nil
		}
		return reportPass(assignment)
	})
	id := c.submitRehearsal(api.RehearsalRequest{ChangeFile: &api.SourceFile{Name: "change.yaml", Text: "services: [checkout]\nset: {version: v2}\n"}})
	c.waitUntil("a speculative verdict is assigned", hasSpeculated.Load)
	c.waitForStatus(id, api.StatusPass)
	c.waitUntil("the unneeded verdicts have ended", worker.isIdle)
}
