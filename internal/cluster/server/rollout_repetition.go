package server

import (
	"maps"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkNotRepeated refuses a change that multiplies a value which it has already multiplied, as after the retry of a
// pipeline's job. Equal old values tell that from a further step by the same factor.
func (a *startAttempt) checkNotRepeated(view *ledger.View) error {
	for service, previous := range a.change.Previous {
		for _, setting := range view.GetServiceConfig(service).Committed {
			if _, isMultiplied := a.change.GetEdit(service, setting.Zone).Multiply[setting.Key]; !isMultiplied {
				continue
			}
			earlier, _ := view.GetRollout(setting.Rollout)
			if earlier.ChangeDigest != a.start.Definition.ChangeDigest || earlier.Sequence != setting.Sequence {
				continue
			}
			record, err := readRehearsal(view, earlier.Rehearsal)
			if err != nil {
				return err
			}
			pushed, err := record.decodeChange()
			if err != nil {
				return err
			}
			if maps.Equal(pushed.Previous[service], previous) {
				return api.Errorf(api.CodeGateRefused, "rollout %s has already pushed this change, with the same `previous`; it would multiply %s of %s again",
					earlier.ID, setting.Key, service)
			}
		}
	}
	return nil
}
