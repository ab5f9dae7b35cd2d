package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/test/testbed"
	"github.com/kobaltline/twin/test/testbed/experiment"
)

const (
	recordingDirectoryName = "recordings"
	measuredDuration       = testbed.Duration(10 * time.Minute)
)

func newRecordCommand(shared *workspace) *cobra.Command {
	return &cobra.Command{
		Use: "record SET", Short: "Record and import the fleets of a set", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return shared.recordFleets(command.Context(), arguments[0])
		},
	}
}

func (w *workspace) recordFleets(ctx context.Context, setName string) error {
	set, err := w.loadSet(setName)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(w.jobCount)
	isStarted := map[string]bool{}
	for _, planned := range set.Experiments {
		if !isStarted[planned.Fleet] {
			isStarted[planned.Fleet] = true
			group.Go(func() error { return w.recordFleet(ctx, planned.Fleet) })
		}
	}
	return group.Wait()
}

func (w *workspace) recordFleet(ctx context.Context, name string) error {
	options := testbed.Options{Tools: w.tools, Fleet: w.fleets[name], Speed: experiment.Speed}
	return experiment.UseSystem(ctx, options, func(system *testbed.System) error {
		outcome, err := system.Record(ctx, measuredDuration, w.getPath(recordingDirectoryName, name))
		if err == nil && outcome.IsDistorted() {
			return fmt.Errorf("%.1f%% of the requests to fleet %s were late; record it again with fewer --jobs",
				100*outcome.LateShare, name)
		}
		return err
	})
}
