package repair

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/controller"
)

type host = controller.FailingHost

const now = 1_000_000

func newInput(hosts ...host) *controller.RepairInput {
	settings := controller.RepairSettings{
		Enabled: true, ProbePeriod: 10_000, FailureThreshold: 3, StartupGrace: 120_000,
		Backoff: 10_000, MaxBackoff: 300_000, RestartsBeforeReimage: 3, MaxUnhealthy: 400_000,
	}
	for index := range hosts {
		hosts[index].Host = index
	}
	return &controller.RepairInput{
		Now: now, Settings: []controller.RepairSettings{settings, settings},
		Observation: controller.RepairObservation{Hosts: 10, Failing: hosts},
	}
}

func getDecision(t *testing.T, input *controller.RepairInput) controller.Decision {
	t.Helper()
	var decision controller.Decision
	if err := (Controller{}).Decide(input, &decision); err != nil {
		t.Fatal(err)
	}
	return decision
}

func TestEscalationAndTimers(t *testing.T) {
	for _, test := range []struct {
		name           string
		host           host
		expectedKind   controller.ActionKind
		expectedWakeAt controller.Millis
	}{
		{"below the threshold", host{FailingSince: now - 10_000}, 0, now + 10_000},
		{"third failed probe", host{FailingSince: now - 20_000}, controller.Restart, 0},
		{"startup grace", host{FailingSince: now - 60_000, Starting: true, StartedAt: now - 60_000}, 0, now + 80_000},
		{"startup outlasts the grace", host{Starting: true, StartedAt: now - 140_000}, controller.Restart, 0},
		{"restarts exhausted", host{Restarts: 3}, controller.Reimage, 0},
		{"after a reimage", host{Reimages: 1}, controller.Restart, 0},
		{"reimage did not help", host{Restarts: 3, Reimages: 1}, controller.Replace, 0},
		{"unreachable", host{Unreachable: true}, controller.Replace, 0},
	} {
		var expected []controller.Action
		if test.expectedKind != 0 {
			expected = []controller.Action{{Kind: test.expectedKind}}
		}
		input := newInput(test.host)
		input.Settings[0].Backoff = 0
		if decision := getDecision(t, input); !slices.Equal(decision.Actions, expected) || decision.Wake.At != test.expectedWakeAt {
			t.Errorf("%s: decision is %+v, expected actions %v and a timer at %d", test.name, decision, expected, test.expectedWakeAt)
		}
	}
}

func TestBackoffDoublesUpToTheLimitWithJitter(t *testing.T) {
	for index, limit := range []controller.Millis{10_000, 20_000, 40_000, 80_000, 160_000, 300_000, 300_000} {
		var delays []controller.Millis
		for seed := range uint32(100) {
			input := newInput(host{Restarts: index + 1, LastRepairAt: now})
			input.Seed, input.Settings[0].RestartsBeforeReimage = seed, 100
			delays = append(delays, int64(getDecision(t, input).Actions[0].Count))
		}
		if shortest, longest := slices.Min(delays), slices.Max(delays); shortest < limit/2 || longest > limit || longest-shortest < limit/4 {
			t.Errorf("after %d restarts, delays span %d to %d, expected most of %d to %d", index+1, shortest, longest, limit/2, limit)
		}
	}
}

func TestCircuitBreaker(t *testing.T) {
	starting := host{FailingSince: now, Starting: true, StartedAt: now}
	for _, test := range []struct {
		name                 string
		hostCount, repairing int
		failing              []host
		expectedActionCount  int
	}{
		{"at the limit", 10, 0, make([]host, 4), 4},
		{"above the limit", 10, 0, make([]host, 5), 0},
		{"a host that was detected within the limit", 10, 3, []host{{FailingSince: now - 21_000}, {FailingSince: now - 22_000}}, 1},
		{"hosts under repair count", 10, 4, make([]host, 1), 0},
		{"new hosts in their grace do not count", 10, 3, []host{{}, starting, starting}, 1},
		{"hosts in a crash loop count", 10, 3, []host{{}, {Starting: true, StartedAt: now}}, 0},
		{"a one-host service is repaired", 1, 0, make([]host, 1), 1},
		{"a raised limit applies only to updated hosts", 10, 4, []host{{}, {SettingsIndex: 1}}, 1},
	} {
		input := newInput(test.failing...)
		input.Observation.Hosts, input.Observation.Repairing, input.Settings[1].MaxUnhealthy = test.hostCount, test.repairing, controller.One
		if actions := getDecision(t, input).Actions; len(actions) != test.expectedActionCount {
			t.Errorf("%s: actions are %v, expected %d", test.name, actions, test.expectedActionCount)
		}
	}
}

func TestDisabledVersionIsNotRepaired(t *testing.T) {
	input := newInput(host{SettingsIndex: 1}, host{})
	input.Settings[1].Enabled = false
	if actions := getDecision(t, input).Actions; !slices.Equal(actions, []controller.Action{{Kind: controller.Restart, Target: 1}}) {
		t.Errorf("actions are %v, expected a restart of host 1", actions)
	}
}
