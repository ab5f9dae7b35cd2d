package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
)

func TestIncidentGoesFirstInAFullQueue(t *testing.T) {
	s := newSimulation(t, 2, 2)
	for index := range 2 * s.scheduler.config.QueueCapacity {
		_ = s.submitRehearsal(fmt.Sprint(index), fmt.Sprint("submitter-", index), 4, withPriority(api.PriorityUrgent))
	}
	if s.submitRehearsal("refused", "alice", 4, withPriority(api.PriorityUrgent)) == nil {
		t.Fatal("the queue is not full")
	}
	s.advance(time.Second)
	s.mustSubmit("incident", "alice", 4, withPriority(api.PriorityIncident))
	s.advance(15 * time.Second)
	s.requireWaitBelow("incident", 15*time.Second)
}
