package migration

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	hostCount        = flag.Int("hosts", 40_000, "number of the benchmark's hosts; it has 3 services for every 40")
	wideRolloutCount = flag.Int("wide-rollouts", 20, "number of the benchmark's 1,000 rollouts that change all services")
)

type object = map[string]any

// oldLedger drives the frozen commands of ledger version 3.
type oldLedger struct {
	store     *storage.Store
	now       time.Time
	recording *rollout.Recording
	// hosts holds the last report of each host, by service.
	hosts map[string][]object
}

var builtIn = object{"required": []object{{"name": "no-fault", "digest": "no-fault"}}, "rollback": object{"name": "rollback", "digest": "rollback"}}

func (l *oldLedger) applyCommand(kind string, input any) {
	testsupport.RequireValue(ledger.ApplyEntry(l.store, testsupport.RequireValue(json.Marshal(object{"version": 3, "kind": kind, "time": l.now, "input": input}))))
}

func (l *oldLedger) readLedger(read func(view *ledger.View)) {
	_ = ledger.ReadStore(l.store, func(view *ledger.View) error {
		read(view)
		return nil
	})
}

// completeRollout gives key the value on all hosts of services, in one stage.
func (l *oldLedger) completeRollout(id string, services []string, key, value string) {
	l.deliverRollout(id, services, key, value)
	l.advanceRollout(id, object{"action": "finish"})
}

// deliverRollout is completeRollout without the rollout's end.
func (l *oldLedger) deliverRollout(id string, services []string, key, value string) {
	l.applyCommand("accept_rehearsal", object{"id": id, "submitter": "ci", "change": id, "snapshot": "recording", "scenarios": builtIn["required"]})
	for _, scenario := range []string{"no-fault", "rollback"} {
		l.applyCommand("save_verdict", ledger.Verdict{Key: ledger.VerdictKey{Change: id, Snapshot: "recording", Scenario: scenario}, Result: ledger.ResultPass, Canonical: []byte("{}")})
	}
	l.applyCommand("finish_rehearsal", object{"id": id})
	start := object{
		"definition": object{"id": id, "rehearsal": id, "change_digest": id, "services": services, "keys": []string{key}, "snapshot": "recording", "stages": []object{{"budget": "100%", "bake": "10m"}}},
		"edits":      []object{{"services": services, "settings": []object{{"key": key, "value": value}}}}, "built_in": builtIn, "approval_key": id,
	}
	var members, updates []object
	sizes := map[string]int{}
	for _, service := range services {
		for _, host := range l.hosts[service] {
			host["revision"], host["keys"].(object)[key] = host["revision"].(int)+1, object{"original": "1", "held": "=" + value, "permitted": "=" + value, "rollout": id}
			members, updates = append(members, object{"name": host["name"], "service": service}), append(updates, object{"config": host, "reports": []object{{"rollout": id, "applied": true}}})
		}
		sizes[service] = len(l.hosts[service])
	}
	l.readLedger(func(view *ledger.View) {
		start["committed_revision"], start["target_host_count"] = view.OpenLegacy().CommittedRevision(), len(members)
	})
	l.applyCommand("start_rollout", start)
	l.advanceRollout(id, object{"action": "stage", "hosts": members, "service_sizes": sizes})
	l.applyCommand("update_hosts", updates)
}

func (l *oldLedger) advanceRollout(id string, proposal object) {
	mix := object{"snapshot": "recording"}
	l.readLedger(func(view *ledger.View) {
		stored, _ := view.OpenLegacy().GetRollout(id)
		proposal["expected_stage"], proposal["expected_revision"], mix["mix_revision"] = stored.CountStages(), stored.Revision, view.OpenLegacy().MixRevision()
	})
	proposal["rollout"], proposal["recording"] = id, "recording"
	l.applyCommand("advance_rollout", object{"proposal": proposal, "built_in": builtIn, "mix": mix})
}

// newEmptyOldLedger has a policy and a recording.
func newEmptyOldLedger(b testing.TB) *oldLedger {
	l := &oldLedger{now: time.Unix(1_800_000_000, 0).UTC(), hosts: map[string][]object{}}
	l.store = testsupport.RequireValue(storage.Open(storage.Options{Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	b.Cleanup(func() { _ = l.store.Close() })
	l.recording = &rollout.Recording{ID: "recording", End: l.now}
	l.applyCommand("upgrade", object{})
	l.applyCommand("upgrade_version3", object{})
	l.applyCommand("set_policy", object{"rules": object{"max_stage_hosts": *hostCount, "max_active_hosts": *hostCount, "max_service_percent": 100, "max_snapshot_age": "1h"}})
	l.applyCommand("add_snapshot", object{"snapshot": object{"id": "recording", "recording_end": l.now}})
	return l
}

// newHostUpdate returns the first report of a host.
func (l *oldLedger) newHostUpdate(index int, service string) object {
	host := object{"name": fmt.Sprint("host-", index), "service": service, "zone": fmt.Sprint("zone-", index%3), "revision": 1, "instance": "agent", "request_id": 1, "keys": object{}}
	l.hosts[service] = append(l.hosts[service], host)
	return object{"config": host}
}

// newOldLedger has skewed service sizes, and 1,000 completed rollouts of which a quarter change a modelled key.
func newOldLedger(b *testing.B) *oldLedger {
	l := newEmptyOldLedger(b)
	random, services := rand.New(rand.NewPCG(1, 0)), make([]string, *hostCount*3/40)
	drawService := func() string { return services[random.IntN(1+random.IntN(1+random.IntN(len(services))))] }
	var updates []object
	for index := range *hostCount {
		var service string
		if index < len(services) {
			services[index] = fmt.Sprintf("service-%04d", index)
			service = services[index]
		} else {
			service = drawService()
		}
		updates = append(updates, l.newHostUpdate(index, service))
	}
	l.applyCommand("update_hosts", updates)
	for index := range maxEndedRolloutCount {
		targets, key := []string{drawService()}, fmt.Sprint("setting_", random.IntN(10))
		if index%(maxEndedRolloutCount / *wideRolloutCount) == 0 {
			targets = services
		}
		if random.IntN(4) == 0 {
			key = "cpu_cost"
		}
		l.completeRollout(fmt.Sprint("rollout-", index), targets, key, strconv.Itoa(2+index))
	}
	return l
}

// BenchmarkMigration measures the leader's conversion, the commit of its result, and the first read of that by a server.
func BenchmarkMigration(b *testing.B) {
	l, mirror := newOldLedger(b), records.NewMirror(records.DefaultMaxReverseBake)
	testsupport.RequireValue(ledger.ApplyCommand(l.store, "upgrade_version4", l.now, struct{}{}))
	l.hosts = nil
	b.ResetTimer()
	measureStep := func(name string, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	}
	decision := mirror.State.BeginDecision(l.now)
	measureStep("convert", func() {
		l.readLedger(func(view *ledger.View) {
			testsupport.AssertEqual(b, "overrides", testsupport.RequireValue(Convert(view, l.recording, decision)), nil)
		})
	})
	var parts []ledger.Decision
	measureStep("encode", func() {
		parts = testsupport.RequireValue(mirror.EncodeDecision(decision, ledger.BuiltInScenarios{})).SplitFirst(4 << 20)
	})
	measureStep("commit", func() {
		for _, part := range parts {
			testsupport.RequireValue(ledger.ApplyCommand(l.store, "commit_decision", l.now, part))
		}
	})
	measureStep("load", func() { l.readLedger(func(view *ledger.View) { testsupport.RequireNoError(b, mirror.Sync(view)) }) })
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(len(parts)), "commands")
	testsupport.AssertEqual(b, "converted hosts", len(decision.Hosts), *hostCount)
}
