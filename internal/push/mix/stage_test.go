package mix

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func newLayerConfig(id string, setting rollout.Setting, hosts map[string]int64) rollout.ServiceConfig {
	return rollout.ServiceConfig{Layers: []rollout.Layer{{Rollout: id, IsLocked: true, Settings: []rollout.Setting{setting}, Hosts: hosts}}}
}

func TestPlatformIsChangedFromTheFirstStage(t *testing.T) {
	const key = "platform.reimage_time"
	recording, setting := newRecording(t), rollout.Setting{Key: key, Value: `"2h"`, Sequence: 1}
	configs := Configs{"": newLayerConfig("slow", setting, nil), "api": newLayerConfig("slow", setting, nil)}
	pinStage := func(stage Stage) *snapshot.Fleet {
		return &testsupport.RequireValue(recording.DeriveMix(testsupport.RequireValue(Build(&recording.Fleet, configs, nil, stage)))).Fleet
	}
	testsupport.AssertEqual(t, "edits before the first stage", len(pinStage(Stage{Rollout: "other"}).ListCurrentEdits("", nil)), 0)

	configs["api"] = newLayerConfig("slow", setting, map[string]int64{"api-0000": 1})
	values := testsupport.RequireValue(ResolveValues(pinStage(Stage{Rollout: "other"}), nil, "", ""))
	testsupport.AssertEqual(t, "value in another rollout's stage", values[key].Value, "2h")

	own := pinStage(Stage{Rollout: "slow"})
	edit, _ := own.GetChangeEdit(spec.NewChange(spec.ServiceSet{Group: spec.GroupAll}, spec.Edit{Set: spec.Settings{key: "2h"}}), "", nil)
	testsupport.AssertEqual(t, "edits of its own control", len(own.ListCurrentEdits("", nil)), 0)
	testsupport.AssertEqual(t, "value in its own candidate", edit.Set[key], "2h")
}

func TestSettledMemberFollowsAnEarlierRemovalOfItsMapping(t *testing.T) {
	config := newLayerConfig("aborted", rollout.Setting{Key: "db", Sequence: 2}, map[string]int64{"api-0000": 1})
	config.Committed = []rollout.Setting{{Key: "db.user", Value: `"b"`, Sequence: 3}}
	pinned := pinConfigs(newRecording(t), Configs{"api": config})
	edits := pinned.ListCurrentEdits("api", &snapshot.Host{Name: "api-0000"})
	testsupport.AssertEqual(t, "db.user", testsupport.RequireValue(pinned.Config.ResolveValues("api", spec.Inferred{}, edits...))["db.user"].Value, "b")
}

func TestZoneKeepsItsValueWhenARegionIsAddedOrRemoved(t *testing.T) {
	for pushedZone, recordedZone := range map[string]string{"a": "east/a", "east/a": "a"} {
		recording := newRecording(t)
		recording.Zones[0] = snapshot.Zone{Name: recordedZone, Region: "east"}
		pinned := pinConfigs(recording, Configs{"api": {Committed: []rollout.Setting{{Key: "threads", Zone: pushedZone, Value: "2", Sequence: 1}}}})
		testsupport.AssertEqual(t, "edits of "+recordedZone, len(pinned.ListCurrentEdits("api", &snapshot.Host{Zone: 0})), 1)
		testsupport.AssertEqual(t, "edits of another zone", len(pinned.ListCurrentEdits("api", &snapshot.Host{Zone: 1})), 0)
	}
}
