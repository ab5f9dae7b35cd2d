package swarm

import (
	"context"
	"errors"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	stallInterval = 250 * time.Millisecond
	// retryInterval is the time until an unreachable peer is asked again.
	retryInterval = time.Second
	// A peer's inventory is requested again after the download's age over pollDivisor, within these
	// bounds. A short download then has little latency, and a long one little overhead.
	pollDivisor     = 8
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 150 * time.Millisecond
)

// ErrSlowPeer is the cause that ends the context of a Download.FetchChunk whose peer is given up.
var ErrSlowPeer = errors.New("the peer delivers no chunk in time")

// Download obtains the chunks of one snapshot, which it identifies by their index in digest order.
// Its functions are called concurrently.
type Download struct {
	// Sources may be nil, and then all chunks come from the servers.
	Sources *twinv1.ChunkSources
	// IsHeld has an element per chunk, which is true if the worker has it already.
	IsHeld []bool
	// FetchInventory asks a peer which chunks it has.
	FetchInventory func(ctx context.Context, address string) (*twinv1.ChunkInventory, error)
	// FetchChunk verifies and stores a chunk from a peer, or from the servers if address is empty.
	FetchChunk func(ctx context.Context, address string, chunkIndex int) error
	// PublishBitmap receives this worker's ChunkInventory.Bitmap at the start and after each chunk.
	PublishBitmap func(bitmap []byte)
}

// planUpdate is applied by the goroutine that owns the plan. An error ends the download.
type planUpdate func(*plan) error

// Run returns nil once the worker has every chunk.
func (d *Download) Run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current, updates := newPlan(d.IsHeld, d.Sources), make(chan planUpdate)
	sendUpdate := func(update planUpdate) {
		select {
		case updates <- update:
		case <-ctx.Done():
		}
	}
	if d.PublishBitmap(current.buildBitmap()); current.isComplete() {
		return nil
	}
	contexts, cancelRequests := map[*peer]context.Context{nil: ctx}, map[*peer]context.CancelCauseFunc{}
	for _, source := range current.peers {
		contexts[source], cancelRequests[source] = context.WithCancelCause(ctx)
		go d.pollPeer(ctx, source, sendUpdate)
	}
	for stallChecks := time.Tick(stallInterval); err == nil && !current.isComplete(); {
		for _, started := range current.startRequests() {
			go func() { sendUpdate(d.executeRequest(contexts[started.peer], started)) }()
		}
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case update := <-updates:
			err = update(current)
		case <-stallChecks:
			for _, source := range current.excludeSlowPeers() {
				cancelRequests[source](ErrSlowPeer)
			}
			current.checkForStall()
		}
	}
	return err
}

func (d *Download) executeRequest(ctx context.Context, started request) planUpdate {
	var address string
	if started.peer != nil {
		address = started.peer.address
	}
	fetchErr := d.FetchChunk(ctx, address, started.chunkIndex)
	return func(p *plan) error {
		err := p.finishRequest(started, fetchErr)
		d.PublishBitmap(p.buildBitmap())
		return err
	}
}

func (d *Download) pollPeer(ctx context.Context, source *peer, sendUpdate func(planUpdate)) {
	for startTime := time.Now(); ; {
		inventory, err := d.FetchInventory(ctx, source.address)
		interval := min(max(time.Since(startTime)/pollDivisor, minPollInterval), maxPollInterval)
		if err != nil {
			inventory, interval = nil, retryInterval
		}
		sendUpdate(func(p *plan) error { p.setInventory(source, inventory); return nil })
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}
