package admission

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkNotRepeated refuses a change whose factors refer to old values that a completed rollout has already multiplied,
// as after the retry of a pipeline's job, unless a later rollout has restored them.
func (a *startAttempt) checkNotRepeated(view *ledger.View) error {
	multiplied := map[string][]records.Edit{}
	for _, edit := range a.rehearsedEdits {
		if len(a.change.Previous[edit.Service]) > 0 && hasFactor(a.change, edit.Service, edit.Edit) {
			multiplied[edit.Service] = append(multiplied[edit.Service], edit.Edit)
		}
	}
	changesByRollout := map[string]*spec.Change{}
	for _, service := range slices.Sorted(maps.Keys(multiplied)) {
		if err := a.checkServiceHistory(view, service, multiplied[service], changesByRollout); err != nil {
			return err
		}
	}
	return nil
}

func (a *startAttempt) checkServiceHistory(view *ledger.View, service string, multiplied []records.Edit, changesByRollout map[string]*spec.Change) error {
	previous := a.change.Previous[service]
	// For each element of restoredFrom, a chain of later rollouts leads from those resources to the previous ones.
	var restoredFrom []spec.Value
	// refusal holds unless a chain has a start that twin did not push, which may be the result of the multiplying rollout.
	var refusal error
	for id := range records.ScanRolloutIDs(view) {
		if refusal != nil && len(restoredFrom) == 0 {
			break
		}
		edit, earlier, err := readCompletedEdits(view, id, service)
		if err != nil {
			return err
		}
		if edit == nil {
			continue
		}
		if changesByRollout[id] == nil {
			changesByRollout[id] = rehearsalrecord.ReadChangeOrEmpty(view, earlier.Rehearsal)
		}
		pushed := changesByRollout[id]
		oldResources, newResources := pushed.Previous[service][spec.OldResourcesKey], pushed.Previous[service][spec.NewResourcesKey]
		hasSameResources := oldResources != "" && oldResources == previous[spec.OldResourcesKey]
		chainIndex := slices.Index(restoredFrom, newResources)
		if chainIndex >= 0 {
			restoredFrom = slices.Delete(restoredFrom, chainIndex, chainIndex+1)
		}
		if chainIndex >= 0 || restoresPrevious(previous, newResources, edit.Edits) {
			if oldResources == "" || previous[spec.OldResourcesKey] == "" {
				return nil
			}
			// Rollouts that start from the previous resources and return to them undo no earlier one.
			if !hasSameResources {
				restoredFrom = append(restoredFrom, oldResources)
			}
			continue
		}
		isSameChange := maps.Equal(pushed.Previous[service], previous) && computeEditDigest(pushed) == computeEditDigest(a.change)
		if !hasSameResources && !isSameChange {
			continue
		}
		for _, setting := range edit.Edits {
			if hasFactor(pushed, service, setting) && slices.ContainsFunc(multiplied, func(current records.Edit) bool {
				return current.Key == setting.Key && current.Zone == setting.Zone && !revision.EqualValues(current.Key, current.Old, setting.Old)
			}) {
				refusal = api.Errorf(api.CodeGateRefused, "rollout %s has already pushed this change, or another with the same `previous`; "+
					"it would multiply %s of %s again; create the change from the version that runs now", id, setting.Key, service)
			}
		}
	}
	if len(restoredFrom) > 0 {
		return nil
	}
	return refusal
}

// computeEditDigest omits the envelope and the stages, which twin can fit differently in each rehearsal of one file.
func computeEditDigest(change *spec.Change) string {
	edited := *change
	edited.Envelope, edited.ServiceEnvelopes, edited.Rollout, edited.Fitted = spec.Envelope{}, nil, nil, nil
	edited.Returns = nil
	return edited.Digest()
}

// readCompletedEdits returns no edits unless the rollout is complete, and has edited service.
func readCompletedEdits(view *ledger.View, rolloutID, service string) (*records.ServiceEdits, records.Details, error) {
	edits, err := records.FindEdits(view, rolloutID, service)
	if edits == nil || err != nil {
		return nil, records.Details{}, err
	}
	record, err := records.ReadRollout(view, rolloutID)
	if err != nil || record.Status != plan.StatusComplete {
		return nil, records.Details{}, err
	}
	return edits, records.DecodeDetails(record), nil
}

// hasFactor reports whether change multiplies the key of setting by a factor other than 1.
func hasFactor(change *spec.Change, service string, setting records.Edit) bool {
	factor, isMultiplied := change.GetEdit(service, setting.Zone).Multiply[setting.Key]
	return isMultiplied && factor != spec.One
}

// restoresPrevious reports whether a rollout with newResources and settings results in the values of previous.
func restoresPrevious(previous spec.Settings, newResources spec.Value, settings []records.Edit) bool {
	if oldResources := previous[spec.OldResourcesKey]; oldResources != "" {
		return oldResources == newResources
	}
	for key, value := range previous {
		if !slices.ContainsFunc(settings, func(setting records.Edit) bool {
			return setting.Key == key && revision.EqualValues(key, setting.Value, revision.NewValue(value))
		}) {
			return false
		}
	}
	return true
}
