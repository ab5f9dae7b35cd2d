package ledger

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// Hosts keep the sequences of the rollouts that a restored backup lacks.
func TestRolloutAfterRestoreIsOrderedAfterLostRollouts(t *testing.T) {
	runRollout := func(m *stateMachine, id string) *rollout.Rollout {
		m.startRollout(id, "[{budget: 1, bake: 1m}]")
		m.requireError(commitCommand(m, abortRolloutCommand, Intervention{Rollout: id}), nil)
		return m.getRollout(id)
	}
	original, restored := newStateMachine(t, "{}"), newStateMachine(t, "{}")
	previous := runRollout(original, "lost")
	for _, step := range []struct {
		id        string
		clockStep time.Duration
	}{{"after_restore", time.Minute}, {"after_clock_jump", -time.Hour}} {
		restored.wallTime = restored.wallTime.Add(step.clockStep)
		current := runRollout(restored, step.id)
		if current.Sequence <= previous.Sequence || current.EndSequence <= previous.EndSequence {
			t.Errorf("%s has the sequences %d and %d; expected more than %d and %d",
				step.id, current.Sequence, current.EndSequence, previous.Sequence, previous.EndSequence)
		}
		previous = current
	}
}
