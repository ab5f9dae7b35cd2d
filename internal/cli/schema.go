package cli

import (
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
)

func newSchemaCommand() *cobra.Command {
	return &cobra.Command{
		Use: "schema change|fleet|policy|scenarios", Short: "Print the JSON Schema of a YAML file",
		ValidArgs: []string{"change", "fleet", "policy", "scenarios"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			return writeJSON(command.OutOrStdout(), spec.BuildSchemas()[arguments[0]])
		},
	}
}
