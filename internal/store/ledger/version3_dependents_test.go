package ledger

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// repeatUpgrade removes from all rollouts what version2 did not store about their dependencies, and migrates the state again.
func (f *fileFleet) repeatUpgrade(ids ...string) {
	f.updateState(func(tx *transaction) {
		tx.putRecord(tableCounters, versionCounter, version2)
		for _, id := range ids {
			r, _ := tx.GetRollout(id)
			r.ContextDigest, r.MinCatchUpEnd, r.FirstRevertedSequence, r.MinRevertSequence = "", 0, 0, 0
			tx.putRecord(TableRollouts, id, r)
		}
	})
	f.requireError(commitCommand(f.stateMachine, upgradeToVersion3Command, version3Input{}), nil)
}

func TestUpgradeMarksTheRolloutsThatDependOnARevert(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	var ids []string
	for _, step := range []any{"a", "b", "c", "d", 1, "e", "f", 3, "g", 5, "h"} {
		f.wallTime = f.wallTime.Add(time.Minute)
		if key, isPush := step.(string); isPush {
			ids = append(ids, f.pushValue(key, "1"))
		} else {
			f.revertRollouts(ids[step.(int)])
		}
	}
	// An EndSequence counts only by the ends that it covers.
	describeMarks := func() (marks [][3]uint64) {
		for _, id := range ids {
			r, endCount := f.getRollout(id), uint64(0)
			for _, otherID := range ids {
				if other := f.getRollout(otherID); other.Outcome == rollout.OutcomeComplete && other.EndSequence <= r.MinCatchUpEnd {
					endCount++
				}
			}
			marks = append(marks, [3]uint64{endCount, r.FirstRevertedSequence, r.MinRevertSequence})
		}
		return marks
	}
	expected := describeMarks()
	f.repeatUpgrade(ids...)
	testsupport.AssertEqual(t, "marks", describeMarks(), expected)
}

func TestRevertOfARolloutOfVersion2NeedsVerdictsAfterAChangeDuringIt(t *testing.T) {
	for name, expected := range map[string]error{"revert": ErrRevertNeedsVerdicts, "adoption": ErrRevertNeedsVerdicts, "nothing": nil} {
		f := newFileFleet(t, nil, "{}")
		earlier := f.pushValue("a", "1")
		f.wallTime = f.wallTime.Add(time.Minute)
		id := f.startSettings(rollout.Setting{Key: "b", Value: "1"})
		f.wallTime = f.wallTime.Add(time.Minute)
		switch name {
		case "revert":
			f.revertRollouts(earlier)
		case "adoption":
			f.writeFile(f.hosts[0], `{"a":2}`)
			f.adoptDrift()
		}
		f.repeatUpgrade(earlier, f.endRollout(id))
		f.requireUnrehearsedRevert(id, expected)
	}
}

func TestRolloutThatSpansTheUpgradeRehearsesItsCompletion(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	id := f.startSettings(rollout.Setting{Key: "a", Value: "1"})
	f.runStage(id, f.hosts)
	f.repeatUpgrade(id)
	testsupport.AssertEqual(t, "the completion needs verdicts", f.getRollout(id).NeedsVerdicts(&rollout.Proposal{Action: rollout.ActionFinish}), true)
}
