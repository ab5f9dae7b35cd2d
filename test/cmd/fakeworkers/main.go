// Command fakeworkers loads the servers of a test cluster as thousands of workers would. Each fake
// worker has a real session with the leader, but sleeps instead of simulating, and reports fabricated
// failing verdicts. It accepts only the changes of `twin bench load --verify 0`.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/kobaltline/twin/internal/cluster/worker"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

func main() {
	if err := runFakeWorkers(); err != nil {
		fmt.Fprintln(os.Stderr, "fakeworkers:", err)
		os.Exit(2)
	}
}

func runFakeWorkers() error {
	config := worker.StandInConfig{Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil))}
	pflag.StringSliceVar(&config.Servers, "servers", nil, "addresses of all servers")
	credentialsDirectory := pflag.String("credentials", "", "directory of a worker's credentials")
	pflag.IntVar(&config.MachineCount, "machines", 1000, "one-core machines to imitate")
	pflag.IntVar(&config.WorkersPerMachine, "workers-per-machine", 3, "workers on each machine; all but one are on standby")
	pflag.Float64Var(&config.Speed, "speed", 1, "speed of a core; at 1, a change of the default mix takes 4.5 core-seconds")
	pflag.Parse()
	if min(len(config.Servers), config.MachineCount, config.WorkersPerMachine) < 1 || !(config.Speed > 0) {
		return errors.New("--servers must not be empty, and --machines, --workers-per-machine and --speed must be positive")
	}
	identity, err := pki.Load(*credentialsDirectory)
	if err != nil {
		return err
	}
	config.Identity = identity
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	worker.RunStandIns(ctx, config)
	return nil
}
