package relay

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// presenceDelay batches the presence changes of many hosts.
	presenceDelay          = 20 * time.Millisecond
	maxPresencesPerMessage = 2048
)

type watchStream = connect.BidiStreamForClient[twinv1.WatchRequest, twinv1.WatchResponse]

// newServerClient returns a client with its own connection, so that no batch of permits delays a halt.
func (r *Relay) newServerClient(ctx context.Context, address string) twinv1connect.RelayServiceClient {
	transport := client.NewTransport(r.config.Identity.ClientTLS(pki.RoleServer))
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return twinv1connect.NewRelayServiceClient(&http.Client{Transport: transport}, "https://"+address, connect.WithAcceptCompression("gzip", nil, nil))
}

// maintainWatch keeps a Watch stream to one server until ctx ends.
func (r *Relay) maintainWatch(ctx context.Context, address string) {
	for server := r.newServerClient(ctx, address); ; time.Sleep(retryDelay) {
		group, streamContext := errgroup.WithContext(ctx)
		watch := server.Watch(streamContext)
		group.Go(func() error { return r.sendPresences(streamContext, watch) })
		group.Go(func() error { return r.receiveOrders(watch) })
		err := group.Wait()
		if ctx.Err() != nil {
			return
		}
		r.serverWarnings.Do(func() { r.config.Logger.Warn("no stream to a server", "server", address, "error", err) })
	}
}

func (r *Relay) sendPresences(ctx context.Context, watch *watchStream) error {
	defer func() { _ = watch.CloseRequest() }()
	changes, unsubscribe := r.presence.subscribe()
	defer unsubscribe()
	for {
		if err := watch.Send(&twinv1.WatchRequest{RelayAddress: r.config.Address}); err != nil {
			return err
		}
		for hosts := range slices.Chunk(changes.PopAll(), maxPresencesPerMessage) {
			if err := watch.Send(&twinv1.WatchRequest{RelayAddress: r.config.Address, Hosts: hosts}); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(heartbeatInterval):
		case <-changes.Ready():
			time.Sleep(presenceDelay)
		}
	}
}

func (r *Relay) receiveOrders(watch *watchStream) error {
	defer func() { _ = watch.CloseResponse() }()
	response, err := watch.Receive()
	if err != nil {
		return err
	}
	r.watchCount.Add(1)
	defer r.watchCount.Add(-1)
	for ; err == nil; response, err = watch.Receive() {
		r.applyNotices(response.GetNotices()...)
		for _, invitation := range response.GetInvitations() {
			r.presence.forwardInvitation(invitation)
		}
	}
	return err
}
