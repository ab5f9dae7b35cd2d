package dispatch

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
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
func (d *Dispatcher) continueFit(ctx context.Context, completion scheduler.Completion) (isFinished bool, err error) {
	var record *rehearsalrecord.Record
	err = d.ledger.ReadLocal(func(view *ledger.View) (err error) {
		record, err = rehearsalrecord.Read(view, completion.RehearsalID)
		return err
	})
	if err != nil || !record.Submission.IsFitting || record.Status != ledger.StatusAccepted {
		return true, err
	}
	fitted, err := d.fitChange(ctx, record)
	var plan plannedRehearsal
	switch missing, isMissing := errors.AsType[*missingVerdictsError](err); {
	case isMissing:
		plan = planCandidate(*record, missing)
	case err != nil || fitted.Digest() == record.Change:
		return true, err
	default:
		if plan, err = d.saveFit(ctx, record, fitted); err != nil {
			return false, err
		}
	}
	if plan.err != nil {
		return false, plan.err
	}
	plan.CPUSeconds = completion.CPUSeconds
	d.unfinishedMutex.Lock()
	defer d.unfinishedMutex.Unlock()
	if d.unfinished[plan.ID] != nil {
		d.updateScheduler(func(now time.Time) {
			d.scheduler.RemoveJob(plan.ID)
			d.scheduler.AddRehearsal(now, plan.Rehearsal)
		})
	}
	return false, nil
}

// fitChange returns a *missingVerdictsError unless the saved verdicts decide the fit.
func (d *Dispatcher) fitChange(ctx context.Context, record *rehearsalrecord.Record) (*spec.Change, error) {
	topology, topologyError := d.catalog.GetTopology(ctx, record.Snapshot)
	change, changeError := record.DecodeChange()
	modes, err := record.ListModes()
	if err := errors.Join(topologyError, changeError, err); err != nil {
		return nil, err
	}
	return fitting.Fit(fitting.Input{Fleet: &topology.Fleet, Change: change, Modes: modes,
		Evaluate: func(request fitting.Request) ([]*verdict.Verdict, error) {
			return d.readCandidateVerdicts(record, request)
		},
	})
}

func (d *Dispatcher) readCandidateVerdicts(record *rehearsalrecord.Record, request fitting.Request) ([]*verdict.Verdict, error) {
	var saved map[string]ledger.Verdict
	digest, missing := request.Change.Digest(), &missingVerdictsError{change: request.Change}
	if err := d.ledger.ReadLocal(func(view *ledger.View) error {
		saved = view.GetVerdicts(digest, record.Snapshot)
		return nil
	}); err != nil {
		return nil, err
	}
	verdicts := make([]*verdict.Verdict, len(request.ScenarioIndexes))
	for index, scenarioIndex := range request.ScenarioIndexes {
		requested, err := record.GetScenario(record.Scenarios[scenarioIndex])
		if err == nil && request.IsDeployed {
			requested, err = convertToDeployed(requested)
		}
		if err != nil {
			return nil, err
		}
		if encoded := saved[requested.Digest].Canonical; encoded == nil {
			missing.scenarios = append(missing.scenarios, requested)
		} else if err := rehearsalrecord.DecodeWorkerJSON(encoded, &verdicts[index]); err != nil {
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
	encoded, err := scenarioset.Encode([]spec.Scenario{definition})
	if err != nil {
		return staged, err
	}
	return encoded[0].Scenario, nil
}

// planCandidate takes a copy of the record. Options.NoReuse applies only to the submitted and the fitted change.
func planCandidate(record rehearsalrecord.Record, missing *missingVerdictsError) (plan plannedRehearsal) {
	record.Change, record.Scenarios, record.Submission.Options.NoReuse = missing.change.Digest(), nil, false
	if record.Submission.Change, plan.err = json.Marshal(missing.change); plan.err != nil {
		return plan
	}
	plan = planMissingVerdicts(&record, nil)
	plan.Scenarios = missing.scenarios
	return plan
}

// saveFit returns the work that remains for the fitted change, which is none unless the rehearsal forbids reuse.
func (d *Dispatcher) saveFit(ctx context.Context, record *rehearsalrecord.Record, fitted *spec.Change) (plan plannedRehearsal, err error) {
	request, fit := record.Submission, ledger.RehearsalFit{ID: record.ID, Change: fitted.Digest()}
	request.IsFitting = false
	if request.Change, err = json.Marshal(fitted); err == nil {
		fit.Request, err = json.Marshal(request)
	}
	if err == nil {
		err = d.term.RetryCall(func(context.Context) error { return d.ledger.FitRehearsal(ctx, fit) })
	}
	if err != nil {
		return plan, err
	}
	err = d.ledger.ReadLocal(func(view *ledger.View) error {
		plan = planRehearsal(view, record.ID)
		return nil
	})
	return plan, err
}
