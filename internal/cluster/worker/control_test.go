package worker

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/test/testsupport"
)

// executePair returns once the worker has executed the pair of run.
func (l *fakeLeader) executePair(id string, run model.RunSpec, reuse *twinv1.Reuse) {
	assignment := &twinv1.Assignment{
		Task: &twinv1.TaskIdentity{Id: id, Kind: twinv1.TaskKind_TASK_KIND_PAIR, SnapshotId: l.input.snapshot.ID},
		Run:  testsupport.RequireValue(json.Marshal(run)), Reuse: reuse,
	}
	l.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Assignment{Assignment: assignment}}
	l.waitForResult(id, noFailure)
}

func TestAWorkerStaysTheHolderOfTheBoundaryOfItsCones(t *testing.T) {
	leader := startLeader(t)
	worker, key := leader.startWorker(), workerlink.ComputeFaultFreeKey(leader.input.snapshot.ID, 2)
	service, _ := leader.input.snapshot.FindService("catalog")
	cone := &model.Cone{Services: []int{service}, IsFixed: true, Replicate: 2}
	run := model.RunSpec{Change: &leader.input.change, Mode: spec.ModeDeployed, Replicate: 7, LoadJitter: true, Cone: cone}
	leader.executePair("cone", run, &twinv1.Reuse{ControlKey: key, Replicate: 2, Differential: true})
	if !slices.Contains(worker.listControlKeys(), key) {
		t.Error("the worker does not report the boundary that it holds")
	}
}

func TestTheConesOfAWideChangeGoToTheWorkerOfItsExactRun(t *testing.T) {
	leader := startLeader(t)
	worker, change := leader.startWorker(), leader.input.change
	change.Services = spec.ServiceSet{Group: spec.GroupAll}
	run := model.RunSpec{Change: &change, Mode: spec.ModeDeployed, Replicate: 2, LoadJitter: true}
	leader.executePair("exact", run, &twinv1.Reuse{ControlKey: workerlink.ComputeFaultFreeKey(leader.input.snapshot.ID, 2), Replicate: 2})
	run.Replicate, run.Cone = 7, &model.Cone{Services: []int{0}, IsWide: true, Replicate: 2}
	requester := &task{Task: &workerlink.Task{}, fleet: worker.fleets.findFleet(leader.input.snapshot.ID)}
	if key := requester.describeReuse(run, rehearsal.FullRuns{}).GetControlKey(); key == workerlink.ComputeFaultFreeKey(leader.input.snapshot.ID, 2) ||
		!slices.Contains(worker.listControlKeys(), key) {
		t.Errorf("the cone has the key %d: expected that of the candidate among %v", key, worker.listControlKeys())
	}
}
