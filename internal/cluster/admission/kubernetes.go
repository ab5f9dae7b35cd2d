package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/reviews"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/records"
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

// AdmitObject admits an edit of a Kubernetes object if a review has it, and the gate would start that review's change now.
func (s *Service) AdmitObject(ctx context.Context, requestID string, request api.ObjectAdmissionRequest) (api.ObjectDecision, error) {
	if request.Rehearsal != "" {
		return s.previewAdmission(ctx, request)
	}
	edit, configMaps, err := parseObjectEdit(request)
	if err != nil || edit.IsEmpty() {
		return api.ObjectDecision{Allowed: true}, err
	}
	coversEdit := func(binding *manifest.Binding) bool { return binding.Covers(&edit, configMaps) }
	candidates, err := s.listReviews(edit.Object.GetKey(), coversEdit)
	if err != nil || len(candidates) == 0 {
		return api.ObjectDecision{Reason: fmt.Sprintf("no review has %s. %s", &edit, reviewAdvice)}, err
	}
	var refusal api.ObjectDecision
	for _, candidate := range candidates {
		if request.IsStaged { // This precedes a new fit, which would be a newer review.
			if reversal, err := s.describeReversal(candidate, edit.Object.GetKey(), coversEdit); reversal != "" || err != nil {
				return api.ObjectDecision{Rehearsal: candidate.ID, Reason: fmt.Sprintf("rehearsal %s has this edit, but %s", candidate.ID, reversal)}, err
			}
		}
		decision, err := s.judgeReview(ctx, requestID, request, &edit, candidate, candidate.FindBinding(edit.Object.GetKey(), coversEdit))
		if decision.RetryAfterSeconds > 0 && !request.DryRun {
			s.retryQueue.RecordRetry(candidate, time.Now())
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
	areDifferentObjects := before != nil && after != nil && before.GetKey() != after.GetKey()
	if before == nil && after == nil || areDifferentObjects {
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
func (s *Service) listReviews(key string, matches func(*manifest.Binding) bool) (selected []*reviews.Review, err error) {
	rules, err := s.ledger.ReadRules()
	if err != nil {
		return nil, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		found, err := s.reviewIndex.ListRehearsals(view, key, matches)
		isForeign := func(review *reviews.Review) bool {
			return rules.HasTeams() && !rules.OwnsAnyService(review.Submitter, review.Change.Services.Names)
		}
		isListed := map[[2]string]bool{}
		for _, candidate := range append(slices.DeleteFunc(slices.Clone(found), isForeign), found...) {
			stored, _ := view.GetRehearsal(candidate.ID)
			if identity := [2]string{stored.Change, stored.Submitter}; stored.Status == ledger.StatusPass && !isListed[identity] {
				isListed[identity], selected = true, append(selected, candidate)
			}
			if len(selected) == maxCandidateCount {
				break
			}
		}
		if len(selected) == 0 {
			selected = found[:min(len(found), 1)]
		}
		return err
	})
	return selected, err
}

// judgeReview decides on edit by one review that has it, and records an admission.
func (s *Service) judgeReview(
	ctx context.Context, requestID string, request api.ObjectAdmissionRequest, edit *manifest.ObjectEdit, review *reviews.Review, binding *manifest.Binding,
) (api.ObjectDecision, error) {
	decision := api.ObjectDecision{Rehearsal: review.ID}
	for _, reader := range request.Readers {
		if !binding.CoversReader(reader) {
			decision.Reason = fmt.Sprintf("%.300s reads this ConfigMap, and rehearsal %s lacks that workload. Review the edit together with its manifest", reader, review.ID)
			return decision, nil
		}
	}
	checked, err := s.checkReview(ctx, review, access.GetToken(ctx).Name)
	if err != nil {
		return buildDecision(review.ID, err)
	}
	var started *api.WorkloadRollout
	if request.IsStaged {
		started, err = checked.prepareWorkloadRollout(ctx, binding.Service, access.GetToken(ctx), request.DryRun)
	}
	if err == nil {
		err = s.saveAdmission(ctx, requestID, request, edit, binding, review, checked)
	}
	if err == nil && checked.queued.ID != "" && !request.DryRun {
		err = checked.queueRollout(ctx)
	}
	if decision, err = buildDecision(checked.review.ID, err); decision.Allowed && !request.DryRun {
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
	case isRefusal(err):
		decision.Reason = fmt.Sprintf("the gate would not start rehearsal %s: %v", rehearsalID, err)
	default:
		return decision, err
	}
	return decision, nil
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
	review *reviews.Review
	pinned catalog.PinnedConfig
	// hostPushes is the result of listHostPushes.
	hostPushes []snapshot.Push
	// pendingPushes is the result of listPendingPushes for pinned.
	pendingPushes [][]snapshot.Push
	// isPartlyAdmitted is true if an object of review has been admitted since the recording.
	isPartlyAdmitted bool
}

// checkReview returns the result of review, or of the rehearsal that has replaced its outdated fit. If that needs further verdicts,
// it submits their rehearsal and returns errRehearsing.
func (s *Service) checkReview(ctx context.Context, review *reviews.Review, submitter string) (*checkedReview, error) {
	a, err := s.newStartAttempt(ctx, api.RolloutRequest{Rehearsal: review.ID, DryRun: true})
	if err != nil {
		return nil, err
	}
	a.details.Starter = new(records.Starter(review.Submitter))
	a.rehearse = func(ctx context.Context, needed rehearsals.GateRehearsal) ([]string, error) {
		needed.Submitter, needed.Attempt = submitter, formatSharedAttempt(time.Now())
		ids, err := s.rehearsals.SubmitGateRehearsal(ctx, needed)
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
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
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
	var refits []*reviews.Review
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		switch refit, _ := view.GetRehearsal(id); refit.Status {
		case ledger.StatusAccepted:
			return errRehearsing
		case ledger.StatusFail:
			return refusal
		}
		refits, err = s.reviewIndex.FindRehearsals(view, id)
		return cmp.Or(err, a.checkRefit(view, id, refusal))
	})
	if err != nil {
		return nil, err
	}
	return s.checkReview(ctx, refits[0], submitter)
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
func (s *Service) readBindings(id string) (bindings []manifest.Binding) {
	_ = s.ledger.ReadLocal(func(view *ledger.View) error { // Its callers read the rehearsal too, and report that error.
		record, err := rehearsalrecord.Read(view, id)
		if err == nil {
			bindings = record.Submission.Bindings
		}
		return err
	})
	return bindings
}
