package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRevertOfARolloutOfVersion2RestoresTheValueOfAnAbortedOne(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`, `{"mode":0}`)
	aborted := f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
	f.runStage(aborted, f.hosts[1:])
	f.requireError(commitCommand(f.stateMachine, abortRolloutCommand, Intervention{Rollout: aborted}), nil)
	first, second := f.pushValue("mode", "2"), f.pushValue("mode", "3")
	f.updateState(func(tx *transaction) {
		tx.putRecord(tableCounters, versionCounter, version2)
		for _, edit := range tx.ListRolloutEdits(first) {
			edit.ReplacedLayers = nil
			tx.putRolloutEdit(first, edit)
		}
	})
	f.requireError(commitCommand(f.stateMachine, upgradeToVersion3Command, version3Input{}), nil)
	f.revertRollouts(second)
	f.assertState(f.hosts[1], `{"mode":2}`, "")
	f.revertRollouts(first)
	f.assertState(f.hosts[0], `{"mode":0}`, "")
	f.assertState(f.hosts[1], `{"mode":1}`, "")
}

func TestUpgradeRestoresNoAbortedValueThatAnAdoptionMayHaveReplaced(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`, `{"mode":0}`)
	h, aborted := f.hosts[1], f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
	f.runStage(aborted, f.hosts[1:])
	f.requireError(commitCommand(f.stateMachine, abortRolloutCommand, Intervention{Rollout: aborted}), nil)
	f.writeFile(h, `{"mode":0}`)
	f.adoptDrift()
	later := f.pushValue("mode", "2")
	f.updateState(func(tx *transaction) {
		tx.putRecord(tableCounters, versionCounter, version2)
		edit := tx.ListRolloutEdits(later)[0]
		edit.ReplacedLayers = nil
		tx.putRolloutEdit(later, edit)
	})
	f.requireError(commitCommand(f.stateMachine, upgradeToVersion3Command, version3Input{}), nil)
	f.revertRollouts(later)
	f.assertState(h, `{"mode":0}`, "")
}

func TestRevertOfARolloutOfVersion2RestoresAnAdoptedHostValue(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`, `{"mode":0}`, `{"mode":0}`)
	f.pushValue("mode", "1")
	h := f.hosts[2]
	f.writeFile(h, `{"mode":7}`)
	f.adoptDrift()
	f.assertState(h, `{"mode":7}`, "")
	later := f.pushValue("mode", "2")
	f.updateState(func(tx *transaction) {
		tx.putRecord(tableCounters, versionCounter, version2)
		edit := tx.ListRolloutEdits(later)[0]
		edit.ReplacedLayers = nil
		tx.putRolloutEdit(later, edit)
	})
	f.requireError(commitCommand(f.stateMachine, upgradeToVersion3Command, version3Input{}), nil)
	f.revertRollouts(later)
	f.runCatchUps()
	knownbug.Expect(t, "upgraded-revert-loses-host-values", h.readFile() == `{"mode":1}`, "the host gets the committed value instead of its adopted one")
}
