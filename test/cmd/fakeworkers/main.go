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

	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport/fakeworker"
)

func main() {
	if err := runFakeWorkers(); err != nil {
		fmt.Fprintln(os.Stderr, "fakeworkers:", err)
		os.Exit(2)
	}
}

func runFakeWorkers() error {
	servers := pflag.StringSlice("servers", nil, "addresses of all servers")
	credentialsDirectory := pflag.String("credentials", "", "directory of a worker's credentials")
	machineCount := pflag.Int("machines", 1000, "one-core machines to imitate")
	speed := pflag.Float64("speed", 1, "speed of a core; at 1, a full run takes 0.25 s")
	pflag.Parse()
	if min(len(*servers), *machineCount) < 1 || !(*speed > 0) {
		return errors.New("--servers must not be empty, and --machines and --speed must be positive")
	}
	identity, err := pki.Load(*credentialsDirectory)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	fakeworker.Run(ctx, fakeworker.Config{Servers: *servers, Identity: identity, Logger: logger, MachineCount: *machineCount, Speed: *speed})
	return nil
}
