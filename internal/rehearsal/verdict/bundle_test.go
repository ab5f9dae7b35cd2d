package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestABeneficialEditDoesNotExcuseAnotherEdit(t *testing.T) {
	for _, test := range []struct{ name, config, pushed, harmful, beneficial, rollout, scenario string }{
		{
			name: "repair of another service", scenario: "no-fault", rollout: ", rollout: [{budget: 100%}]",
			config:  "batch: {reload: restart, startup_time: 7m}, db: {reload: restart, startup_time: 4m, repair.startup_grace: 10m}",
			harmful: "services: [db], multiply: {cpu_cost: 0.99}", beneficial: "services: [batch], set: {startup_time: 20s}",
		},
		{
			name: "repair with an inert push", scenario: "no-fault", rollout: ", rollout: [{budget: 100%}]",
			config:  "batch: {reload: restart, startup_time: 7m}, db: {reload: restart, startup_time: 4m, repair.startup_grace: 10m}",
			harmful: "services: [db], set: {startup_time: 4m}", beneficial: "services: [batch], set: {startup_time: 20s}",
		},
		{
			name: "relief of another service", scenario: "surge-entry-points", config: "batch: {replicas: 5}",
			harmful: "services: [web], multiply: {call_factor: 1.15}", beneficial: "services: [batch], set: {replicas: 12}",
		},
		{
			name: "higher minimum of a callee", scenario: "surge-fleet",
			config:  "web: {reload: restart}, db: {autoscaler.enabled: true, autoscaler.min_hosts: 3}",
			harmful: "services: [web], set: {warmup_cpu_cost: 4}", beneficial: "services: [db], set: {autoscaler.min_hosts: 4}",
		},
		{
			name: "revert of an overload", scenario: "changed-hangs",
			config: "db: {repair.enabled: false, replicas: 10}", pushed: "set: {repair.enabled: true, cpu_cost: 2}",
			harmful: "services: [db], set: {repair.enabled: false}", beneficial: "services: [db], set: {cpu_cost: 1}",
		},
	} {
		fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
			Services: []snapshottest.Service{
				{Name: "db", HostCount: 12, CPU: 0.5}, {Name: "web", HostCount: 12, CPU: 0.45}, {Name: "batch", HostCount: 12, CPU: 0.5},
			},
			Calls: []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1, Kind: snapshot.CallAsync}}, SparesPerZone: 10,
			ConfigYAML: "defaults: {autoscaler.enabled: false}\nservices: {" + test.config + "}",
		})))
		if test.pushed != "" {
			fleet = pushEdit(fleet, "db", test.pushed)
		}
		for _, edits := range []string{"{" + test.harmful + "}", fmt.Sprintf("{%s}, {%s}", test.harmful, test.beneficial)} {
			if result := rehearseChange(t, fleet, parseChange(fleet, "edits: ["+edits+"]"+test.rollout), test.scenario); len(result.failed) == 0 {
				t.Errorf("%s: [%s] passes %s with the notes %v", test.name, edits, test.scenario, result.verdicts[0].Notes)
			}
		}
	}
}

func TestHostsThatAnEarlierPushRequestedAreNotChargedAgain(t *testing.T) {
	recorded := newShop(t, 12, 0.55, "services: {db: {autoscaler.target_cpu: 0.55, autoscaler.max_hosts: 60}}")
	for pushed, isCharged := range map[string]bool{"autoscaler.target_cpu: 0.3": false, "cpu_cost: 1.6": true} {
		fleet := pushEdit(recorded, "db", "set: {"+pushed+"}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.1}"), "steady-state")
		if len(result.failed) > 0 || strings.Contains(fmt.Sprint(result.Unverified), "violates cost") != isCharged {
			t.Errorf("after {%s}: failures %v and unverified keys %v, expected an approval for the cost: %t", pushed, result.failed, result.Unverified, isCharged)
		}
	}
}

func TestARepairDoesNotExcuseALargeStage(t *testing.T) {
	const settings = "defaults: {autoscaler.enabled: false, reload: restart, membership_push: false}\nservices: {db: {startup_time: 7m}}"
	fleet := newShop(t, 12, 0.4, settings)
	for budget, isBlocked := range map[string]bool{"25%": false, "100%": true} {
		change := parseChange(fleet, "services: [db], set: {startup_time: 100s}, rollout: [{budget: "+budget+"}]")
		if result := rehearseChange(t, fleet, change, "no-fault"); (len(result.failed) > 0) != isBlocked {
			t.Errorf("budget %s: verdict is %+v, expected a failure: %t", budget, result.verdicts[0], isBlocked)
		}
	}
}

func TestAProtectionThatScenariosTestOnlyInPartIsUnverified(t *testing.T) {
	fleet := newShop(t, 12, 0.4, "defaults: {autoscaler.enabled: true}")
	for fields, isUnverified := range map[string]bool{
		"services: [db], set: {autoscaler.enabled: false}":     false,
		"services: all, set: {autoscaler.enabled: false}":      true,
		"services: [db, web], set: {autoscaler.max_hosts: 13}": true,
		"services: [db, web], set: {autoscaler.max_hosts: 30}": false,
		"services: [db], set: {autoscaler.period: 1m}":         false,
		"services: [db], set: {autoscaler.period: 1h}":         true,
		"services: all, set: {platform.max_repairing: 0}":      true,
		"services: all, set: {platform.max_repairing: 0.03}":   false,
	} {
		result := rehearseChange(t, fleet, parseChange(fleet, fields), "changed-load-ramp", "rack-loss")
		if (len(result.Unverified) > 0) != isUnverified {
			t.Errorf("{%s}: unverified is %+v, expected an entry: %t", fields, result.Unverified, isUnverified)
		}
	}
}
