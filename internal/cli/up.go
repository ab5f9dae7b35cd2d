package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

func newUpCommand() *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "up --data-dir DIRECTORY",
		Short: "Run a whole cluster on this machine until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := localcluster.Start(command.Context(), options)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			if err := printResult(command, cluster, func(output io.Writer) { writeClusterUsage(output, cluster) }); err != nil {
				return err
			}
			for {
				select {
				case <-command.Context().Done():
					return nil
				case <-time.After(time.Hour):
					if err := cluster.RenewCertificates(); err != nil {
						printProgress(command, "Cannot renew the certificates: %v", err)
					}
				}
			}
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", "", "directory for credentials, data and logs; an existing cluster is reopened")
	flags.IntVar(&options.ServerCount, "servers", 0, "server count (default 3)")
	flags.IntVar(&options.WorkerCount, "workers", 0, "worker count (default: one per 4 cores, at least 4)")
	flags.IntVar(&options.CoresPerWorker, "worker-cores", 0, "cores of each worker (default: an equal share of the machine)")
	flags.IntVar(&options.RelayCount, "relays", 0, "relay count (default: 2 with --agents, otherwise none)")
	flags.StringVar(&options.AgentFleetDirectory, "agents", "", "fleet directory whose hosts run as stand-in agents")
	flags.IntVar(&options.AgentCount, "agent-processes", 0, "processes that share the stand-in agents (default 4)")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

func writeClusterUsage(output io.Writer, cluster *localcluster.Cluster) {
	fmt.Fprintf(output, "The cluster is ready with %d processes. Ctrl-C stops it. In another shell:\n\n", len(cluster.Processes))
	fmt.Fprintf(output, "  export TWIN_CONFIG=%s\n\n", cluster.ClientConfigPath)
	writeConsoleUsage(output, cluster)
}
