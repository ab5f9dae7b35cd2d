package api

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The expected lines are those of earlier releases.
func TestWarningsKeepTheLinesThatScriptsMatch(t *testing.T) {
	status := Status{
		Alarms: []Alarm{{Change: "0123456789abcdef", Message: "differs"}}, Quarantines: []Quarantine{{ControllerDigest: "0123456789abcdef", Message: "random"}},
		LostChunkCount: 1, DuplicateHosts: []string{"web-1", "web-2"},
		Halts: []HaltProgress{
			{Halt: Halt{HaltRequest: HaltRequest{ID: "h1", All: true}}, AgentCount: 6, ConfirmedCount: 5},
			{Halt: Halt{HaltRequest: HaltRequest{ID: "h2", Rollout: "r1"}}, AgentCount: 6, ConfirmedCount: 6},
		},
		Disconnected:         Disconnections{Workers: []string{"w:1"}, Relays: []string{"r:1", "r:2"}, Hosts: []string{"web-3"}, HostCount: 3},
		ExpiringCertificates: []Certificate{{Role: "relay", Name: "east", ExpiresAt: time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)}},
	}
	expected := []string{
		"ALARM: the gate is closed for change 0123456789ab: differs",
		"QUARANTINED: controller 0123456789ab: random",
		"LOST: no server has 1 snapshot chunks; upload their snapshots again, or delete them",
		"HALTED: 5 of 6 agents have confirmed halt h1 of all rollouts (clear it with `twin rollout resume --all`)",
		"HALTED: 6 of 6 agents have confirmed halt h2 (clear it with `twin rollout resume r1`)",
		"DISCONNECTED: 1 worker: w:1",
		"DISCONNECTED: 2 relays: r:1, r:2",
		"DISCONNECTED: 3 agents: web-3 and 2 more",
		`DUPLICATE: 2 host names, such as "web-1", have a second agent, which gets no permit`,
		`RENEW: 1 certificates expire within 30 days, first that of relay "east" at 2027-02-01T00:00:00Z`,
	}
	var actual []string
	for _, warning := range status.ListWarnings() {
		actual = append(actual, strings.ToUpper(warning.Kind)+": "+warning.Message)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("warnings:\n%s\nexpected:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}
