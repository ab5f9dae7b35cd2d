package verdict_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAnUntestedOrHarmfulEditIsNoPlainPass(t *testing.T) {
	moved := func(slot int) (int, int) {
		if slot%3 == 0 {
			return 120, 719
		}
		return 0, 119
	}
	for name, test := range map[string]struct {
		config, change string
		getMembership  func(int) (int, int)
	}{
		"moved hosts":     {"", "services: [db], zones: [east-1], set: {crash: always}", moved},
		"long warm-up":    {"", "services: [db], multiply: {memory_cost: 10}, set: {warmup_time: 8h}", nil},
		"unset section":   {"services: {db: {pusher.max_error_rate: 0.001}}", "services: [db], unset: [pusher]", nil},
		"smaller effect":  {"", "edits: [{services: [web], zones: [east-1], multiply: {memory_limit: 0.6}}, {services: [web], zones: [east-2], set: {startup_time: 5s}}]", nil},
		"pooled envelope": {"", "edits: [{services: [db], set: {image: a}}, {services: [web], set: {image: b}}], envelope: {cpu_cost: 1.05, startup_time: 1.05}", nil},
		"replaced mapping": {
			"services: {db: {cache.gib: 8}}\nkeys: {cache.gib: {effects: {cpu_cost: '1.0 / double(value)'}}}", "services: [db], set: {cache: false}", nil,
		},
	} {
		fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
			Services: []snapshottest.Service{
				{Name: "db", HostCount: 3, CPU: 0.2, PeakMemory: 0.5, GetMembership: test.getMembership}, {Name: "web", HostCount: 400, CPU: 0.2},
			},
			ConfigYAML: "defaults: {autoscaler.enabled: false, load_shedding: true, warmup_cpu_cost: 1.5}\n" + test.config,
		})))
		if result := rehearseChange(t, fleet, parseChange(fleet, test.change), "steady-state"); len(result.failed)+len(result.Unverified) == 0 {
			t.Errorf("%s: {%s} passes without an approval", name, test.change)
		}
	}
}
