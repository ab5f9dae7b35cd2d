package pushbench

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const (
	summaryPollInterval = 100 * time.Millisecond
	maxStageHostCount   = 4000
	maxServiceCount     = 3000
)

var (
	agedHostCount     = flag.Int("hosts", 40_000, "hosts of the benchmarks")
	agedKeyCount      = flag.Int("keys", 100, "keys of the first rollout in BenchmarkManyKeys and BenchmarkAgedFleet")
	smallRolloutCount = flag.Int("rollouts", 200, "rollouts of each phase of BenchmarkSmallRollouts")
	settleTime        = flag.Duration("settle-time", 15*time.Second, "time for the first reports of the agents, before any rollout")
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
	serviceCount := min(*agedHostCount*3/40, maxServiceCount)
	options := Options{
		Fleet: generator.Options{
			Seed: *fleetSeed, HostCount: *agedHostCount, ServiceCount: serviceCount, CallCount: 2 * serviceCount, Interval: 5 * time.Minute,
		},
		RelayCount: 2, AgentCount: 4, HostsPerConnection: 100, Logf: b.Logf, Executable: *executablePath,
	}
	if options.Executable == "" {
		options.Executable = clustertest.BuildExecutable(b)
	}
	testsupport.RequireNoError(b, runTestbed(b.Context(), options, func(t *testbed) error {
		f := agedFleet{t, b}
		keys := f.declareKeys(keyCount)
		time.Sleep(*settleTime)
		measure(f, keys)
		return nil
	}))
}

func (f agedFleet) declareKeys(keyCount int) (keys []string) {
	policy := testsupport.RequireValue(f.Client.GetPolicy(f.b.Context()))
	policy.MinBake, policy.Scenarios = spec.Second, policy.Scenarios[:1]
	testsupport.RequireValue(f.Client.ApplyPolicy(f.b.Context(), policy))
	fleet := f.fleet.Fleet
	fleet.Config.Keys = maps.Clone(fleet.Config.Keys)
	// With restarts, a bake of one second would fail its rehearsal.
	fleet.Config.Services = maps.Clone(fleet.Config.Services)
	for name, settings := range fleet.Config.Services {
		fleet.Config.Services[name] = maps.Clone(settings)
		delete(fleet.Config.Services[name], "reload")
	}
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

// pollRollout reads the whole document once a second, until the rollout has ended or ctx has.
func (f agedFleet) pollRollout(ctx context.Context, id string) {
	for {
		current, err := f.Client.GetRollout(ctx, id, false)
		if ctx.Err() != nil || testsupport.RequireValue(current, err).Status.IsFinal() {
			return
		}
		time.Sleep(time.Second)
	}
}

// waitForNewest polls the summary of the newest rollout, which is small enough to time a phase.
func (f agedFleet) waitForNewest(isReached func(api.RolloutSummary) bool) {
	for {
		list := testsupport.RequireValue(client.Call[api.RolloutList](f.b.Context(), f.Client, http.MethodGet, "/v1/rollouts?limit=1", nil))
		if len(list.Rollouts) > 0 && isReached(list.Rollouts[0]) {
			return
		}
		time.Sleep(summaryPollInterval)
	}
}

func hasEnded(rollout api.RolloutSummary) bool { return rollout.Status.IsFinal() }

// rehearseChange returns the ID of the finished rehearsal.
func (f agedFleet) rehearseChange(text string) string {
	submitted := testsupport.RequireValue(f.submitChange(f.b.Context(), text, api.RunOptions{}))
	testsupport.RequireValue(f.Client.WaitForRehearsal(f.b.Context(), submitted.ID, nil))
	return submitted.ID
}

func (f agedFleet) startRollout(rehearsalID string) string {
	return testsupport.RequireValue(f.Client.StartRollout(f.b.Context(), api.RolloutRequest{Rehearsal: rehearsalID})).ID
}

// timeRollout times a fleet-wide start until its first stage exists, then that stage, and then calls finish.
// A reader polls the rollout meanwhile. The rehearsal before the start is not timed.
func (f agedFleet) timeRollout(phasePrefix string, keys []string, bake string, finish func(phasePrefix, id string)) {
	budget, id := min(f.Fleet.HostCount/10, maxStageHostCount), ""
	rehearsalID := f.rehearseChange(fmt.Sprintf("services: all\nset: {%s: true}\nrollout: [{budget: %d, bake: %s}]", strings.Join(keys, ": true, "), budget, bake))
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, stopReader := context.WithCancel(f.b.Context())
	defer stopReader()
	f.timePhase(phasePrefix+"start", func() {
		reader.Go(func() { f.pollRollout(ctx, f.startRollout(rehearsalID)) })
		f.waitForNewest(func(current api.RolloutSummary) bool {
			id = current.ID
			return current.Rehearsal == rehearsalID && current.StageCount > 0
		})
	})
	f.timePhase(phasePrefix+"stage", func() {
		f.waitForNewest(func(current api.RolloutSummary) bool { return current.UpdatedHostCount >= budget })
	})
	finish(phasePrefix, id)
}

func (f agedFleet) timeRollback(phasePrefix, id string) {
	var command sync.WaitGroup
	f.timePhase(phasePrefix+"rollback", func() {
		command.Go(func() { testsupport.RequireValue(f.Client.RevertRollout(f.b.Context(), id)) })
		f.waitForNewest(func(current api.RolloutSummary) bool { return current.UpdatedHostCount == 0 })
	})
	command.Wait()
	f.waitForNewest(hasEnded)
}

// BenchmarkManyKeys pushes and reverts many keys at once.
func BenchmarkManyKeys(b *testing.B) {
	runAgedFleet(b, *agedKeyCount, func(f agedFleet, keys []string) { f.timeRollout("", keys, "10m", f.timeRollback) })
}

// BenchmarkAgedFleet gives every host many managed keys, and then pushes and reverts one more.
func BenchmarkAgedFleet(b *testing.B) {
	runAgedFleet(b, *agedKeyCount+1, func(f agedFleet, keys []string) {
		f.timeRollout("", keys[1:], "1s", func(string, string) { f.timePhase("remaining-stages", func() { f.waitForNewest(hasEnded) }) })
		f.timeRollout("one-key-", keys[:1], "10m", f.timeRollback)
	})
}

// BenchmarkSmallRollouts runs rollouts to small services side by side: first without readers, and then with one for each rollout.
func BenchmarkSmallRollouts(b *testing.B) {
	runAgedFleet(b, 2, func(f agedFleet, keys []string) {
		f.timeSmallRollouts("unread", keys[0], func(string) {})
		f.timeSmallRollouts("polled", keys[1], func(id string) { f.pollRollout(b.Context(), id) })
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
			f.pollRollout(f.b.Context(), id)
		}
	})
}
