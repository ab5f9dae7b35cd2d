// Package pushbench measures the live push from the agents' own records: the time that a
// halt needs to reach every host, and the time from a submission to its first live stage.
package pushbench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const pollInterval = 50 * time.Millisecond

// Options describes the local cluster of a benchmark.
type Options struct {
	Fleet                  generator.Options
	RelayCount, AgentCount int
	HostsPerConnection     int
	// TrialCount is the number of measurements of each kind.
	TrialCount int
	// Executable is that of localcluster.Options.
	Executable string
	// Logf receives progress messages.
	Logf func(format string, arguments ...any)
}

// testbed is a temporary local cluster with a stand-in agent for each host of a generated fleet.
type testbed struct {
	Options
	*localcluster.Cluster
	fleet *snapshot.Snapshot
}

// runTestbed calls measure on a new testbed whose snapshot is not stored yet.
func runTestbed(ctx context.Context, options Options, measure func(*testbed) error) error {
	directory, err := os.MkdirTemp("", "twin-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	t := &testbed{Options: options}
	if t.fleet, err = generator.GenerateSnapshot(ctx, options.Fleet); err != nil {
		return err
	}
	withoutSpares := t.fleet.Fleet
	withoutSpares.Spares = nil
	if err := withoutSpares.WriteHosts(directory); err != nil {
		return err
	}
	t.Cluster, err = localcluster.Start(ctx, localcluster.Options{
		Executable: options.Executable, DataDirectory: filepath.Join(directory, "cluster"), AgentFleetDirectory: directory, AgentCount: options.AgentCount, RelayCount: options.RelayCount,
		ExtraArguments: map[pki.Role][]string{pki.RoleAgent: {"--hosts-per-connection", strconv.Itoa(options.HostsPerConnection)}},
	})
	if err != nil {
		return err
	}
	defer t.Stop()
	t.Logf("%d hosts are connected", options.Fleet.HostCount)
	return measure(t)
}

func (t *testbed) submitChange(ctx context.Context, text string, options api.RunOptions) (api.Rehearsal, error) {
	return t.Client.SubmitRehearsal(ctx, api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: text}, RunOptions: options})
}

// waitUntil polls condition until it holds or the timeout has passed.
func waitUntil(ctx context.Context, timeout time.Duration, description string, condition func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !condition(ctx) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

func (t *testbed) listAgentDirectories() (directories []string) {
	for _, process := range t.ListProcesses(pki.RoleAgent) {
		directories = append(directories, process.DataDirectory)
	}
	return directories
}
