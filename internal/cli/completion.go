package cli

import (
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// flagChoices lists the values of enumerated flags by flag name.
var flagChoices = map[string][]string{
	"engine":   {engine.Optimistic, engine.Conservative, engine.Sequential},
	"priority": {string(api.PriorityUrgent), string(api.PriorityNormal), string(api.PriorityBatch)},
}

// registerCompletions adds shell completion of flag values to a command tree.
func registerCompletions(command *cobra.Command) {
	register := func(flagName string, complete cobra.CompletionFunc) {
		if command.Flags().Lookup(flagName) != nil {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, complete))
		}
	}
	for flagName, choices := range flagChoices {
		register(flagName, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
	}
	register("scenario", completeScenario)
	for _, subcommand := range command.Commands() {
		registerCompletions(subcommand)
	}
}

func completeScenario(*cobra.Command, []string, string) (completions []cobra.Completion, _ cobra.ShellCompDirective) {
	for _, builtIn := range scenario.ListBuiltIn() {
		completions = append(completions, cobra.CompletionWithDesc(builtIn.Name, builtIn.Description))
	}
	return completions, cobra.ShellCompDirectiveNoFileComp
}
