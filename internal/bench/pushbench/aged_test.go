package pushbench

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const (
	rolloutPollInterval = 250 * time.Millisecond
	maxStageHostCount   = 4000
)

var (
	agedHostCount     = flag.Int("hosts", 40_000, "hosts of the benchmarks")
	agedKeyCount      = flag.Int("keys", 100, "managed keys of each service in BenchmarkAgedFleet")
	smallRolloutCount = flag.Int("rollouts", 200, "rollouts of each phase of BenchmarkSmallRollouts")
	fleetSeed         = flag.Uint64("fleet-seed", 0, "seed of the generated fleet")
	executablePath    = flag.String("executable", "", "twin binary of the cluster; default: a build of this checkout")
)

// agedFleet times rollouts on a fleet of stand-in agents.
type agedFleet struct {
	*testbed
	b *testing.B
}

// runAgedFleet calls measure on a cluster whose fleet declares keyCount inert keys.
func runAgedFleet(b *testing.B, keyCount int, measure func(f agedFleet, keys []string)) {
	options := Options{
		Fleet: generator.Options{
			Seed: *fleetSeed, HostCount: *agedHostCount, ServiceCount: *agedHostCount * 3 / 40, CallCount: *agedHostCount * 6 / 40, Interval: 5 * time.Minute,
		},
		RelayCount: 2, AgentCount: 4, HostsPerConnection: 100, Logf: b.Logf, Executable: *executablePath,
	}
	if options.Executable == "" {
		options.Executable = clustertest.BuildExecutable(b)
	}
	testsupport.RequireNoError(b, runTestbed(b.Context(), options, func(t *testbed) error {
		f := agedFleet{t, b}
		measure(f, f.declareKeys(keyCount))
		return nil
	}))
}

func (f agedFleet) declareKeys(keyCount int) (keys []string) {
	policy := testsupport.RequireValue(f.Client.GetPolicy(f.b.Context()))
	policy.MinBake, policy.Scenarios = spec.Second, policy.Scenarios[:1]
	testsupport.RequireValue(f.Client.ApplyPolicy(f.b.Context(), policy))
	fleet := f.fleet.Fleet
	fleet.Config.Keys = maps.Clone(fleet.Config.Keys)
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("feature_flag_", index))
		fleet.Config.Keys[keys[index]] = spec.ApplicationKey{Inert: true}
	}
	testsupport.RequireValue(f.Client.UploadSnapshot(f.b.Context(), testsupport.RequireValue(snapshot.New(fleet, nil))))
	return keys
}

// readCPUSeconds returns the user and system time of the processes of role.
func (f agedFleet) readCPUSeconds(role pki.Role) (seconds float64) {
	const ticksPerSecond, userTimeIndex = 100, 11
	for _, process := range f.ListProcesses(role) {
		status := string(testsupport.RequireValue(os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.PID))))
		for _, field := range strings.Fields(status[strings.LastIndex(status, ")")+1:])[userTimeIndex : userTimeIndex+2] {
			var tickCount float64
			testsupport.RequireValue(fmt.Sscan(field, &tickCount))
			seconds += tickCount / ticksPerSecond
		}
	}
	return seconds
}

// timePhase reports the duration of run, and logs the core-seconds of each role.
func (f agedFleet) timePhase(name string, run func()) {
	roles, before := []pki.Role{pki.RoleServer, pki.RoleRelay, pki.RoleAgent, pki.RoleWorker}, map[pki.Role]float64{}
	for _, role := range roles {
		before[role] = f.readCPUSeconds(role)
	}
	f.b.Logf("phase %s begins", name)
	startTime := time.Now()
	run()
	seconds, usage := time.Since(startTime).Seconds(), ""
	for _, role := range roles {
		usage += fmt.Sprintf(" %s %.1f", role, f.readCPUSeconds(role)-before[role])
	}
	f.b.Logf("phase %s took %.1f s; core-seconds:%s", name, seconds, usage)
	f.b.ReportMetric(seconds, name+"-s")
}

func (f agedFleet) waitForRollout(id string, interval time.Duration, isReached func(api.Rollout) bool) {
	for !isReached(testsupport.RequireValue(f.Client.GetRollout(f.b.Context(), id, false))) {
		time.Sleep(interval)
	}
}

func hasEnded(rollout api.Rollout) bool { return rollout.Status.IsFinal() }

// rehearseChange returns the ID of the finished and approved rehearsal.
func (f agedFleet) rehearseChange(text string) string {
	submitted := testsupport.RequireValue(f.submitChange(f.b.Context(), text, api.RunOptions{}))
	testsupport.RequireValue(f.Client.WaitForRehearsal(f.b.Context(), submitted.ID, nil))
	// Some generated services are too small for a restart without failed requests.
	testsupport.RequireValue(f.Client.ApproveRehearsal(f.b.Context(), submitted.ID, "benchmark"))
	return submitted.ID
}

func (f agedFleet) startRollout(rehearsalID string) string {
	return testsupport.RequireValue(f.Client.StartRollout(f.b.Context(), api.RolloutRequest{Rehearsal: rehearsalID})).ID
}

// timeFirstStage times a fleet-wide start until its first stage exists, and then that stage. The rehearsal before the start is not timed.
func (f agedFleet) timeFirstStage(phasePrefix string, keys []string, bake string) (id string) {
	budget, hostCount := min(f.Fleet.HostCount/10, maxStageHostCount), 0
	rehearsalID := f.rehearseChange(fmt.Sprintf("services: all\nset: {%s: true}\nrollout: [{budget: %d, bake: %s}]", strings.Join(keys, ": true, "), budget, bake))
	f.timePhase(phasePrefix+"start", func() {
		id = f.startRollout(rehearsalID)
		f.waitForRollout(id, rolloutPollInterval, func(current api.Rollout) bool { return len(current.Stages) > 0 })
	})
	f.timePhase(phasePrefix+"stage", func() {
		f.waitForRollout(id, rolloutPollInterval, func(current api.Rollout) bool {
			hostCount = current.Stages[0].HostCount
			return current.UpdatedHostCount >= hostCount
		})
	})
	if hostCount != budget {
		f.b.Errorf("the first stage has %d hosts, expected %d", hostCount, budget)
	}
	return id
}

func (f agedFleet) timeRollback(phasePrefix, id string) {
	f.timePhase(phasePrefix+"rollback", func() {
		testsupport.RequireValue(f.Client.RevertRollout(f.b.Context(), id))
		f.waitForRollout(id, rolloutPollInterval, func(current api.Rollout) bool { return current.UpdatedHostCount == 0 })
	})
}

// BenchmarkAgedFleet gives every service many managed keys, and then pushes one more. A reader polls each rollout meanwhile.
func BenchmarkAgedFleet(b *testing.B) {
	runAgedFleet(b, *agedKeyCount+1, func(f agedFleet, keys []string) {
		id := f.timeFirstStage("", keys[1:], "10m")
		f.timeRollback("", id)
		f.waitForRollout(id, time.Second, hasEnded)
		id = f.timeFirstStage("second-", keys[1:], "1s")
		f.timePhase("remaining-stages", func() { f.waitForRollout(id, time.Second, hasEnded) })
		f.timeRollback("one-key-", f.timeFirstStage("one-key-", keys[:1], "10m"))
	})
}

// BenchmarkSmallRollouts runs rollouts to small services side by side: first without readers, and then with one for each rollout.
func BenchmarkSmallRollouts(b *testing.B) {
	runAgedFleet(b, 2, func(f agedFleet, keys []string) {
		f.timeSmallRollouts("unread", keys[0], func(string) {})
		f.timeSmallRollouts("polled", keys[1], func(id string) { f.waitForRollout(id, time.Second, hasEnded) })
	})
}

func (f agedFleet) timeSmallRollouts(phase, key string, read func(id string)) {
	const maxHostCount, startInterval = 4, 100 * time.Millisecond
	var rehearsalIDs []string
	for _, service := range f.fleet.Services {
		if len(service.Slots) <= maxHostCount && len(rehearsalIDs) < *smallRolloutCount {
			rehearsalIDs = append(rehearsalIDs, f.rehearseChange(fmt.Sprintf("services: [%q]\nset: {%s: true}\nrollout: [{budget: 25%%, bake: 5s}]", service.Name, key)))
		}
	}
	f.timePhase(phase, func() {
		var pipelines sync.WaitGroup
		ids := make([]string, len(rehearsalIDs))
		for index, rehearsalID := range rehearsalIDs {
			pipelines.Go(func() {
				ids[index] = f.startRollout(rehearsalID)
				read(ids[index])
			})
			time.Sleep(startInterval)
		}
		pipelines.Wait()
		for _, id := range ids {
			f.waitForRollout(id, time.Second, hasEnded)
		}
	})
}
