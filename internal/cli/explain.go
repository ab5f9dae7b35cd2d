package cli

import (
	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
)

func (f *subjectFlags) explainSubject(command *cobra.Command, subject *explain.Subject, argument string) (*explain.Explanation, error) {
	runner := &engine.Engine{Controllers: &process.Host{}}
	defer runner.Controllers.Close()
	explanation, _, err := subject.Explain(command.Context(), rehearsal.Executor{Engine: runner})
	if err != nil {
		return nil, err
	}
	words := []string{"twin", "replay", argument, "--scenario", subject.Scenario.Name}
	for _, flag := range [][]string{{"--local", f.fleetDirectory}, {"--scenarios", f.scenariosFile}, {"--trace", "trace.jsonl"}} {
		if flag[1] != "" {
			words = append(words, flag...)
		}
	}
	explanation.ReplayCommand = shellescape.QuoteCommand(words)
	return explanation, nil
}

func newExplainCommand() *cobra.Command {
	var flags subjectFlags
	command := &cobra.Command{
		Use: "explain ID", Short: "Show why a scenario failed, and which controllers the failure needs", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			subject, err := flags.loadSubject(command, arguments[0])
			if err != nil {
				return err
			}
			explanation, err := flags.explainSubject(command, subject, arguments[0])
			if err != nil {
				return err
			}
			return printResult(command, explanation, explanation.WriteText)
		},
	}
	flags.addFlags(command)
	return command
}
