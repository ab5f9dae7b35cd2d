package legacy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// keyLock is a setting of an unfinished rollout on one service.
type keyLock struct {
	Setting
	service string
}

// addZoneAliases makes a comparison of settings with config independent of the recordings that named their zones.
func (v *View) addZoneAliases(config *ServiceConfig, settings []Setting) []Setting {
	if !v.HasVersion3() {
		return settings
	}
	return config.AddZoneAliases(settings)
}

func (v *View) listLocks(edits []ServiceEdit) (locks []keyLock) {
	for _, edit := range edits {
		for _, service := range edit.Services {
			config := v.GetServiceConfig(service)
			for _, setting := range config.ListLocks(v.addZoneAliases(&config, edit.Settings)) {
				locks = append(locks, keyLock{setting, cmp.Or(service, "all")})
			}
		}
	}
	return locks
}

// checkLocks refuses a start unless it may abort every rollout that locks one of its keys. An abort clears a rollout's halts
// and ends its revert, which only an operator may do. A halt by the gate is no decision of a person, and the start passes the gate again.
func (v *View) checkLocks(start *RolloutStart) error {
	isChecked := map[string]bool{}
	for _, lock := range v.listLocks(start.Edits) {
		if !start.Supersede {
			return schema.NewRefusal(schema.ErrGateRefused, "rollout %s owns key %s of service %s until it ends; --supersede aborts it",
				lock.Rollout, lock.Key, lock.service)
		}
		if len(start.SupersedeOnly) > 0 && !slices.Contains(start.SupersedeOnly, lock.Rollout) && v.HasVersion3() {
			return schema.NewRefusal(schema.ErrGateRefused, "This would now abort rollout %s, which the request does not name", lock.Rollout)
		}
		if !start.IsProposer || isChecked[lock.Rollout] {
			continue
		}
		isChecked[lock.Rollout] = true
		r, _ := v.GetRollout(lock.Rollout)
		isBinding := func(halt schema.HaltRecord) bool {
			return halt.CreatedBy != schema.GateActor || r.ChangeDigest == start.Definition.ChangeDigest
		}
		if r.IsReversing || slices.ContainsFunc(v.ListStoppingHalts(&r), isBinding) {
			return schema.NewRefusal(schema.ErrGateRefused, "rollout %s owns key %s of service %s and is halted or reverting; only an operator may supersede it",
				lock.Rollout, lock.Key, lock.service)
		}
	}
	return nil
}

// CheckAdmission makes the checks of a start that no further rehearsal can satisfy.
func (v *View) CheckAdmission(start *RolloutStart, now time.Time) error {
	definition := &start.Definition
	err := v.CheckRehearsal(definition.Rehearsal, definition.ChangeDigest, start.BuiltIn)
	if err = cmp.Or(err, v.checkNotHalted(&Rollout{Definition: *definition})); err != nil {
		return err
	}
	if v.HasVersion4() {
		err = v.CheckEscapedKeys(start.Edits)
	}
	if err := cmp.Or(err, v.CheckUpgradedControllers(start.Controllers), v.checkLocks(start)); err != nil {
		return err
	}
	recording, _ := v.getLatestRecording()
	age, maxAge := now.Sub(recording.RecordingEnd), v.GetLimits().MaxSnapshotAge
	if age <= maxAge.Standard() {
		return v.checkApproval(start, now)
	}
	return v.checkApproval(start, now, fmt.Sprintf(
		"the recording of snapshot %.12s is stale: it ended %v ago, and max_snapshot_age is %v, so store a new snapshot if you can",
		recording.ID, age.Round(time.Second), maxAge))
}

// CheckStart is the whole gate for the start of a rollout.
func (v *View) CheckStart(start *RolloutStart, now time.Time) error {
	definition := &start.Definition
	if err := cmp.Or(v.CheckAdmission(start, now), v.checkDerivesFromLatest(definition.Snapshot)); err != nil {
		return err
	}
	if revision := v.CommittedRevision(); start.CommittedRevision != revision {
		return schema.NewRefusal(schema.ErrConflict, "revision %d of the committed config was rehearsed; the current one is %d", start.CommittedRevision, revision)
	}
	if len(definition.Stages) == 0 {
		return schema.NewRefusal(schema.ErrInvalid, "rollout %s has no stages", definition.ID)
	}
	return v.CheckStartVerdicts(definition.ChangeDigest, definition.Snapshot, start.BuiltIn)
}
