package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
