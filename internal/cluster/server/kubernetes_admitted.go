package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// admittedApprovalLifetime is how long an approval outlasts the first admission that has used it. It cannot end at once,
// because a review's objects arrive one by one, and the API server asks again if a write conflicts.
const admittedApprovalLifetime = 15 * time.Minute

// saveAdmission records an admitted edit, unless the request is a dry run.
func (l *leaderState) saveAdmission(r *http.Request, request api.ObjectAdmissionRequest, edit *manifest.ObjectEdit, rehearsalID, approvalKey string) error {
	if request.DryRun {
		return nil
	}
	admission := ledger.ObjectAdmission{
		Rehearsal: rehearsalID, Actor: getCaller(r).Name, ApprovalKey: approvalKey, ApprovalExpiry: time.Now().Add(admittedApprovalLifetime).UTC(),
		Detail: fmt.Sprintf("%.1000s in namespace %.100s, by %.200s", edit, edit.Object.Namespace, cmp.Or(request.User, "an unknown user")),
	}
	return l.callLedger(r.Context(), func(ctx context.Context) error { return l.ledger.SaveAdmission(ctx, getRequestID(r), admission) })
}

// checkWithAdmittedEdits refuses a review whose change fails on top of the edits of its services that were admitted after the end of
// the newest recording. Otherwise steps that each pass on that recording could add up to one that fails. It may return errRehearsing.
func (l *leaderState) checkWithAdmittedEdits(ctx context.Context, review *boundRehearsal, submitter string) error {
	pinned, err := l.pinCommitted(ctx)
	if err != nil {
		return err
	}
	admitted, err := l.listAdmittedReviews(pinned.recordingID)
	pushes := listAdmittedPushes(&pinned.Fleet, admitted, review)
	if err != nil || len(pushes) == 0 {
		return err
	}
	combined := pinned.Mix
	combined.Pushes = slices.Concat(combined.Pushes, pushes)
	derived, err := l.deriveSnapshot(ctx, pinned.Snapshot, combined)
	if err != nil {
		return err
	}
	_, err = l.submitWithoutWaiting(ctx, gateRehearsal{change: review.change, snapshotID: derived.ID}, submitter)
	if err == nil {
		err = l.ledger.ReadLocal(func(view *ledger.View) error {
			return view.CheckRequiredVerdicts(review.change.Digest(), derived.ID, getBuiltInReferences())
		})
	}
	if isRefusedReview(err) {
		return api.Errorf(api.CodeGateRefused, "together with the edits of %s that `twin history` lists as admitted since the newest recording, %v. "+
			"Review it again once a recording has those", pushes[0].Service, err)
	}
	return err
}

// listAdmittedReviews returns the review of each admission since the end of a recording, oldest first.
func (l *leaderState) listAdmittedReviews(recordingID string) (reviews []*boundRehearsal, err error) {
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		recording, _ := view.GetSnapshot(recordingID)
		var ids []string
		for event := range view.ScanHistory("") {
			if event.Time.Before(recording.RecordingEnd) || time.Since(event.Time) > bindingLifetime {
				break
			}
			if event.Kind == ledger.EventAdmitted {
				ids = append(ids, event.Rehearsal)
			}
		}
		slices.Reverse(ids)
		reviews = l.bindings.findRehearsals(ids)
		return nil
	})
	return reviews, err
}

// listAdmittedPushes returns the modelled edits that the admitted reviews have for the services of next. Consecutive admissions of one
// review are its objects or a client's retries, so they count once, and not at all if next is that review.
func listAdmittedPushes(fleet *snapshot.Fleet, admitted []*boundRehearsal, next *boundRehearsal) (pushes []snapshot.Push) {
	hasSameEdits := func(a, b *boundRehearsal) bool { return reflect.DeepEqual(a.bindings, b.bindings) }
	for _, service := range next.change.Services.Names {
		if _, isRecorded := fleet.FindService(service); !isRecorded {
			continue
		}
		reviews := slices.DeleteFunc(slices.Clone(admitted), func(review *boundRehearsal) bool {
			return selectModelledEdit(&fleet.Config, review.change, service).IsEmpty()
		})
		reviews = slices.CompactFunc(append(reviews, next), hasSameEdits)
		for _, review := range reviews[:len(reviews)-1] {
			push := snapshot.Push{Service: service, Edit: selectModelledEdit(&fleet.Config, review.change, service)}
			if len(review.change.Accept) > 0 { // Its harm was approved, and does not count against a later change.
				push.Baseline = push.Edit
			}
			pushes = append(pushes, push)
		}
	}
	return pushes
}

// selectModelledEdit returns the edit of service in change, without the keys that affect no built-in one.
func selectModelledEdit(config *spec.FleetConfig, change *spec.Change, service string) spec.Edit {
	if !slices.Contains(change.Services.Names, service) {
		return spec.Edit{}
	}
	full := change.GetEdit(service, "")
	isUnmodelled := func(key string) bool { return len(config.ListAffectedKeys(key)) == 0 }
	edit := spec.Edit{Set: maps.Clone(full.Set), Multiply: maps.Clone(full.Multiply), Unset: slices.DeleteFunc(slices.Clone(full.Unset), isUnmodelled)}
	maps.DeleteFunc(edit.Set, func(key string, _ spec.Value) bool { return isUnmodelled(key) })
	maps.DeleteFunc(edit.Multiply, func(key string, _ spec.Ratio) bool { return isUnmodelled(key) })
	return edit
}
