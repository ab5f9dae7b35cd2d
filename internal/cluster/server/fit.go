package server

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// missingVerdictsError interrupts fitting.Fit, which is repeated once the verdicts are saved. So the ledger's verdicts are the only state
// of a fit, and any leader can continue it.
type missingVerdictsError struct {
	change    *spec.Change
	scenarios []scheduler.Scenario
}

func (*missingVerdictsError) Error() string { return "a candidate of the fit has no verdicts yet" }

// continueFit takes a rehearsal whose scheduled verdicts are saved. It schedules further ones, or reports that the rehearsal can end.
func (l *leaderState) continueFit(ctx context.Context, completion scheduler.Completion) (isFinished bool, err error) {
	var record *rehearsalRecord
	err = l.ledger.ReadLocal(func(view *ledger.View) (err error) {
		record, err = readRehearsal(view, completion.RehearsalID)
		return err
	})
	if err != nil || !record.request.IsFitting || record.Status != ledger.StatusAccepted {
		return true, err
	}
	fitted, err := l.fitChange(ctx, record)
	var plan plannedRehearsal
	switch missing, isMissing := errors.AsType[*missingVerdictsError](err); {
	case isMissing:
		plan = planCandidate(*record, missing)
	case err != nil || fitted.Digest() == record.Change:
		return true, err
	default:
		if plan, err = l.saveFit(ctx, record, fitted); err != nil {
			return false, err
		}
	}
	if plan.err != nil {
		return false, plan.err
	}
	plan.CPUSeconds = completion.CPUSeconds
	l.unfinishedMutex.Lock()
	defer l.unfinishedMutex.Unlock()
	if l.unfinished[plan.ID] != nil {
		l.updateScheduler(func(now time.Time) {
			l.scheduler.RemoveJob(plan.ID)
			l.scheduler.AddRehearsal(now, plan.Rehearsal)
		})
	}
	return false, nil
}

// fitChange returns a *missingVerdictsError unless the saved verdicts decide the fit.
func (l *leaderState) fitChange(ctx context.Context, record *rehearsalRecord) (*spec.Change, error) {
	topology, topologyError := l.topologies.getTopology(ctx, record.Snapshot)
	change, changeError := record.decodeChange()
	modes, err := record.listModes()
	if err := errors.Join(topologyError, changeError, err); err != nil {
		return nil, err
	}
	return fitting.Fit(fitting.Input{Fleet: &topology.Fleet, Change: change, Modes: modes,
		Evaluate: func(request fitting.Request) ([]*verdict.Verdict, error) {
			return l.readCandidateVerdicts(record, request)
		},
	})
}

func (l *leaderState) readCandidateVerdicts(record *rehearsalRecord, request fitting.Request) ([]*verdict.Verdict, error) {
	var saved map[string]ledger.Verdict
	digest, missing := request.Change.Digest(), &missingVerdictsError{change: request.Change}
	if err := l.ledger.ReadLocal(func(view *ledger.View) error {
		saved = view.GetVerdicts(digest, record.Snapshot)
		return nil
	}); err != nil {
		return nil, err
	}
	verdicts := make([]*verdict.Verdict, len(request.ScenarioIndexes))
	for index, scenarioIndex := range request.ScenarioIndexes {
		requested, err := record.getScenario(record.Scenarios[scenarioIndex])
		if err == nil && request.IsDeployed {
			requested, err = convertToDeployed(requested)
		}
		if err != nil {
			return nil, err
		}
		if encoded := saved[requested.Digest].Canonical; encoded == nil {
			missing.scenarios = append(missing.scenarios, requested)
		} else if err := decodeWorkerJSON(encoded, &verdicts[index]); err != nil {
			return nil, err
		}
	}
	if len(missing.scenarios) > 0 {
		return nil, missing
	}
	return verdicts, nil
}

func convertToDeployed(staged scheduler.Scenario) (scheduler.Scenario, error) {
	var definition spec.Scenario
	if err := json.Unmarshal(staged.JSON, &definition); err != nil {
		return staged, err
	}
	definition.Mode = spec.ModeDeployed
	encoded, err := encodeScenarios([]spec.Scenario{definition})
	if err != nil {
		return staged, err
	}
	return encoded[0].Scenario, nil
}

// planCandidate takes a copy of the record. Options.NoReuse applies only to the submitted and the fitted change.
func planCandidate(record rehearsalRecord, missing *missingVerdictsError) (plan plannedRehearsal) {
	record.Change, record.Scenarios, record.request.Options.NoReuse = missing.change.Digest(), nil, false
	if record.request.Change, plan.err = json.Marshal(missing.change); plan.err != nil {
		return plan
	}
	plan = record.planMissingVerdicts(nil)
	plan.Scenarios = missing.scenarios
	return plan
}

// saveFit returns the work that remains for the fitted change, which is none unless the rehearsal forbids reuse.
func (l *leaderState) saveFit(ctx context.Context, record *rehearsalRecord, fitted *spec.Change) (plan plannedRehearsal, err error) {
	request, fit := record.request, ledger.RehearsalFit{ID: record.ID, Change: fitted.Digest()}
	request.IsFitting = false
	if request.Change, err = json.Marshal(fitted); err == nil {
		fit.Request, err = json.Marshal(request)
	}
	if err == nil {
		err = l.retryLedger(func(context.Context) error { return l.ledger.FitRehearsal(ctx, fit) })
	}
	if err != nil {
		return plan, err
	}
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		plan = planRehearsal(view, record.ID)
		return nil
	})
	return plan, err
}

func (r *rehearsalRecord) listModes() ([]spec.ChangeMode, error) {
	modes := make([]spec.ChangeMode, len(r.Scenarios))
	for index, reference := range r.Scenarios {
		var definition struct {
			Mode spec.ChangeMode `json:"change"`
		}
		encoded, err := r.getScenario(reference)
		if err == nil {
			err = decodeWorkerJSON(encoded.JSON, &definition)
		}
		if err != nil {
			return nil, err
		}
		modes[index] = definition.Mode
	}
	return modes, nil
}

// isProvisional reports whether a narrower change may yet replace, or would have replaced, the one of the record.
func (r *rehearsalRecord) isProvisional() bool {
	return r.request.IsFitting && (r.Status == ledger.StatusAccepted || r.Status == ledger.StatusIncomplete)
}

// listProvisionalFailures names the failed scenarios that twin's own defaults may have caused.
func (r *rehearsalRecord) listProvisionalFailures(verdicts map[string]ledger.Verdict) (names []string, err error) {
	hasFailed := func(reference ledger.ScenarioReference) bool {
		return verdicts[reference.Digest].Result == ledger.ResultFail
	}
	if !r.isProvisional() || !slices.ContainsFunc(r.Scenarios, hasFailed) {
		return nil, nil
	}
	change, changeError := r.decodeChange()
	modes, err := r.listModes()
	if err := errors.Join(changeError, err); err != nil {
		return nil, err
	}
	for index, reference := range r.Scenarios {
		if hasFailed(reference) && fitting.CanAlterVerdict(change, modes[index]) && !slices.Contains(r.UnansweredIndexes, index) {
			names = append(names, reference.Name)
		}
	}
	return names, nil
}
