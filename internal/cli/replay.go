package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const maxSeedCount = 100

type replayFlags struct {
	subjectFlags
	options               explain.ReplayOptions
	tracePath, seriesPath string
}

func newReplayCommand() *cobra.Command {
	var replay replayFlags
	command := &cobra.Command{
		Use: "replay ID --scenario NAME", Short: "Execute a run again, verify its digest and export its trace",
		Args: cobra.ExactArgs(1), RunE: replay.run,
	}
	replay.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&replay.tracePath, "trace", "", "write the trace as JSON Lines to this `file`")
	flags.StringVar(&replay.seriesPath, "series", "", "write the metrics of both runs, per service and tick, as CSV to this `file`")
	flags.IntVar(&replay.options.SeedCount, "seeds", 1, "with --series: export the runs with this many random seeds, of which the first is the verdict's")
	flags.StringArrayVar(&replay.options.Services, "service", nil, "export only what this service did, sent or received; repeatable")
	flags.TextVar(&replay.options.From, "from", spec.Duration(0), "export from this virtual `time`, such as 20m")
	flags.TextVar(&replay.options.Until, "until", spec.Duration(0), "export until this virtual `time`; 0s is the end")
	flags.Float64Var(&replay.options.Speed, "speed", 0, "virtual seconds per second, such as 60 (default: unpaced)")
	flags.BoolVar(&replay.options.Control, "control", false, "replay the run without the change")
	flags.BoolVar(&replay.options.RepeatsPairs, "pairs", false, "also repeat and list all pairs of the verdict, and verify its result")
	return command
}

func (f *replayFlags) writeSeries(ctx context.Context, subject *explain.Subject) error {
	if f.seriesPath == "" {
		return nil
	}
	file, err := os.Create(f.seriesPath)
	if err != nil {
		return spec.Errorf("", 0, "--series: %v", err)
	}
	return errors.Join(subject.WriteSeries(ctx, file, f.options), file.Close())
}

func (f *replayFlags) run(command *cobra.Command, arguments []string) error {
	if f.options.Speed < 0 || f.options.Until != 0 && f.options.Until <= f.options.From {
		return spec.Errorf("", 0, "--speed must not be negative, and --until must be later than --from")
	}
	if f.options.SeedCount < 1 || f.options.SeedCount > maxSeedCount || f.options.SeedCount > 1 && f.seriesPath == "" {
		return spec.Errorf("", 0, "--seeds is %d; it must be from 1 to %d, and needs --series", f.options.SeedCount, maxSeedCount)
	}
	subject, err := f.loadSubject(command, arguments[0])
	if err != nil {
		return err
	}
	if err := f.writeSeries(command.Context(), subject); err != nil {
		return err
	}
	closeTrace := func() error { return nil }
	if f.tracePath != "" {
		file, err := os.Create(f.tracePath)
		if err != nil {
			return spec.Errorf("", 0, "--trace: %v", err)
		}
		f.options.Trace, closeTrace = file, file.Close
	}
	result, err := subject.Replay(command.Context(), f.options)
	if err := errors.Join(err, closeTrace()); err != nil {
		return err
	}
	err = printResult(command, result, func(output io.Writer) {
		for _, pair := range result.Pairs {
			fmt.Fprintln(output, formatPair(pair))
		}
		switch {
		case result.Verified:
			fmt.Fprintf(output, "Verified %s: %d events, digest %s\n", result.Scenario, result.EventsCommitted, result.TraceDigest)
		case result.HasOtherResult:
			fmt.Fprintf(output, "MISMATCH in %s: the pairs do not give the verdict's result, estimate and violations\n", result.Scenario)
		default:
			fmt.Fprintf(output, "MISMATCH in %s: digest %s, but the verdict has %s\n", result.Scenario, result.TraceDigest, result.ExpectedDigest)
		}
		if f.tracePath != "" {
			fmt.Fprintf(output, "Wrote %d lines to %s\n", result.LinesWritten, f.tracePath)
		}
	})
	if err == nil && !result.Verified {
		return exitFailed
	}
	return err
}

func formatPair(pair verdict.PairSummary) string {
	scope, worst := "exact", "nothing is worse"
	if pair.ConeSize > 0 {
		scope = fmt.Sprintf("cone of size %d", pair.ConeSize)
	}
	if pair.Check != "" {
		worst = strings.TrimSpace(fmt.Sprintf("score %.2f for %s %s", pair.Score.Float64(), pair.Check, pair.Service))
	}
	return fmt.Sprintf("%s, replicate %d: %s, %s", strings.TrimSpace(pair.Kind+" "+pair.Variant), pair.Replicate, scope, worst)
}
