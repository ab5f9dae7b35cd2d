package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
)

const haltHelp = `Stop pushing one rollout, or all of them.

The halt goes to every server, and each broadcasts it at once. The command exits
with 0 only once the halt is committed and in force. Without a ledger majority it
exits with 3. If any server received the halt, the agents still stop, and it commits
when a majority is back. Repeat the command until it exits with 0.`

func newHaltCommand() *cobra.Command {
	var request api.HaltRequest
	command := &cobra.Command{
		Use: "halt {ROLLOUT_ID | --all}", Short: "Stop pushing", Long: haltHelp, Args: requireIDOrAll(&request.All),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Halt, error) {
			if !request.All {
				request.Rollout = arguments[0]
			}
			halt, err := cluster.SendHalt(ctx, request)
			if err == nil && halt.Cleared {
				err = api.Errorf(api.CodeConflict,
					"halt %s is not in force: its rollout has ended, or a resume has cleared this ID; omit --id to halt again", halt.ID)
			}
			return halt, err
		}, func(output io.Writer, halt api.Halt) {
			fmt.Fprintf(output, "Committed %s\n", formatHalt(halt))
		}),
	}
	command.Flags().BoolVar(&request.All, "all", false, "halt every rollout, and block new ones until twin rollout resume --all")
	command.Flags().StringVar(&request.ID, "id", "", "ID of the halt, which acts only once (default: random)")
	command.Flags().StringVar(&request.Reason, "reason", "", "why, for the history and for whoever resumes; the first 200 characters are kept")
	return command
}

func formatHalt(halt api.Halt) string {
	text := fmt.Sprintf("halt %s (clear it with `twin rollout resume %s`)", halt.ID, halt.Rollout)
	if halt.All {
		text = fmt.Sprintf("halt %s of all rollouts (clear it with `twin rollout resume --all`)", halt.ID)
	}
	if halt.Reason != "" {
		text += ": " + halt.Reason
	}
	return text
}
