package rehearsalrecord

import (
	"errors"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ListModes returns the change mode of each scenario, by index.
func (r *Record) ListModes() ([]spec.ChangeMode, error) {
	modes := make([]spec.ChangeMode, len(r.Scenarios))
	for index, reference := range r.Scenarios {
		var definition struct {
			Mode spec.ChangeMode `json:"change"`
		}
		encoded, err := r.GetScenario(reference)
		if err == nil {
			err = DecodeWorkerJSON(encoded.JSON, &definition)
		}
		if err != nil {
			return nil, err
		}
		modes[index] = definition.Mode
	}
	return modes, nil
}

// isProvisional reports whether a narrower change may yet replace, or would have replaced, the one of the record.
func (r *Record) isProvisional() bool {
	return r.Submission.IsFitting && (r.Status == ledger.StatusAccepted || r.Status == ledger.StatusIncomplete)
}

// listProvisionalFailures names the failed scenarios that twin's own defaults may have caused.
func (r *Record) listProvisionalFailures(verdicts map[string]ledger.Verdict) (names []string, err error) {
	hasFailed := func(reference ledger.ScenarioReference) bool {
		return verdicts[reference.Digest].Result == ledger.ResultFail
	}
	if !r.isProvisional() || !slices.ContainsFunc(r.Scenarios, hasFailed) {
		return nil, nil
	}
	change, changeError := r.DecodeChange()
	modes, err := r.ListModes()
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
