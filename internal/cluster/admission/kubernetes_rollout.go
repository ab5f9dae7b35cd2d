package admission

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/reviews"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// orphanAge exceeds the time between the admission that queues a rollout, and the controller's record of it.
const orphanAge = 10 * time.Second

// listWorkloadRollouts returns the rollouts of a review in service, oldest first, and the ID of its next one.
func listWorkloadRollouts(view *ledger.View, rehearsalID, service string) (rollouts []*plan.Rollout, nextID string, err error) {
	for {
		nextID = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, "workload", rehearsalID, service, len(rollouts))))[:rehearsalrecord.IDLength]
		record, err := records.ReadRollout(view, nextID)
		if errors.Is(err, ledger.ErrNotFound) {
			return rollouts, nextID, nil
		} else if err != nil {
			return nil, "", err
		}
		rollouts = append(rollouts, record)
	}
}

// firstPodTimeout is how long after the start of its stage a pod may be missing from a recording.
const firstPodTimeout = 2 * time.Minute

// estimateReadyTime returns the latest time at which the pods of a stage became ready. Its bake starts only then.
func estimateReadyTime(view *ledger.View, summary *records.StageSummary) (time.Time, error) {
	delay := firstPodTimeout
	if !summary.ClosedAt.IsZero() {
		delay = min(delay, summary.ClosedAt.Sub(summary.StartedAt))
	}
	stage, err := records.ReadStage(view, summary)
	if stage != nil && stage.Phase == plan.PhaseBaking {
		delay = min(delay, stage.PhaseStart-stage.StartClock)
	}
	return summary.StartedAt.Add(delay), err
}

// prependDelayedUpdates adds to admitted the earlier reviews with a staged update that had no ready pod at recordingEnd.
// A recording has an edit of a pod template only from its first ready pod on.
func (s *Service) prependDelayedUpdates(view *ledger.View, running []records.Details, recordingEnd time.Time, admitted []*reviews.Review) ([]*reviews.Review, error) {
	var openIDs []string
	for _, details := range running {
		if details.Workload != "" {
			openIDs = append(openIDs, details.Rehearsal)
		}
	}
	open, openErr := s.reviewIndex.FindRehearsals(view, openIDs...)
	recent, err := s.reviewIndex.ListAdmitted(view, recordingEnd.Add(-2*firstPodTimeout))
	var delayed []*reviews.Review
	for _, review := range slices.Concat(open, recent) {
		if slices.Contains(admitted, review) || slices.Contains(delayed, review) {
			continue
		}
		if slices.ContainsFunc(review.ListWorkloadServices(), func(service string) bool {
			rollouts, _, readErr := listWorkloadRollouts(view, review.ID, service)
			if err = cmp.Or(err, readErr); len(rollouts) == 0 {
				return false
			}
			last := rollouts[len(rollouts)-1]
			stages, readErr := records.ListStageSummaries(view, last.ID)
			if err = cmp.Or(err, readErr); len(stages) == 0 || last.IsReversed {
				return last.Status.IsOpen() && !last.IsReversed
			}
			readyAt, readErr := estimateReadyTime(view, &stages[0])
			err = cmp.Or(err, readErr)
			return readyAt.After(recordingEnd)
		}) {
			delayed = append(delayed, review)
		}
	}
	return append(delayed, admitted...), cmp.Or(openErr, err)
}

// describeReversal returns "" unless the rollout of any review with a matching binding of key has been reversed since the acceptance of review.
// A controller that applies the edit again would otherwise get one rollout for each review.
func (s *Service) describeReversal(review *reviews.Review, key string, matches func(*manifest.Binding) bool) (reversal string, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		found, err := s.reviewIndex.ListRehearsals(view, key, matches)
		accepted, _ := view.GetRehearsal(review.ID)
		for _, other := range found {
			rollouts, _, err := listWorkloadRollouts(view, other.ID, other.FindBinding(key, matches).Service)
			for _, record := range rollouts {
				if record.IsReversed && (other == review || record.Status.IsOpen() || record.EndedAt.After(accepted.AcceptedAt)) {
					reversal = fmt.Sprintf("its pods were reversed in rollout %s: %s. Correct the edit, or run `twin review` again to repeat it", record.ID, record.Reason)
				}
			}
			if err != nil {
				return err
			}
		}
		return err
	})
	return reversal, err
}

// findWorkloadRollout returns the ID of the open rollout of a review in service, or else of its next one.
func (s *Service) findWorkloadRollout(rehearsalID, service string) (id string, isOpen bool, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		var rollouts []*plan.Rollout
		if rollouts, id, err = listWorkloadRollouts(view, rehearsalID, service); len(rollouts) > 0 && rollouts[len(rollouts)-1].Status.IsOpen() {
			id, isOpen = rollouts[len(rollouts)-1].ID, true
		}
		return err
	})
	return id, isOpen, err
}

// listOrphanedRollouts returns the open rollouts of service that no update follows. actor asks for another only while it has no record of the workload.
// A rollout with a stage has had pods, and one with a halt is an operator's to end.
func (s *Service) listOrphanedRollouts(service, actor string) (ids []string, err error) {
	err = s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		for _, lock := range mirror.State.ListLocks([]plan.Target{{Service: service, Paths: revision.Paths{api.WorkloadRolloutKey}}}, nil) {
			owner := lock.Rollout
			isHalted := slices.ContainsFunc(view.ListHalts(), func(halt ledger.HaltRecord) bool { return halt.Rollout == owner.ID })
			if records.DecodeDetails(owner).Workload != "" && owner.Actor == actor && owner.StageCount == 0 && !isHalted && time.Since(owner.StartedAt) > orphanAge {
				ids = append(ids, owner.ID)
			}
		}
		return nil
	})
	return ids, err
}

// prepareWorkloadRollout makes the checked start that of a rollout in service alone. It returns nil if the recording lacks service.
// The start has no ID if an earlier attempt of the same edit has queued it.
func (c *checkedReview) prepareWorkloadRollout(ctx context.Context, service string, caller ledger.Token, isDryRun bool) (*api.WorkloadRollout, error) {
	if !slices.Contains(c.listServices(), service) {
		return nil, nil
	}
	id, isOpen, err := c.findWorkloadRollout(c.review.ID, service)
	if err == nil && !isOpen {
		var orphanIDs []string
		if orphanIDs, err = c.listOrphanedRollouts(service, caller.Name); isDryRun && len(orphanIDs) > 0 {
			return nil, err
		}
		for _, orphanID := range orphanIDs {
			err = cmp.Or(err, c.AbortWorkloadRollout(ctx, "", orphanID, false))
		}
	}
	if err == nil && !isOpen {
		c.queued.ID, c.queued.Actor, c.details.IsProposer, c.details.Workload = id, caller.Name, caller.Role != ledger.RoleOperator, service
		err = c.passGate(ctx)
	}
	started := &api.WorkloadRollout{ID: id, Service: service, Values: map[string]string{}}
	return started, cmp.Or(err, c.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		committed := mirror.State.GetService(service)
		values := committed.Committed.SelectConfig(revision.Scope{}).ListValues()
		for _, path := range committed.Committed.Paths.ListRoots() {
			isSecret := func(leaf revision.Leaf) bool {
				return path.Contains(leaf.Path) && c.pinned.Config.IsSecret(string(leaf.Path))
			}
			if !committed.Secrets.Overlaps(path) && !slices.ContainsFunc(values, isSecret) {
				started.Values[string(path)] = values.FormatJSON(path)
			}
		}
		return nil
	}))
}

// selectWorkload follows resolveStart. It leaves a workload's rollout one service, and one key that stands for the pod template.
// Kubernetes owns the change's own keys, and edits them without rollouts too, so the committed config must not have them.
func (a *startAttempt) selectWorkload(ctx context.Context) error {
	service := a.details.Workload
	if service == "" {
		return nil
	}
	edit := plan.Edit{Path: api.WorkloadRolloutKey, Value: strconv.Quote(a.queued.ID)}
	a.targets, a.queued.Layout = []plan.Target{{Service: service, Edits: []plan.Edit{edit}, Paths: revision.Paths{edit.Path}}}, plan.Layout{}
	a.edits = slices.DeleteFunc(slices.Clone(a.edits), func(edit mix.KeyEdit) bool { return edit.Service != service })
	a.queued.AcceptedServices = nil
	topology, err := a.catalog.GetTopology(ctx, a.details.Snapshot)
	if err != nil {
		return err
	}
	return a.defineDetails(topology)
}

// unstoredReason is the Reason of a rollout whose template the API server has refused after its admission.
const unstoredReason = "aborted, because the cluster has not stored its pod template"

// AbortWorkloadRollout lets a controller end a rollout that it has started, whose workload has got another template. It is idempotent by requestID.
func (s *Service) AbortWorkloadRollout(ctx context.Context, requestID, id string, isUnstored bool) error {
	return s.rollouts.CommitDecision(ctx, requestID, func(_ *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		record, _ := mirror.State.GetRollout(id)
		switch {
		case record == nil:
			return nil
		case records.DecodeDetails(record).Workload == "" || record.Actor != access.GetToken(ctx).Name:
			return api.Errorf(api.CodeForbidden, "no admission of %s has started rollout %s", access.GetToken(ctx).Name, record.ID)
		}
		err := decision.AbortRollout(record.ID, record.Actor)
		if err == nil && isUnstored {
			decision.Rollouts[record.ID].Reason = unstoredReason
		}
		return err
	})
}
