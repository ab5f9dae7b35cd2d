package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// newExpressSimulation has 8 cores, and runs of 1 s, except that those of a change named "long" take 20 s. No run is differential.
func newExpressSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 2, 4)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		if strings.HasPrefix(identity.GetChangeDigest(), "long") {
			return taskPlan{control: 1, candidate: 20}
		}
		return taskPlan{control: 1, candidate: 1}
	}
	s.prewarm(48)
	s.advance(time.Minute)
	return s
}

func TestNarrowChangePausesAWideOne(t *testing.T) {
	s := newExpressSimulation(t)
	s.mustSubmit("long", "alice", 48, makeWide)
	s.advance(time.Second)
	s.mustSubmit("narrow", "bob", 16)
	s.drainQueue()
	s.requireWaitBelow("narrow", 3100*time.Millisecond)
}

func TestNarrowChangeThatTurnsOutCostlyIsPausedToo(t *testing.T) {
	s := newExpressSimulation(t)
	s.mustSubmit("long", "alice", 48)
	s.advance(time.Minute)
	s.mustSubmit("narrow", "bob", 16)
	s.drainQueue()
	s.requireWaitBelow("narrow", 3100*time.Millisecond)
}

func TestStreamOfNarrowChangesAtMostTriplesTheWaitOfAWideOne(t *testing.T) {
	s := newExpressSimulation(t)
	s.mustSubmit("wide", "alice", 48, makeWide) // Alone, it takes 6 s.
	for index := range 60 {
		s.mustSubmit(fmt.Sprint("narrow-", index), "bob", 8)
		s.advance(time.Second)
	}
	s.requireWaitBelow("wide", 48*time.Second) // It takes 16 s if no rehearsal is express, and never ends without the limit.
}

// withFullRuns makes each verdict execute its control and a full candidate.
var withFullRuns = withOptions(api.RunOptions{NoReuse: true})

func TestCheapNarrowChangePassesAnOlderCostlierOne(t *testing.T) {
	s := newExpressSimulation(t)
	s.mustSubmit("costlier", "alice", 48)
	s.advance(1500 * time.Millisecond)
	s.mustSubmit("cheap", "bob", 6)
	s.drainQueue()
	s.requireWaitBelow("cheap", 3*time.Second)
}

func TestDemotedNarrowChangeGetsMoreCoresThanWideOnes(t *testing.T) {
	s := newExpressSimulation(t)
	for _, submitter := range []string{"a", "b", "c"} {
		s.mustSubmit(submitter, submitter, 96, makeWide)
	}
	s.mustSubmit("narrow", "bob", 24, withFullRuns)
	s.scheduler.demoteJob(s.scheduler.jobs["narrow"])
	s.drainQueue()
	s.requireWaitBelow("narrow", 15*time.Second) // An equal share takes 24 s.
}

func TestFailedRehearsalYieldsToAnotherSubmitter(t *testing.T) {
	s := newExpressSimulation(t)
	s.isHarmful = func(identity *twinv1.TaskIdentity) bool { return identity.GetChangeDigest() == "harmful" }
	s.mustSubmit("harmful", "alice", 200, makeWide)
	s.advance(1500 * time.Millisecond)
	s.mustSubmit("other", "bob", 48, makeWide) // Alone, it takes 6 s, and 12 s with an equal share.
	s.drainQueue()
	s.requireWaitBelow("other", 10*time.Second)
}

func TestCheapFailedRehearsalDoesNotWaitForItsSubmittersCostlyOne(t *testing.T) {
	s := newExpressSimulation(t)
	s.isHarmful = func(identity *twinv1.TaskIdentity) bool { return identity.GetChangeDigest() == "harmful" }
	s.mustSubmit("wide", "alice", 400, makeWide)
	s.advance(3 * time.Second)
	s.mustSubmit("harmful", "alice", 24, withFullRuns)
	s.drainQueue()
	s.requireWaitBelow("harmful", 12*time.Second)
}
