package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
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

// completeOverAdoptedValue returns an upgraded ledger with a rollout of version2 that has replaced the value 7 of the last host.
func completeOverAdoptedValue(t *testing.T) (f *fileFleet, later string) {
	f = newFileFleet(t, nil, `{"mode":0}`, `{"mode":0}`, `{"mode":0}`)
	f.pushValue("mode", "1")
	h := f.hosts[2]
	f.writeFile(h, `{"mode":7}`)
	f.adoptDrift()
	f.assertState(h, `{"mode":7}`, "")
	later = f.pushValue("mode", "2")
	f.updateState(func(tx *transaction) {
		tx.putRecord(tableCounters, versionCounter, version2)
		edit := tx.ListRolloutEdits(later)[0]
		edit.ReplacedLayers = nil
		tx.putRolloutEdit(later, edit)
	})
	f.requireError(commitCommand(f.stateMachine, upgradeToVersion3Command, version3Input{}), nil)
	return f, later
}

func TestRevertOfARolloutOfVersion2RestoresRecoveredLayers(t *testing.T) {
	f, later := completeOverAdoptedValue(t)
	listAdoptions := func(id string) []PastAdoption {
		r := f.getRollout(id)
		return readState(f.stateMachine, func(view *View) []PastAdoption { return view.ListDiscardedAdoptions(r) })
	}
	newer := f.pushValue("mode", "3")
	testsupport.AssertEqual(t, "adoptions that each rollout discarded", [2]int{len(listAdoptions(later)), len(listAdoptions(newer))}, [2]int{1, 0})
	layer := rollout.Layer{Settings: []rollout.Setting{{Key: "mode", Value: "7", Sequence: listAdoptions(later)[0].Sequence}}, Hosts: map[string]int64{"api-2": 1}}
	for range 2 {
		f.requireError(commitCommand(f.stateMachine, recoverLayersCommand, recoverLayersInput{later, map[string][]rollout.Layer{"api": {layer}}}), nil)
	}
	f.revertRollouts(newer, later)
	f.assertState(f.hosts[2], `{"mode":7}`, "")
	config, _ := f.readHostConfigs()
	testsupport.AssertEqual(t, "layer count", len(config.Layers), 1)
}
