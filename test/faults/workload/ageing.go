package workload

import (
	"context"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/faults/history"
)

// Each rollout of the ageing load sets agedKeysPerChange of agedKeyCount keys, so hosts soon have as many as after a year.
const agedKeyCount, agedKeysPerChange, pollerCount = 100, 40, 4

// addAgedKeys extends a result of newHarmlessChange.
func (s *session) addAgedKeys(change *spec.Change) {
	values := change.Edits[0].Set
	for _, index := range s.random.Perm(agedKeyCount)[:agedKeysPerChange] {
		values[history.FormatAgedKey(index)] = values[history.UniqueKey]
	}
}

// pollRollouts reads what a pipeline or an open console does: the status, the latest rollouts, and one of those with its history.
func (s *session) pollRollouts(ctx context.Context) error {
	s.sleepUpTo(ctx, 2*time.Second)
	list, err := call[api.RolloutList](ctx, s, http.MethodGet, "/v1/rollouts?limit=20", nil)
	if err != nil || len(list.Rollouts) == 0 {
		return err
	}
	id := list.Rollouts[s.random.IntN(len(list.Rollouts))].ID
	for _, path := range []string{"/v1/status", "/v1/rollouts/" + id + "?hosts=true", "/v1/history?rollout=" + id} {
		if _, err := call[any](ctx, s, http.MethodGet, path, nil); err != nil {
			return err
		}
	}
	return nil
}
