package testbed

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
)

const (
	sampleInterval    = 30 * second
	recordingDuration = 6 * time.Hour
)

// Record runs the fleet for duration, and writes a fleet directory with `twin fleet import`. twin needs
// six hours, so the measurements are converted to fleet time, repeated, and backfilled into a second Prometheus.
func (s *System) Record(ctx context.Context, duration Duration, fleetDirectory string) (Outcome, error) {
	if err := s.startMonitoring(ctx); err != nil {
		return Outcome{}, err
	}
	err := waitUntil(ctx, "Prometheus scrapes", func() bool {
		result, _, _, err := s.monitoring.client.Query(ctx, "count_over_time(up[1m]) > 2", time.Now())
		return err == nil && len(result.(model.Vector)) > 0
	})
	if err != nil {
		return Outcome{}, err
	}
	outcome, err := s.Run(ctx, duration+sampleInterval)
	if err != nil {
		return outcome, err
	}
	end := time.Now()
	measured := prometheusv1.Range{Start: end.Add(-s.Speed.ToReal(duration - sampleInterval)), End: end,
		Step: s.Speed.ToReal(sampleInterval)}
	var backfill bytes.Buffer
	for name, query := range s.listQueries(duration) {
		result, _, _, err := s.monitoring.client.QueryRange(ctx, query, measured)
		if err != nil {
			return outcome, fmt.Errorf("query %s: %w", query, err)
		}
		appendRepeatedSamples(&backfill, name, result.(model.Matrix), end)
	}
	backfill.WriteString("# EOF\n")
	if err := s.importBackfill(ctx, backfill.Bytes(), end, fleetDirectory); err != nil {
		return outcome, err
	}
	return outcome, s.writeFleetConfig(fleetDirectory)
}

// listQueries returns PromQL by the name of its backfilled metric. All but the CPU cover the whole duration.
func (s *System) listQueries(duration Duration) map[string]string {
	whole := fmt.Sprintf("[%dms] @ end()", s.Speed.ToReal(duration).Milliseconds())
	requests := "sum by (service) (rate(request_seconds_count" + whole + "))"
	buckets := "sum by (service, le) (rate(request_seconds_bucket{result='success'}" + whole + "))"
	return map[string]string{
		"host_cpu": fmt.Sprintf("clamp_max(rate(cpu_seconds_per_core_total[%dms]), 1)",
			s.Speed.ToReal(sampleInterval).Milliseconds()),
		"call_rate":    fmt.Sprintf("sum by (service, callee, kind) (rate(calls_total%s)) / %g", whole, s.Speed),
		"request_rate": fmt.Sprintf("%s / %g", requests, s.Speed),
		"error_rate":   "sum by (service) (rate(request_seconds_count{result='error'}" + whole + ")) / " + requests,
		"latency_p50":  "histogram_quantile(0.5, " + buckets + ")",
		"latency_p99":  "histogram_quantile(0.99, " + buckets + ")",
	}
}

// appendRepeatedSamples writes each series in the OpenMetrics format, repeated over recordingDuration.
func appendRepeatedSamples(output *bytes.Buffer, name string, matrix model.Matrix, end time.Time) {
	step := time.Duration(sampleInterval)
	start := end.Truncate(step).Add(-recordingDuration)
	for _, series := range matrix {
		labels := strings.ReplaceAll(series.Metric.String(), ", ", ",")
		for index := range int(recordingDuration/step) + 1 {
			value := series.Values[index%len(series.Values)].Value
			fmt.Fprintf(output, "%s%s %.4f %d\n", name, labels, value, start.Add(time.Duration(index)*step).Unix())
		}
	}
}

func (s *System) importBackfill(ctx context.Context, openMetrics []byte, end time.Time, fleetDirectory string) error {
	directory := filepath.Join(s.Directory, "backfill")
	if err := os.WriteFile(directory+".txt", openMetrics, 0o644); err != nil {
		return err
	}
	_, err := RunCommand(exec.CommandContext(ctx, "promtool", "tsdb", "create-blocks-from", "openmetrics",
		directory+".txt", directory))
	if err != nil {
		return err
	}
	server, err := startPrometheus(ctx, directory, struct{}{})
	if err != nil {
		return err
	}
	defer server.stop(syscall.SIGKILL)
	_, err = RunCommand(exec.CommandContext(ctx, s.TwinExecutable, "fleet", "import",
		"--prometheus", server.url, "--out", fleetDirectory, "--end", fmt.Sprint(end.Unix()), "--spare-percent", "400",
		"--cpu-query", "host_cpu{$selector}", "--up-query", "",
		"--calls-query", "call_rate", "--caller-label", "service", "--callee-label", "callee",
		"--requests-query", "label_join(request_rate, 'callee', '', 'service')",
		"--service-rate-query", "request_rate", "--error-rate-query", "error_rate",
		"--latency-p50-query", "latency_p50", "--latency-p99-query", "latency_p99"))
	return err
}

// writeFleetConfig states the settings that the fleet runs with. Its platform has no repair limit, and a hot reload is free.
func (s *System) writeFleetConfig(fleetDirectory string) error {
	defaults, services := Settings{"platform.max_repairing": 1, "reload_cpu_cost": 1}, map[string]Settings{}
	for _, service := range s.services {
		services[service.Name] = Settings{}
		for key, value := range service.settings {
			if strings.HasPrefix(key, "platform.") {
				defaults[key] = value
			} else {
				services[service.Name][key] = value
			}
		}
	}
	return WriteJSON(filepath.Join(fleetDirectory, "fleet.yaml"), map[string]any{"defaults": defaults, "services": services})
}
