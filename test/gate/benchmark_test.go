package gate

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

var (
	benchmarkSeed     = flag.Uint64("fleet-seed", 7, "seed of the benchmark's fleet and changes")
	benchmarkBake     = flag.Duration("bake", 2*time.Minute, "bake of the benchmark's stages; the default is the policy's min_bake")
	benchmarkDuration = flag.Duration("duration", 4*time.Minute, "how long the benchmark keeps all rollouts under way")
	rolloutCount      = flag.Int("rollouts", 40, "number of the benchmark's rollouts")
)

// BenchmarkStageWait measures how long a due stage waits for its verdicts, with 40 rollouts under way on a busy
// fleet with the built-in scenarios. Three of four change a version, and the others a modelled key.
func BenchmarkStageWait(b *testing.B) {
	options := generator.Options{
		Profile: generator.ProfileBusy, HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Seed: *benchmarkSeed, End: time.Now(),
	}
	fleet := testsupport.RequireValue(generator.GenerateSnapshot(b.Context(), options))
	// With one host in each stage, these services keep their rollouts under way.
	targets := snapshot.Fleet{Zones: fleet.Zones}
	for _, index := range rand.New(rand.NewPCG(*benchmarkSeed, 0)).Perm(len(fleet.Services)) {
		if len(fleet.Services[index].Slots) >= 6 && len(targets.Services) < 3**rolloutCount {
			targets.Services = append(targets.Services, fleet.Services[index])
		}
	}
	directory := b.TempDir()
	testsupport.RequireNoError(b, targets.WriteHosts(directory))
	cluster := clustertest.Start(b, localcluster.Options{
		WorkerCount: 1, CoresPerWorker: runtime.GOMAXPROCS(0), AgentFleetDirectory: directory, AgentCount: 1,
	})
	shortBakes := spec.NewDefaultPolicy()
	shortBakes.MinBake = 0
	testsupport.RequireValue(cluster.Client.ApplyPolicy(b.Context(), shortBakes))
	testsupport.RequireValue(cluster.Client.UploadSnapshot(b.Context(), fleet))
	startRollouts(b, cluster, targets.ServiceNames())
	startedAt := time.Now()
	time.Sleep(*benchmarkDuration)

	waits, turns := readStageTimes(cluster, startedAt)
	if len(waits) == 0 {
		b.Fatal("no stage started")
	}
	blockedCount := 0
	for _, listed := range testsupport.RequireValue(cluster.Client.ListRollouts(b.Context())).Rollouts {
		if listed.Status != api.RolloutRunning || strings.Contains(listed.WaitingFor, "the change fails") {
			blockedCount++
			b.Logf("%s is %s: %s %s", listed.ChangeName, listed.Status, listed.Reason, listed.WaitingFor)
		}
	}
	var cpuSeconds []float64
	for _, listed := range testsupport.RequireValue(cluster.Client.ListRehearsals(b.Context(), "the gate", 0)).Rehearsals {
		cpuSeconds = append(cpuSeconds, listed.CPUSeconds)
	}
	slices.Sort(cpuSeconds)
	b.ReportMetric(cpuSeconds[len(cpuSeconds)/2], "median-core-s")
	b.ReportMetric(float64(len(waits)), "stages")
	b.ReportMetric(float64(blockedCount), "blocked-rollouts")
	b.ReportMetric(turns[len(turns)/2], "median-turn-s")
	b.ReportMetric(waits[len(waits)/2], "median-wait-s")
	b.ReportMetric(waits[len(waits)-1], "max-wait-s")
}

func startRollouts(b *testing.B, cluster *localcluster.Cluster, services []string) {
	startedCount, startTime := 0, time.Now()
	for index, service := range services {
		edit := "set: {release: v2}"
		if index%4 == 3 {
			edit = "multiply: {cpu_cost: 1.02}"
		}
		text := fmt.Sprintf("{name: %s, services: [%[1]s], %s, rollout: [{budget: 1, bake: %v}]}", service, edit, *benchmarkBake)
		request := api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: text}}
		id := testsupport.RequireValue(cluster.Client.SubmitRehearsal(b.Context(), request)).ID
		if testsupport.RequireValue(cluster.Client.WaitForRehearsal(b.Context(), id, nil)).Status != api.StatusPass {
			continue
		}
		testsupport.RequireValue(cluster.Client.ApproveRehearsal(b.Context(), id, "benchmark"))
		testsupport.RequireValue(cluster.Client.StartRollout(b.Context(), api.RolloutRequest{Rehearsal: id}))
		startedCount++
		if startedCount == *rolloutCount {
			b.Logf("%d of %d changes passed and started in %v", startedCount, index+1, time.Since(startTime))
			return
		}
	}
	b.Fatalf("only %d of %d changes passed", startedCount, len(services))
}

// readStageTimes returns the sorted waits of the stages that started after since, and the parts that were their own turns.
func readStageTimes(cluster *localcluster.Cluster, since time.Time) (waits, turns []float64) {
	for _, server := range cluster.ListProcesses(pki.RoleServer) {
		for line := range bytes.Lines(testsupport.RequireValue(os.ReadFile(server.LogPath))) {
			var entry struct {
				Time        time.Time
				Message     string  `json:"msg"`
				WaitSeconds float64 `json:"wait_seconds"`
				TurnSeconds float64 `json:"turn_seconds"`
			}
			if json.Unmarshal(line, &entry) == nil && entry.Message == "stage started" && entry.Time.After(since) {
				waits, turns = append(waits, entry.WaitSeconds), append(turns, entry.TurnSeconds)
			}
		}
	}
	slices.Sort(waits)
	slices.Sort(turns)
	return waits, turns
}
