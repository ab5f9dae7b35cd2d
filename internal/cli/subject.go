package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

// subjectFlags selects one verdict of a stored rehearsal, or of a change file with --local.
type subjectFlags struct{ scenarioName, scenariosFile, fleetDirectory string }

func (f *subjectFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.scenarioName, "scenario", "", "scenario name (default: the first failure in the report)")
	command.Flags().StringVar(&f.fleetDirectory, "local", "", "take a change file instead of an ID, and rehearse it on this fleet `directory`")
	command.Flags().StringVar(&f.scenariosFile, "scenarios", "", "with --local: file with scenarios to use instead of the built-in ones")
}

func (f *subjectFlags) loadSubject(command *cobra.Command, argument string) (*explain.Subject, error) {
	if f.fleetDirectory == "" {
		cluster, err := client.NewFromEnvironment()
		if err != nil {
			return nil, err
		}
		defer cluster.Close()
		return f.downloadSubject(command.Context(), cluster, argument)
	}
	var scenarioNames []string
	if f.scenarioName != "" {
		scenarioNames = []string{f.scenarioName}
	}
	local, err := loadLocalRehearsal(command.Context(), f.fleetDirectory, argument, f.scenariosFile, scenarioNames)
	if err != nil {
		return nil, err
	}
	result := local.run(command)
	if result.Error != nil {
		return nil, result.Error
	}
	subject := &explain.Subject{Fleet: local.fleet, Change: local.request.Change}
	return subject, f.selectVerdict(subject, result, local.scenarios)
}

func (f *subjectFlags) downloadSubject(ctx context.Context, cluster *client.Client, id string) (*explain.Subject, error) {
	subject, snapshotID, err := f.fetchVerdict(ctx, cluster, id)
	if err != nil {
		return nil, err
	}
	source, err := downloadSnapshot(ctx, cluster, snapshotID)
	if err != nil {
		return nil, err
	}
	subject.Fleet, err = rehearsal.NewFleet(source)
	return subject, err
}

// fetchVerdict returns a subject without its fleet.
func (f *subjectFlags) fetchVerdict(ctx context.Context, cluster *client.Client, id string) (_ *explain.Subject, snapshotID string, _ error) {
	result, err := cluster.GetRehearsal(ctx, id)
	if err == nil && len(result.Verdicts) > 0 {
		err = snapshot.CheckModelVersion(result.Snapshot, result.Verdicts[0].ModelVersion, "this executable")
	}
	if err != nil {
		return nil, "", err
	}
	input, err := cluster.GetRehearsalInput(ctx, id)
	if err != nil {
		return nil, "", err
	}
	subject := &explain.Subject{Change: &input.Change}
	return subject, input.Snapshot, f.selectVerdict(subject, result, input.Scenarios)
}

func (f *subjectFlags) selectVerdict(subject *explain.Subject, result api.Rehearsal, scenarios []spec.Scenario) error {
	name := f.scenarioName
	if ranked := append(report.ListFailures(result), result.Verdicts...); len(ranked) > 0 {
		name = cmp.Or(name, ranked[0].Scenario)
	}
	selected, err := spec.SelectScenarios(scenarios, []string{cmp.Or(name, scenarios[0].Name)})
	if err != nil {
		return fmt.Errorf("in rehearsal %s: %w", result.ID, err)
	}
	index := slices.IndexFunc(result.Verdicts, func(judged api.Verdict) bool { return judged.Scenario == name })
	if index < 0 {
		return api.Errorf(api.CodeIncomplete, "rehearsal %s is %s and has no verdict for scenario %s", result.ID, result.Status, selected[0].Name)
	}
	subject.Scenario, subject.Verdict = &selected[0], result.Verdicts[index].Verdict
	return nil
}
