package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// ErrGateRefused is the class of the refusals by the gate, the budgets and the halts.
var ErrGateRefused = &RefusalError{Code: "gate_refused", Message: "the gate is closed"}

// BuiltInScenarios is the proposer's built-in set. Commands carry it, because replicas of
// different releases must reach the same decision.
type BuiltInScenarios struct {
	// Required applies if the policy lists no scenarios.
	Required []ScenarioReference `json:"required"`
	// Rollback must pass before a rollout starts, whatever the policy lists.
	Rollback ScenarioReference `json:"rollback"`
}

// decodePolicy returns the current limits and required scenarios.
func (v *View) decodePolicy(builtIn BuiltInScenarios) (policy spec.Policy, required []ScenarioReference, err error) {
	rules := v.getPolicyRules()
	policy = spec.Policy{
		MaxStageHosts: rules.MaxStageHosts, MaxServicePercent: rules.MaxServicePercent,
		MaxActiveHosts: rules.MaxActiveHosts, MaxSnapshotAge: rules.MaxSnapshotAge, MinBake: rules.MinBake,
	}
	required = rules.Scenarios
	if len(required) == 0 {
		required = slices.Clone(builtIn.Required)
	}
	if len(required) == 0 {
		return policy, nil, newRefusal(ErrGateRefused, "the set of required scenarios is empty")
	}
	return policy, required, nil
}

// formatScenarioNames lists the first names and counts the others.
func formatScenarioNames(names []string) string {
	const maxNameCount = 50
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}

// checkVerdicts requires a saved passing verdict for each scenario, and no sign of nondeterminism.
func (v *View) checkVerdicts(change, snapshotID string, scenarios []ScenarioReference) error {
	snapshot, _ := v.GetSnapshot(snapshotID)
	if quarantine, found := v.FindQuarantine(snapshot.Controllers...); found {
		return newRefusal(ErrGateRefused, "controller %.12s of snapshot %.12s is quarantined: %s", quarantine.Controller, snapshotID, quarantine.Reason)
	}
	if len(v.ListAlarms(change)) > 0 {
		return newRefusal(ErrGateRefused, "change %.12s has a determinism alarm", change)
	}
	var failed, missing []string
	for _, scenario := range scenarios {
		if verdict, found := v.GetVerdict(VerdictKey{Change: change, Snapshot: snapshotID, Scenario: scenario.Digest}); !found {
			missing = append(missing, scenario.Name)
		} else if verdict.Result != ResultPass {
			failed = append(failed, scenario.Name)
		}
	}
	switch {
	case len(failed) > 0:
		return newRefusal(ErrGateRefused, "the change fails on snapshot %.12s in: %s", snapshotID, formatScenarioNames(failed))
	case len(missing) > 0:
		return newRefusal(ErrGateRefused, "the change has no verdict for: %s; run `twin rehearse CHANGE_FILE --snapshot %.12s`",
			formatScenarioNames(missing), snapshotID)
	}
	return nil
}

// CheckRequiredVerdicts refuses unless a change has passing verdicts for the current required scenarios.
func (v *View) CheckRequiredVerdicts(change, snapshotID string, builtIn BuiltInScenarios) error {
	_, required, err := v.decodePolicy(builtIn)
	return cmp.Or(err, v.checkVerdicts(change, snapshotID, required))
}

// CheckRehearsal requires a finished, passed rehearsal of change with every required scenario.
func (v *View) CheckRehearsal(id, change string, builtIn BuiltInScenarios) error {
	_, required, err := v.decodePolicy(builtIn)
	if err != nil {
		return err
	}
	rehearsal, found := v.GetRehearsal(id)
	if !found {
		return newRefusal(ErrNotFound, "rehearsal %.80q does not exist", id)
	}
	if rehearsal.Change != change {
		return newRefusal(ErrGateRefused, "change %.12s is not the rehearsed change %.12s; rehearse it", change, rehearsal.Change)
	}
	if rehearsal.Status != StatusPass {
		status := map[string]string{StatusAccepted: "has not finished", StatusFail: "failed", StatusIncomplete: "is incomplete"}[rehearsal.Status]
		cause := rehearsal.Reason
		if err := v.checkVerdicts(change, rehearsal.Snapshot, rehearsal.Scenarios); err != nil {
			cause = err.Error()
		}
		return newRefusal(ErrGateRefused, "rehearsal %s %s: %s", id, status, cmp.Or(cause, "wait for it"))
	}
	var missing []string
	for _, scenario := range required {
		if slices.Contains(rehearsal.Scenarios, scenario) {
			continue
		}
		if slices.ContainsFunc(rehearsal.Scenarios, func(other ScenarioReference) bool { return other.Name == scenario.Name }) {
			scenario.Name += " (a different scenario with this name was rehearsed)"
		}
		missing = append(missing, scenario.Name)
	}
	if len(missing) > 0 {
		return newRefusal(ErrGateRefused, "rehearsal %s lacks required scenarios: %s", id, formatScenarioNames(missing))
	}
	return v.checkVerdicts(change, rehearsal.Snapshot, nil)
}

// keyLock is a setting of an unfinished rollout on one service.
type keyLock struct {
	rollout.Setting
	service string
}

// addZoneAliases makes a comparison of settings with config independent of the recordings that named their zones.
func (v *View) addZoneAliases(config *rollout.ServiceConfig, settings []rollout.Setting) []rollout.Setting {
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
			return newRefusal(ErrGateRefused, "rollout %s owns key %s of service %s until it ends; --supersede aborts it",
				lock.Rollout, lock.Key, lock.service)
		}
		if len(start.SupersedeOnly) > 0 && !slices.Contains(start.SupersedeOnly, lock.Rollout) && v.HasVersion3() {
			return newRefusal(ErrGateRefused, "This would now abort rollout %s, which the request does not name", lock.Rollout)
		}
		if !start.IsProposer || isChecked[lock.Rollout] {
			continue
		}
		isChecked[lock.Rollout] = true
		r, _ := v.GetRollout(lock.Rollout)
		isBinding := func(halt rollout.HaltRecord) bool {
			return halt.CreatedBy != gateActor || r.ChangeDigest == start.Definition.ChangeDigest
		}
		if r.IsReversing || slices.ContainsFunc(v.ListStoppingHalts(&r), isBinding) {
			return newRefusal(ErrGateRefused, "rollout %s owns key %s of service %s and is halted or reverting; only an operator may supersede it",
				lock.Rollout, lock.Key, lock.service)
		}
	}
	return nil
}

// CheckAdmission makes the checks of a start that no further rehearsal can satisfy.
func (v *View) CheckAdmission(start *RolloutStart, now time.Time) error {
	definition := &start.Definition
	err := v.CheckRehearsal(definition.Rehearsal, definition.ChangeDigest, start.BuiltIn)
	if err = cmp.Or(err, v.checkNotHalted(&rollout.Rollout{Definition: *definition})); err != nil {
		return err
	}
	if v.HasVersion4() {
		err = v.CheckEscapedKeys(start.Edits)
	}
	if err := cmp.Or(err, v.CheckUpgradedControllers(start.Controllers), v.checkLocks(start)); err != nil {
		return err
	}
	recording, _ := v.GetLatestRecording()
	age, maxAge := now.Sub(recording.RecordingEnd), v.getPolicyRules().MaxSnapshotAge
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
		return newRefusal(ErrConflict, "revision %d of the committed config was rehearsed; the current one is %d", start.CommittedRevision, revision)
	}
	if len(definition.Stages) == 0 {
		return newRefusal(ErrInvalid, "rollout %s has no stages", definition.ID)
	}
	return v.CheckStartVerdicts(definition.ChangeDigest, definition.Snapshot, start.BuiltIn)
}

// CheckStartVerdicts is CheckRequiredVerdicts that also requires the built-in rollback scenario.
func (v *View) CheckStartVerdicts(change, snapshotID string, builtIn BuiltInScenarios) error {
	_, required, err := v.decodePolicy(builtIn)
	if !slices.Contains(required, builtIn.Rollback) {
		required = append(required, builtIn.Rollback)
	}
	return cmp.Or(err, v.checkVerdicts(change, snapshotID, required))
}
