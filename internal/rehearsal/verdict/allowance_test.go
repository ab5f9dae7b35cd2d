package verdict_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// pushEdit returns the fleet after a rollout of edit to service, which is "all" or one name.
func pushEdit(fleet *rehearsal.Fleet, service, edit string) *rehearsal.Fleet {
	push := snapshot.Push{Edit: parseChange(fleet, "services: all, "+edit).GetEdit(service, "")}
	if service != "all" {
		push.Service = service
	}
	derived := testsupport.RequireValue(fleet.Snapshot.DeriveMix(snapshot.Mix{Pushes: []snapshot.Push{push}}))
	return testsupport.RequireValue(fleet.Derive(derived))
}

func (r *rehearsalResult) hasNote(code verdict.NoteCode) bool {
	return slices.ContainsFunc(r.verdicts, func(v verdict.Verdict) bool {
		return slices.ContainsFunc(v.Notes, func(note verdict.Note) bool { return note.Code == code })
	})
}

func TestSmallStepsCountWithTheEarlierPushes(t *testing.T) {
	for _, test := range []struct {
		settings, service, key, scenario string
		cpu, factor                      float64
		stepCount                        int
	}{
		{"autoscaler.enabled: false, repair.startup_grace: 1h", "db", "startup_time", "restart-zone", 0.8, 1.1, 25},
		{"autoscaler.enabled: false", "db", "cpu_cost", "surge-fleet", 0.65, 1.004, 25},
		{"autoscaler.enabled: false", "db", "warmup_time", "restart-zone", 0.8, 1.1, 35},
		{"", "all", "platform.provision_time", "surge-entry-points", 0.65, 1.05, 20},
	} {
		recorded := newShop(t, 12, test.cpu, "services: {db: {"+test.settings+"}}")
		total := math.Pow(test.factor, float64(test.stepCount))
		pushed := pushEdit(recorded, test.service, fmt.Sprintf("multiply: {%s: %.3f}", test.key, total))
		rehearseStep := func(fleet *rehearsal.Fleet, factor float64) rehearsalResult {
			services := map[string]string{"all": "all", "db": "[db]"}[test.service]
			change := parseChange(fleet, fmt.Sprintf("services: %s, multiply: {%s: %.3f}", services, test.key, factor))
			return rehearseChange(t, fleet, change, test.scenario)
		}
		if first := rehearseStep(recorded, test.factor); len(first.failed) > 0 {
			t.Errorf("%s: the first step fails", test.key)
		}
		if last := rehearseStep(pushed, test.factor); len(last.failed) == 0 || !last.hasNote(verdict.NoteEarlierSteps) {
			t.Errorf("%s: the last step has the verdict %+v, expected a failure with %s", test.key, last.verdicts[0], verdict.NoteEarlierSteps)
		}
		if back := rehearseStep(pushed, 1/test.factor); len(back.failed) > 0 {
			t.Errorf("%s: a step back fails", test.key)
		}
	}
}

func TestOnlyARepairOfABrokenConfigIsExcusedItsRollback(t *testing.T) {
	const settings = "defaults: {autoscaler.enabled: false, reload: restart, membership_push: false}\nservices: {db: {startup_time: 7m}}"
	fleet := newShop(t, 12, 0.4, settings)
	for edit, isRepair := range map[string]bool{"startup_time: 20s": true, "startup_time: 6m": false, "max_retries: 1": false} {
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+edit+"}, rollout: [{budget: 50%}]"), "rollback")
		if (len(result.failed) == 0) != isRepair || result.hasNote(verdict.NoteOutweighedByRelief) != isRepair {
			t.Errorf("{%s}: verdict is %+v, expected a pass with %s: %t", edit, result.verdicts[0], verdict.NoteOutweighedByRelief, isRepair)
		}
		if isRepair && strings.Contains(fmt.Sprint(result.Unverified), "in rollback") {
			t.Errorf("{%s} needs an approval for its rollback: %v", edit, result.Unverified)
		}
	}
}

func TestCallersMayRestartBrieflyForAddedHosts(t *testing.T) {
	for _, test := range []struct {
		startupTime, edit string
		isBlocked         bool
	}{{"20s", "replicas: 16", false}, {"5m", "replicas: 16", true}, {"20s", "replicas: 5", true}} {
		fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "db", HostCount: 8, CPU: 0.2}, {Name: "web", HostCount: 1, CPU: 0.2}},
			Calls:    []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}}, SparesPerZone: 5,
			ConfigYAML: "defaults: {autoscaler.enabled: false}\nservices: {web: {reload: restart, startup_time: " + test.startupTime + "}}",
		})))
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.edit+"}"), "no-fault")
		if (len(result.failed) > 0) != test.isBlocked || strings.Contains(fmt.Sprint(result.Unverified), "side effect of its added hosts") == test.isBlocked {
			t.Errorf("%+v: verdict is %+v", test, result.verdicts[0])
		}
	}
}

func TestEndingAnOutageOutweighsAnAccidentalProtection(t *testing.T) {
	recorded := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "db", HostCount: 1, CPU: 0.5}}, SparesPerZone: 5,
		ConfigYAML: "defaults: {autoscaler.max_hosts: 6}",
	})))
	// Either push gives db hosts in several zones, but only the first overloads it.
	for edit, isBlocked := range map[string]bool{"cpu_cost: 4": false, "autoscaler.min_hosts: 4": true} {
		fleet := pushEdit(recorded, "db", "set: {"+edit+"}")
		revert := parseChange(fleet, "services: [db], set: {cpu_cost: 1, autoscaler.min_hosts: 1}")
		result := rehearseChange(t, fleet, revert, "zone-loss-1")
		if (len(result.failed) > 0) != isBlocked || result.hasNote(verdict.NoteOutweighedByRelief) == isBlocked {
			t.Errorf("the revert of {%s} has the verdict %+v, expected a failure: %t", edit, result.verdicts[0], isBlocked)
		}
	}
}

func TestASlightlyLongerInjectedOutageIsNoNewSpike(t *testing.T) {
	fleet := newShop(t, 6, 0.2, "defaults: {autoscaler.enabled: false, repair.max_unhealthy: 1, "+
		"repair.restarts_before_reimage: 1000, repair.startup_grace: 10m, startup_time: 60s}")
	for factor, isBlocked := range map[string]bool{"1.2": false, "2": true} {
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {startup_time: "+factor+"}"), "changed-false-health")
		if (len(result.failed) > 0) != isBlocked {
			t.Errorf("factor %s: verdict is %+v, expected a failure: %t", factor, result.verdicts[0], isBlocked)
		}
	}
}

func TestRollingRestartsForACalleeDoNotStopAPush(t *testing.T) {
	fleet := newShop(t, 12, 0.2, "defaults: {autoscaler.enabled: false, platform.max_repairing: 1}\nservices: {web: {reload: restart}}")
	change := parseChange(fleet, "services: [web], multiply: {cpu_cost: 0.99}")
	for minute := 10; minute < 70; minute++ {
		loss := model.Fault{Kind: spec.FaultHostLoss, Hosts: []string{"db-0000"}, At: spec.Duration(minute) * spec.Minute}
		run := model.RunSpec{Change: change, Mode: spec.ModeStaged, Faults: []model.Fault{loss}}
		result := testsupport.RequireValue(rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), fleet, run))
		if result.Rollout.Status != model.RolloutCompleted {
			t.Errorf("a callee's host is replaced from minute %d: the push ends as %+v", minute, result.Rollout)
		}
	}
}
