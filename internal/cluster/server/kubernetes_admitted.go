package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// admittedApprovalLifetime is how long an approval outlasts the first admission that has used it. It cannot end at once,
// because a review's objects arrive one by one, and the API server asks again if a write conflicts.
const admittedApprovalLifetime = 15 * time.Minute

func (c *checkedReview) readAdmittedPushes() ([]snapshot.Push, error) {
	admitted, err := c.listAdmittedReviews(c.pinned.recordingID)
	return listAdmittedPushes(&c.pinned.Fleet, admitted, c.review), err
}

// saveAdmission records an admitted edit, unless the request is a dry run. It returns errRehearsing if a concurrent admission
// has outdated checked. An edit without a modelled key outdates no other check, so its commit needs no order.
func (l *leaderState) saveAdmission(r *http.Request, request api.ObjectAdmissionRequest, edit *manifest.ObjectEdit, checked *checkedReview) error {
	if request.DryRun {
		return nil
	}
	change := checked.review.change
	if err := l.checkAdmitter(getCaller(r), change.Services.Names); err != nil {
		return err
	}
	if slices.ContainsFunc(change.Services.Names, func(service string) bool {
		return !selectModelledEdit(&checked.pinned.Fleet.Config, change, service).IsEmpty()
	}) {
		l.admissionMutex.Lock()
		defer l.admissionMutex.Unlock()
		if current, err := checked.readAdmittedPushes(); err != nil || !reflect.DeepEqual(current, checked.admittedPushes) {
			return cmp.Or(err, errRehearsing)
		}
	}
	admission := ledger.ObjectAdmission{
		Rehearsal: checked.review.id, Actor: getCaller(r).Name, ApprovalKey: checked.details.ApprovalKey, ApprovalExpiry: time.Now().Add(admittedApprovalLifetime).UTC(),
		Detail: fmt.Sprintf("%.1000s in namespace %.100s, by %.200s", edit, edit.Object.Namespace, cmp.Or(request.User, "an unknown user")),
	}
	return l.callLedger(r.Context(), func(ctx context.Context) error { return l.ledger.SaveAdmission(ctx, getRequestID(r), admission) })
}

// checkAdmitter refuses a team's member or a provider's identity that owns none of services. Only a token that an operator has
// created without a team, such as the webhook's, admits the edits of all teams.
func (l *leaderState) checkAdmitter(token ledger.Token, services []string) error {
	rules, err := l.readRules()
	caller := convertCaller(token)
	if err != nil || !rules.HasTeams() || token.Issuer == "" && len(token.Teams) == 0 || rules.OwnsAnyService(caller, services) {
		return err
	}
	return rules.CheckOwner(caller, "admit this edit", services)
}

// previewAdmission makes the checks of an admission that all objects of request.Rehearsal share.
func (l *leaderState) previewAdmission(r *http.Request, request api.ObjectAdmissionRequest) (api.ObjectDecision, error) {
	if !request.DryRun || request.OldObject != "" || request.NewObject != "" {
		return api.ObjectDecision{}, api.Errorf(api.CodeInvalidInput, "a request with rehearsal needs dry_run, and can have no old_object or new_object")
	}
	var reviews []*boundRehearsal
	err := l.ledger.ReadLocal(func(view *ledger.View) (err error) {
		if _, err = readRehearsal(view, request.Rehearsal); err == nil {
			reviews, err = l.bindings.findRehearsals(view, request.Rehearsal)
		}
		return err
	})
	if len(reviews) > 0 {
		_, err = l.checkReview(r.Context(), reviews[0], getCaller(r).Name)
	}
	return buildDecision(request.Rehearsal, err)
}

// checkWithAdmittedEdits refuses a review whose change fails on top of the edits of related services that were admitted after the end of
// the newest recording. Otherwise edits that each pass on that recording could add up to one that fails. It may return errRehearsing.
func (c *checkedReview) checkWithAdmittedEdits(ctx context.Context) error {
	pinned, err := c.pinCommitted(ctx)
	if err == nil {
		c.pinned = pinned
		c.admittedPushes, err = c.readAdmittedPushes()
	}
	if err != nil || len(c.admittedPushes) == 0 {
		return err
	}
	combined := pinned.Mix
	combined.Pushes = slices.Concat(combined.Pushes, c.admittedPushes)
	derived, err := c.deriveSnapshot(ctx, pinned.Snapshot, combined)
	if err != nil {
		return err
	}
	if _, err = c.rehearse(ctx, gateRehearsal{change: c.change, snapshotID: derived.ID}); err == nil {
		err = c.ledger.ReadLocal(func(view *ledger.View) error {
			return view.CheckRequiredVerdicts(c.details.ChangeDigest, derived.ID, getBuiltInReferences())
		})
	}
	if isRefusedReview(err) {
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

// listAdmittedReviews returns the review of each admission since the end of a recording, oldest first.
func (l *leaderState) listAdmittedReviews(recordingID string) (reviews []*boundRehearsal, err error) {
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		recording, _ := view.GetSnapshot(recordingID)
		reviews, err = l.bindings.listAdmitted(view, recording.RecordingEnd)
		return err
	})
	return reviews, err
}

// listAdmittedPushes returns the modelled edits that the admitted reviews have for the services of next, and for related ones.
// Consecutive admissions of one review are its objects or a client's retries, so they count once, and not at all if next is that review.
func listAdmittedPushes(fleet *snapshot.Fleet, admitted []*boundRehearsal, next *boundRehearsal) (pushes []snapshot.Push) {
	hasSameEdits := func(a, b *boundRehearsal) bool { return reflect.DeepEqual(a.bindings, b.bindings) }
	var services []string
	for _, review := range admitted {
		services = append(services, review.change.Services.Names...)
	}
	if len(services) == 0 {
		return nil
	}
	slices.Sort(services)
	isRelated := findRelatedServices(fleet, next.change.Services.Names)
	for _, service := range slices.Compact(services) {
		if index, isRecorded := fleet.FindService(service); !isRecorded || !isRelated[index] {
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

// findRelatedServices marks, by index, the services that calls in any direction connect with services. The effects of two callers add up on their callee.
func findRelatedServices(fleet *snapshot.Fleet, services []string) (isRelated []bool) {
	groups, isSelected := mix.ListGroups(fleet), map[int]bool{}
	for _, service := range services {
		if index, isRecorded := fleet.FindService(service); isRecorded {
			isSelected[groups[index]] = true
		}
	}
	for _, group := range groups {
		isRelated = append(isRelated, isSelected[group])
	}
	return isRelated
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
