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
		MaxActiveHosts: rules.MaxActiveHosts, MaxSnapshotAge: rules.MaxSnapshotAge,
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

// CheckStageGate refuses unless r has passing verdicts for the current required scenarios.
// The reverse direction needs only the rollback verdict, which the start has checked: a
// scenario that the change fails must not keep it on the hosts.
func (v *View) CheckStageGate(r *rollout.Rollout, builtIn BuiltInScenarios) error {
	_, required, err := v.decodePolicy(builtIn)
	if err != nil || r.IsReversing {
		return err
	}
	return v.checkVerdicts(r.ChangeDigest, r.Snapshot, required)
}

// checkRehearsal requires a finished, passed rehearsal of change with every required scenario.
func (v *View) checkRehearsal(id, change string, required []ScenarioReference) error {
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

// CheckAdmission makes the checks of a start that no further rehearsal can satisfy.
func (v *View) CheckAdmission(definition *rollout.Definition, builtIn BuiltInScenarios, now time.Time) error {
	policy, required, err := v.decodePolicy(builtIn)
	if err = cmp.Or(err, v.checkRehearsal(definition.Rehearsal, definition.Change.Digest(), required)); err != nil {
		return err
	}
	snapshot, found := v.GetSnapshot(definition.Snapshot)
	if !found {
		return newRefusal(ErrGateRefused, "snapshot %.12s was deleted; rehearse again", definition.Snapshot)
	}
	if age := now.Sub(snapshot.RecordingEnd); age > policy.MaxSnapshotAge.Standard() {
		return newRefusal(ErrGateRefused, "the recording of snapshot %.12s is stale: it ended %v ago, and max_snapshot_age is %v; store a new snapshot and rehearse again",
			snapshot.ID, age.Round(time.Second), policy.MaxSnapshotAge)
	}
	if err := v.checkNotHalted(&rollout.Rollout{Definition: *definition}); err != nil {
		return err
	}
	for _, other := range v.ListOpenRollouts() {
		if service, key, found := rollout.FindSharedKey(&definition.Change, &other.Change); found && !other.HasEnded() {
			return newRefusal(ErrGateRefused, "rollout %s owns key %s of service %s until it ends", other.ID, key, service)
		}
	}
	return nil
}

// ListPendingRollouts returns the rollouts that the recording of a snapshot does not
// reflect, in the order in which a rollout of the change with digest change needs them.
func (v *View) ListPendingRollouts(snapshotID, change string) ([]rollout.Rollout, error) {
	recording, _ := v.GetSnapshot(snapshotID)
	if parent, found := v.GetSnapshot(recording.Parent); found {
		recording = parent
	}
	// A recorder's clock may be ahead, but no recording reflects what followed its upload.
	cutoff := recording.RecordingEnd
	if recording.CreatedAt.Before(cutoff) {
		cutoff = recording.CreatedAt
	}
	unreflected := v.listRolloutsActiveAfter(cutoff)
	for _, other := range unreflected {
		if other.IsReversing && !other.CompletedAt.IsZero() && other.CompletedAt.Before(cutoff) {
			return nil, newRefusal(ErrGateRefused, "snapshot %.12s records the config of rollout %s, which was reverted since; store a snapshot from after the revert and rehearse again", snapshotID, other.ID)
		}
	}
	return rollout.SelectPending(unreflected, change), nil
}

// CheckStart is the whole gate for the start of a rollout.
func (v *View) CheckStart(definition *rollout.Definition, builtIn BuiltInScenarios, now time.Time) error {
	if err := v.CheckAdmission(definition, builtIn, now); err != nil {
		return err
	}
	change := definition.Change.Digest()
	pending, err := v.ListPendingRollouts(definition.Snapshot, change)
	if err != nil {
		return err
	}
	snapshot, _ := v.GetSnapshot(definition.Snapshot)
	if !slices.EqualFunc(pending, snapshot.PendingChanges, func(r rollout.Rollout, digest string) bool { return r.ChangeDigest == digest }) {
		return newRefusal(ErrConflict, "the %d pending changes of snapshot %.12s are not the %d rollouts that its recording does not reflect",
			len(snapshot.PendingChanges), snapshot.ID, len(pending))
	}
	_, required, err := v.decodePolicy(builtIn)
	if !slices.Contains(required, builtIn.Rollback) {
		required = append(required, builtIn.Rollback)
	}
	return cmp.Or(err, v.checkVerdicts(change, snapshot.ID, required))
}
