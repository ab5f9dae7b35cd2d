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
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

const approveHelp = `Approve one start of a passed rehearsal's change. The gate needs that for a change
with an accept section or an unverified key, on a stale recording, and over drift.
The approval binds the change and its old values, expires after 24 hours, and
never replaces a verdict. It needs an operator's token or, if the policy has teams,
the owner of each service that it concerns. Nobody then approves their own change.`

func newApproveCommand() *cobra.Command {
	var reason string
	command := &cobra.Command{
		Use: "approve REHEARSAL_ID", Short: "Approve a deliberate trade-off or missing evidence", Long: approveHelp, Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.ApprovalResult, error) {
			return cluster.ApproveRehearsal(ctx, arguments[0], reason)
		}, func(output io.Writer, approval api.ApprovalResult) {
			fmt.Fprintf(output, "Approved one start until %s.\n", approval.ExpiresAt.Format(time.RFC3339))
			if len(approval.UnmonitoredServices) > 0 {
				fmt.Fprintf(output, "Its stages may pass without request signals of %s.\n", strings.Join(approval.UnmonitoredServices, ", "))
			}
			if len(approval.DriftedServices) > 0 {
				fmt.Fprintf(output, "It may push over the drift of %s.\n", strings.Join(approval.DriftedServices, ", "))
			}
			if len(approval.Scope) > 0 {
				fmt.Fprintf(output, "It allows:\n  %s\n", strings.Join(approval.Scope, "\n  "))
			}
			if len(approval.AwaitedTeams) > 0 {
				fmt.Fprintf(output, "The start still needs the approval of: %s\n", strings.Join(approval.AwaitedTeams, ", "))
				return
			}
			fmt.Fprintf(output, "\n%s\n", describeStart(approval.Rehearsal, approval.HasManifests))
		}),
	}
	command.Flags().StringVar(&reason, "reason", "", "why the change may start; twin history shows it")
	_ = command.MarkFlagRequired("reason")
	return command
}

func newApprovalCommand() *cobra.Command {
	var includesAll bool
	list := &cobra.Command{
		Use: "list", Short: "List the changes of the last week that wait for your approval", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.PendingApprovalList, error) {
			return cluster.ListPendingApprovals(ctx, includesAll)
		}, writePendingApprovals),
	}
	list.Flags().BoolVar(&includesAll, "all", false, "also list those that wait for others")
	return newCommandGroup("approval", "See what waits for an approval", list)
}

func writePendingApprovals(output io.Writer, list api.PendingApprovalList) {
	if len(list.Approvals) == 0 {
		fmt.Fprintln(output, "No change waits for an approval.")
		return
	}
	for _, pending := range list.Approvals {
		row := pending.Rehearsal
		fmt.Fprintf(output, "%s %s, by %s at %s\n", row.ID, cmp.Or(row.ChangeName, fmt.Sprintf("%.12s", row.Change)),
			cmp.Or(row.Author, row.Submitter), row.SubmittedAt.Format(time.RFC3339))
		lines := append([]string{"Waits for: " + strings.Join(pending.AwaitedTeams, ", ")}, pending.Scope...)
		if row.PullRequest != "" {
			lines = append(lines, row.PullRequest)
		}
		fmt.Fprintf(output, "  %s\n\n", report.JoinLines(lines))
	}
	fmt.Fprintln(output, "Next: twin rehearsal show ID, and twin approve ID --reason TEXT")
}
