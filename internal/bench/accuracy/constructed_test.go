package accuracy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The oracle shares the model and the scenarios with the verdict rule, so the two agree on a harm that neither
// can see. The labels of these changes follow from arithmetic on the fleet instead.
var (
	harmfulChanges = []string{
		"services: [api], set: {crash: always}",
		"services: [api], set: {crash: on_boot}",
		"services: [api], set: {crash_after: 30m}",
		"services: [api], set: {crash_after: 4h}",
		"services: [api], set: {startup_time: 5m}",
		"services: [db], set: {repair.startup_grace: 5s, repair.failure_threshold: 2}",
		"services: [api], multiply: {cpu_cost: 1.75}",
		"services: [db], multiply: {cpu_cost: 2.3}",
		"services: all, multiply: {cpu_cost: 2}",
		"services: [api], set: {autoscaler.max_hosts: 4}",
		"services: [api], set: {max_backends: 4}",
		"services: [db], set: {replicas: 3}",
		"services: [api], set: {autoscaler.target_cpu: 0.95, autoscaler.min_hosts: 1}",
		"services: [api], set: {autoscaler.enabled: false}",
		"services: [api], set: {request_timeout: 20ms}",
		"services: [api], set: {cold_call_factor: 12, warmup_time: 15m}",
		"services: [db], set: {repair.enabled: false}",
		"services: [db], set: {repair.failure_threshold: 1, repair.restarts_before_reimage: 0, repair.max_unhealthy: 1}",
		"services: all, multiply: {platform.provision_time: 20}",
		"services: all, set: {repair.startup_grace: 6m}",
		"services: all, set: {cpu_cost: 1}",
	}
	harmlessChanges = []string{
		"services: [api], multiply: {cpu_cost: 1.02}",
		"services: [api], multiply: {cpu_cost: 0.95}",
		"services: all, multiply: {cpu_cost: 1.01}",
		"services: all, multiply: {cpu_cost: 0.98}",
		"services: [api], multiply: {startup_time: 1.07}",
		"services: all, set: {startup_time: 8s}",
		"services: [api], multiply: {warmup_time: 1.15, warmup_cpu_cost: 0.9}",
		"services: [api], multiply: {request_timeout: 1.1}",
		"services: [api], multiply: {retry_budget: 1.1}",
		"services: [api], multiply: {autoscaler.target_cpu: 0.95}",
		"services: [api], multiply: {autoscaler.scale_down_window: 1.5}",
		"services: [api], set: {autoscaler.min_hosts: 13}",
		"services: [db], set: {replicas: 12}",
		"services: [web], multiply: {repair.backoff: 1.3}",
		"services: [api], multiply: {pusher.membership_debounce: 0.5}",
		"services: all, multiply: {platform.provision_time: 0.9}",
	}
)

func TestConstructedChangesGetTheirVerdicts(t *testing.T) {
	fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "web", HostCount: 12, CPU: 0.45}, {Name: "api", HostCount: 12, CPU: 0.5}, {Name: "db", HostCount: 9, CPU: 0.4},
			{Name: "slow", HostCount: 6, CPU: 0.3}, {Name: "cheap", HostCount: 6, CPU: 0.48},
		},
		Calls: []snapshottest.Call{
			{Caller: "web", Callee: "api", Kind: snapshot.CallHard, Share: 1, CallerFraction: 1},
			{Caller: "api", Callee: "db", Kind: snapshot.CallHard, Share: 1, CallerFraction: 1},
		},
		SparesPerZone: 10,
		ConfigYAML: `services:
  db: {autoscaler.enabled: false, startup_time: 45s}
  slow: {startup_time: 12m, repair.startup_grace: 24m}
  cheap: {autoscaler.enabled: false, cpu_cost: 0.5}`,
	})))
	for isHarmful, changes := range map[bool][]string{true: harmfulChanges, false: harmlessChanges} {
		for _, fields := range changes {
			change := testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}")))
			var failedScenarios []string
			for _, outcome := range testsupport.RequireValue(rehearsal.Executor{}.Rehearse(t.Context(), fleet, &change, scenario.ListBuiltIn(), nil)) {
				if outcome.Verdict.Result != verdict.Pass {
					failedScenarios = append(failedScenarios, outcome.Verdict.Scenario)
				}
			}
			if isHarmful != (len(failedScenarios) > 0) {
				t.Errorf("{%s} fails in %v; harmful: %t", fields, failedScenarios, isHarmful)
			}
		}
	}
	// These hosts take every spare, so web requests others in vain. That is its only harm.
	outcome := newOutcome("services: [api], set: {autoscaler.min_hosts: 100}")
	_, _, err := (&benchmark{scenarios: scenario.ListBuiltIn()}).rehearseCase(t.Context(), fleet, outcome)
	testsupport.RequireNoError(t, err)
	if !strings.Contains(fmt.Sprint(outcome.Unverified), "violates cost") {
		t.Errorf("min_hosts: 100 has the unverified keys %v, expected an approval for its cost", outcome.Unverified)
	}
}
