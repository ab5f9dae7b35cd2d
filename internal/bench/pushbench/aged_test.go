package pushbench

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

var (
	agedHostCount = flag.Int("hosts", 40_000, "hosts of BenchmarkAgedFleet")
	agedKeyCount  = flag.Int("keys", 100, "managed keys of each service in BenchmarkAgedFleet")
)

// agedFleet times fleet-wide rollouts whose stages have a tenth of the hosts. A reader polls each rollout meanwhile.
type agedFleet struct {
	*testbed
	b *testing.B
}

func (f agedFleet) timePhase(name string, run func()) {
	startTime := time.Now()
	run()
	f.b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
}

func (f agedFleet) waitForRollout(id string, isReached func(api.Rollout) bool) {
	for !isReached(testsupport.RequireValue(f.Client.GetRollout(f.b.Context(), id, false))) {
		time.Sleep(time.Second)
	}
}

// startRollout returns once the first stage has started. The rehearsal before the start is not timed.
func (f agedFleet) startRollout(phase string, keys []string, bake string) (id string) {
	ctx := f.b.Context()
	text := fmt.Sprintf("services: all\nset: {%s: true}\nrollout: [{budget: %d, bake: %s}]", strings.Join(keys, ": true, "), f.Fleet.HostCount/10, bake)
	submitted := testsupport.RequireValue(f.submitChange(ctx, text, api.RunOptions{}))
	testsupport.RequireValue(f.Client.WaitForRehearsal(ctx, submitted.ID, nil))
	f.timePhase(phase, func() {
		id = testsupport.RequireValue(f.Client.StartRollout(ctx, api.RolloutRequest{Rehearsal: submitted.ID})).ID
		f.waitForRollout(id, func(current api.Rollout) bool { return len(current.Stages) > 0 })
	})
	return id
}

func (f agedFleet) waitForStage(id string) {
	f.waitForRollout(id, func(current api.Rollout) bool { return current.UpdatedHostCount >= f.Fleet.HostCount/10 })
}

func (f agedFleet) declareKeys(ctx context.Context, keys []string) {
	policy := testsupport.RequireValue(f.Client.GetPolicy(ctx))
	policy.MinBake, policy.Scenarios = spec.Second, policy.Scenarios[:1]
	testsupport.RequireValue(f.Client.ApplyPolicy(ctx, policy))
	fleet := f.fleet.Fleet
	fleet.Config.Keys = maps.Clone(fleet.Config.Keys)
	for _, key := range keys {
		fleet.Config.Keys[key] = spec.ApplicationKey{Inert: true}
	}
	testsupport.RequireValue(f.Client.UploadSnapshot(ctx, testsupport.RequireValue(snapshot.New(fleet, nil))))
}

// BenchmarkAgedFleet gives every service many managed keys, and then pushes one more.
func BenchmarkAgedFleet(b *testing.B) {
	var keys []string
	for index := range *agedKeyCount + 1 {
		keys = append(keys, fmt.Sprint("feature_flag_", index))
	}
	options := Options{
		Fleet:      generator.Options{HostCount: *agedHostCount, ServiceCount: *agedHostCount * 3 / 40, CallCount: *agedHostCount * 6 / 40, Interval: 5 * time.Minute},
		RelayCount: 2, AgentCount: 4, HostsPerConnection: 100, Logf: b.Logf, Executable: clustertest.BuildExecutable(b),
	}
	testsupport.RequireNoError(b, runTestbed(b.Context(), options, func(t *testbed) error {
		f := agedFleet{t, b}
		f.declareKeys(b.Context(), keys)
		id := f.startRollout("start", keys[1:], "10m")
		f.timePhase("stage", func() { f.waitForStage(id) })
		f.timePhase("rollback", func() {
			testsupport.RequireValue(f.Client.RevertRollout(b.Context(), id))
			f.waitForRollout(id, func(current api.Rollout) bool { return current.UpdatedHostCount == 0 })
		})
		hasEnded := func(current api.Rollout) bool { return current.Status.IsFinal() }
		f.waitForRollout(id, hasEnded)
		id = f.startRollout("second-start", keys[1:], "1s")
		f.timePhase("rollout", func() { f.waitForRollout(id, hasEnded) })
		id = f.startRollout("one-key-start", keys[:1], "10m")
		f.timePhase("one-key-stage", func() { f.waitForStage(id) })
		return nil
	}))
}
