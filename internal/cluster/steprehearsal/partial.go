package steprehearsal

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// checkPendingObjects holds the first stage of a workload's rollout while its edit fails without the objects of its review that the webhook
// has yet to admit. That is no stepFailure, because a deployer such as Helm applies the workload first, and the gate's next attempt may have them.
// It uses the newest recording, which lacks the template until that stage, but has what an exempt caller has applied.
func (s *Service) checkPendingObjects(ctx context.Context, rollout *plan.Rollout) error {
	details := records.DecodeDetails(rollout)
	if details.Workload == "" || details.IsUnmodelled || rollout.StageCount > 0 {
		return nil
	}
	partial, pendingKeys, err := s.admissions.BuildAdmittedChange(ctx, details.Rehearsal, details.Workload, rollout.Snapshot)
	if partial == nil {
		return err
	}
	pinned, err := s.catalog.PinCommitted(ctx)
	if err != nil {
		return err
	}
	_, err = s.collectEvidence(ctx, rehearsals.GateRehearsal{Change: partial, SnapshotID: pinned.ID, Submitter: schema.GateActor})
	if failure, hasFailed := errors.AsType[stepFailure](err); hasFailed {
		return fmt.Errorf("the admission of %.300s, without which %w; apply that, store a recording that has it, or revert the rollout", strings.Join(pendingKeys, ", "), failure.error)
	}
	return err
}
