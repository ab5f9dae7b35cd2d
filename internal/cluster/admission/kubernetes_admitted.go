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
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/reviews"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// admittedApprovalLifetime is how long an approval outlasts the first admission that has used it. It cannot end at once,
// because a review's objects arrive one by one, and the API server asks again if a write conflicts.
const admittedApprovalLifetime = 15 * time.Minute

func (c *checkedReview) readAdmittedPushes() ([]snapshot.Push, error) {
	admitted, err := c.listAdmittedReviews(c.pinned.RecordingID)
	return reviews.ListAdmittedPushes(&c.pinned.Fleet, admitted, c.review, c.reviewIndex.WasAdmitted), err
}

// saveAdmission records an admitted edit, unless the request is a dry run. It returns errRehearsing if a concurrent admission
// has outdated checked. An edit without a modelled key outdates no other check, so its commit needs no order.
func (s *Service) saveAdmission(
	ctx context.Context, requestID string, request api.ObjectAdmissionRequest, edit *manifest.ObjectEdit, binding *manifest.Binding, checked *checkedReview,
) error {
	change := checked.review.Change
	if err := s.checkAdmitter(ctx, change.Services.Names); err != nil || request.DryRun {
		return err
	}
	var sequence uint64
	if slices.ContainsFunc(change.Services.Names, func(service string) bool {
		return !manifest.SelectModelledEdit(&checked.pinned.Fleet.Config, change, service).IsEmpty()
	}) {
		s.admissionMutex.Lock()
		defer s.admissionMutex.Unlock()
		// The ledger checks the sequence, because a commit can outlast its timeout, and so the mutex.
		sequenceError := s.ledger.ReadLocal(func(view *ledger.View) error {
			sequence = view.CountOrderedAdmissions() + 1
			return nil
		})
		if current, err := checked.readAdmittedPushes(); err != nil || sequenceError != nil || !reflect.DeepEqual(current, checked.admittedPushes) {
			return cmp.Or(err, sequenceError, errRehearsing)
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
		c.admittedPushes, err = c.readAdmittedPushes()
	}
	if err != nil || len(c.admittedPushes) == 0 {
		return err
	}
	combined := pinned.Mix
	combined.Pushes = slices.Concat(combined.Pushes, c.admittedPushes)
	derived, err := c.catalog.DeriveSnapshot(ctx, pinned.Snapshot, combined)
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
		for _, push := range c.admittedPushes {
			services = append(services, push.Service)
		}
		err = api.Errorf(api.CodeGateRefused, "together with the edits of %.300s that `twin history` lists as admitted since the newest recording, %v. "+
			"Review it again once a recording has those", strings.Join(slices.Compact(services), ", "), err)
	}
	return err
}

// ListConcurrentPushes returns the modelled edits of Kubernetes objects that pinned lacks, and that concern a stage of the rollout of rehearsalID to services.
func (s *Service) ListConcurrentPushes(pinned *catalog.PinnedConfig, rehearsalID string, services []string) ([]snapshot.Push, error) {
	admitted, err := s.listAdmittedReviews(pinned.RecordingID)
	if err != nil || len(admitted) == 0 {
		return nil, err
	}
	var own *reviews.Review
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		found, err := s.reviewIndex.FindRehearsals(view, rehearsalID)
		own = cmp.Or(found...)
		return err
	})
	return reviews.ListConcurrentPushes(&pinned.Fleet, admitted, services, own, s.reviewIndex.WasAdmitted), err
}

// listAdmittedReviews returns the review of each admission since the end of a recording, oldest first.
func (s *Service) listAdmittedReviews(recordingID string) (reviews []*reviews.Review, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		recording, _ := view.GetSnapshot(recordingID)
		reviews, err = s.reviewIndex.ListAdmitted(view, recording.RecordingEnd)
		return err
	})
	return reviews, err
}
