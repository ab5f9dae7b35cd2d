package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
)

func newTransferLeadershipCommand() *cobra.Command {
	var request api.LeadershipTransfer
	command := &cobra.Command{
		Use: "transfer-leadership", Short: "Make a follower lead, so that the leader can stop without an election", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.LeadershipTransfer, error) {
			if request.From == "" && request.To == "" { // A retry must not hand the leadership back.
				status, err := cluster.GetStatus(ctx)
				if err != nil {
					return request, err
				}
				request.From = status.Leader
			}
			return client.Call[api.LeadershipTransfer](ctx, cluster, http.MethodPost, "/v1/leadership", request)
		}, func(output io.Writer, result api.LeadershipTransfer) { fmt.Fprintf(output, "%s leads.\n", result.To) }),
	}
	command.Flags().StringVar(&request.From, "from", "", "act only if the server at this `address` leads")
	command.Flags().StringVar(&request.To, "to", "", "`address` of the successor (default: the most up-to-date follower)")
	return command
}
