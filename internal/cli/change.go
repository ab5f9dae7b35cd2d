package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/push/configfile"
)

func newChangeCommand() *cobra.Command {
	return newCommandGroup("change", "Write change files", newChangeDiffCommand())
}

func newChangeDiffCommand() *cobra.Command {
	var service string
	command := &cobra.Command{
		Use:   "diff OLD_FILE NEW_FILE",
		Short: "Print the change between two versions of a Kubernetes manifest or an application's file",
		Long: "Print the change between two versions of a Kubernetes manifest, or of an application's YAML or JSON file.\n" +
			"Two directories of manifests are compared as two sets of objects.\n" +
			"If nothing that runs differs, the output is empty, or {} with --json, and the exit code is still 0.",
		Example: `  twin change diff <(git show main:cart.yaml) cart.yaml > change.yaml
  twin change diff old/settings.json settings.json --service cart`,
		Args: cobra.ExactArgs(2),
	}
	command.Flags().StringVar(&service, "service", "", "service that the file configures; the default is each workload's name")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change, err := diffFiles(arguments[0], arguments[1], service)
		switch {
		case err != nil:
			return err
		case change == nil:
			printProgress(command, "No setting differs.")
			return printResult(command, struct{}{}, func(io.Writer) {})
		case isJSON(command):
			return writeJSON(command.OutOrStdout(), change)
		}
		return spec.WriteYAML(command.OutOrStdout(), change)
	}
	return command
}

// diffFiles is manifest.DiffFiles, with the positions of an application file's new names.
func diffFiles(oldPath, newPath, service string) (*spec.Change, error) {
	var order map[string][]string
	change, err := manifest.DiffFiles(oldPath, newPath, service, func(oldContent, newContent []byte, values map[string]string) error {
		order = configfile.ListOrder(oldContent, newContent)
		return configfile.CheckEdit(oldContent, newContent, values)
	})
	if change != nil {
		change.Order = order
	}
	return change, err
}
