package worker

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
)

// storePeers keeps the workers that the leader named last.
func (w *Worker) storePeers(addresses []string) {
	peers := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == w.config.Address })
	if len(peers) > 0 {
		w.recentPeers.Store(&peers)
	}
}

// fetchTransitions is the worker's process.Host.FetchTransitions.
func (w *Worker) fetchTransitions(ctx context.Context, key string) ([]byte, error) {
	peers := w.recentPeers.Load()
	if peers == nil {
		return nil, errors.New("the leader has named no peer")
	}
	request, err := json.Marshal(controlRequest{TransitionsKey: key})
	if err != nil {
		return nil, err
	}
	return w.node.Delegate(ctx, (*peers)[rand.IntN(len(*peers))], request, w.meter.NewAccount())
}
