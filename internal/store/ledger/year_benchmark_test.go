package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// yearCluster is one real server with a fleet of the reference size, and agents for one service.
type yearCluster struct {
	*testing.B
	*localcluster.Cluster
	fleet   *snapshot.Snapshot
	service snapshot.Service
	// sequence makes the values and the new hosts of each measurement unique.
	sequence int
}

// BenchmarkYearOfHistory compares a server that has a new ledger with one that has a year of history.
func BenchmarkYearOfHistory(b *testing.B) {
	options := generator.Options{HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Seed: 1, End: time.Now()}
	generated := testsupport.RequireValue(generator.Generate(b.Context(), options))
	for key := range ledger.YearKeyCount {
		generated.Config.Keys[fmt.Sprint("key", key)] = spec.ApplicationKey{Inert: true}
	}
	fleet := testsupport.RequireValue(snapshot.New(generated.Fleet, nil))
	service := fleet.Services[slices.IndexFunc(fleet.Services, func(service snapshot.Service) bool { return len(service.Slots) == 12 })]
	for _, age := range []string{"new", "year"} {
		b.Run(age, func(b *testing.B) {
			c := &yearCluster{B: b, fleet: fleet, service: service}
			c.Cluster = clustertest.Start(b, localcluster.Options{
				ServerCount: 1, WorkerCount: 1, CoresPerWorker: 4, AgentCount: 1, AgentFleetDirectory: c.writeHosts(service),
			})
			c.Client.FailoverTimeout = 10 * time.Minute
			testsupport.RequireValue(c.Client.UploadSnapshot(b.Context(), fleet))
			server := c.ListProcesses(pki.RoleServer)[0]
			server.Stop()
			if age == "year" {
				ledger.AddYearOfHistory(b, server.DataDirectory, fleet.ServiceNames())
			}
			startTime := time.Now()
			testsupport.RequireNoError(b, server.Start())
			testsupport.RequireValue(c.Client.GetPolicy(b.Context()))
			b.ReportMetric(time.Since(startTime).Seconds(), "start-s")
			c.reportRounds()
		})
	}
}

// reportRounds logs each of three rounds of measurements, and reports the medians.
func (c *yearCluster) reportRounds() {
	const roundCount, idleTime = 3, 30 * time.Second
	values := map[string][]float64{}
	for range roundCount {
		values["stage-s"] = append(values["stage-s"], c.measureStage())
		values["new-host-cpu-us"] = append(values["new-host-cpu-us"], c.measureNewHost()*1e6)
	}
	for range roundCount {
		cpuSeconds := c.readServerCPU()
		time.Sleep(idleTime)
		values["idle-cores"] = append(values["idle-cores"], (c.readServerCPU()-cpuSeconds)/idleTime.Seconds())
	}
	for unit, measured := range values {
		c.Logf("%s: %.3g", unit, measured)
		slices.Sort(measured)
		c.ReportMetric(measured[roundCount/2], unit)
	}
}

func (c *yearCluster) writeHosts(service snapshot.Service) (directory string) {
	directory = c.TempDir()
	hosts := snapshot.Fleet{Zones: c.fleet.Zones, Services: []snapshot.Service{service}}
	testsupport.RequireNoError(c, hosts.WriteHosts(directory))
	return directory
}

func (c *yearCluster) readServerCPU() float64 {
	return testsupport.RequireValue(c.Client.GetStatus(c.Context())).LeaderCPUSeconds
}

// measureStage returns the median seconds between the stages of a rollout without bakes, which sets all keys of the year.
func (c *yearCluster) measureStage() float64 {
	const policy = "{min_bake: 0s}"
	c.sequence++
	testsupport.RequireValue(c.Client.ApplyPolicy(c.Context(), testsupport.RequireValue(spec.ParsePolicy("", []byte(policy)))))
	change := spec.NewChange(spec.ServiceSet{Names: []string{c.service.Name}}, spec.Edit{Set: spec.Settings{}})
	change.Rollout = []spec.Stage{{Budget: spec.Budget{Hosts: 1}}}
	for key := range ledger.YearKeyCount {
		change.Edits[0].Set[fmt.Sprint("key", key)] = spec.Value(fmt.Sprint(-c.sequence))
	}
	id := testsupport.RequireValue(c.Client.SubmitRehearsal(c.Context(), api.RehearsalRequest{Change: change})).ID
	testsupport.RequireValue(c.Client.WaitForRehearsal(c.Context(), id, nil))
	id = testsupport.RequireValue(c.Client.StartRollout(c.Context(), api.RolloutRequest{Rehearsal: id})).ID
	ended := testsupport.RequireValue(c.Client.WaitForRollout(c.Context(), id, func(r api.Rollout) bool {
		return r.Status != api.RolloutRunning || strings.Contains(r.WaitingFor, "fails")
	}))
	if ended.Status != api.RolloutComplete {
		c.Fatalf("rollout %+v; expected it to complete", ended.RolloutSummary)
	}
	var gaps []float64
	for index, stage := range ended.Stages[1:] {
		gaps = append(gaps, stage.StartedAt.Sub(ended.Stages[index].StartedAt).Seconds())
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// measureNewHost returns the server's CPU seconds for each of many hosts that join the service at once.
func (c *yearCluster) measureNewHost() float64 {
	const hostCount = 5000
	joining := snapshot.Service{Name: c.service.Name, Slots: slices.Repeat(c.service.Slots[:1], hostCount)}
	for index := range joining.Slots {
		joining.Slots[index].Name = fmt.Sprint("new-", c.sequence, "-", index)
	}
	directory := c.TempDir()
	process := &localcluster.Process{Role: pki.RoleAgent, LogPath: directory + ".log", Argv: []string{
		clustertest.BuildExecutable(c), "agent", "--data-dir", directory, "--credentials", c.Directory.CredentialsPath(pki.RoleAgent),
		"--relays", c.ListProcesses(pki.RoleRelay)[0].Address, "--stand-in", c.writeHosts(joining),
	}}
	cpuSeconds := c.readServerCPU()
	testsupport.RequireNoError(c, process.Start())
	defer process.Kill()
	testsupport.WaitUntil(c, "the new hosts have their config", func() bool {
		events, _ := agent.ReadEvents(directory) // The log may not exist yet.
		return len(slices.DeleteFunc(events, func(event api.AgentEvent) bool { return event.Event != api.EventApplied })) == hostCount
	})
	return (c.readServerCPU() - cpuSeconds) / hostCount
}
