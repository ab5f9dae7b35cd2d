// Package promimport records a fleet directory from the HTTP API of Prometheus or a compatible
// server. See docs/reference/prometheus.md and journal/prometheus-import.md.
package promimport

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// selectorPlaceholder in a query stands for Options.Selector and the matcher of one batch of hosts.
const selectorPlaceholder = "$selector"

// nodeCPUQuery returns the part of a machine's time in which its processes run. Guest time is part of user time.
//   - rate() would divide by the whole range, and so report a host that just started as busy.
//   - The kernel's iowait counter can decrease, which irate() takes for a reset and turns into a huge rate.
//   - The last part drops the rate across a reboot, in which the downtime would count as busy.
const nodeCPUQuery = `1 - avg without (cpu) (sum without (mode) (irate(node_cpu_seconds_total{mode="idle",$selector}[5m])` +
	` or irate(node_cpu_seconds_total{mode=~"iowait|steal",$selector}[5m]) < 2))` +
	` unless ignoring (cpu, mode) idelta(node_cpu_seconds_total{mode="idle",cpu="0",$selector}[5m]) < 0`

// Options configures one import. Start from NewDefaultOptions.
type Options struct {
	// Preset is empty, PresetNodeExporter or PresetKubernetes.
	Preset string
	// ManifestPath is a file or directory of Kubernetes manifests, for the settings that no metric shows.
	ManifestPath string
	// QualifiesNames calls every Kubernetes service name.namespace, not only those whose name is ambiguous.
	QualifiesNames bool
	// ImportsMachines makes the Kubernetes nodes shared machines instead of spares, which adds drains, disruption budgets and a
	// node autoscaler to rehearsals. It is off because a pool cannot keep workloads on nodes of their own; turn it on if they
	// share most nodes. See journal/shared-machines.md.
	ImportsMachines bool

	URL             string
	HTTPConfigFile  string // Prometheus's http_config format: authentication, TLS, headers, proxy
	BearerTokenFile string
	QueryTimeout    time.Duration
	Concurrency     int
	HostsPerQuery   int
	// AllowPartial accepts responses with warnings, which lets an import finish while part of a
	// federated store is down. It is off because missing hosts understate demand; turn it on when
	// the warnings are known to be harmless. See journal/prometheus-import.md.
	AllowPartial bool

	Selector      string // label matchers without braces
	CPUQuery      string
	UpQuery       string // empty: no host failures are recorded
	CallsQuery    string // empty: calls.csv is left as it is
	RequestsQuery string
	MemoryQuery   string // empty: no memory is recorded
	// ServiceQueries write service_metrics.csv, which is left as it is if they are empty.
	ServiceQueries ServiceQueries
	// SettingQueries holds entries of the form KEY=PROMQL, and writes imported.yaml.
	SettingQueries []string

	HostLabel string
	// Of each list, the first label that any host has is used.
	ServiceLabels, ZoneLabels, RackLabels, RegionLabels []string
	CallerLabel, CalleeLabel, KindLabel                 string
	// KeepHosts takes services and zones from the existing hosts.csv instead of from labels.
	KeepHosts bool
	// SparePercent adds spares to each zone, in percent of its hosts, for capacity that monitoring cannot
	// see. It is 0 because capacity that does not exist would hide an overload; set it to the unused quota
	// of a cloud fleet. See journal/new-user-trial.md.
	SparePercent int

	End               time.Time
	Interval          time.Duration
	OutputDirectory   string
	TelemetryFileName string
}

// NewDefaultOptions returns the queries and labels for node_exporter.
func NewDefaultOptions() Options {
	return Options{
		QueryTimeout: 2 * time.Minute, Concurrency: 4, HostsPerQuery: 500,
		CPUQuery: nodeCPUQuery, UpQuery: `up{$selector}`,
		HostLabel: "instance", ServiceLabels: []string{"service", "app", "job"},
		ZoneLabels: []string{"zone", "availability_zone", "datacenter"}, RackLabels: []string{"rack"}, RegionLabels: []string{"region"},
		CallerLabel: "caller", CalleeLabel: "callee", KindLabel: "kind",
	}
}

// Result describes a written fleet directory.
type Result struct {
	Snapshot *snapshot.Snapshot
	// Coverage includes the import's own warnings.
	Coverage   telemetry.Coverage
	QueryCount int
}

// Import records the six hours before options.End, writes them into the output directory and reads
// that directory back. No file changes until every query has succeeded. Errors that a retry cannot
// fix are of type *spec.InputError.
func Import(ctx context.Context, options Options) (Result, error) {
	window, err := options.validate()
	if err != nil {
		return Result{}, err
	}
	server, err := newServer(&options, window)
	if err != nil {
		return Result{}, err
	}
	defer server.httpClient.CloseIdleConnections()
	fetched, err := fetchRecording(ctx, server)
	if err == nil {
		err = fetched.checkHostsRemain()
	}
	if err == nil {
		err = fetched.writeFiles(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	built, coverage, err := snapshot.Build(ctx, options.OutputDirectory)
	if err == nil {
		warnAboutOmissions(server, &built.Fleet)
	}
	coverage.Warnings = append(coverage.Warnings, server.listWarnings()...)
	return Result{built, coverage, int(server.queryCount.Load())}, err
}

// warnAboutOmissions names the effects that rehearsals on fleet cannot show.
func warnAboutOmissions(server *server, fleet *snapshot.Fleet) {
	if len(fleet.Spares) == 0 && !fleet.HasMachines() {
		server.addWarning("the fleet has no spares, so rehearsals cannot grow it or replace a lost host; see --spare-percent")
	}
	if len(fleet.Calls) == 0 && len(fleet.Services) > 1 {
		server.addWarning("the fleet has no calls, so rehearsals cannot show harm to a service's callers or callees; see --calls-query")
	}
}

// validate checks the options, removes braces around the selector and returns the window to record.
func (o *Options) validate() (snapshot.Window, error) {
	if err := o.applyPreset(); err != nil {
		return snapshot.Window{}, err
	}
	if o.Concurrency < 1 || o.HostsPerQuery < 1 || o.QueryTimeout <= 0 {
		return snapshot.Window{}, spec.Errorf("", 0, "--concurrency (%d), --hosts-per-query (%d) and --query-timeout (%v) must be positive",
			o.Concurrency, o.HostsPerQuery, o.QueryTimeout)
	}
	if o.SparePercent < 0 || o.SparePercent > maxSparePercent {
		return snapshot.Window{}, spec.Errorf("", 0, "--spare-percent (%d) must be between 0 and %d", o.SparePercent, maxSparePercent)
	}
	if o.ImportsMachines && (o.Preset != PresetKubernetes || o.SparePercent > 0) {
		return snapshot.Window{}, spec.Errorf("", 0, "--machines requires --preset %s, and excludes --spare-percent; state node_autoscaler.enabled in fleet.yaml for further nodes", PresetKubernetes)
	}
	machinesPath := filepath.Join(o.OutputDirectory, snapshot.MachinesFileName)
	if _, err := os.Stat(machinesPath); err == nil && !o.ImportsMachines && !o.KeepHosts {
		return snapshot.Window{}, spec.Errorf(machinesPath, 0, "the import would replace the hosts of these machines; pass --machines or --keep-hosts, or delete the file")
	}
	if !model.UTF8Validation.IsValidLabelName(o.HostLabel) {
		return snapshot.Window{}, spec.Errorf("", 0, "--host-label %q is not a label name", o.HostLabel)
	}
	if o.ServiceQueries != (ServiceQueries{}) && o.ServiceQueries.Rate == "" {
		return snapshot.Window{}, spec.Errorf("", 0, "the queries for latency and error rate require --service-rate-query")
	}
	if o.RequestsQuery != "" && o.CallsQuery == "" {
		return snapshot.Window{}, spec.Errorf("", 0, "--requests-query requires --calls-query")
	}
	o.Selector = strings.Trim(o.Selector, "{}, \t\r\n")
	if _, err := parseMatchers(o.Selector); err != nil {
		return snapshot.Window{}, spec.Errorf("", 0, `--selector %q: %v; expected label matchers such as env="prod"`, o.Selector, err)
	}
	o.Selector = removeMatchers(o.Selector, func(matcher) bool { return false })
	if o.Selector != "" && !strings.Contains(o.CPUQuery, selectorPlaceholder) {
		return snapshot.Window{}, spec.Errorf("", 0, "--selector has no effect, because --cpu-query does not contain %s", selectorPlaceholder)
	}
	window, err := snapshot.NewWindow(o.End, o.Interval)
	if err != nil {
		return window, err
	}
	if err := window.CheckNotInFuture(time.Now()); err != nil {
		return window, spec.Errorf("", 0, "--end: %v", err)
	}
	return window, nil
}
