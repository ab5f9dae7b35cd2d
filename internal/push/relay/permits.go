package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
)

const (
	maxBatchRequestCount = 2048
	// haltReportInterval is how often an idle relay passes its halts upstream. A halt thus
	// commits even if every server that received it has crashed.
	haltReportInterval = time.Second
)

// pendingRequest is a permit request that has no reply yet.
type pendingRequest struct {
	stream     *stream
	request    *twinv1.PermitRequest
	receivedAt time.Time
}

// forwardRequests sends one batch at a time, and moves to the next server after a failure.
func (r *Relay) forwardRequests(ctx context.Context) {
	servers := make([]twinv1connect.RelayServiceClient, len(r.config.Servers))
	for index, address := range r.config.Servers {
		servers[index] = r.newServerClient(ctx, address)
	}
	var pending []*pendingRequest
	for serverIndex := rand.IntN(len(servers)); ctx.Err() == nil; {
		if len(pending) == 0 {
			select {
			case <-ctx.Done():
			case <-r.requests.Ready():
			case <-time.After(haltReportInterval):
			}
		}
		for _, s := range r.requests.PopAll() {
			pending = append(pending, s.queued.Swap(nil))
		}
		expiry := time.Now().Add(-rollout.PermitLifetime)
		pending = slices.DeleteFunc(pending, func(entry *pendingRequest) bool { return entry.receivedAt.Before(expiry) })
		answeredCount, err := r.forwardBatch(ctx, servers[serverIndex], pending)
		if pending = pending[answeredCount:]; err != nil && ctx.Err() == nil {
			r.metrics.failedBatches.Inc()
			r.serverWarnings.Do(func() { r.config.Logger.Warn("no permits", "server", r.config.Servers[serverIndex], "error", err) })
			serverIndex = (serverIndex + 1) % len(servers)
			time.Sleep(retryDelay)
		}
	}
}

// forwardBatch answers a prefix of pending, and returns its length.
func (r *Relay) forwardBatch(ctx context.Context, server twinv1connect.RelayServiceClient, pending []*pendingRequest) (int, error) {
	batch, byteCount := &twinv1.GrantPermitsRequest{Halts: r.getHalts().ListHalts()}, 0
	for _, entry := range pending[:min(len(pending), maxBatchRequestCount)] {
		batch.Requests = append(batch.Requests, entry.request)
		if byteCount += proto.Size(entry.request); byteCount > agentlink.MaxMessageBytes {
			break
		}
	}
	if len(batch.GetRequests()) == 0 && len(batch.GetHalts()) == 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rollout.PermitLifetime)
	defer cancel()
	response, err := server.GrantPermits(ctx, connect.NewRequest(batch))
	if err != nil {
		return 0, err
	}
	replies := response.Msg.GetReplies()
	if len(replies) != len(batch.GetRequests()) {
		return 0, fmt.Errorf("the server sent %d replies to %d requests", len(replies), len(batch.GetRequests()))
	}
	for _, id := range response.Msg.GetClearedHalts() {
		r.applyNotices(rollout.NewClearedNotice(id))
	}
	halts := r.getHalts()
	for index, reply := range replies {
		if halts.BlocksPermit(reply.GetPermit()) {
			reply.Permit = nil
		}
		r.metrics.permits.Add(float64(len(reply.GetPermit().GetStages())))
		s := pending[index].stream
		s.outbox.Push(&twinv1.RelayMessage{Stream: s.index, Reply: reply})
	}
	return len(replies), nil
}
