// Command testbed measures twin's predictions against a running system. Run it in the repository's root.
// docs/internals/testbed.md describes the method.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/test/testbed"
	"github.com/kobaltline/twin/test/testbed/experiment"
)

// workspace holds what all subcommands share.
type workspace struct {
	dataDirectory string
	toolDirectory string
	jobCount      int

	tools  testbed.Tools
	fleets map[string]*testbed.Fleet
}

func (w *workspace) getPath(elements ...string) string {
	return filepath.Join(w.dataDirectory, filepath.Join(elements...))
}

func (w *workspace) loadInputs(command *cobra.Command, _ []string) error {
	var toolError, fleetError error
	if w.toolDirectory == "" {
		w.tools, toolError = testbed.BuildTools(command.Context(), "bin")
	} else {
		w.tools, toolError = testbed.FindTools(w.toolDirectory)
	}
	w.fleets, fleetError = experiment.ReadYAML[map[string]*testbed.Fleet](w.getPath("fleets.yaml"))
	return errors.Join(toolError, fleetError)
}

func main() {
	var shared workspace
	root := &cobra.Command{Use: "testbed", SilenceUsage: true, PersistentPreRunE: shared.loadInputs}
	flags := root.PersistentFlags()
	flags.StringVar(&shared.dataDirectory, "data", "test/testbed/testdata",
		"directory of fleets.yaml, the recordings and the sets")
	flags.StringVar(&shared.toolDirectory, "tools", "",
		"directory of the twin and appserver executables (default: build them into bin)")
	flags.IntVar(&shared.jobCount, "jobs", 3*runtime.NumCPU()/2, "fleets that run at once")
	root.AddCommand(newAllCommand(&shared), newRecordCommand(&shared), newPlanCommand(&shared), newPredictCommand(&shared),
		newRunCommand(&shared), newScoreCommand(&shared), newShowCommand(&shared))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
