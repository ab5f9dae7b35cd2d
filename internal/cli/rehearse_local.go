package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cpumeter"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/scenario"
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

const localRehearsalID = "local"

// loadLocalFleet reads a fleet directory and checks change against it.
func loadLocalFleet(ctx context.Context, fleetDirectory string, change *spec.Change) (*rehearsal.Fleet, error) {
	built, _, err := snapshot.Build(ctx, fleetDirectory)
	if ctx.Err() != nil {
		return nil, describeCancellation(ctx)
	} else if err != nil {
		return nil, err
	}
	if err := change.Validate(&built.Config, built.ServiceNames()); err != nil {
		return nil, err
	}
	return rehearsal.NewFleet(built)
}

// rehearseLocally returns the document that a cluster would, with unsaved verdicts.
func rehearseLocally(command *cobra.Command, fleetDirectory string, change *spec.Change, request api.RehearsalRequest) (result api.Rehearsal, err error) {
	ctx, startTime := command.Context(), time.Now()
	if request.Scenarios == nil {
		request.Scenarios = scenario.ListBuiltIn()
	}
	scenarios, err := spec.SelectScenarios(request.Scenarios, request.ScenarioNames)
	if err != nil {
		return result, err
	}
	fleet, err := loadLocalFleet(ctx, fleetDirectory, change)
	if err != nil {
		return result, err
	}
	var verdictsByDigest sync.Map
	progress := newVerdictProgress(command)
	defer progress.close()
	options := rehearsal.Options{Engine: request.Engine, Partitions: request.Partitions, NoReuse: request.NoReuse, Speed: request.Speed}
	_, err = rehearsal.RehearseLocally(ctx, fleet, change, scenarios, options, func(outcome rehearsal.Outcome) {
		judged := api.Verdict{Verdict: outcome.Verdict, Stats: outcome.Stats}
		verdictsByDigest.Store(judged.ScenarioDigest, judged)
		progress.addVerdicts(len(scenarios), judged)
	})
	if api.HasCode(err, api.CodeInvalidInput) {
		return result, err
	}
	result = collectLocalVerdicts(scenarios, &verdictsByDigest)
	result.Change, result.ChangeName, result.Snapshot = change.Digest(), change.Name, fleet.Snapshot.ID
	result.Priority, result.SubmittedAt, result.ElapsedSeconds = request.Priority, startTime, time.Since(startTime).Seconds()
	if ctx.Err() != nil {
		result.Status, result.Error = api.StatusIncomplete, describeCancellation(ctx)
	} else if err != nil {
		result.Status, result.Error = api.StatusIncomplete, api.Errorf(api.CodeIncomplete, "%v", err)
	}
	return result, nil
}

func collectLocalVerdicts(scenarios []spec.Scenario, verdictsByDigest *sync.Map) api.Rehearsal {
	result := api.Rehearsal{MissingRequired: []string{}, Verdicts: []api.Verdict{}}
	result.ID, result.Status, result.ScenarioCount = localRehearsalID, api.StatusPass, len(scenarios)
	for _, requested := range scenarios {
		stored, _ := verdictsByDigest.Load(requested.Digest())
		judged, hasVerdict := stored.(api.Verdict)
		if !hasVerdict {
			result.Pending = append(result.Pending, api.PendingScenario{Scenario: requested.Name})
			continue
		}
		result.Verdicts = append(result.Verdicts, judged)
		result.CPUSeconds += judged.Stats.CPUSeconds
		if judged.Result != verdict.Pass {
			result.Status = api.StatusFail
		}
	}
	// The runs' statistics include controller processes; the process time includes reading the fleet.
	result.CPUSeconds = max(result.CPUSeconds, cpumeter.ReadProcessTime().Seconds())
	for _, required := range scenario.ListBuiltIn() {
		if _, hasVerdict := verdictsByDigest.Load(required.Digest()); !hasVerdict {
			result.MissingRequired = append(result.MissingRequired, required.Name)
		}
	}
	return result
}
