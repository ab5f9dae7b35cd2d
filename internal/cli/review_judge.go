package cli

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// reviewSuggestTimeLimit bounds the search for alternatives, for which the author of a pull request waits.
const reviewSuggestTimeLimit = 30 * time.Second

const admissionPollInterval = 500 * time.Millisecond

// setRehearsal closes the gate of review, and reports whether the rehearsal has passed.
func setRehearsal(review *api.Review, result api.Rehearsal) (hasPassed bool) {
	result.HasManifests = review.HasManifests
	review.Open, review.Rehearsal, review.Gate = false, &result, "Closed: the rehearsal has no answer."
	if result.Status == api.StatusFail {
		review.Gate = "Closed: the change fails its rehearsal."
	}
	return result.Status == api.StatusPass
}

// clusterReviewer connects only if something differs.
type clusterReviewer struct{ cluster *client.Client }

func (r *clusterReviewer) connect() (err error) {
	if r.cluster == nil {
		r.cluster, err = client.NewFromEnvironment()
	}
	return err
}

func (r *clusterReviewer) close() {
	if r.cluster != nil {
		r.cluster.Close()
	}
}

func (r *clusterReviewer) hasService(ctx context.Context, name string) (bool, error) {
	if err := r.connect(); err != nil {
		return false, err
	}
	_, err := client.Call[struct{}](ctx, r.cluster, http.MethodGet, "/v1/services/"+client.EscapeSegment(name), nil)
	if api.HasCode(err, api.CodeNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (r *clusterReviewer) judgeRequest(command *cobra.Command, request api.RehearsalRequest, review *api.Review) error {
	if err := r.connect(); err != nil {
		return err
	}
	ctx := command.Context()
	deadline, _ := ctx.Deadline()
	request.TimeoutSeconds = max(time.Until(deadline).Seconds(), 1)
	result, err := r.cluster.SubmitRehearsal(ctx, request)
	if err == nil {
		result, err = waitForRehearsal(command, r.cluster, result.ID)
	}
	if err != nil {
		return err
	}
	if setRehearsal(review, completeEdits(ctx, r.cluster, result)) {
		return r.askGate(ctx, result.ID, review)
	}
	if result.Status == api.StatusFail {
		// The verdict stands even if the search has no answer.
		if found, err := r.cluster.FindSuggestions(ctx, result.ID, api.SuggestRequest{TimeLimitSeconds: reviewSuggestTimeLimit.Seconds()}, func(api.Suggestions) {}); err == nil {
			review.Suggestions = &found
		} else {
			printProgress(command, "The search for alternatives has no answer: %v", err)
		}
	}
	return nil
}

func (r *clusterReviewer) askGate(ctx context.Context, id string, review *api.Review) error {
	_, refusal := r.cluster.StartRollout(ctx, api.RolloutRequest{Rehearsal: id, DryRun: true})
	if refusal == nil {
		decision, err := r.waitForAdmission(ctx, id, review.HasManifests)
		if review.Open, review.Gate = decision.Allowed, "Open: the gate would start this change now."; !review.Open {
			review.Gate = "Closed: " + decision.Reason
		}
		return err
	} else if !api.HasCode(refusal, api.CodeGateRefused) && !api.HasCode(refusal, api.CodeForbidden) {
		return refusal
	}
	admission, err := r.cluster.GetAdmission(ctx, id)
	review.NeedsApproval, review.Gate = admission.NeedsApproval, fmt.Sprintf("Closed: %v", refusal)
	if ownership := admission.Ownership; ownership != nil && len(ownership.AwaitedTeams) > 0 {
		review.NeedsApproval = true
		review.Gate += fmt.Sprintf(". It waits for %s: twin approve %s --reason TEXT", strings.Join(ownership.AwaitedTeams, ", "), id)
	}
	return err
}

// waitForAdmission returns the webhook's decision on rehearsal id on top of the admitted edits that no recording has.
func (r *clusterReviewer) waitForAdmission(ctx context.Context, id string, hasManifests bool) (api.ObjectDecision, error) {
	if !hasManifests {
		return api.ObjectDecision{Allowed: true}, nil
	}
	for {
		decision, err := r.cluster.AdmitObject(ctx, api.ObjectAdmissionRequest{Rehearsal: id, DryRun: true})
		if err != nil || decision.RetryAfterSeconds == 0 {
			return decision, err
		}
		select {
		case <-ctx.Done():
			return decision, context.Cause(ctx)
		case <-time.After(admissionPollInterval):
		}
	}
}

// localReviewer reads the fleet only if something differs.
type localReviewer struct{ fleetDirectory string }

func (*localReviewer) close() {}

func (r *localReviewer) hasService(_ context.Context, name string) (bool, error) {
	fleet, err := snapshot.ReadHosts(r.fleetDirectory)
	if err != nil {
		return false, err
	}
	_, found := fleet.FindService(name)
	return found, nil
}

func (r *localReviewer) judgeRequest(command *cobra.Command, request api.RehearsalRequest, review *api.Review) error {
	request.Priority = api.PriorityNormal
	local, err := prepareLocalRehearsal(command.Context(), r.fleetDirectory, request, nil)
	if err != nil {
		return err
	}
	local.cache = search.NewLocalCache()
	result := local.run(command)
	switch {
	case setRehearsal(review, result) && result.Evidence != verdict.EvidenceUnverified && len(local.request.Change.Accept) == 0:
		review.Open, review.Gate = true, "The verdicts would open it. Local ones are not saved, and halts, locks and the recording's age are not checked."
	case result.Status == api.StatusPass:
		review.NeedsApproval, review.Gate = true, "Closed: the change passes, but needs an approval. Review it on a cluster to get one."
	case result.Status == api.StatusFail:
		review.Suggestions = new(local.findSuggestions(command.Context(), result, reviewSuggestTimeLimit, func(api.Suggestions) {}))
	}
	return nil
}
