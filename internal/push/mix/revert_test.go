package mix

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestInverseOfARemovedMappingRestoresItsMembers(t *testing.T) {
	for _, isExported := range []bool{false, true} {
		f := newSmallFleet(t)
		id := f.commitChange("services: [api], unset: [db]")
		if isExported {
			delete(f.recording.Config.Defaults, "db.pool.max")
		}
		_, inverse, _ := f.pinRevert(id)
		testsupport.AssertEqual(t, fmt.Sprint("values if exported is ", isExported), inverse.GetEdit("api", "").Set, spec.Settings{"db.pool.max": "10"})
		f.revertRollout(id)
		testsupport.AssertEqual(t, "value after the revert", resolveValue(f.pinCommitted(), nil, nil, "db.pool.max"), "10")
	}
}

func TestInverseRemovesANewKeyThatWasExportedSince(t *testing.T) {
	f := newSmallFleet(t)
	id := f.commitChange("services: [api], set: {workers: 16}")
	f.recording.Config.Defaults["workers"] = "16"
	_, inverse, _ := f.pinRevert(id)
	testsupport.AssertEqual(t, "removed keys", inverse.GetEdit("api", "").Unset, []string{"workers"})
}

func TestInverseOfAnUpgradeRunsTheStockController(t *testing.T) {
	f := newSmallFleet(t)
	pinned, change, _ := f.pinRevert(f.commitChange("services: all, controllers: {autoscaler: {executable: ./autoscaler}}"))
	encoded := testsupport.RequireValue(json.Marshal(change))
	var inverse spec.Change
	testsupport.RequireNoError(t, json.Unmarshal(encoded, &inverse))
	testsupport.AssertEqual(t, "process controllers of both runs", []int{len(pinned.Config.Controllers), len(pinned.Config.UpgradeControllers(&inverse).Controllers)}, []int{1, 0})
	if _, err := spec.ParseChange("", encoded); err == nil {
		t.Errorf("the change file %s is accepted without an executable", encoded)
	}
}

func TestInverseOfADroppedControllerSettingIsValid(t *testing.T) {
	f := newSmallFleet(t)
	upgrade := f.commitChange("services: all, controllers: {autoscaler: {executable: ./autoscaler, settings: {autoscaler.gain: 4}}}")
	id := f.commitChange("services: [api], set: {autoscaler.gain: 6}")
	f.revertRollout(upgrade)
	_, inverse, _ := f.pinRevert(id)
	testsupport.AssertEqual(t, "keys", inverse.ListKeys(), []string{"cpu_cost"})
}

func TestInverseOmitsZonesWithoutHosts(t *testing.T) {
	f := newSmallFleet(t)
	f.commitChange("edits: [{services: [api], zones: [east-1], set: {threads: 4}}, {services: [api], zones: [east-2], set: {threads: 2}}]")
	id := f.commitChange("services: [api], set: {threads: 8}")
	f.recording.Zones[1].Name = "other"
	_, inverse, _ := f.pinRevert(id)
	testsupport.AssertEqual(t, "zones", inverse.ListZones("api"), []string{"east-1"})
	testsupport.RequireValue(spec.ParseChange("", testsupport.RequireValue(json.Marshal(inverse))))
}

func TestInverseHasNoOldValueThatTheModelCannotRead(t *testing.T) {
	f := newSmallFleet(t)
	_, inverse, _ := f.pinRevert(f.commitRollout(f.startOnFiles("services: [api], set: {threads: 8, hostname: new}", "threads: 16, hostname: own")))
	testsupport.AssertEqual(t, "edit", inverse.Edits[0].Edit, spec.Edit{Set: spec.Settings{"threads": "16"}, Unset: []string{"hostname"}})
}

func TestInverseGivesEachHostItsOwnValue(t *testing.T) {
	f := newSmallFleet(t)
	pinned, inverse, _ := f.pinRevert(f.commitRollout(f.startOnFiles("services: [api], set: {max_retries: 1}", "max_retries: 7", "max_retries: 5")))
	testsupport.AssertEqual(t, "control", describeValues(pinned, nil, "max_retries"), "[1 1 1 1 1]")
	testsupport.AssertEqual(t, "candidate", describeValues(pinned, inverse, "max_retries"), "[7 5 5 5 5]")
}

func TestInverseOfAnAbortedRolloutChangesOnlyItsHosts(t *testing.T) {
	f := newSmallFleet(t)
	id := f.startOnFiles("services: [api], set: {max_retries: 1}", "max_retries: 5")
	f.reportValues("api", "max_retries: 1", 1)
	f.abortRollout(id)
	pinned, inverse, _ := f.pinRevert(id)
	testsupport.AssertEqual(t, "control", describeValues(pinned, nil, "max_retries"), "[5 1 5 5 5]")
	testsupport.AssertEqual(t, "candidate", describeValues(pinned, inverse, "max_retries"), "[5 5 5 5 5]")
	_, isTarget := pinned.GetChangeEdit(inverse, "api", f.getHost("api-0000"))
	testsupport.AssertEqual(t, "another host is a target", isTarget, false)
}
