package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
)

const approveHelp = `Approve one start of a passed rehearsal's change. The gate needs that for a change
with an accept section or an unverified key, on a stale recording, and over drift.
The approval binds the change and its old values, expires after 24 hours, and
never replaces a verdict. It needs an operator's token.`

func newApproveCommand() *cobra.Command {
	var reason string
	command := &cobra.Command{
		Use: "approve REHEARSAL_ID", Short: "Approve a deliberate trade-off or missing evidence", Long: approveHelp, Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Approval, error) {
			return cluster.ApproveRehearsal(ctx, arguments[0], reason)
		}, func(output io.Writer, approval api.Approval) {
			fmt.Fprintf(output, "Approved one start until %s.\n", approval.ExpiresAt.Format(time.RFC3339))
			if len(approval.UnmonitoredServices) > 0 {
				fmt.Fprintf(output, "Its stages may pass without request signals of %s.\n", strings.Join(approval.UnmonitoredServices, ", "))
			}
			if len(approval.DriftedServices) > 0 {
				fmt.Fprintf(output, "It may push over the drift of %s.\n", strings.Join(approval.DriftedServices, ", "))
			}
			fmt.Fprintln(output, "\nNext: twin rollout start", approval.Rehearsal)
		}),
	}
	command.Flags().StringVar(&reason, "reason", "", "why the change may start; twin history shows it")
	_ = command.MarkFlagRequired("reason")
	return command
}

func newHistoryCommand() *cobra.Command {
	var limit int
	command := &cobra.Command{
		Use: "history [ROLLOUT_ID]", Short: "List who approved, started, halted, resumed, reverted or changed the policy", Args: cobra.MaximumNArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.History, error) {
			return cluster.GetHistory(ctx, strings.Join(arguments, ""), limit)
		}, writeHistory),
	}
	command.Flags().IntVar(&limit, "limit", 100, "maximum count of events, newest first")
	return command
}

func writeHistory(output io.Writer, history api.History) {
	fmt.Fprintln(output, "TIME\tACTION\tBY\tROLLOUT\tREHEARSAL\tDETAIL")
	for _, event := range history.Events {
		if event.Halt != "" && event.Rollout == "" {
			event.Rollout = "all"
		}
		if event.Detail != "" {
			event.Detail = fmt.Sprintf("%q", event.Detail)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", event.Time.Format(time.RFC3339), event.Action, event.Actor,
			cmp.Or(event.Rollout, "-"), cmp.Or(event.Rehearsal, "-"), event.Detail)
	}
}
