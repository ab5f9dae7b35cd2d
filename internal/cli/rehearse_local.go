package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const localRehearsalID = "local"

// localRehearsal is a validated request with its fleet.
type localRehearsal struct {
	request   api.RehearsalRequest
	scenarios []spec.Scenario
	fleet     *rehearsal.Fleet
	startTime time.Time
	// cache is nil unless later rehearsals share the control runs.
	cache *rehearsal.ControlCache
}

// loadLocalRehearsal is prepareLocalRehearsal for a change file, with its controllers. scenariosPath may be empty.
func loadLocalRehearsal(ctx context.Context, fleetDirectory, changePath, scenariosPath string, scenarioNames []string) (*localRehearsal, error) {
	change, err := spec.LoadChange(changePath)
	request := api.RehearsalRequest{Change: &change, ScenarioNames: scenarioNames}
	if err == nil && scenariosPath != "" {
		request.Scenarios, err = spec.LoadScenarios(scenariosPath)
	}
	if err != nil {
		return nil, err
	}
	executables, err := snapshot.PinControllers(changePath, &change)
	if err != nil {
		return nil, err
	}
	return prepareLocalRehearsal(ctx, fleetDirectory, request, executables)
}

// prepareLocalRehearsal reads a fleet directory. request.Change or request.Manifests must be set.
func prepareLocalRehearsal(ctx context.Context, fleetDirectory string, request api.RehearsalRequest, executables map[string][]byte) (local *localRehearsal, err error) {
	local = &localRehearsal{request: request, startTime: time.Now()}
	if request.Scenarios == nil {
		request.Scenarios = scenario.ListBuiltIn()
	}
	if local.scenarios, err = spec.SelectScenarios(request.Scenarios, request.ScenarioNames); err != nil {
		return nil, err
	}
	built, err := snapshot.BuildLocal(ctx, fleetDirectory)
	if ctx.Err() != nil {
		return nil, describeCancellation(ctx)
	} else if err != nil {
		return nil, err
	}
	if m := request.Manifests; m != nil {
		if request.Change, _, err = manifest.ReviewObjects(m.Base, m.Head, m.ChangeFields, request.Change, &built.Fleet); err != nil {
			return nil, err
		}
	}
	built.AddChunks(executables)
	if local.fleet, err = rehearsal.NewFleet(built); err != nil {
		return nil, err
	}
	local.request.Change = built.Config.StartFit(request.Change, spec.NewDefaultPolicy().Envelope)
	if err := local.fleet.ValidateInput(local.request.Change, local.scenarios); err != nil {
		return nil, err
	}
	return local, built.NewChangeValidator().CheckPrevious(request.Change)
}

// run returns the document that a cluster would, with unsaved verdicts. It replaces the request's change with the fitted one.
func (l *localRehearsal) run(command *cobra.Command) api.Rehearsal {
	ctx, request := command.Context(), l.request
	var verdictsByDigest sync.Map
	progress := newVerdictProgress(command)
	defer progress.close()
	executor := rehearsal.Executor{NoReuse: request.NoReuse, Cache: l.cache}
	executor.Options.Settings = engine.Settings{Engine: request.Engine, Partitions: request.Partitions, Speed: request.Speed}
	addOutcome := func(outcome rehearsal.Outcome) {
		judged := api.Verdict{Verdict: outcome.Verdict, Stats: outcome.Stats}
		verdictsByDigest.Store(judged.ScenarioDigest, judged)
		progress.addVerdicts(len(l.scenarios), judged)
	}
	fitted, outcomes, err := executor.FitAndRehearse(ctx, l.fleet, request.Change, l.scenarios, addOutcome)
	if err == nil {
		request.Change, l.request.Change = fitted, fitted
	}
	for _, outcome := range outcomes {
		addOutcome(outcome)
	}
	result := collectLocalVerdicts(l.scenarios, &verdictsByDigest)
	if err == nil {
		result.AddFit(fitted)
		result.NeedsApproval = result.Status == api.StatusPass && result.RequiresApproval(fitted)
	} else {
		result.Assessment = verdict.Assessment{}
	}
	result.AddPreviousValues(l.fleet.Snapshot.Config.RemovePreviousSecrets(request.Change))
	result.Edits = report.SortEdits(&l.fleet.Snapshot.Config, result.Edits)
	result.Change, result.ChangeName, result.Snapshot = request.Change.Digest(), request.Change.Name, l.fleet.Snapshot.ID
	result.Priority, result.SubmittedAt, result.ElapsedSeconds = request.Priority, l.startTime, time.Since(l.startTime).Seconds()
	if ctx.Err() != nil {
		result.Status, result.Error = api.StatusIncomplete, describeCancellation(ctx)
	} else if err != nil {
		result.Status, result.Error = api.StatusIncomplete, api.Errorf(api.CodeIncomplete, "%v", err)
	}
	return result
}

func collectLocalVerdicts(scenarios []spec.Scenario, verdictsByDigest *sync.Map) api.Rehearsal {
	result := api.Rehearsal{MissingRequired: []string{}, Verdicts: []api.Verdict{}}
	result.ID, result.Status, result.ScenarioCount = localRehearsalID, api.StatusPass, len(scenarios)
	var verdicts []verdict.Verdict
	for _, requested := range scenarios {
		stored, _ := verdictsByDigest.Load(requested.Digest())
		judged, hasVerdict := stored.(api.Verdict)
		if !hasVerdict {
			result.Pending = append(result.Pending, api.PendingScenario{Scenario: requested.Name})
			continue
		}
		result.Verdicts, verdicts = append(result.Verdicts, judged), append(verdicts, judged.Verdict)
		result.CPUSeconds += judged.Stats.CPUSeconds
		if judged.Result != verdict.Pass {
			result.Status = api.StatusFail
		}
	}
	if len(result.Pending) == 0 {
		result.Assessment = verdict.Assess(verdicts)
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
