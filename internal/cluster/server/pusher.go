package server

import (
	"context"
	"fmt"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
)

// livePusher is the pusher that a rollout was rehearsed with. If the snapshot pins an executable, a worker
// runs it, so that no executable runs on a machine with a server's credentials.
type livePusher struct {
	// ctx is the rollout's; controller.Pusher's method does not take one.
	ctx         context.Context
	leaderState *leaderState
	snapshotID  string
	// isStock is set once the snapshot is known to pin no pusher.
	isStock bool
}

func (l *leaderState) openPusher(ctx context.Context, snapshotID string) controller.Pusher {
	return &livePusher{ctx: ctx, leaderState: l, snapshotID: snapshotID}
}

// Decide implements controller.Pusher.
func (p *livePusher) Decide(input *controller.PusherInput, decision *controller.Decision) error {
	if !p.isStock {
		topology, err := p.leaderState.topologies.getTopology(p.ctx, p.snapshotID)
		if err != nil {
			return err
		}
		if _, isPinned := topology.Config.Controllers[spec.Pusher]; isPinned {
			return p.decideOnWorker(topology, wire.Pusher.AppendInput(nil, input), decision)
		}
		p.isStock = true
	}
	return pusher.Controller{}.Decide(input, decision)
}

func (p *livePusher) decideOnWorker(topology *snapshot.Snapshot, request []byte, decision *controller.Decision) error {
	reply, err := p.leaderState.requestAnalysis(p.ctx, scheduler.Analysis{
		ID:      fmt.Sprint("analysis-", p.leaderState.lastAnalysisID.Add(1)),
		Caller:  gateSubmitter,
		Input:   scheduler.Input{SnapshotID: p.snapshotID, BaseID: topology.Manifest.BaseID, HostCount: topology.Manifest.HostCount},
		Request: &twinv1.Analysis{PusherInput: request},
	})
	if err != nil {
		return err
	}
	if err := controllers.NewSet().Pusher.Finish(reply, decision); err != nil {
		return err
	}
	// The planner indexes with the actions' targets, so it must not rely on the worker's validation.
	return new(controllers.Validator).CheckDecision(controller.RolePusher, request, decision)
}
