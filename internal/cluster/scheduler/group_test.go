package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

// newGroupSimulation prewarms one scenario, whose narrow candidates spread, on half of workerCount one-core workers.
func newGroupSimulation(t *testing.T, workerCount int, runSeconds, groupSeconds float64) *simulation {
	s := newSimulation(t, workerCount, 1)
	s.setPlan(taskPlan{control: runSeconds, candidate: runSeconds, spreads: true, group: groupSeconds})
	s.prewarm(1)
	s.advance(time.Duration(10*runSeconds) * time.Second)
	return s
}

func (s *simulation) listGroupAssignments() []*twinv1.Assignment {
	return slices.DeleteFunc(slices.Clone(s.assignments), func(assignment *twinv1.Assignment) bool { return len(assignment.GetGroup()) == 0 })
}

func (s *simulation) requireNoReservedCore() {
	s.Helper()
	s.advance(time.Second)
	for _, w := range s.scheduler.workers {
		testsupport.AssertEqual(s, "load of "+w.address, w.computeLoad(lastLevel), 0)
	}
}

func TestLongRunThatSpreadsGetsAGroupOfItsOwn(t *testing.T) {
	s := newGroupSimulation(t, 60, 12, 6)
	s.mustSubmit("probe", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("probe", 7*time.Second)
	s.assignments = nil
	s.submitBacklog("alice", 2, 1)
	s.drainQueue()
	s.requireWaitBelow("alice-0", 7*time.Second)
	s.requireWaitBelow("alice-1", 7*time.Second)
	var members []string
	for _, assignment := range s.listGroupAssignments() {
		members = append(members, assignment.GetGroup()...)
	}
	slices.Sort(members)
	testsupport.AssertEqual(t, "distinct peers of both groups", len(slices.Compact(members)), 2*(peerGroupSize-1))
	testsupport.AssertEqual(t, "interrupted attempts", s.saves[0].InterruptedAttempts, 0)
	s.requireNoReservedCore()
}

func TestNoGroupStartsWhereItCannotPay(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount, changeCount int
		runSeconds               float64
		edits                    []func(*Rehearsal)
	}{
		"a short run":         {60, 1, 2, nil},
		"too few holders":     {14, 1, 12, nil},
		"a fleet-wide change": {60, 1, 12, []func(*Rehearsal){makeWide}},
		"a busy cluster":      {24, 24, 12, nil},
	} {
		s := newGroupSimulation(t, test.workerCount, test.runSeconds, 1)
		s.submitBacklog("alice", test.changeCount, 1, test.edits...)
		s.drainQueue()
		testsupport.AssertEqual(t, "groups for "+name, len(s.listGroupAssignments()), 0)
	}
}

func TestSlowGroupsDelayNothingAndEndUntilTheNextRecording(t *testing.T) {
	s := newGroupSimulation(t, 60, 12, 60)
	for index := range 3 {
		s.submitBacklog(fmt.Sprint(index), 3, 1)
		s.drainQueue()
		s.requireWaitBelow(fmt.Sprint(index, "-2"), 13*time.Second)
	}
	testsupport.AssertEqual(t, "groups of 9 runs", len(s.listGroupAssignments()), 1)
	s.requireNoReservedCore()
	s.scheduler.latestSnapshotID = "next"
	s.mustSubmit("later", "alice", 1)
	s.drainQueue()
	testsupport.AssertEqual(t, "groups after a new recording", len(s.listGroupAssignments()), 2)
}

func TestLongDifferentialRunGetsAFullOneBesideIt(t *testing.T) {
	for workerCount, limit := range map[int]time.Duration{60: 10 * time.Second, 8: 16 * time.Second} {
		s := newGroupSimulation(t, workerCount, 12, 6)
		s.setPlan(taskPlan{control: 12, candidate: 12, spreads: true, group: 6, untilSpread: 11})
		s.mustSubmit("change", "alice", 1)
		s.drainQueue()
		s.requireWaitBelow("change", limit)
		s.requireNoReservedCore()
	}
}

func TestSlowGroupIsNeverTheOnlyAttempt(t *testing.T) {
	s := newGroupSimulation(t, 60, 12, 60)
	s.setPlan(taskPlan{control: 12, candidate: 12, spreads: true, group: 60, untilSpread: 7})
	s.mustSubmit("late spread", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("late spread", 16*time.Second)

	s = newGroupSimulation(t, 60, 12, 60)
	s.mustSubmit("lost core", "alice", 1)
	s.advance(2 * time.Second)
	s.sessions[s.scheduler.groups.active[0].attempt.task.attempts[0].worker.session].isFrozen = true
	s.drainQueue()
	s.requireWaitBelow("lost core", 16*time.Second)
}

func TestLostGroupDelaysNothing(t *testing.T) {
	s := newGroupSimulation(t, 60, 12, 6)
	s.mustSubmit("change", "alice", 1)
	s.advance(3 * time.Second)
	s.sessions[s.scheduler.groups.active[0].attempt.worker.session].isFrozen = true
	s.drainQueue()
	s.requireWaitBelow("change", 13*time.Second)
	s.requireNoReservedCore()
}

func TestSlowGroupDelaysNoDifferentialRunThatSpreads(t *testing.T) {
	s := newGroupSimulation(t, 60, 12, 40)
	s.setPlan(taskPlan{control: 12, candidate: 12, spreads: true, group: 40, untilSpread: 5})
	s.mustSubmit("change", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("change", 16*time.Second)
	s.requireNoReservedCore()
}

func TestFullRunOfACostlyScenarioStartsBesideItsDifferentialRun(t *testing.T) {
	s := newSimulation(t, 60, 1)
	spreads := false
	s.getPlan = func(task *twinv1.TaskIdentity) taskPlan {
		switch {
		case task.GetScenarioDigest() != "scenario-0":
			return taskPlan{control: 4, candidate: 0.2}
		case spreads:
			return taskPlan{control: 16, candidate: 16, spreads: true, untilSpread: 3.5}
		}
		return taskPlan{control: 16, candidate: 0.5}
	}
	s.prewarm(8)
	s.advance(3 * time.Minute)
	s.assignments = nil
	s.mustSubmit("contained", "alice", 8)
	s.drainQueue()
	s.requireWaitBelow("contained", time.Second)
	testsupport.AssertEqual(t, "attempts of 8 verdicts", len(s.assignments), 9)
	testsupport.AssertEqual(t, "groups", len(s.listGroupAssignments()), 0)
	s.requireNoReservedCore()

	spreads = true
	s.mustSubmit("spreading", "alice", 8)
	s.drainQueue()
	s.requireWaitBelow("spreading", 16500*time.Millisecond)
}
