package workload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
)

// maxRepeatedInterventions bounds the requests that one session repeats under each halt.
const maxRepeatedInterventions = 4

// sendIntervention is call for a resume, a revert or an abort. It keeps an acknowledged request for repeatInterventions.
func (s *session) sendIntervention(ctx context.Context, path string, body any) error {
	s.serverIndex = s.random.IntN(len(s.config.Servers))
	intervention := s.newRequest(http.MethodPost, path, body)
	_, err := decodeReply[any](s.sendUntilDefinite(ctx, intervention))
	if err == nil && s.options.SendsLateRequests {
		s.interventions = append(s.interventions, intervention)
		s.interventions = s.interventions[max(0, len(s.interventions)-maxRepeatedInterventions):]
	}
	return err
}

// repeatInterventions sends acknowledged requests again under their request IDs. Each must succeed without an effect.
func (s *session) repeatInterventions(ctx context.Context) error {
	for _, intervention := range s.interventions {
		if _, err := decodeReply[any](s.sendUntilDefinite(ctx, intervention)); err != nil {
			return err
		}
	}
	return nil
}

// revertCompletedRollout reverts every second completed rollout of the session, and returns once the revert has ended.
func (s *session) revertCompletedRollout(ctx context.Context, id string) error {
	ended, err := call[api.Rollout](ctx, s, http.MethodGet, "/v1/rollouts/"+id, nil)
	if err != nil || ended.Status != api.RolloutComplete || s.isStopping.Load() {
		return err
	}
	if s.completedCount++; s.completedCount%2 == 0 {
		return nil
	}
	switch err := s.sendIntervention(ctx, "/v1/rollouts/"+id+"/revert", api.ResumeRequest{}); {
	case api.HasCode(err, api.CodeGateRefused):
		list, listError := call[api.RehearsalList](ctx, s, http.MethodGet, "/v1/rehearsals?limit=200", nil)
		if listError != nil || isRefusalForFailedRehearsal(err, id, list.Rehearsals) {
			return listError
		}
		return err
	case err != nil:
		return err
	}
	return s.superviseRollout(ctx, id, true)
}

// isRefusalForFailedRehearsal reports whether refusal names the snapshot of a failed rehearsal of this revert,
// whose verdicts the checker compares with the sequential engine's.
func isRefusalForFailedRehearsal(refusal error, rolloutID string, rehearsals []api.RehearsalSummary) bool {
	return slices.ContainsFunc(rehearsals, func(rehearsal api.RehearsalSummary) bool {
		return rehearsal.Status == api.StatusFail && rehearsal.ChangeName == "revert of rollout "+rolloutID &&
			strings.Contains(refusal.Error(), fmt.Sprintf("the change fails on snapshot %.12s ", rehearsal.Snapshot))
	})
}
