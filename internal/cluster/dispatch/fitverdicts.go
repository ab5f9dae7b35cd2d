package dispatch

import (
	"encoding/json"
	"errors"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// missingVerdictsError interrupts fitting.Fit, which is repeated once the verdicts are saved. So the ledger's verdicts are the only state
// of a fit, and any leader can continue it.
type missingVerdictsError struct{ fitting.Request }

func (*missingVerdictsError) Error() string { return "a candidate of the fit has no verdicts yet" }

// fitVerdicts answers the requests of one rehearsal's fit, and decodes each verdict once. It is not safe for concurrent use.
type fitVerdicts struct {
	ledger *replica.Replica
	record *rehearsalrecord.Record
	input  fitting.Input
	// deployed caches the results of convertToDeployed, by scenario index.
	deployed map[int]scheduler.Scenario
	// saved holds verdicts of the ledger, and unsaved those of scheduler.FitUpdate.Unsaved.
	saved, unsaved map[ledger.VerdictKey]*verdict.Verdict
	interimMeans   map[ledger.VerdictKey]spec.Ratio
	// err is the first error of a read since takeError. Its verdicts count as missing.
	err error
}

func newFitVerdicts(source *replica.Replica, record *rehearsalrecord.Record, fleet *snapshot.Fleet) (*fitVerdicts, error) {
	change, changeError := record.DecodeChange()
	modes, err := record.ListModes()
	v := &fitVerdicts{
		ledger: source, record: record, input: fitting.Input{Fleet: fleet, Change: change, Modes: modes}, deployed: map[int]scheduler.Scenario{},
		saved: map[ledger.VerdictKey]*verdict.Verdict{}, unsaved: map[ledger.VerdictKey]*verdict.Verdict{}, interimMeans: map[ledger.VerdictKey]spec.Ratio{},
	}
	for _, reference := range record.Scenarios {
		v.input.ScenarioDigests = append(v.input.ScenarioDigests, reference.Digest)
	}
	return v, errors.Join(changeError, err)
}

// fitChange returns a *missingVerdictsError unless the saved verdicts decide the fit.
func (v *fitVerdicts) fitChange() (*spec.Change, error) {
	input := v.input
	input.ReadVerdicts = func(request fitting.Request) []*verdict.Verdict { return v.readVerdicts(request, nil) }
	input.Evaluate = func(request fitting.Request) ([]*verdict.Verdict, error) {
		verdicts, missing := v.readVerdicts(request, nil), &missingVerdictsError{request}
		missing.ScenarioIndexes = nil
		for index, result := range verdicts {
			if result == nil {
				missing.ScenarioIndexes = append(missing.ScenarioIndexes, request.ScenarioIndexes[index])
			}
		}
		if err := v.takeError(); err != nil || len(missing.ScenarioIndexes) == 0 {
			return verdicts, err
		}
		return nil, missing
	}
	return fitting.Fit(input)
}

// listProbableVerdicts reads the unsaved verdicts too.
func (v *fitVerdicts) listProbableVerdicts() (probable []scheduler.ProbableVerdicts, err error) {
	input := v.input
	input.ReadVerdicts = func(request fitting.Request) []*verdict.Verdict { return v.readVerdicts(request, v.unsaved) }
	for _, request := range fitting.ListProbableRequests(input, v.readInterimMeans) {
		plan := v.planCandidate(request.Request)
		if plan.err != nil {
			return nil, plan.err
		}
		probable = append(probable, scheduler.ProbableVerdicts{Input: plan.Input, Scenarios: plan.Scenarios, Probability: request.Probability})
	}
	return probable, v.takeError()
}

func (v *fitVerdicts) readInterimMeans(request fitting.Request) (means []spec.Ratio) {
	key := ledger.VerdictKey{Change: request.Change.Digest(), Snapshot: v.record.Snapshot}
	for _, index := range request.ScenarioIndexes {
		requested, _ := v.getScenario(index, request.IsDeployed) // readVerdicts has reported the error.
		key.Scenario = requested.Digest
		means = append(means, v.interimMeans[key])
	}
	return means
}

func (v *fitVerdicts) takeError() (err error) {
	err, v.err = v.err, nil
	return err
}

// readVerdicts returns nil for each verdict that is neither saved nor in unsaved.
func (v *fitVerdicts) readVerdicts(request fitting.Request, unsaved map[ledger.VerdictKey]*verdict.Verdict) []*verdict.Verdict {
	verdicts, key := make([]*verdict.Verdict, len(request.ScenarioIndexes)), ledger.VerdictKey{Change: request.Change.Digest(), Snapshot: v.record.Snapshot}
	err := v.ledger.ReadLocal(func(view *ledger.View) error {
		for index, scenarioIndex := range request.ScenarioIndexes {
			requested, err := v.getScenario(scenarioIndex, request.IsDeployed)
			if err != nil {
				return err
			}
			key.Scenario = requested.Digest
			if verdicts[index] = unsaved[key]; verdicts[index] != nil {
				continue
			}
			if v.saved[key] == nil {
				if stored, found := view.GetVerdict(key); found {
					if v.saved[key], err = decodeForFit(stored.Canonical); err != nil {
						return err
					}
				}
			}
			verdicts[index] = v.saved[key]
		}
		return nil
	})
	if v.err == nil {
		v.err = err
	}
	return verdicts
}

// applyUpdate ignores an invalid result, which is refused if the fit requests it.
func (v *fitVerdicts) applyUpdate(update scheduler.FitUpdate) {
	key := getVerdictKey(update.Task)
	if update.InterimMean != 0 {
		v.interimMeans[key] = spec.Ratio(update.InterimMean)
	}
	if update.Unsaved != nil {
		v.unsaved[key], _ = decodeForFit(update.Unsaved.GetOutput())
	}
}

// decodeForFit returns only the fields that package fitting reads.
func decodeForFit(encoded []byte) (*verdict.Verdict, error) {
	var decoded verdict.Verdict
	if err := rehearsalrecord.DecodeWorkerJSON(encoded, &decoded); err != nil {
		return nil, err
	}
	return fitting.TrimVerdict(&decoded), nil
}

func (v *fitVerdicts) getScenario(index int, isDeployed bool) (scheduler.Scenario, error) {
	if converted, isCached := v.deployed[index]; isCached && isDeployed {
		return converted, nil
	}
	requested, err := v.record.GetScenario(v.record.Scenarios[index])
	if err != nil || !isDeployed {
		return requested, err
	}
	if requested, err = convertToDeployed(requested); err == nil {
		v.deployed[index] = requested
	}
	return requested, err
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

// planCandidate returns the work of request. Options.NoReuse applies only to the submitted and the fitted change.
func (v *fitVerdicts) planCandidate(request fitting.Request) (plan plannedRehearsal) {
	record := *v.record
	record.Change, record.Scenarios, record.Submission.Options.NoReuse = request.Change.Digest(), nil, false
	if record.Submission.Change, plan.err = json.Marshal(request.Change); plan.err != nil {
		return plan
	}
	plan = planMissingVerdicts(&record, nil)
	for _, index := range request.ScenarioIndexes {
		requested, err := v.getScenario(index, request.IsDeployed)
		plan.Scenarios, plan.err = append(plan.Scenarios, requested), errors.Join(plan.err, err)
	}
	return plan
}
