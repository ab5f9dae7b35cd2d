package migration

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/historytest"
)

// checkConversion requires that the conversion needs no override, so that the invariant holds without any repair, and that it knows every value.
func checkConversion(t *testing.T, store *storage.Store, description string) {
	// A fleet.yaml with the reverted size keeps the correction of that key in force.
	for _, defaults := range []spec.Settings{nil, {"size": "32"}} {
		testsupport.RequireNoError(t, ledger.ReadStore(store, func(view *ledger.View) error {
			decision := plan.NewState().BeginDecision(time.Time{})
			overrides, err := Convert(view, &rollout.Recording{Config: spec.FleetConfig{Defaults: defaults}}, decision)
			if err != nil || len(overrides) > 0 {
				t.Fatalf("%s with the defaults %v: overrides %v, error %v", description, defaults, overrides, err)
			}
			for old := range view.OpenLegacy().ScanHostConfigs() {
				keys := parsePaths(slices.Collect(maps.Keys(old.Keys)))
				if !decision.Hosts[old.Name].ReportedPaths.CoversAll(keys) {
					t.Fatalf("%s: host %s has only the paths %v of %v", description, old.Name, decision.Hosts[old.Name].ReportedPaths, keys)
				}
			}
			return nil
		}))
	}
}

func TestEveryStateOfARecordedHistoryConvertsWithoutAnOverride(t *testing.T) {
	for _, names := range [][2]string{{"initial", "final"}, {"restored", "restored-final"}} {
		history := historytest.Extract(t, "5bbaea3b")
		store := history.OpenStore(names[0])
		for index, entry := range history.ListCommands(names[0], names[1]) {
			testsupport.RequireValue(ledger.ApplyEntry(store, entry))
			checkConversion(t, store, fmt.Sprint("entry ", index, " of ", names[1]))
		}
	}
}

func TestStatesOfVersion2ConvertAfterTheirUpgrade(t *testing.T) {
	const stride = 23
	entries := historytest.Extract(t, "a6dcb8e").ListCommands("initial", "final")
	for count := len(entries); count > 0; count -= stride {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			store := historytest.Extract(t, "a6dcb8e").OpenStore("initial")
			for _, entry := range entries[:count] {
				testsupport.RequireValue(ledger.ApplyEntry(store, entry))
			}
			testsupport.RequireValue(ledger.ApplyCommand(store, "upgrade_version3", time.Time{}, struct{}{}))
			checkConversion(t, store, "the upgraded state")
		})
	}
}

// No recorded state needs an override, so this damages a converted config.
func TestHostThatTheConvertedConfigWouldChangeKeepsItsValue(t *testing.T) {
	store := historytest.Extract(t, "5bbaea3b").OpenStore("final")
	testsupport.RequireNoError(t, ledger.ReadStore(store, func(view *ledger.View) error {
		c := newConverter(view, &rollout.Recording{}, plan.NewState().BeginDecision(time.Time{}))
		c.convertRecords()
		service := c.decision.Services["api"]
		service.Committed = service.Committed.SetPath("", "flag", nil, revision.Source{})
		overrides, err := c.enforceInvariant()
		testsupport.AssertEqual(t, "overrides", overrides, []Override{{"api-0", "flag"}, {"api-1", "flag"}, {"api-2", "flag"}})
		testsupport.AssertEqual(t, "value of api-0", service.Committed.SelectConfig(c.decision.Hosts["api-0"].GetScope()).GetValue("flag"), "true")
		return err
	}))
}

func (l *oldLedger) convert(t *testing.T) *plan.Decision {
	decision := plan.NewState().BeginDecision(l.now)
	l.readLedger(func(view *ledger.View) {
		testsupport.AssertEqual(t, "overrides", testsupport.RequireValue(Convert(view, l.recording, decision)), nil)
	})
	return decision
}

func TestValueOfTheOnlyReachedHostIsNoDefault(t *testing.T) {
	l := newEmptyOldLedger(t)
	l.applyCommand("update_hosts", []object{l.newHostUpdate(0, "web"), l.newHostUpdate(1, "web"), l.newHostUpdate(2, "web")})
	l.hosts["web"] = l.hosts["web"][:1]
	l.deliverRollout("canary", []string{"web"}, "address", "2")
	decision := l.convert(t)
	service := decision.Services["web"]
	testsupport.AssertEqual(t, "default", service.Committed.SelectConfig(revision.Scope{}).GetValue("address"), "")
	testsupport.AssertEqual(t, "value of the reached host", service.Committed.SelectConfig(decision.Hosts["host-0"].GetScope()).GetValue("address"), "1")
	testsupport.AssertEqual(t, "host-specific paths", service.HostSpecific, revision.Paths{"address"})
}

func TestPushedValueOfAnImageIsNoOwnValue(t *testing.T) {
	l := newEmptyOldLedger(t)
	l.applyCommand("update_hosts", []object{l.newHostUpdate(0, "web"), l.newHostUpdate(1, "web")})
	l.completeRollout("complete", []string{"web"}, "mode", "2")
	var updates []object
	for _, host := range l.hosts["web"] {
		host["revision"], host["keys"].(object)["size"] = host["revision"].(int)+1, object{"original": "1", "held": "=1"}
		updates = append(updates, object{"config": host})
	}
	// The image has the value of a complete rollout, and that of a reverted one.
	copied := l.newHostUpdate(2, "web")
	copied["config"].(object)["keys"] = object{
		"mode": object{"original": "2", "held": "=2", "rollout": "complete", "image": object{"pushed": true}},
		"size": object{"original": "3", "held": "=3", "image": object{"pushed": true}},
	}
	l.applyCommand("update_hosts", append(updates, copied))
	decision := l.convert(t)
	host := decision.Hosts["host-2"]
	testsupport.AssertEqual(t, "value after a revert", decision.Targets["complete"][0].Before.SelectConfig(host.GetScope()).GetValue("mode"), "1")
	testsupport.AssertEqual(t, "drift", host.Drift, []revision.Leaf{{Path: "size", Value: "1"}})
}

func TestRevertThatRunsAtTheMigrationHasReachedOnlyItsHosts(t *testing.T) {
	l := newEmptyOldLedger(t)
	l.applyCommand("update_hosts", []object{l.newHostUpdate(0, "web"), l.newHostUpdate(1, "web")})
	l.hosts["web"] = l.hosts["web"][:1]
	l.deliverRollout("canary", []string{"web"}, "mode", "2")
	l.applyCommand("revert_rollout", object{"rollout": "canary"})
	decision := l.convert(t)
	testsupport.AssertEqual(t, "status", decision.Rollouts["canary"].Status, plan.StatusReversing)
	testsupport.AssertEqual(t, "rollouts of the hosts", [][]string{decision.Hosts["host-0"].ReachedBy, decision.Hosts["host-1"].ReachedBy}, [][]string{{"canary"}, nil})
}

func TestRolloutThatEndedLastIsConverted(t *testing.T) {
	l := newEmptyOldLedger(t)
	l.applyCommand("update_hosts", []object{l.newHostUpdate(0, "web"), l.newHostUpdate(1, "api")})
	l.deliverRollout("slow", []string{"web"}, "mode", "2")
	for index := range maxEndedRolloutCount {
		l.completeRollout(fmt.Sprint("rollout-", index), []string{"api"}, "mode", fmt.Sprint(index+2))
	}
	l.advanceRollout("slow", object{"action": "finish"})
	converted := l.convert(t).Rollouts
	testsupport.AssertEqual(t, "converted", []bool{converted["slow"] != nil, converted["rollout-1"] != nil, converted["rollout-0"] != nil}, []bool{true, true, false})
}

func TestOmittedRolloutCanBeHaltedAndReverted(t *testing.T) {
	l := newEmptyOldLedger(t)
	l.applyCommand("update_hosts", []object{l.newHostUpdate(0, "web"), l.newHostUpdate(1, "api")})
	l.completeRollout("oldest", []string{"web", "api"}, "threads", "2")
	for index := range maxEndedRolloutCount {
		l.completeRollout(fmt.Sprint("rollout-", index), []string{"api"}, "mode", fmt.Sprint(index+2))
	}
	mirror := records.NewMirror(records.DefaultMaxReverseBake)
	command := testsupport.RequireValue(mirror.EncodeDecision(l.convert(t), ledger.BuiltInScenarios{}))
	testsupport.RequireValue(ledger.ApplyCommand(l.store, "upgrade_version4", l.now, struct{}{}))
	testsupport.RequireValue(ledger.ApplyCommand(l.store, "upgrade_version5", l.now, struct{}{}))
	testsupport.RequireValue(ledger.ApplyCommand(l.store, "commit_decision", l.now, command))
	testsupport.RequireValue(ledger.ApplyCommand(l.store, "halt", l.now, ledger.HaltRecord{ID: "halt", Rollout: "oldest", CreatedBy: "operator"}))
	l.readLedger(func(view *ledger.View) {
		testsupport.AssertEqual(t, "halts in force", len(view.ListHalts()), 1)
		testsupport.AssertEqual(t, "omitted", []bool{records.IsOmittedByMigration(view, "oldest"), records.IsOmittedByMigration(view, "rollout-0")}, []bool{true, false})
		testsupport.RequireNoError(t, mirror.Sync(view))
		record, targets, err := ConvertEndedRollout(view, l.recording, "oldest")
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, mirror.State.BeginDecision(l.now).RevertRollout(record, targets, "operator", nil))
		for _, target := range targets {
			host := mirror.State.ListHosts(target.Service)[0]
			testsupport.AssertEqual(t, "old value in "+target.Service, target.Before.SelectConfig(host.GetScope()).GetValue("threads"), "1")
		}
		testsupport.AssertEqual(t, "targets", len(targets), 2)
	})
}

func TestCatchUpThatFailedOnAHealthyHostNeedsAResume(t *testing.T) {
	store := historytest.Extract(t, "5bbaea3b").OpenStore("final")
	testsupport.RequireNoError(t, ledger.ReadStore(store, func(view *ledger.View) error {
		c := newConverter(view, &rollout.Recording{}, plan.NewState().BeginDecision(time.Time{}))
		c.convertRecords()
		service := c.decision.Services["api"]
		testsupport.AssertEqual(t, "an unhealthy host needs a resume", service.Failures[0].NeedsResume, false)
		old := c.getRollout(service.Failures[0].Sources[0].Rollout)
		old.Checkpoint.Failure.Hosts, service.Failures = []string{"api-0"}, nil
		c.keepFailure(old, c.decision.Targets[old.ID])
		testsupport.AssertEqual(t, "host of the first failure", service.Failures[0].Host, "api-0")
		testsupport.AssertEqual(t, "a healthy host needs a resume", service.Failures[0].NeedsResume, true)
		return nil
	}))
}
