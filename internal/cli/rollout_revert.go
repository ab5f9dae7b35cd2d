package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/client"
)

// revertReportInterval is how often a revert that waits for its rehearsal looks for the cause.
const revertReportInterval = 5 * time.Second

func newRolloutRevertCommand() *cobra.Command {
	return &cobra.Command{
		Use: "revert ID", Short: "Roll a rollout back in budgeted stages, also while it is halted", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			var reporter sync.WaitGroup
			reporter.Go(func() { reportRevertWait(ctx, command.ErrOrStderr(), cluster, arguments[0]) })
			reverting, err := cluster.RevertRollout(command.Context(), arguments[0])
			cancel()
			if reporter.Wait(); err != nil {
				return err
			}
			return printResult(command, reverting, func(output io.Writer) { writeRollout(output, reverting) })
		}),
	}
}

// reportRevertWait writes what the revert of a rollout waits for whenever that changes, until ctx ends.
func reportRevertWait(ctx context.Context, output io.Writer, cluster *client.Client, id string) {
	for reported := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(revertReportInterval):
		}
		current, err := cluster.GetRollout(ctx, id, false)
		if err != nil || current.WaitingFor == "" {
			continue
		}
		cause := current.WaitingFor
		if status, err := cluster.GetStatus(ctx); err == nil {
			for _, warning := range status.Warnings {
				if warning.Kind == "idle" {
					cause += "; " + warning.Message
				}
			}
		}
		if cause != reported && ctx.Err() == nil {
			fmt.Fprintf(output, "Waiting for %s.\nThe revert stays queued without this command, until `twin rollout abort %s`.\n", cause, id)
			reported = cause
		}
	}
}
