package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

func newConsoleCommand() *cobra.Command {
	return &cobra.Command{
		Use: "console", Short: "Print a single-use link that signs in to the web console", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (client.SignInLink, error) {
			return cluster.CreateSignInLink(ctx)
		}, writeSignInLink),
	}
}

func writeSignInLink(output io.Writer, link client.SignInLink) {
	fmt.Fprintf(output, "Web console: %s\n", link.URL)
	fmt.Fprintf(output, "The link signs in once, until %s; `twin console` prints another.\n", link.ExpiresAt.Local().Format(time.TimeOnly))
	fmt.Fprintln(output, "The browser warns about the certificate unless it trusts the cluster's ca.pem.")
}

// writeConsoleUsage prints a sign-in link only on a terminal, because other output may go to a log.
func writeConsoleUsage(output io.Writer, cluster *localcluster.Cluster) {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		ctx, cancel := context.WithTimeout(context.Background(), client.DefaultFailoverTimeout)
		defer cancel()
		if link, err := cluster.Client.CreateSignInLink(ctx); err == nil {
			writeSignInLink(output, link)
			return
		}
	}
	fmt.Fprintf(output, "Web console: %s (`twin console` prints a sign-in link)\n", cluster.WebURL)
}
