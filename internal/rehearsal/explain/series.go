package explain

import (
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strconv"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/sim"
)

var seriesColumns = []string{
	"run", "service", "time_ms", "requests", "failed_requests", "hosts", "ready_hosts", "utilization", "added_latency_ms",
	"restarts", "reimages", "late_requests", "seed",
}

// WriteSeries writes the metrics of both runs of the first pair as CSV, with one row for each run, service and tick.
// Of options, it uses the services, the time range and the seed count.
func (s *Subject) WriteSeries(ctx context.Context, output io.Writer, options ReplayOptions) error {
	names := options.Services
	if len(names) == 0 {
		names = s.Fleet.Snapshot.ServiceNames()
	}
	services := make([]int, len(names))
	for index, name := range names {
		service, err := s.findService(name)
		if err != nil {
			return err
		}
		services[index] = service
	}
	slices.Sort(services)
	services = slices.Compact(services)
	runs, err := s.executeRuns(ctx, rehearsal.ReferenceExecutor, services...)
	if err != nil {
		return err
	}
	writer := csv.NewWriter(output)
	_ = writer.Write(seriesColumns) // writer.Error reports a failed write.
	for seed := range max(options.SeedCount, 1) {
		if seed > 0 {
			runs, err = s.executeWithSeed(ctx, seed, services)
			if err != nil {
				return err
			}
		}
		for _, service := range services {
			name := s.Fleet.Snapshot.Services[service].Name
			writeTicks(writer, "control", name, seed, s.decodeService(runs.Control, service), options)
			writeTicks(writer, "candidate", name, seed, s.decodeService(runs.Candidate, service), options)
		}
	}
	writer.Flush()
	return writer.Error()
}

// executeWithSeed executes the first pair with other random numbers. Unlike a replicate, it keeps the faults and the load.
func (s *Subject) executeWithSeed(ctx context.Context, seed int, measuredServices []int) (runs Runs, err error) {
	request, err := s.Fleet.PlanPart(s.Change, s.Scenario, s.Verdict.Part)
	if err != nil {
		return runs, err
	}
	run := request.RunSpec
	run.Replicate, run.MeasureTicks, run.MeasuredServices = seed, true, measuredServices
	runs.Candidate, err = rehearsal.ReferenceExecutor.ExecuteRun(ctx, s.Fleet, run)
	if err != nil {
		return runs, err
	}
	run.Change = nil
	runs.Control, err = rehearsal.ReferenceExecutor.ExecuteRun(ctx, s.Fleet, run)
	return runs, err
}

func writeTicks(writer *csv.Writer, run, service string, seed int, report model.ServiceReport, options ReplayOptions) {
	restartCounts, reimageCounts := make([]int, len(report.Ticks)), make([]int, len(report.Ticks))
	for _, activity := range report.Activities {
		switch activity.Kind {
		case model.RecordRestart:
			restartCounts[activity.Time/model.TickLength] += activity.HostCount
		case model.RecordReimage:
			reimageCounts[activity.Time/model.TickLength] += activity.HostCount
		}
	}
	formatInteger := func(value int64) string { return strconv.FormatInt(value, 10) }
	for index, tick := range report.Ticks {
		now := spec.Duration(sim.Time(index) * model.TickLength)
		if now < options.From || options.Until != 0 && now >= options.Until {
			continue
		}
		_ = writer.Write([]string{
			run, service, formatInteger(int64(now)), formatInteger(tick.Requests), formatInteger(tick.FailedRequests + tick.LateRequests),
			strconv.Itoa(tick.Hosts), strconv.Itoa(tick.ReadyHosts), tick.Utilization.String(), formatInteger(tick.LatencyMillis),
			strconv.Itoa(restartCounts[index]), strconv.Itoa(reimageCounts[index]), formatInteger(tick.LateRequests), strconv.Itoa(seed),
		})
	}
}
