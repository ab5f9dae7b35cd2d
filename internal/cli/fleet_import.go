package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/promimport"
)

func newFleetImportCommand() *cobra.Command {
	options := promimport.NewDefaultOptions()
	var recording recordingFlags
	var period, retention time.Duration
	command := &cobra.Command{
		Use:   "import --prometheus URL --out FLEET_DIR",
		Short: "Record the last six hours from Prometheus into a fleet directory",
		Example: `  twin fleet import --prometheus http://prometheus:9090 --selector 'env="prod"' --out fleet
  twin fleet import --prometheus http://prometheus:9090 --preset kubernetes --manifests deploy --out fleet
  twin fleet import --prometheus http://prometheus:9090 --out fleet --every 15m`,
		Args: cobra.NoArgs,
	}
	recording.register(command, "csv.gz")
	registerImportFlags(command.Flags(), &options)
	command.Flags().Var((*prometheusDuration)(&period), "every", "repeat with this period, and store each recording as a snapshot in the cluster")
	command.Flags().DurationVar(&retention, "keep", 0, "with --every: prune the unused recordings that are older than this, such as 7d (default: keep all)")
	command.MarkFlagsMutuallyExclusive("every", "end")
	command.MarkFlagsMutuallyExclusive("keep-hosts", "spare-percent")
	cobra.CheckErr(command.MarkFlagRequired("prometheus"))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.OutputDirectory, options.Interval = recording.outputDirectory, recording.interval
		if options.End, options.TelemetryFileName, err = recording.parseValues(); err != nil {
			return err
		}
		if retention < 0 || retention > 0 && !command.Flags().Changed("every") {
			return spec.Errorf("", 0, "--keep (%v) must be positive, and needs --every", retention)
		}
		if command.Flags().Changed("every") {
			return importPeriodically(command, options, period, retention)
		}
		printProgress(command, "Querying the six hours before %s", options.End.UTC().Format(time.RFC3339))
		result, err := promimport.Import(command.Context(), options)
		if err != nil {
			return err
		}
		return printImportReport(command, newFleetReport(options.OutputDirectory, result.Snapshot, result.Coverage))
	}
	return command
}

func registerImportFlags(flags *pflag.FlagSet, options *promimport.Options) {
	addString := func(value *string, name, usage string) { flags.StringVar(value, name, *value, usage) }
	addString(&options.URL, "prometheus", "base URL of Prometheus or a compatible server")
	addString(&options.Preset, "preset", "node-exporter or kubernetes: also import memory, calls, service metrics and, for Kubernetes, settings")
	addString(&options.ManifestPath, "manifests", "file or directory of Kubernetes manifests, for probe and restart settings")
	flags.BoolVar(&options.QualifiesNames, "qualify-names", false, "call every Kubernetes service NAME.NAMESPACE")
	flags.BoolVar(&options.ImportsMachines, "machines", false, "import the Kubernetes nodes as shared machines, instead of their room as spares")
	addString(&options.HTTPConfigFile, "http-config", "file in Prometheus's http_config format: basic_auth, oauth2, tls_config, http_headers")
	addString(&options.BearerTokenFile, "bearer-token-file", "file that holds a bearer token")
	addString(&options.Selector, "selector", `label matchers that replace $selector in the queries, such as env="prod"`)
	addString(&options.CPUQuery, "cpu-query", "PromQL for each host's CPU utilization, from 0 to 1")
	addString(&options.UpQuery, "up-query", "PromQL for each host's state, 0 or 1; empty to record no failures")
	addString(&options.CallsQuery, "calls-query", "PromQL for the request rate by caller and callee; writes calls.csv")
	addString(&options.RequestsQuery, "requests-query", "PromQL for each service's total request rate, by the callee label")
	addString(&options.MemoryQuery, "memory-query", "PromQL for each host's memory use, as a fraction of its limit")
	addString(&options.ServiceQueries.Rate, "service-rate-query", "PromQL for each service's requests per second; writes service_metrics.csv")
	addString(&options.ServiceQueries.LatencyP50, "latency-p50-query", "PromQL for each service's median latency, in seconds")
	addString(&options.ServiceQueries.LatencyP99, "latency-p99-query", "PromQL for each service's 99th percentile of latency, in seconds")
	addString(&options.ServiceQueries.ErrorRate, "error-rate-query", "PromQL for the fraction of each service's requests that fail")
	flags.StringArrayVar(&options.SettingQueries, "setting", nil, "KEY=PROMQL: each service's value of a config key, with durations in seconds; repeatable")
	addString(&options.HostLabel, "host-label", "label that names the host")
	addString(&options.CallerLabel, "caller-label", "label that names the calling service")
	addString(&options.CalleeLabel, "callee-label", "label that names the called service")
	addString(&options.KindLabel, "kind-label", "label that holds hard, soft, boot or async; a call without it is hard")
	for column, labels := range map[string]*[]string{
		"service": &options.ServiceLabels, "zone": &options.ZoneLabels, "rack": &options.RackLabels, "region": &options.RegionLabels,
	} {
		flags.StringSliceVar(labels, column+"-label", *labels, "label that names a host's "+column+"; the first that exists is used")
	}
	flags.BoolVar(&options.KeepHosts, "keep-hosts", false, "keep the existing hosts.csv instead of deriving it from labels")
	flags.BoolVar(&options.AllowPartial, "allow-partial", false, "accept results that come with warnings")
	flags.IntVar(&options.SparePercent, "spare-percent", 0, "spares to add to each zone, in percent of its hosts, for capacity that is not monitored")
	flags.IntVar(&options.HostsPerQuery, "hosts-per-query", options.HostsPerQuery, "hosts in one query")
	flags.IntVar(&options.Concurrency, "concurrency", options.Concurrency, "queries in flight")
	flags.Var((*prometheusDuration)(&options.QueryTimeout), "query-timeout", "timeout of one query")
}

func printImportReport(command *cobra.Command, report fleetReport) error {
	return printResult(command, report, func(output io.Writer) {
		report.writeText(output)
		fmt.Fprintln(output, report.Coverage)
	})
}

// importPeriodically runs until the command is canceled, and then prints the last stored snapshot.
// A failure of the first cycle ends it, since that is usually a wrong flag; later failures are logged.
func importPeriodically(command *cobra.Command, options promimport.Options, period, retention time.Duration) error {
	if period < time.Second {
		return spec.Errorf("", 0, "--every is %v; the minimum is 1s", period)
	}
	ctx, logger := command.Context(), newLogger(command)
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var stored fleetReport
	for ctx.Err() == nil || stored.ID == "" {
		switch report, err := importAndUpload(ctx, options); {
		case err == nil:
			stored = report
			logger.Info("stored snapshot", "id", report.ID, "end", report.End, "hosts", report.HostCount,
				"coverage", report.Coverage.Fraction, "warnings", report.Coverage.Warnings)
			if err := pruneRecordings(ctx, retention); err != nil && ctx.Err() == nil {
				logger.Error("pruning failed; the next cycle repeats it", "error", err)
			}
		case stored.ID == "" && ctx.Err() != nil:
			return printResult(command, struct{}{}, func(io.Writer) {})
		case stored.ID == "":
			return err
		case ctx.Err() == nil:
			logger.Error("import failed; the cluster keeps the previous snapshot", "error", err, "previous_end", stored.End)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	return printImportReport(command, stored)
}

// importAndUpload reads the client config on each call, because its authority, token and servers can be replaced.
func importAndUpload(ctx context.Context, options promimport.Options) (fleetReport, error) {
	cluster, err := client.NewFromEnvironment()
	if err != nil {
		return fleetReport{}, err
	}
	defer cluster.Close()
	options.End = time.Now()
	result, err := promimport.Import(ctx, options)
	if err != nil {
		return fleetReport{}, err
	}
	_, err = cluster.UploadWarmSnapshot(ctx, result.Snapshot, client.DefaultMaxWarming)
	return newFleetReport(options.OutputDirectory, result.Snapshot, result.Coverage), err
}

// pruneRecordings does nothing if retention is 0.
func pruneRecordings(ctx context.Context, retention time.Duration) error {
	if retention == 0 {
		return nil
	}
	cluster, err := client.NewFromEnvironment()
	if err != nil {
		return err
	}
	defer cluster.Close()
	_, err = cluster.PruneSnapshots(ctx, api.PruneRequest{OlderThanSeconds: retention.Seconds()})
	return err
}
