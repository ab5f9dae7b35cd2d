package worker

import (
	"encoding/json"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// startGroup returns the leaders and the workers of a group, whose first holderCount members have the test input's control.
func startGroup(t *testing.T, memberCount, holderCount int) (leaders []*fakeLeader, workers []*Worker, assignment *twinv1.Assignment) {
	first := startLeader(t)
	assignment = &twinv1.Assignment{Reuse: &twinv1.Reuse{ControlKey: 1, FullControl: true}}
	for index := range memberCount {
		leaders = append(leaders, first.startSibling())
		workers = append(workers, leaders[index].startWorker())
		if index > 0 {
			assignment.Group = append(assignment.Group, workers[index].config.Address)
		}
	}
	for _, leader := range leaders[:holderCount] {
		control := &twinv1.Assignment{
			Task: &twinv1.TaskIdentity{Id: "control", Kind: twinv1.TaskKind_TASK_KIND_CONTROL, SnapshotId: first.input.snapshot.ID}, Reuse: assignment.GetReuse(),
			ChangeJson: testsupport.RequireValue(json.Marshal(first.input.change)), ScenarioJson: testsupport.RequireValue(json.Marshal(first.input.scenario)),
		}
		leader.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Assignment{Assignment: control}}
	}
	for _, leader := range leaders[:holderCount] {
		leader.waitForResult("control", noFailure)
	}
	return leaders, workers, assignment
}

func TestCandidateExecutesOnTheMembersThatHoldItsControl(t *testing.T) {
	t.Parallel()
	leaders, workers, assignment := startGroup(t, 4, 3)
	workers[0].groupTimeout = time.Minute
	leaders[0].assignTask("a", assignment)
	result := leaders[0].waitForResult("a", noFailure)
	leaders[0].input.checkVerdict(t, result.GetOutput())
	var stats verdict.Stats
	testsupport.RequireNoError(t, json.Unmarshal(result.GetStatsJson(), &stats))
	if stats.Workers != 3 || stats.MultiWorkerEvents == 0 {
		t.Errorf("stats = %+v; expected a run on the 3 holders", stats)
	}
}

func TestGroupWithoutACommonLogReturnsItsTask(t *testing.T) {
	t.Parallel()
	leaders, _, assignment := startGroup(t, 3, 1)
	leaders[0].assignTask("a", assignment)
	if result := leaders[0].waitForResult("a", noFailure); result.GetSpread().GetControlKey() != 1 || len(result.GetOutput()) > 0 {
		t.Errorf("result = %v; expected only the assignment's reuse", result)
	}
}
