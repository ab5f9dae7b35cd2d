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
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

var (
	benchmarkSeed     = flag.Uint64("fleet-seed", 7, "seed of the benchmark's fleet and changes")
	benchmarkHosts    = flag.Int("fleet-hosts", 40_000, "size of the benchmark's fleet")
	benchmarkBake     = flag.Duration("bake", 20*time.Second, "bake of the benchmark's stages; the default keeps a stage due at all times")
	benchmarkDuration = flag.Duration("duration", time.Minute, "how long the benchmark keeps all rollouts under way")
	rolloutCount      = flag.Int("rollouts", 200, "number of the benchmark's rollouts")
	modelledPercents  = flag.String("modelled-percents", "0,25,100", "for each measurement, the share of the rollouts that change a modelled key instead of a version")
)

// gateBenchmark is a cluster on a busy fleet with the built-in scenarios.
type gateBenchmark struct {
	*localcluster.Cluster
	// services have agents. otherServices get the people's changes.
	services, otherServices []string
	// changeCount makes each change a new one.
	changeCount int
}

// BenchmarkStages measures the stages that the gate starts in a minute, and the wait of a person who rehearses one change after another meanwhile.
func BenchmarkStages(b *testing.B) {
	g := startGateBenchmark(b)
	for percent := range strings.SplitSeq(*modelledPercents, ",") {
		b.Run("modelled="+percent, func(b *testing.B) {
			rehearsalIDs := g.rehearseChanges(b, testsupport.RequireValue(strconv.Atoi(percent)))
			reportQuantiles(b, "idle-wait", g.rehearseAsPerson(b, *benchmarkDuration/6))
			var rolloutIDs []string
			for _, id := range rehearsalIDs {
				testsupport.RequireValue(g.Client.ApproveRehearsal(b.Context(), id, "benchmark"))
				rolloutIDs = append(rolloutIDs, testsupport.RequireValue(g.Client.StartRollout(b.Context(), api.RolloutRequest{Rehearsal: id})).ID)
			}
			startedAt := time.Now()
			reportQuantiles(b, "person-wait", g.rehearseAsPerson(b, *benchmarkDuration))
			g.reportStages(b, startedAt)
			g.abortRollouts(b, rolloutIDs)
		})
	}
}

func startGateBenchmark(b *testing.B) *gateBenchmark {
	options := generator.Options{
		Profile: generator.ProfileBusy, HostCount: *benchmarkHosts, ServiceCount: *benchmarkHosts * 3 / 40, CallCount: *benchmarkHosts * 3 / 2, Seed: *benchmarkSeed, End: time.Now(),
	}
	fleet := testsupport.RequireValue(generator.GenerateSnapshot(b.Context(), options))
	g, targets := &gateBenchmark{}, snapshot.Fleet{Zones: fleet.Zones}
	// With one host in each stage, services of this size keep their rollouts under way.
	const minHostCount = 6
	for _, index := range rand.New(rand.NewPCG(*benchmarkSeed, 0)).Perm(len(fleet.Services)) {
		if service := fleet.Services[index]; len(service.Slots) >= minHostCount && len(g.services) < 2**rolloutCount {
			targets.Services, g.services = append(targets.Services, service), append(g.services, service.Name)
		} else if len(g.services) == 2**rolloutCount {
			g.otherServices = append(g.otherServices, service.Name)
		}
	}
	directory := b.TempDir()
	testsupport.RequireNoError(b, targets.WriteHosts(directory))
	g.Cluster = clustertest.Start(b, localcluster.Options{WorkerCount: 1, CoresPerWorker: runtime.GOMAXPROCS(0), AgentFleetDirectory: directory, AgentCount: 1})
	shortBakes := spec.NewDefaultPolicy()
	shortBakes.MinBake = 0
	testsupport.RequireValue(g.Client.ApplyPolicy(b.Context(), shortBakes))
	testsupport.RequireValue(g.Client.UploadSnapshot(b.Context(), fleet))
	return g
}

// submitChange returns the ID of a rehearsal of a new version, or of a slightly higher CPU cost.
func (g *gateBenchmark) submitChange(b *testing.B, service string, isModelled bool) string {
	g.changeCount++
	edit := fmt.Sprintf("set: {release: v%d}", g.changeCount)
	if isModelled {
		edit = fmt.Sprintf("multiply: {cpu_cost: %.4f}", 1.01+float64(g.changeCount%100)/1e4)
	}
	text := fmt.Sprintf("{name: %s, services: [%[1]s], %s, rollout: [{budget: 1, bake: %v}]}", service, edit, *benchmarkBake)
	return testsupport.RequireValue(g.Client.SubmitRehearsal(b.Context(), api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: text}})).ID
}

// rehearseChanges returns the passed rehearsals of one change for each rollout.
func (g *gateBenchmark) rehearseChanges(b *testing.B, modelledPercent int) (passedIDs []string) {
	startTime, remaining := time.Now(), g.services
	for missingCount := *rolloutCount; missingCount > 0; missingCount = *rolloutCount - len(passedIDs) {
		if len(remaining) < missingCount {
			b.Fatalf("only %d of %d changes passed", len(passedIDs), len(g.services)-len(remaining))
		}
		var ids []string
		for index, service := range remaining[:missingCount] {
			ids = append(ids, g.submitChange(b, service, index*modelledPercent%100 < modelledPercent))
		}
		for _, id := range ids {
			if testsupport.RequireValue(g.Client.WaitForRehearsal(b.Context(), id, nil)).Status == api.StatusPass {
				passedIDs = append(passedIDs, id)
			}
		}
		remaining = remaining[missingCount:]
	}
	b.Logf("%d of %d changes passed in %v", len(passedIDs), len(g.services)-len(remaining), time.Since(startTime))
	return passedIDs
}

// rehearseAsPerson submits a modelled change to another service every 2 s, and returns their waits in seconds.
func (g *gateBenchmark) rehearseAsPerson(b *testing.B, duration time.Duration) []float64 {
	const interval = 2 * time.Second
	waits := make([]float64, duration/interval)
	var group sync.WaitGroup
	for index := range waits {
		submittedAt := time.Now()
		id := g.submitChange(b, g.otherServices[g.changeCount%len(g.otherServices)], true)
		group.Go(func() {
			testsupport.RequireValue(g.Client.WaitForRehearsal(b.Context(), id, nil))
			waits[index] = time.Since(submittedAt).Seconds()
		})
		time.Sleep(interval - time.Since(submittedAt))
	}
	group.Wait()
	return waits
}

func reportQuantiles(b *testing.B, name string, seconds []float64) {
	if slices.Sort(seconds); len(seconds) > 0 {
		b.ReportMetric(seconds[len(seconds)/2], name+"-median-s")
		b.ReportMetric(seconds[len(seconds)-1], name+"-max-s")
	}
}

// reportStages covers the stages that started within -duration of since. A stage's turn is the part of its wait since its rehearsal began.
func (g *gateBenchmark) reportStages(b *testing.B, since time.Time) {
	var waits, turns, cpuSeconds []float64
	for _, server := range g.ListProcesses(pki.RoleServer) {
		for line := range bytes.Lines(testsupport.RequireValue(os.ReadFile(server.LogPath))) {
			var entry struct {
				Time        time.Time
				Message     string  `json:"msg"`
				WaitSeconds float64 `json:"wait_seconds"`
				TurnSeconds float64 `json:"turn_seconds"`
			}
			if json.Unmarshal(line, &entry) == nil && entry.Message == "stage started" && entry.Time.After(since) && entry.Time.Sub(since) < *benchmarkDuration {
				waits, turns = append(waits, entry.WaitSeconds), append(turns, entry.TurnSeconds)
			}
		}
	}
	totalCPUSeconds := 0.0
	for _, listed := range testsupport.RequireValue(g.Client.ListRehearsals(b.Context(), "the gate", 1000)).Rehearsals {
		if listed.SubmittedAt.After(since) {
			cpuSeconds, totalCPUSeconds = append(cpuSeconds, listed.CPUSeconds), totalCPUSeconds+listed.CPUSeconds
		}
	}
	b.ReportMetric(float64(len(waits))/benchmarkDuration.Minutes(), "stages/min")
	b.ReportMetric(float64(len(cpuSeconds)), "rehearsals")
	b.ReportMetric(totalCPUSeconds/float64(max(1, len(waits))), "core-s/stage")
	reportQuantiles(b, "rehearsal-cpu", cpuSeconds)
	reportQuantiles(b, "stage-wait", waits)
	reportQuantiles(b, "stage-turn", turns)
}

// abortRollouts also reports those of ids that a failed rehearsal or stage had stopped.
func (g *gateBenchmark) abortRollouts(b *testing.B, ids []string) {
	blockedCount := 0
	for _, id := range ids {
		rollout := testsupport.RequireValue(g.Client.GetRollout(b.Context(), id, false))
		if rollout.Status != api.RolloutRunning && rollout.Status != api.RolloutComplete || strings.Contains(rollout.WaitingFor, "the gate:") {
			blockedCount++
			b.Logf("%s is %s: %s %.200s", rollout.ChangeName, rollout.Status, rollout.Reason, rollout.WaitingFor)
		}
		_, _ = g.Client.AbortRollout(b.Context(), id) // It may have ended.
	}
	b.ReportMetric(float64(blockedCount), "blocked-rollouts")
}
