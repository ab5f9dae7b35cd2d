package cli

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
)

func explainInProcess(ctx context.Context, subject *explain.Subject) (*explain.Explanation, error) {
	runner := &engine.Engine{Controllers: &process.Host{}}
	defer runner.Controllers.Close()
	return subject.Explain(ctx, subject.NewLocalAnalyzer(rehearsal.Executor{Engine: runner}))
}

func newClusterAnalyzer(cluster *client.Client, id, scenarioName string) explain.Analyzer {
	formatPath := func(analysis string) string {
		return "/v1/rehearsals/" + client.EscapeSegment(id) + "/" + analysis + "?scenario=" + url.QueryEscape(scenarioName)
	}
	return explain.Analyzer{
		GetPlayback: func(ctx context.Context) (*explain.Playback, error) {
			return client.Call[*explain.Playback](ctx, cluster, http.MethodGet, formatPath("playback"), nil)
		},
		EvaluateAblation: func(ctx context.Context, ablation *explain.Ablation) error {
			var names []string
			for _, name := range ablation.Frozen {
				names = append(names, string(name))
			}
			path := formatPath("ablation") + "&frozen=" + strings.Join(names, ",")
			result, err := client.Call[explain.Ablation](ctx, cluster, http.MethodGet, path, nil)
			result.Frozen = ablation.Frozen // The server sorts the names.
			*ablation = result
			return err
		},
	}
}

// explainSavedVerdict has the cluster's workers execute the runs. Without a worker, it downloads the snapshot.
func (f *subjectFlags) explainSavedVerdict(ctx context.Context, cluster *client.Client, id string) (*explain.Explanation, error) {
	status, err := cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if len(status.Workers) == 0 {
		subject, err := f.downloadSubject(ctx, cluster, id)
		if err != nil {
			return nil, err
		}
		return explainInProcess(ctx, subject)
	}
	subject, _, err := f.fetchVerdict(ctx, cluster, id)
	if err != nil {
		return nil, err
	}
	return subject.Explain(ctx, newClusterAnalyzer(cluster, id, subject.Scenario.Name))
}

func (f *subjectFlags) explainVerdict(command *cobra.Command, argument string) (*explain.Explanation, error) {
	if f.fleetDirectory != "" {
		subject, err := f.loadSubject(command, argument)
		if err != nil {
			return nil, err
		}
		return explainInProcess(command.Context(), subject)
	}
	cluster, err := client.NewFromEnvironment()
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	return f.explainSavedVerdict(command.Context(), cluster, argument)
}

func (f *subjectFlags) formatReplayCommand(argument, scenarioName string) string {
	words := []string{"twin", "replay", argument, "--scenario", scenarioName}
	for _, flag := range [][]string{{"--local", f.fleetDirectory}, {"--scenarios", f.scenariosFile}, {"--trace", "trace.jsonl"}} {
		if flag[1] != "" {
			words = append(words, flag...)
		}
	}
	return shellescape.QuoteCommand(words)
}

func newExplainCommand() *cobra.Command {
	var flags subjectFlags
	command := &cobra.Command{
		Use: "explain ID", Short: "Show why a scenario failed, and which controllers the failure needs", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			explanation, err := flags.explainVerdict(command, arguments[0])
			if err != nil {
				return err
			}
			explanation.ReplayCommand = flags.formatReplayCommand(arguments[0], explanation.Scenario)
			return printResult(command, explanation, explanation.WriteText)
		},
	}
	flags.addFlags(command)
	return command
}
