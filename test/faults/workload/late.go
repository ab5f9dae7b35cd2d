package workload

import (
	"context"
	"net/http"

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
	if err := s.sendIntervention(ctx, "/v1/rollouts/"+id+"/revert", api.ResumeRequest{}); err != nil {
		return err
	}
	return s.superviseRollout(ctx, id, true)
}
