package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/reviews"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// admittedApprovalLifetime is how long an approval outlasts the first admission that has used it. It cannot end at once,
// because a review's objects arrive one by one, and the API server asks again if a write conflicts.
const admittedApprovalLifetime = 15 * time.Minute

// listPendingPushes returns the states beyond the committed config on which the review must pass: with the admitted edits, and also with the
// running rollouts, whose last stages may have been rehearsed without the review, and with the values that hosts keep of aborted ones.
func (c *checkedReview) listPendingPushes() (states [][]snapshot.Push, err error) {
	admitted, isStored, err := c.listAdmittedReviews(c.pinned.RecordingID, false)
	pushes := reviews.ListAdmittedPushes(&c.pinned.Fleet, admitted, c.review, isStored)
	if len(pushes) > 0 {
		states = append(states, pushes)
	}
	services := reviews.ListModelledServices(&c.pinned.Config, c.review.Change)
	if c.isPartlyAdmitted = slices.Contains(admitted, c.review); err != nil || len(services) == 0 {
		return states, err
	}
	running, err := c.listModelledRollouts()
	combined := slices.Concat(pushes, c.hostPushes)
	for _, details := range running {
		if details.Workload != "" {
			continue
		}
		change, err := c.rollouts.ReadRolloutChange(details)
		if err != nil {
			return nil, err
		}
		combined = append(combined, reviews.ListRolloutPushes(&c.pinned.Fleet, change, services)...)
	}
	if len(combined) > len(pushes) {
		states = append(states, combined)
	}
	return states, err
}

// listModelledRollouts returns the details of the unfinished rollouts with a modelled edit that hosts have, or may get without another admission.
func (s *Service) listModelledRollouts() (running []records.Details, err error) {
	err = s.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		for _, rollout := range mirror.State.ListRollouts() {
			details, isRefused := records.DecodeDetails(rollout), rollout.StageCount == 0 && rollout.Failure != nil
			if !details.IsUnmodelled && (details.Workload != "" || rollout.Status == plan.StatusForward && !isRefused || rollout.Status == plan.StatusReversing) {
				running = append(running, details)
			}
		}
		return nil
	})
	return running, err
}

// saveAdmission records an admitted edit, unless the request is a dry run. It returns errRehearsing if a concurrent admission
// has outdated checked, which is of requested or of its new fit, or if another edit precedes it. An edit without a modelled key outdates no other check, so its commit needs no order.
func (s *Service) saveAdmission(
	ctx context.Context, requestID string, request api.ObjectAdmissionRequest, edit *manifest.ObjectEdit, binding *manifest.Binding,
	requested *reviews.Review, checked *checkedReview,
) error {
	change := checked.review.Change
	if err := s.checkAdmitter(ctx, change.Services.Names); err != nil || request.DryRun {
		return err
	}
	var sequence uint64
	if len(reviews.ListModelledServices(&checked.pinned.Config, change)) > 0 {
		s.admissionMutex.Lock()
		defer s.admissionMutex.Unlock()
		// The ledger checks the sequence, because a commit can outlast its timeout, and so the mutex.
		sequenceError := s.ledger.ReadLocal(func(view *ledger.View) error {
			sequence = view.CountOrderedAdmissions() + 1
			return nil
		})
		if current, err := checked.listPendingPushes(); err != nil || sequenceError != nil || !reflect.DeepEqual(current, checked.pendingPushes) {
			return cmp.Or(err, sequenceError, errRehearsing)
		}
		// A review that is partly admitted must not be left so.
		if !checked.isPartlyAdmitted && !s.retryQueue.TryAdmission(&checked.pinned.Fleet, requested, time.Now()) {
			return errRehearsing
		}
	}
	admission := ledger.ObjectAdmission{
		Rehearsal: checked.review.ID, Actor: access.GetToken(ctx).Name, ApprovalKey: checked.details.ApprovalKey, ApprovalExpiry: time.Now().Add(admittedApprovalLifetime).UTC(),
		Detail:   fmt.Sprintf("%.1000s in namespace %.100s, by %.200s", edit, edit.Object.Namespace, cmp.Or(request.User, "an unknown user")),
		Premises: checked.details.Premises, Sequence: sequence, BindingNumber: checked.review.FindBindingNumber(binding),
	}
	stepID := ledger.FormatStepID(requestID, checked.review.ID) // One request can reach several reviews.
	err := s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error { return s.ledger.SaveAdmission(ctx, stepID, admission) })
	if errors.Is(err, ledger.ErrOutdated) {
		return errRehearsing
	}
	return err
}

// checkAdmitter refuses a caller that owns none of services, unless it is an admitter, as the webhook is.
func (s *Service) checkAdmitter(ctx context.Context, services []string) error {
	rules, err := s.ledger.ReadRules()
	caller := access.GetCaller(ctx)
	if err != nil || !rules.HasTeams() || caller.Role == api.RoleAdmitter || rules.OwnsAnyService(caller, services) {
		return err
	}
	return rules.CheckOwner(caller, "admit this edit", services)
}

// previewAdmission makes the checks of an admission that all objects of request.Rehearsal share.
func (s *Service) previewAdmission(ctx context.Context, request api.ObjectAdmissionRequest) (api.ObjectDecision, error) {
	if !request.DryRun || request.OldObject != "" || request.NewObject != "" {
		return api.ObjectDecision{}, api.Errorf(api.CodeInvalidInput, "a request with rehearsal needs dry_run, and can have no old_object or new_object")
	}
	var reviews []*reviews.Review
	err := s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		if _, err = rehearsalrecord.Read(view, request.Rehearsal); err == nil {
			reviews, err = s.reviewIndex.FindRehearsals(view, request.Rehearsal)
		}
		return err
	})
	if len(reviews) > 0 {
		_, err = s.checkReview(ctx, reviews[0], access.GetToken(ctx).Name)
	}
	return buildDecision(request.Rehearsal, err)
}

// checkWithAdmittedEdits refuses a review whose change fails on top of the edits of related services that were admitted after the end of
// the newest recording. Otherwise edits that each pass on that recording could add up to one that fails. It may return errRehearsing.
func (c *checkedReview) checkWithAdmittedEdits(ctx context.Context) error {
	pinned, err := c.catalog.PinCommitted(ctx)
	if err == nil {
		c.pinned = pinned
		c.hostPushes, err = c.listHostPushes(ctx)
	}
	if err == nil {
		c.pendingPushes, err = c.listPendingPushes()
	}
	for _, pushes := range c.pendingPushes {
		if err == nil {
			err = c.checkWithPushes(ctx, pushes)
		}
	}
	return err
}

// listHostPushes returns the modelled values of single hosts, which the committed mix lacks, in the services that are related to a modelled edit of the review.
func (c *checkedReview) listHostPushes(ctx context.Context) ([]snapshot.Push, error) {
	services := reviews.ListModelledServices(&c.pinned.Config, c.review.Change)
	if len(services) == 0 {
		return nil, nil
	}
	recording, err := c.catalog.GetTopology(ctx, c.pinned.RecordingID)
	if err != nil {
		return nil, err
	}
	var config plan.FleetConfig
	if err := c.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		config = mirror.State.GetCommittedConfig()
		return nil
	}); err != nil {
		return nil, err
	}
	return reviews.ListHostPushes(&recording.Fleet, config, services), nil
}

func (c *checkedReview) checkWithPushes(ctx context.Context, pushes []snapshot.Push) error {
	combined := c.pinned.Mix
	combined.Pushes = slices.Concat(combined.Pushes, pushes)
	derived, err := c.catalog.DeriveSnapshot(ctx, c.pinned.Snapshot, combined)
	if err != nil {
		return err
	}
	if _, err = c.rehearse(ctx, rehearsals.GateRehearsal{Change: c.change, SnapshotID: derived.ID}); err == nil {
		err = c.ledger.ReadLocal(func(view *ledger.View) error {
			return view.CheckRequiredVerdicts(c.details.ChangeDigest, derived.ID, scenarioset.GetBuiltInReferences())
		})
	}
	if isRefusal(err) {
		c.details.Snapshot = derived.ID // A new fit must pass there.
		var services []string
		for _, push := range pushes {
			services = append(services, push.Service)
		}
		err = api.Errorf(api.CodeGateRefused, "together with the edits of %.300s that `twin history` lists as admitted since the newest recording, or that hosts have of a running rollout or an aborted one, %v. "+
			"Review it again once a recording has the former, and the rollouts have completed or are reverted", strings.Join(slices.Compact(services), ", "), err)
	}
	return err
}

// ListConcurrentPushes returns the modelled edits of Kubernetes objects that pinned lacks, and that concern a stage of the rollout of rehearsalID to services.
// The API server may refuse a write after its admission, which must not hold an incident. For one, only the edits of updates that have a stage count.
func (s *Service) ListConcurrentPushes(pinned *catalog.PinnedConfig, rehearsalID string, services []string, isIncident bool) ([]snapshot.Push, error) {
	admitted, isStored, err := s.listAdmittedReviews(pinned.RecordingID, isIncident)
	if err != nil || len(admitted) == 0 {
		return nil, err
	}
	var own *reviews.Review
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		found, err := s.reviewIndex.FindRehearsals(view, rehearsalID)
		own = cmp.Or(found...)
		return err
	})
	return reviews.ListConcurrentPushes(&pinned.Fleet, admitted, services, own, isStored), err
}

// BuildAdmittedChange returns the result of Review.BuildStoredChange for the admitted objects of the review with rehearsalID, in the fleet of snapshotID.
func (s *Service) BuildAdmittedChange(ctx context.Context, rehearsalID, service, snapshotID string) (change *spec.Change, pendingKeys []string, err error) {
	var found []*reviews.Review
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		found, err = s.reviewIndex.FindRehearsals(view, rehearsalID)
		return cmp.Or(err, s.reviewIndex.ReadAdmissions(view))
	})
	if err != nil || len(found) == 0 {
		return nil, nil, err
	}
	topology, err := s.catalog.GetTopology(ctx, snapshotID)
	if err != nil {
		return nil, nil, err
	}
	change, pendingKeys = found[0].BuildStoredChange(&topology.Config, service, s.reviewIndex.WasAdmitted)
	return change, pendingKeys, nil
}

// listAdmittedReviews returns the review of each admission that a recording lacks, oldest first.
// isStored is false for an edit that was not admitted, and for a pod template that was reversed or never stored.
// With needsStage, it is also false unless an update of the binding's services has had a stage, which shows that the cluster stored it.
func (s *Service) listAdmittedReviews(recordingID string, needsStage bool) (admitted []*reviews.Review, isStored func(*manifest.Binding) bool, err error) {
	isExcluded := map[*manifest.Binding]bool{}
	running, err := s.listModelledRollouts()
	if err != nil {
		return nil, nil, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		recording, _ := view.GetSnapshot(recordingID)
		admitted, err = s.reviewIndex.ListAdmitted(view, recording.RecordingEnd)
		if err == nil {
			admitted, err = s.prependDelayedUpdates(view, running, recording.RecordingEnd, admitted)
		}
		for _, review := range admitted {
			for _, binding := range review.ListBindings() {
				hasStage := false
				for _, service := range binding.Services {
					rollouts, _, readErr := listWorkloadRollouts(view, review.ID, service)
					if err = cmp.Or(err, readErr); len(rollouts) > 0 {
						last := rollouts[len(rollouts)-1]
						isExcluded[binding] = binding.Service != "" && last.Reason == unstoredReason || binding.EditsOnlyTemplate() && last.Status == plan.StatusReverted
						hasStage = hasStage || last.StageCount > 0
					}
				}
				isExcluded[binding] = isExcluded[binding] || needsStage && !hasStage
			}
		}
		return err
	})
	return admitted, func(binding *manifest.Binding) bool {
		return !isExcluded[binding] && s.reviewIndex.WasAdmitted(binding)
	}, err
}
