package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

type scanFlags struct {
	fleetDirectory, service string
	timeLimit               time.Duration
}

func newScanCommand() *cobra.Command {
	var flags scanFlags
	command := &cobra.Command{
		Use: "scan", Short: "Find the feedback loops that are latent in the current config", Args: cobra.NoArgs,
		Long: "Find the mildest faults that start a sustained loop or outage under the current config, and a rehearsed fix for each.\n" +
			"The exit code is 0 with or without findings.",
		Example: "  twin scan\n  twin scan --local fleet --service checkout --json",
	}
	command.Flags().StringVar(&flags.fleetDirectory, "local", "", "scan this fleet `directory` in this process, without a cluster")
	command.Flags().StringVar(&flags.service, "service", "", "find only the loops in which this service takes part")
	command.Flags().DurationVar(&flags.timeLimit, "time-limit", search.DefaultScanTimeLimit, "print the findings so far after this time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkTimeLimit(flags.timeLimit); err != nil {
			return err
		}
		runScan, printLine := flags.scanOnCluster, newThrottledProgress(command)
		if flags.fleetDirectory != "" {
			runScan = flags.scanLocally
		}
		scan, err := runScan(command.Context(), func(scan api.Scan) {
			if scan.ServiceCount == 0 {
				printLine("Waiting for the first run of the scan")
				return
			}
			fixed := slices.DeleteFunc(slices.Clone(scan.Findings), func(finding api.Finding) bool { return finding.FixStatus != api.StatusPass })
			printLine("Probed %d of %d services; findings: %d, with a passing fix: %d",
				scan.ProbedCount, scan.ServiceCount, len(scan.Findings), len(fixed))
		})
		if err != nil {
			return err
		}
		return printSearch(command, scan, scan.SearchState, report.RenderScan(scan))
	}
	return command
}

func (f *scanFlags) scanOnCluster(ctx context.Context, onProgress func(api.Scan)) (api.Scan, error) {
	cluster, err := client.NewFromEnvironment()
	if err != nil {
		return api.Scan{}, err
	}
	defer cluster.Close()
	return cluster.RunScan(ctx, api.ScanRequest{Service: f.service, TimeLimitSeconds: f.timeLimit.Seconds()}, onProgress)
}

func (f *scanFlags) scanLocally(ctx context.Context, onProgress func(api.Scan)) (api.Scan, error) {
	built, err := snapshot.BuildLocal(ctx, f.fleetDirectory)
	if err != nil {
		return api.Scan{}, err
	}
	fleet, err := rehearsal.NewFleet(built)
	if err != nil {
		return api.Scan{}, err
	}
	runner, closeRunner := search.NewLocalRunner(fleet, search.NewLocalCache())
	defer closeRunner()
	return search.Scan(ctx, runner, search.ScanOptions{
		Initial:   api.Scan{ID: localRehearsalID, Service: f.service, SearchState: search.NewState(built.ID)},
		Scenarios: scenario.ListBuiltIn(), TimeLimit: f.timeLimit,
		OnProgress: func(scan api.Scan, _ search.ScanCheckpoint) { onProgress(scan) },
	}), nil
}
