package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	reviewAdvice = "Rehearse it with `twin review BASE HEAD`, where BASE is the git revision that this cluster runs"
	// maxCandidateCount bounds the passed reviews of one edit whose start a request checks.
	maxCandidateCount = 3
	// pendingRetrySeconds is the pause between a client's attempts while the gate rehearses.
	pendingRetrySeconds = 2
	attemptPeriod       = time.Minute
	// refitAttemptCount bounds the periods that are searched for an earlier new fit of a review.
	refitAttemptCount = 60
)

// admitObject admits an edit of a Kubernetes object if a review has it, and the gate would start that review's change now.
func (l *leaderState) admitObject(r *http.Request) (api.ObjectDecision, error) {
	request, err := decodeBody[api.ObjectAdmissionRequest](r)
	if err != nil {
		return api.ObjectDecision{}, err
	}
	if request.Rehearsal != "" {
		return l.previewAdmission(r, request)
	}
	edit, configMaps, err := parseObjectEdit(request)
	if err != nil || edit.IsEmpty() {
		return api.ObjectDecision{Allowed: true}, err
	}
	coversEdit := func(binding *manifest.Binding) bool { return binding.Covers(&edit, configMaps) }
	candidates, err := l.listReviews(edit.Object.GetKey(), coversEdit)
	if err != nil || len(candidates) == 0 {
		return api.ObjectDecision{Reason: fmt.Sprintf("no review has %s. %s", &edit, reviewAdvice)}, err
	}
	var refusal api.ObjectDecision
	for _, candidate := range candidates {
		decision, err := l.judgeReview(r, request, &edit, candidate, candidate.findBinding(edit.Object.GetKey(), coversEdit))
		if errors.Is(err, errReversed) {
			return api.ObjectDecision{Rehearsal: candidate.id, Reason: fmt.Sprintf("rehearsal %s has this edit, but %v", candidate.id, err)}, nil
		}
		if err != nil || decision.Allowed || decision.RetryAfterSeconds > 0 {
			return decision, err
		}
		refusal = cmp.Or(refusal, decision)
	}
	return refusal, nil
}

func parseObjectEdit(request api.ObjectAdmissionRequest) (edit manifest.ObjectEdit, configMaps []*manifest.Object, err error) {
	before, oldErr := manifest.ParseObject(request.OldObject)
	after, newErr := manifest.ParseObject(request.NewObject)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return edit, nil, err
	}
	if before == nil && after == nil || before != nil && after != nil && before.GetKey() != after.GetKey() {
		return edit, nil, api.Errorf(api.CodeInvalidInput, "the request needs old_object, new_object, or both for one object")
	}
	for _, text := range request.ConfigMaps {
		configMap, err := manifest.ParseObject(text)
		if configMap == nil {
			return edit, nil, cmp.Or[error](err, api.Errorf(api.CodeInvalidInput, "an item of config_maps is empty"))
		}
		configMaps = append(configMaps, configMap)
	}
	return manifest.CompareObjects(before, after), configMaps, nil
}

// listReviews returns the newest passed rehearsals that have a matching binding, one for each change and submitter, and those of
// owners first. If none has passed, it returns the newest other. It needs no linearizable read, because the request's authentication has made one.
func (l *leaderState) listReviews(key string, matches func(*manifest.Binding) bool) (reviews []*boundRehearsal, err error) {
	rules, err := l.readRules()
	if err != nil {
		return nil, err
	}
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		found, err := l.bindings.listRehearsals(view, key, matches)
		isForeign := func(review *boundRehearsal) bool {
			return rules.HasTeams() && !rules.OwnsAnyService(review.submitter, review.change.Services.Names)
		}
		isListed := map[[2]string]bool{}
		for _, candidate := range append(slices.DeleteFunc(slices.Clone(found), isForeign), found...) {
			stored, _ := view.GetRehearsal(candidate.id)
			if identity := [2]string{stored.Change, stored.Submitter}; stored.Status == ledger.StatusPass && !isListed[identity] {
				isListed[identity], reviews = true, append(reviews, candidate)
			}
			if len(reviews) == maxCandidateCount {
				break
			}
		}
		if len(reviews) == 0 {
			reviews = found[:min(len(found), 1)]
		}
		return err
	})
	return reviews, err
}

// judgeReview decides on edit by one review that has it, and records an admission.
func (l *leaderState) judgeReview(
	r *http.Request, request api.ObjectAdmissionRequest, edit *manifest.ObjectEdit, review *boundRehearsal, binding *manifest.Binding,
) (api.ObjectDecision, error) {
	decision := api.ObjectDecision{Rehearsal: review.id}
	for _, reader := range request.Readers {
		if !binding.CoversReader(reader) {
			decision.Reason = fmt.Sprintf("%.300s reads this ConfigMap, and rehearsal %s lacks that workload. Review the edit together with its manifest", reader, review.id)
			return decision, nil
		}
	}
	if request.IsStaged { // A new fit must not replace a review that was reversed.
		if _, _, err := l.findWorkloadRollout(review.id, binding.Service); err != nil {
			return decision, err
		}
	}
	checked, err := l.checkReview(r.Context(), review, getCaller(r).Name)
	if err != nil {
		return buildDecision(review.id, err)
	}
	var started *api.WorkloadRollout
	if request.IsStaged {
		started, err = checked.prepareWorkloadRollout(r.Context(), binding.Service, getCaller(r))
	}
	if err == nil {
		err = l.saveAdmission(r, request, edit, checked)
	}
	if err == nil && checked.queued.ID != "" && !request.DryRun {
		err = checked.queueRollout(r.Context())
	}
	if decision, err = buildDecision(checked.review.id, err); decision.Allowed && !request.DryRun {
		decision.Rollout = started
	}
	return decision, err
}

// buildDecision converts the result of a review's checks. It returns err if that is neither a refusal nor errRehearsing.
func buildDecision(rehearsalID string, err error) (api.ObjectDecision, error) {
	decision := api.ObjectDecision{Rehearsal: rehearsalID}
	switch {
	case err == nil:
		decision.Allowed = true
	case errors.Is(err, errRehearsing):
		decision.Reason, decision.RetryAfterSeconds = fmt.Sprintf("the change of rehearsal %s %v; apply it again in a few seconds", rehearsalID, err), pendingRetrySeconds
	case isRefusedReview(err):
		decision.Reason = fmt.Sprintf("the gate would not start rehearsal %s: %v", rehearsalID, err)
	default:
		return decision, err
	}
	return decision, nil
}

func isRefusedReview(err error) bool {
	return isGateRefusal(err) || api.HasCode(err, api.CodeForbidden)
}

// checkOwners refuses unless the policy's teams would let the submitter of a review start it.
func (l *leaderState) checkOwners(ctx context.Context, review *boundRehearsal) error {
	if rules, err := l.readRules(); err != nil || !rules.HasTeams() {
		return err
	}
	owned, err := l.readOwnedAdmission(ctx, review.id)
	if err != nil {
		return err
	}
	return l.checkOwnedStart(ctx, owned, review.submitter, false)
}

var errRehearsing = errors.New("is being rehearsed on the current config and the newest recording")

// formatSharedAttempt makes the requests of one attemptPeriod share a rehearsal. A later one replaces it if it has ended without verdicts.
func formatSharedAttempt(now time.Time) string { return now.UTC().Truncate(attemptPeriod).String() }

// selectRefitAttempt prefers an earlier attempt whose rehearsal runs or has passed. A second one would be a newer review of the same edit,
// which starts a rollout of its own after the first one's reversal.
func selectRefitAttempt(now time.Time, getStatus func(attempt string) string) string {
	for age := range refitAttemptCount {
		attempt := formatSharedAttempt(now.Add(-time.Duration(age) * attemptPeriod))
		if status := getStatus(attempt); status == ledger.StatusAccepted || status == ledger.StatusPass {
			return attempt
		}
	}
	return formatSharedAttempt(now)
}

// checkedReview is the dry run of a review's start.
type checkedReview struct {
	*startAttempt
	review *boundRehearsal
	// admittedPushes holds the admitted edits that concern review, and that the recording of pinned lacks.
	pinned         pinnedConfig
	admittedPushes []snapshot.Push
}

// checkReview returns the result of review, or of the rehearsal that has replaced its outdated fit. If that needs further verdicts,
// it submits their rehearsal and returns errRehearsing.
func (l *leaderState) checkReview(ctx context.Context, review *boundRehearsal, submitter string) (*checkedReview, error) {
	if err := l.checkOwners(ctx, review); err != nil {
		return nil, err
	}
	a, err := l.newStartAttempt(ctx, api.RolloutRequest{Rehearsal: review.id, DryRun: true})
	if err != nil {
		return nil, err
	}
	a.rehearse = func(ctx context.Context, needed gateRehearsal) ([]string, error) {
		needed.submitter, needed.attempt = submitter, formatSharedAttempt(time.Now())
		ids, err := l.submitGateRehearsal(ctx, needed)
		if err == nil && len(ids) > 0 {
			err = errRehearsing
		}
		return ids, err
	}
	checked, refusal := &checkedReview{startAttempt: a, review: review}, a.passGate(ctx)
	if refusal == nil {
		refusal = checked.checkWithAdmittedEdits(ctx)
	}
	if !isGateRefusal(refusal) {
		return checked, refusal
	}
	var attempt string
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		attempt = selectRefitAttempt(time.Now(), func(attempt string) string {
			refit, _ := view.GetRehearsal(a.formatRefitID(attempt))
			return refit.Status
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	id, err := a.submitRefit(ctx, attempt)
	if err != nil || id == "" {
		return nil, cmp.Or(err, refusal)
	}
	var refits []*boundRehearsal
	err = l.ledger.ReadLocal(func(view *ledger.View) (err error) {
		switch refit, _ := view.GetRehearsal(id); refit.Status {
		case ledger.StatusAccepted:
			return errRehearsing
		case ledger.StatusFail:
			return refusal
		}
		refits, err = l.bindings.findRehearsals(view, id)
		return cmp.Or(err, a.checkRefit(view, id, refusal))
	})
	if err != nil {
		return nil, err
	}
	return l.checkReview(ctx, refits[0], submitter)
}

// checkHasHosts refuses the start of a review that changes only workloads, which no agent would ever ask for.
func (a *startAttempt) checkHasHosts() error {
	bindings := a.readBindings(a.details.Rehearsal)
	if len(bindings) == 0 || slices.ContainsFunc(a.listServices(), func(service string) bool {
		return !slices.ContainsFunc(bindings, func(binding manifest.Binding) bool { return binding.Service == service })
	}) {
		return nil
	}
	return api.Errorf(api.CodeGateRefused, "rehearsal %s is a review of Kubernetes objects; apply its manifests instead of starting it", a.details.Rehearsal)
}

// readBindings returns nil unless rehearsal id is a review of Kubernetes objects.
func (l *leaderState) readBindings(id string) (bindings []manifest.Binding) {
	_ = l.ledger.ReadLocal(func(view *ledger.View) error { // Its callers read the rehearsal too, and report that error.
		record, err := readRehearsal(view, id)
		if err == nil {
			bindings = record.request.Bindings
		}
		return err
	})
	return bindings
}
