package supervisor

import (
	"context"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// LocalPushers runs pinned pushers as processes of this server.
type LocalPushers struct {
	Ledger *ledger.Ledger
	// GetTopology returns a stored snapshot without its telemetry.
	GetTopology func(ctx context.Context, snapshotID string) (*snapshot.Snapshot, error)
	Controllers *process.Host
}

// OpenPusher is for Supervisor.OpenPusher.
func (l *LocalPushers) OpenPusher(ctx context.Context, snapshotID string) controller.Pusher {
	return &snapshotPusher{ctx: ctx, LocalPushers: l, snapshotID: snapshotID}
}

// snapshotPusher is the pusher that a rollout was rehearsed with: the snapshot's process
// controller if it pins one, otherwise the linked stock pusher.
type snapshotPusher struct {
	// ctx is the driver's; controller.Pusher's method does not take one.
	ctx context.Context
	*LocalPushers
	snapshotID string

	// set is nil until the snapshot is opened.
	set     *controllers.Set
	session *process.Session
}

// Decide implements controller.Pusher.
func (p *snapshotPusher) Decide(input *controller.PusherInput, decision *controller.Decision) error {
	if p.set == nil {
		if err := p.openSnapshot(); err != nil {
			return err
		}
	}
	request, err := p.set.Pusher.Invoke(input, decision)
	if request == nil {
		return err
	}
	calls := []sim.Call{{Endpoint: sim.Endpoint(controller.RolePusher), Request: request}}
	if err := p.session.CallBatch(calls); err != nil {
		return err
	}
	return p.set.Pusher.Finish(calls[0].Reply, decision)
}

// openSnapshot selects the stock pusher if the snapshot is deleted, which is possible only
// for the revert of a rollout that had ended.
func (p *snapshotPusher) openSnapshot() error {
	var isStored bool
	err := p.Ledger.ReadLocal(func(view *ledger.View) error {
		_, isStored = view.GetSnapshot(p.snapshotID)
		return nil
	})
	if err != nil {
		return err
	}
	if !isStored {
		p.set = controllers.NewSet()
		return nil
	}
	topology, err := p.GetTopology(p.ctx, p.snapshotID)
	if err != nil {
		return err
	}
	if p.session, err = p.Controllers.OpenSession(p.ctx, topology); err != nil {
		return err
	}
	context.AfterFunc(p.ctx, p.session.Close)
	p.set = controllers.NewSet(process.ListRoles(topology)...)
	return nil
}
