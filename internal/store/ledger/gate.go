package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// listRequiredScenarios returns those of the current policy.
func (v *View) listRequiredScenarios(builtIn BuiltInScenarios) ([]ScenarioReference, error) {
	required := v.getPolicyRules().Scenarios
	if len(required) == 0 {
		required = slices.Clone(builtIn.Required)
	}
	if len(required) == 0 {
		return nil, newRefusal(ErrGateRefused, "the set of required scenarios is empty")
	}
	return required, nil
}

// formatScenarioNames lists the first names and counts the others. Commands store refusals, so the
// versions before version4 keep the limit of their releases.
func (v *View) formatScenarioNames(names []string) string {
	maxNameCount := 50
	if v.HasVersion4() {
		maxNameCount = 4
	}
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
	var failed, missing, suspect []string
	alarmUnixNano := v.getLatestAlarmUnixNano()
	for _, scenario := range scenarios {
		if verdict, found := v.GetVerdict(VerdictKey{Change: change, Snapshot: snapshotID, Scenario: scenario.Digest}); !found {
			missing = append(missing, scenario.Name)
		} else if verdict.Result != ResultPass {
			failed = append(failed, scenario.Name)
		} else if verdict.isSuspect(alarmUnixNano) {
			suspect = append(suspect, scenario.Name)
		}
	}
	switch {
	case len(failed) > 0:
		return newRefusal(ErrGateRefused, "the change fails on snapshot %.12s in: %s", snapshotID, v.formatScenarioNames(failed))
	case len(missing) > 0:
		return newRefusal(ErrGateRefused, "the change has no verdict for: %s; run `twin rehearse CHANGE_FILE --snapshot %.12s`",
			v.formatScenarioNames(missing), snapshotID)
	case len(suspect) > 0:
		return newRefusal(ErrGateRefused, "%d verdicts of the change rest on runs from before a determinism alarm; "+
			"run `twin rehearse CHANGE_FILE --snapshot %.12s` to confirm them", len(suspect), snapshotID)
	}
	return nil
}

// CheckRequiredVerdicts refuses unless a change has passing verdicts for the current required scenarios.
func (v *View) CheckRequiredVerdicts(change, snapshotID string, builtIn BuiltInScenarios) error {
	required, err := v.listRequiredScenarios(builtIn)
	return cmp.Or(err, v.checkVerdicts(change, snapshotID, required))
}

// CheckRehearsal requires a finished, passed rehearsal of change with every required scenario.
func (v *View) CheckRehearsal(id, change string, builtIn BuiltInScenarios) error {
	required, err := v.listRequiredScenarios(builtIn)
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
		remedy := ""
		if v.HasVersion4() {
			remedy = "; run `twin rehearse CHANGE_FILE` again, without selecting scenarios"
		}
		return newRefusal(ErrGateRefused, "rehearsal %s lacks required scenarios: %s%s", id, v.formatScenarioNames(missing), remedy)
	}
	return v.checkVerdicts(change, rehearsal.Snapshot, required)
}

// CheckStartVerdicts is CheckRequiredVerdicts that also requires the built-in rollback scenario.
func (v *View) CheckStartVerdicts(change, snapshotID string, builtIn BuiltInScenarios) error {
	required, err := v.listRequiredScenarios(builtIn)
	if !slices.Contains(required, builtIn.Rollback) {
		required = append(required, builtIn.Rollback)
	}
	return cmp.Or(err, v.checkVerdicts(change, snapshotID, required))
}
