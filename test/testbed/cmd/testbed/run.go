package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/test/testbed/experiment"
)

func newRunCommand(shared *workspace) *cobra.Command {
	command := &cobra.Command{Use: "run SET", Short: "Execute the real runs that a set lacks", Args: cobra.ExactArgs(1)}
	var runner experiment.Runner
	flags := command.Flags()
	flags.IntVar(&runner.RepeatCount, "repeats", 2, "real runs of each experiment")
	flags.IntVar(&runner.ShardCount, "shards", 1, "machines that share the runs")
	flags.IntVar(&runner.ShardIndex, "shard", 0, "index of this machine, from 0")
	flags.StringVar(&runner.OutputPath, "out", "", "file to append the runs to (default: the set's)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return shared.runSet(command.Context(), arguments[0], runner)
	}
	return command
}

func (w *workspace) runSet(ctx context.Context, setName string, runner experiment.Runner) error {
	if runner.ShardIndex < 0 || runner.ShardIndex >= runner.ShardCount {
		return fmt.Errorf("--shard is %d; expected at least 0 and less than --shards, which is %d", runner.ShardIndex,
			runner.ShardCount)
	}
	set, err := w.loadSet(setName)
	if err != nil {
		return err
	}
	runner.Tools, runner.Fleets, runner.JobCount = w.tools, w.fleets, w.jobCount
	runner.OutputPath = cmp.Or(runner.OutputPath, w.getPath(setName, experiment.RunsFileName))
	return runner.RunMissing(ctx, set)
}

func (w *workspace) loadSet(setName string) (*experiment.Set, error) {
	set, err := experiment.LoadSet(w.getPath(setName))
	if err != nil {
		return nil, err
	}
	for _, planned := range set.Experiments {
		if w.fleets[planned.Fleet] == nil {
			return nil, fmt.Errorf("experiment %s has the fleet %q, which fleets.yaml lacks", planned.GetName(), planned.Fleet)
		}
	}
	return set, nil
}
