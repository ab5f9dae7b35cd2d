package admission

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// passGateOrRefit is passGate that does not blame the change for an envelope or stages that twin fitted to an earlier snapshot.
// A new fit is another change, with its own approvals. So the refusal names its rehearsal, which the caller starts like any other.
func (a *startAttempt) passGateOrRefit(ctx context.Context) error {
	var services []string
	for _, edits := range a.rehearsedEdits.GroupByService() {
		services = append(services, edits.Service)
	}
	if a.details.Workload == "" { // The webhook's timeout is shorter than the wait.
		if err := a.rollouts.WaitForFleet(ctx, services...); err != nil {
			return err
		}
	}
	refusal := a.passGate(ctx)
	if !isGateRefusal(refusal) {
		return refusal
	}
	id, err := a.submitRefit(ctx, a.queued.ID)
	if err != nil || id == "" {
		return cmp.Or(err, refusal)
	}
	if err := a.dispatcher.WaitForRehearsals(ctx, id); err != nil {
		return err
	}
	return a.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		if err := a.checkRefit(view, id, refusal); err != nil {
			return err
		}
		return &api.Error{Code: api.CodeGateRefused, Rehearsal: id, Message: fmt.Sprintf("the envelope or the stages that twin chose in rehearsal %s "+
			"do not suit the current config and the newest recording; the change passes with those of rehearsal %s: `twin rollout start %[2]s`", a.details.Rehearsal, id)}
	})
}

// checkRefit returns nil if rehearsal id has passed with another fit, and refusal if it has ended with the same one.
func (a *startAttempt) checkRefit(view *ledger.View, id string, refusal error) error {
	refit, _ := view.GetRehearsal(id)
	if refit.Change == a.details.ChangeDigest && (refit.Status == ledger.StatusPass || refit.Status == ledger.StatusFail) {
		return refusal
	}
	if err := view.CheckRehearsal(id, refit.Change, scenarioset.GetBuiltInReferences()); err != nil {
		return api.Errorf(api.CodeGateRefused, "with the current config and the newest recording, %v", err)
	}
	return nil
}

// isFitOutdated reports whether a value that twin chose may be why the change fails, or lacks an approval, on the snapshot of the start.
func (a *startAttempt) isFitOutdated(view *ledger.View) (bool, error) {
	isFitted := len(a.change.Fitted) > 0 || len(a.change.Rollout) == 0
	if !isFitted || a.details.Snapshot == "" || a.details.Snapshot == a.rehearsedSnapshotID || !view.HasVersion4() {
		return false, nil
	}
	policy, err := a.ledger.ReadPolicy(view)
	if err != nil {
		return false, err
	}
	saved := view.GetVerdicts(a.details.ChangeDigest, a.details.Snapshot)
	if !a.hasPassed(view, policy.Required) {
		return slices.ContainsFunc(policy.Required, func(required scenarioset.Scenario) bool { return saved[required.Digest].Result == ledger.ResultFail }), nil
	}
	verdicts, _, err := a.readEvidence(view, policy.Required)
	return a.details.Approval == nil && slices.ContainsFunc(verdicts, fitting.ExceedsMargin), err
}

func (a *startAttempt) formatRefitID(attempt string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("refit"+attempt+a.details.Rehearsal+a.details.Snapshot)))[:rehearsalrecord.IDLength]
}

// submitRefit follows a refusal of passGate. If the fit is outdated, it submits the change as its author stated it, on the snapshot of the start.
// Otherwise id is empty.
func (a *startAttempt) submitRefit(ctx context.Context, attempt string) (id string, err error) {
	var record *rehearsalrecord.Record
	var needsRefit bool
	err = a.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		if record, err = rehearsalrecord.Read(view, a.details.Rehearsal); err == nil {
			needsRefit, err = a.isFitOutdated(view)
		}
		return err
	})
	if err != nil || !needsRefit {
		return "", err
	}
	id = a.formatRefitID(attempt)
	return id, a.rehearsals.SubmitRefit(ctx, id, record, rehearsals.GateRehearsal{Change: a.change, SnapshotID: a.details.Snapshot, IsIncident: a.queued.Incident != nil})
}
