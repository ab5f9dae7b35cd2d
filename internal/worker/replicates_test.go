package worker

import (
	"reflect"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/testsupport"
)

func TestReplicateGoesToAnIdlePeerAndThenToTheHolderOfItsControl(t *testing.T) {
	t.Parallel()
	ownerLeader := startLeader(t)
	peerLeader := ownerLeader.startSibling()
	owner, peer := ownerLeader.startWorker(), peerLeader.startWorker()
	ownerLeader.assignTask("paced", &twinv1.Assignment{Speed: 100, Peers: []*twinv1.Peer{{Address: peer.config.Address}}})
	testsupport.WaitUntil(t, "the owner is busy", func() bool { return owner.node.PartitionCount() > 0 })

	input := ownerLeader.input
	input.change.Set = spec.Settings{"crash": "always"}
	fleet, runner := owner.fleets.findFleet(input.snapshot.ID), &taskRunner{worker: owner, task: owner.tasks.listTasks()[0]}
	candidate, err := fleet.PlanCandidate(&input.change, &input.scenario)
	if err != nil {
		t.Fatal(err)
	}
	candidate.Replicate = 1
	expected, err := rehearsal.EvaluateReplicate(t.Context(), rehearsal.LocalRunner{}, fleet, candidate.RunSpec, rehearsal.Options{})
	if err != nil || len(expected.Violations) == 0 {
		t.Fatalf("local replicate is %+v with error %v, expected violations", expected, err)
	}
	checkDelegation := func(peerState string, expectedRunCount int) {
		t.Helper()
		actual, err := runner.delegateReplicate(t.Context(), candidate, rehearsal.Options{})
		if err != nil || (actual == nil) != (expectedRunCount == 0) ||
			actual != nil && (actual.Stats.Runs != expectedRunCount || !reflect.DeepEqual(actual.Violations, expected.Violations)) {
			t.Fatalf("peer %s: replicate is %+v with error %v, expected %d runs", peerState, actual, err, expectedRunCount)
		}
	}
	checkDelegation("without the snapshot", 0)
	if _, err := peer.fleets.getFleet(t.Context(), input.snapshot.ID, nil); err != nil {
		t.Fatal(err)
	}
	checkDelegation("idle", 2)
	peerLeader.assignTask("paced", &twinv1.Assignment{Speed: 100})
	testsupport.WaitUntil(t, "the peer is busy", func() bool { return peer.countIdleCores() == 0 })
	checkDelegation("busy, with the control run", 1)
	candidate.Replicate = 2
	checkDelegation("busy, without the control run", 0)
	_ = peer.Close()
	candidate.Replicate = 1
	checkDelegation("closed", 0)
}
