package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/traffic"
)

// version is set by the release script through the linker.
var version string

// getVersion falls back to the module version that the go command derives from the commit.
func getVersion() string {
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable && build.Main.Version != "" {
		return cmp.Or(version, build.Main.Version)
	}
	return cmp.Or(version, "development")
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the release, its model version and the kernels that it runs", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := map[string]any{"version": getVersion(), "model_version": snapshot.ModelVersion, "kernels": traffic.BackendName()}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "twin version %s, model version %d\nkernels: %s\n", getVersion(), snapshot.ModelVersion, traffic.BackendName())
			})
		},
	}
}
