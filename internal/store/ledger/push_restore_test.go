package ledger

import (
	"fmt"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// applyLostWrite marks the ledger as restored, and lets the agent of h write a value of which the ledger has no record.
func (f *fileFleet) applyLostWrite(h *fileHost, key, value string) {
	f.updateState(func(tx *transaction) {
		tx.putHalt(rollout.HaltRecord{ID: rollout.RestoreHaltPrefix + "1", CreatedBy: restoreActor, IsCleared: true})
	})
	document := testsupport.RequireValue(configfile.Read(h.path))
	if h.request.GetHeld()[key] == nil {
		h.request.Held[key] = &twinv1.HeldValue{Value: testsupport.RequireValue(document.GetValue(key))}
	}
	f.applyPermit(h, document, &twinv1.Permit{Values: map[string]string{key: value}})
}

func TestRevertKeepsAWriteThatARestoreLost(t *testing.T) {
	for name, test := range map[string]struct{ isUnfinished, isOffline, isController bool }{
		"completed": {}, "unfinished": {isUnfinished: true}, "absent host": {isOffline: true}, "controller": {isController: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileFleet(t, nil, `{"mode":0}`)
			h := f.addHost("api-1", `{"mode":0}`)
			h.request.Controller = test.isController
			id := f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
			if f.runStage(id, f.hosts); !test.isUnfinished {
				f.endRollout(id)
			}
			f.applyLostWrite(h, "mode", "2")
			h.isOffline = test.isOffline
			f.revertRollouts(id)
			h.isOffline = false
			f.assertState(h, `{"mode":2}`, "api-1 [mode] []")
			testsupport.AssertEqual(t, "UpdatedHostCount", f.getRollout(id).UpdatedHostCount, 0)
			f.adoptDrift()
			f.assertState(h, `{"mode":2}`, "")
			f.assertState(f.hosts[0], `{"mode":0}`, "")
		})
	}
}

func TestRevertKeepsALostWriteOfAMappingOrItsMember(t *testing.T) {
	for _, test := range []struct{ key, value, lostKey, lostValue, expected, driftedKeys string }{
		{"cache", `{"size":1,"ttl":1}`, "cache.size", "2", `{"cache":{"size":2,"ttl":1}}`, "[cache cache.size]"},
		{"cache.size", "1", "cache", `{"size":2}`, `{"cache":{"size":2}}`, "[cache cache.size]"},
	} {
		f := newFileFleet(t, nil, `{"cache":{"size":0,"ttl":0}}`)
		id := f.pushValue(test.key, rollout.Value(test.value))
		f.applyLostWrite(f.hosts[0], test.lostKey, test.lostValue)
		f.revertRollouts(id)
		f.assertState(f.hosts[0], test.expected, "api-0 "+test.driftedKeys+" []")
	}
}

func TestRepeatingLostRevertsWritesNoRevertedValue(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`)
	h, first, second := f.hosts[0], f.pushValue("mode", "1"), f.pushValue("mode", "2")
	f.applyLostWrite(h, "mode", "0")
	h.writes = nil
	f.revertRollouts(second, first)
	f.assertState(h, `{"mode":0}`, "")
	f.assertWrites(h, "[]")
}

func TestRevertTakesNoPartOfARolloutThatALostWriteBuildsOn(t *testing.T) {
	f := newFileFleet(t, nil, "{}", "{}")
	id := f.startSettings(rollout.Setting{Key: "a", Value: "1"}, rollout.Setting{Key: "b", Value: "1"})
	f.runStage(id, f.hosts[:1])
	for _, h := range f.hosts {
		f.applyLostWrite(h, "a", "1")
		f.applyLostWrite(h, "b", "2")
	}
	f.pollHosts()
	f.revertRollouts(id)
	for _, h := range f.hosts {
		f.assertState(h, `{"a":1,"b":2}`, "api-0 [a b] []; api-1 [a b] []")
	}
}

func TestLostWriteOfOneHostConflictsWithTheRevertOfAnother(t *testing.T) {
	for lostValue, expectedKey := range map[string]string{"2": "mode", "0": ""} {
		f := newFileFleet(t, nil, `{"mode":0}`, `{"mode":0}`)
		r := f.getRollout(f.pushValue("mode", "1"))
		f.applyLostWrite(f.hosts[0], "mode", lostValue)
		f.pollHosts()
		_, hosts := f.readHostConfigs()
		key := readState(f.stateMachine, func(view *View) string { return rollout.FindLostWrites(view, f.recording, r, hosts).Key })
		testsupport.AssertEqual(t, "conflicting key with the value "+lostValue, key, expectedKey)
	}
}

func TestRevertRestoresALostWriteThatItsRolloutOverwrote(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		for _, key := range []string{"db", "db.password"} {
			f := newFileFleet(t, nil, `{"db":{"password":0,"port":0}}`)
			f.pushKeys("1", "db.password", "db.port")
			f.applyLostWrite(f.hosts[0], "db.password", "2")
			f.pollHosts()
			id := f.startSettings(rollout.Setting{Key: key, Value: "3"})
			if f.runStage(id, f.hosts); isComplete {
				f.endRollout(id)
			}
			f.revertRollouts(id)
			f.assertState(f.hosts[0], `{"db":{"password":2,"port":1}}`, "api-0 [db.password] []")
		}
	}
}

func TestLostWriteIsDriftAfterARollback(t *testing.T) {
	// The push has a new value, the lost one, or that of the backup.
	for _, value := range []rollout.Value{"3", "2", "1"} {
		for _, isComplete := range []bool{false, true} {
			for _, stagedCount := range []int{0, 2} {
				t.Run(fmt.Sprint(value, " ", isComplete, " ", stagedCount), func(t *testing.T) {
					f := newFileFleet(t, nil, "{}", "{}")
					f.pushValue("a", "1")
					f.applyLostWrite(f.hosts[0], "a", "2")
					f.pollHosts()
					f.applyLostWrite(f.hosts[1], "a", "2") // This host reports only after the start.
					id := f.startSettings(rollout.Setting{Key: "a", Value: value}, rollout.Setting{Key: "b", Value: "3"})
					if f.runStage(id, f.hosts[:stagedCount]); isComplete {
						f.endRollout(id)
					}
					f.pollHosts()
					f.revertRollouts(id)
					for _, h := range f.hosts {
						f.assertState(h, `{"a":2}`, "api-0 [a] []; api-1 [a] []")
					}
					f.adoptDrift()
					f.assertState(f.addHost("api-new", "{}"), `{"a":2}`, "")
				})
			}
		}
	}
}

func TestLateLostWriteDoesNotConflictWithTheRevertOfALaterPush(t *testing.T) {
	f := newFileFleet(t, nil, "{}", "{}")
	for _, h := range f.hosts {
		f.applyLostWrite(h, "a", "2")
	}
	late := f.hosts[1]
	late.isOffline = true
	id := f.pushKeys("3", "a", "b")
	late.isOffline = false
	f.assertState(late, `{"a":2,"b":3}`, "api-1 [a] []")
	_, hosts := f.readHostConfigs()
	key := readState(f.stateMachine, func(view *View) string { return rollout.FindLostWrites(view, f.recording, f.getRollout(id), hosts).Key })
	testsupport.AssertEqual(t, "conflicting key", key, "")
	f.revertRollouts(id)
	for _, h := range f.hosts {
		f.assertState(h, `{"a":2}`, "api-0 [a] []; api-1 [a] []")
	}
}

func TestLostValueOutlastsLaterRolloutsAndAbsences(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		f := newFileFleet(t, nil, `{"db":{"port":0,"user":0}}`, `{"db":{"port":0,"user":0}}`)
		h := f.hosts[1]
		f.applyLostWrite(h, "db", `{"port":2,"user":2}`)
		first, second := f.pushValue("db", `{"port":3}`), f.pushValue("db.user", "4")
		testsupport.AssertEqual(t, "rehearsed values", len(f.planOmissions(f.getRollout(first)).Settings["api-1"]), 2)
		h.isOffline = isOffline
		f.revertRollouts(second, first)
		h.isOffline = false
		f.assertState(h, `{"db":{"port":2,"user":2}}`, "api-1 [db db.user] []")
	}
}

func TestRevertReachesLostStagesAfterARevertedFix(t *testing.T) {
	for _, order := range [][]string{{"r2", "r1"}, {"r1", "r2"}} {
		f := newFileFleet(t, nil, "{}", "{}")
		id := f.startSettings(rollout.Setting{Key: "a", Value: "1"})
		f.runStage(id, f.hosts[:1])
		f.applyLostWrite(f.hosts[1], "a", "1")
		f.pollHosts()
		f.requireError(commitCommand(f.stateMachine, abortRolloutCommand, Intervention{Rollout: id}), nil)
		f.pushValue("a", "2")
		f.revertRollouts(order...)
		for _, h := range f.hosts {
			f.assertState(h, "{}", "")
		}
	}
}

func TestReimagedHostThatLacksAnAdoptedLostWriteHasDrift(t *testing.T) {
	f := newFileFleet(t, spec.Settings{"mode": "0"}, `{"mode":0}`)
	h := f.hosts[0]
	f.applyLostWrite(h, "mode", "1")
	f.adoptDrift()
	h.eraseAgent()
	f.writeFile(h, `{"mode":0}`)
	f.assertState(h, `{"mode":0}`, "api-0 [mode] []")
}

func TestLostWriteOutlastsTheAgentsDiskButNoEdit(t *testing.T) {
	for _, isEdited := range []bool{false, true} {
		f := newFileFleet(t, nil, `{"db":{"port":0}}`)
		h := f.hosts[0]
		f.pushValue("db", `{"port":1}`)
		f.applyLostWrite(h, "db", `{"port":2}`)
		f.pollHosts()
		h.eraseAgent()
		f.pollHosts()
		expectedFile, expectedDifferences := `{"db":{"port":2}}`, "api-0 [db.port] []"
		if isEdited {
			f.writeFile(h, `{"db":{"port":9}}`)
			f.pollHosts()
			expectedFile, expectedDifferences = `{"db":{"port":1}}`, ""
		}
		f.revertRollouts(f.pushValue("db.port", "3"))
		f.assertState(h, expectedFile, expectedDifferences)
	}
}

func (f *fileFleet) markSecondRestore() {
	f.updateState(func(tx *transaction) {
		tx.putHalt(rollout.HaltRecord{ID: rollout.RestoreHaltPrefix + "2", CreatedBy: restoreActor, IsCleared: true})
	})
}

func TestLostValueOutlastsASecondRestore(t *testing.T) {
	for _, isListed := range []bool{false, true} {
		f := newFileFleet(t, nil, "{}")
		h := f.hosts[0]
		f.pushValue("a", "1")
		f.applyLostWrite(h, "a", "2")
		f.pollHosts()
		id := f.startSettings(rollout.Setting{Key: "a", Value: "3"})
		if isListed {
			f.requireStage(id, nil, "api-0")
		}
		f.markSecondRestore()
		f.applyLostWrite(h, "a", "3")
		f.pollHosts()
		f.revertRollouts(id)
		f.assertState(h, `{"a":2}`, "api-0 [a] []")
	}
}

func TestRehearsalOfARevertHasNoLostSecret(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	h := f.hosts[0]
	f.applyLostWrite(h, "db", `{"port":2}`)
	f.applyLostWrite(h, "db.dsn", "7")
	h.request.Held["db.dsn"].Secret = true
	id := f.startSettings(rollout.Setting{Key: "db", Value: `{"port":3}`})
	f.endRollout(id)
	var visible []rollout.Value
	for _, setting := range f.planOmissions(f.getRollout(id)).Settings["api-0"] {
		if !setting.IsSecret {
			visible = append(visible, setting.Value)
		}
	}
	testsupport.AssertEqual(t, "values that are not secret", visible, []rollout.Value{`{"port":2}`})
}

func TestLostWriteThatPrecedesAPushIsNotItsOwnAfterASecondRestore(t *testing.T) {
	for _, value := range []rollout.Value{"2", "3"} {
		f := newFileFleet(t, nil, "{}", "{}")
		f.pushValue("a", "1")
		for _, h := range f.hosts {
			f.applyLostWrite(h, "a", "2")
		}
		f.pollHosts()
		id := f.startSettings(rollout.Setting{Key: "a", Value: value})
		f.runStage(id, f.hosts[:1])
		f.markSecondRestore()
		f.pollHosts()
		_, hosts := f.readHostConfigs()
		key := readState(f.stateMachine, func(view *View) string { return rollout.FindLostWrites(view, f.recording, f.getRollout(id), hosts).Key })
		testsupport.AssertEqual(t, "conflicting key", key, "")
		f.revertRollouts(id)
		f.assertState(f.hosts[1], `{"a":2}`, "api-0 [a] []; api-1 [a] []")
	}
}
