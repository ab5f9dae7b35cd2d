package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

// newUnsetFleetOfVersion2 returns the upgraded state of an unset of threads under version2. Of the hosts, api-0 had
// the key, api-1 never had it, and api-2 joined after the unset.
func newUnsetFleetOfVersion2(t *testing.T) (f *fileFleet, rolloutID string) {
	f = newFileFleet(t, spec.Settings{"threads": "16"}, `{"threads":16}`, `{}`)
	rolloutID = f.endRollout(f.startSettings(rollout.Setting{Key: "threads", Old: "16"}))
	f.pollHost(f.addHost("api-2", `{}`))
	f.updateState(func(tx *transaction) {
		tx.putRecord(tableCounters, versionCounter, version2)
		for _, h := range f.hosts {
			host, _ := tx.GetHostConfig(h.request.GetHost())
			host.Keys["threads"] = rollout.KeyState{Original: "16", Held: "=", Rollout: rolloutID}
			tx.putRecord(TableHostConfigs, host.Name, host)
		}
	})
	f.requireError(commitCommand(f.stateMachine, upgradeToVersion3Command, version3Input{}), nil)
	return f, rolloutID
}

func TestRevertOfAnUnsetOfVersion2WritesNoValueThatTheHostLacked(t *testing.T) {
	for _, hasLaterRollout := range []bool{false, true} {
		f, id := newUnsetFleetOfVersion2(t)
		if f.pollHosts(); hasLaterRollout {
			f.revertRollouts(f.pushValue("threads", "8"))
		}
		f.assertState(f.hosts[1], `{}`, "")
		f.revertRollouts(id)
		f.assertState(f.hosts[1], `{}`, "api-1 [threads] []")
		testsupport.AssertEqual(t, "file that had the key", f.hosts[0].readFile(), `{"threads":16}`)
		testsupport.AssertEqual(t, "file of the later host", f.hosts[2].readFile(), `{"threads":16}`)
		f.adoptDrift()
		f.assertState(f.hosts[1], `{}`, "")
	}
}

func TestRevertOfAnUnsetOfVersion2ShowsDriftIfTheAgentLostItsDisk(t *testing.T) {
	f, id := newUnsetFleetOfVersion2(t)
	f.hosts[0].eraseAgent()
	f.pollHosts()
	f.revertRollouts(id)
	f.assertState(f.hosts[0], `{}`, "api-0 [threads] []; api-1 [threads] []")
	f.pushValue("threads", "16")
	f.assertState(f.hosts[0], `{"threads":16}`, "")
}
