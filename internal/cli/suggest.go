package cli

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

type suggestFlags struct {
	fleetDirectory, scenariosFile, markdownFile string
	timeLimit                                   time.Duration
}

func newSuggestCommand() *cobra.Command {
	var flags suggestFlags
	command := &cobra.Command{
		Use: "suggest ID", Short: "Find passing alternatives to a failed change", Args: cobra.ExactArgs(1),
		Long: "Find changes that are near a failed one and pass all of its scenarios: with a companion setting, smaller stages,\n" +
			"nearer values or one key fewer. The exit code is 0 with or without suggestions.",
		Example: "  twin suggest 3f9c2a7b1d4e8f60\n  twin suggest change.yaml --local fleet",
	}
	command.Flags().StringVar(&flags.fleetDirectory, "local", "", "take a change file instead of an ID, and rehearse it on this fleet `directory`")
	command.Flags().StringVar(&flags.scenariosFile, "scenarios", "", "with --local: file with scenarios to use instead of the built-in ones")
	command.Flags().StringVar(&flags.markdownFile, "markdown", "", "also write the suggestions as Markdown to this `file`")
	command.Flags().DurationVar(&flags.timeLimit, "time-limit", search.DefaultSuggestTimeLimit, "print the suggestions so far after this time")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkTimeLimit(flags.timeLimit); err != nil {
			return err
		}
		findSuggestions, printLine := flags.suggestOnCluster, newThrottledProgress(command)
		if flags.fleetDirectory != "" {
			findSuggestions = flags.suggestLocally
		}
		document, err := findSuggestions(command, arguments[0], func(document api.Suggestions) {
			printLine("Rehearsed %d alternatives; suggestions: %d", document.RehearsedCount, len(document.Suggestions))
		})
		if err == nil && flags.markdownFile != "" {
			err = os.WriteFile(flags.markdownFile, report.RenderSuggestionsMarkdown(document), 0o666)
		}
		if err != nil {
			return err
		}
		return printSearch(command, document, document.SearchState, report.RenderSuggestions(document))
	}
	return command
}

func (f *suggestFlags) suggestOnCluster(command *cobra.Command, id string, onProgress func(api.Suggestions)) (api.Suggestions, error) {
	if f.scenariosFile != "" {
		return api.Suggestions{}, api.Errorf(api.CodeInvalidInput, "--scenarios needs --local; a rehearsal on a cluster has its own scenarios")
	}
	cluster, err := client.NewFromEnvironment()
	if err != nil {
		return api.Suggestions{}, err
	}
	defer cluster.Close()
	if _, err := cluster.WaitForRehearsal(command.Context(), id, nil); err != nil {
		return api.Suggestions{}, err
	}
	return cluster.FindSuggestions(command.Context(), id, api.SuggestRequest{TimeLimitSeconds: f.timeLimit.Seconds()}, onProgress)
}

func (f *suggestFlags) suggestLocally(command *cobra.Command, changeFile string, onProgress func(api.Suggestions)) (api.Suggestions, error) {
	local, err := loadLocalRehearsal(command.Context(), f.fleetDirectory, changeFile, f.scenariosFile, nil)
	if err != nil {
		return api.Suggestions{}, err
	}
	local.cache = search.NewLocalCache()
	result := local.run(command)
	if result.Error != nil {
		return api.Suggestions{}, result.Error
	}
	return local.findSuggestions(command.Context(), result, f.timeLimit, onProgress), nil
}

// findSuggestions takes the result of run, for which cache must have been set.
func (l *localRehearsal) findSuggestions(ctx context.Context, result api.Rehearsal, timeLimit time.Duration, onProgress func(api.Suggestions)) api.Suggestions {
	runner, closeRunner := search.NewLocalRunner(l.fleet, l.cache)
	defer closeRunner()
	document := search.Suggest(ctx, runner, search.SuggestOptions{
		Initial: search.NewSuggestions(result), Rehearsal: result, Change: l.request.Change, Scenarios: l.scenarios,
		TimeLimit: timeLimit, OnProgress: onProgress,
	})
	return search.RedactSuggestions(&l.fleet.Snapshot.Config, document)
}
