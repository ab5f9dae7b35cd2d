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
