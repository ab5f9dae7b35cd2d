package cli

import (
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/pki"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/worker"
)

func newBenchWorkersCommand() *cobra.Command {
	var config worker.StandInConfig
	var credentialsDirectory string
	command := &cobra.Command{
		Use: "workers", Short: "Run stand-in workers, to measure the servers with twin bench load --verify 0", Args: cobra.NoArgs,
		Long: `Run stand-in workers until interrupted. Each has a real session with the leader,
but sleeps instead of simulating, and reports failing verdicts of realistic size.
They accept only the changes of twin bench load. Use a test cluster.`,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if min(len(config.Servers), config.MachineCount, config.WorkersPerMachine) < 1 || !(config.Speed > 0) {
				return spec.Errorf("", 0, "--servers must not be empty, and --machines, --workers-per-machine and --speed must be positive")
			}
			config.Logger = newLogger(command)
			if config.Identity, err = loadCredentials(credentialsDirectory, pki.RoleWorker); err == nil {
				worker.RunStandIns(command.Context(), config)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.Servers, "servers", nil, "addresses of all servers")
	flags.StringVar(&credentialsDirectory, "credentials", "", "directory of a worker's credentials")
	flags.IntVar(&config.MachineCount, "machines", 1000, "one-core machines to imitate")
	flags.IntVar(&config.WorkersPerMachine, "workers-per-machine", 3, "workers on each machine; all but one are on standby")
	flags.Float64Var(&config.Speed, "speed", 1, "speed of a core; at 1, a change of the default mix takes 4.5 core-seconds")
	_ = command.MarkFlagRequired("servers")
	_ = command.MarkFlagRequired("credentials")
	return command
}
