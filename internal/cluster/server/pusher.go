package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// maxPusherWait bounds how long a decision blocks the rollout's driver, which also judges health and reverses.
const maxPusherWait = 2 * time.Second

var errPusherPending = errors.New("no worker has answered yet")

// livePusher is the pusher that a rollout was rehearsed with: the one that its change installs, or else its
// snapshot's. A worker runs an executable, so that none runs on a machine with a server's credentials.
type livePusher struct {
	// ctx is the rollout's; controller.Pusher's method does not take one.
	ctx         context.Context
	leaderState *leaderState
	rollout     *rollout.Rollout
	// input is nil until the rehearsal is loaded. isStock is valid from then on.
	input   *scheduler.Input
	isStock bool
	// pending is the call that has outlasted maxPusherWait, or nil.
	pending *pusherCall
}

// pusherCall is one decision on a worker. decision and err may be read once done is closed.
type pusherCall struct {
	// key holds what a later input must share for the decision to apply to it.
	key      string
	cancel   context.CancelFunc
	done     chan struct{}
	decision controller.Decision
	err      error
}

func (l *leaderState) openPusher(ctx context.Context, r *rollout.Rollout) controller.Pusher {
	return &livePusher{ctx: ctx, leaderState: l, rollout: r}
}

// Decide implements controller.Pusher. It returns errPusherPending while a worker still decides.
func (p *livePusher) Decide(input *controller.PusherInput, decision *controller.Decision) error {
	if p.input == nil {
		if err := p.loadInput(); err != nil {
			return err
		}
	}
	if p.isStock {
		return pusher.Controller{}.Decide(input, decision)
	}
	if key := formatPusherKey(input); p.pending == nil || p.pending.key != key {
		p.startCall(key, wire.Pusher.AppendInput(nil, input))
	}
	select {
	case <-p.pending.done:
		call := p.pending
		p.pending, *decision = nil, call.decision
		if call.err != nil {
			p.input = nil // Its snapshot may be a copy that was pruned.
		}
		return call.err
	case <-time.After(maxPusherWait):
		return errPusherPending
	}
}

// formatPusherKey omits the time and the host counts, which the planner applies to a decision again.
func formatPusherKey(input *controller.PusherInput) string {
	observed := input.Observation.Rollout
	key := fmt.Appendln(nil, input.State, observed.StagesStarted, observed.AppliedAt)
	for _, group := range observed.Groups {
		key = fmt.Appendln(key, group.Service, group.Zone)
	}
	return string(key)
}

func (p *livePusher) loadInput() error {
	change, topology, err := p.leaderState.loadRolloutRehearsal(p.ctx, p.rollout)
	if err != nil {
		return err
	}
	if change == nil {
		return fmt.Errorf("snapshot %s is deleted", p.rollout.Snapshot)
	}
	_, isPinned := topology.Config.UpgradeControllers(change).Controllers[spec.Pusher]
	if isPinned && topology.Manifest.ModelVersion < snapshot.ModelVersion {
		// Workers refuse the snapshot of a rollout that an older release has started.
		if topology, err = p.leaderState.deriveSnapshot(p.ctx, topology, topology.Mix); err != nil {
			return err
		}
	}
	input := &scheduler.Input{SnapshotID: topology.ID, BaseID: topology.Manifest.BaseID, HostCount: topology.Manifest.HostCount}
	if len(change.Controllers) > 0 {
		input.ChangeDigest = change.Digest()
		if input.ChangeJSON, err = json.Marshal(spec.Change{Services: spec.ServiceSet{Group: spec.GroupAll}, Controllers: change.Controllers}); err != nil {
			return err
		}
	}
	p.input, p.isStock = input, !isPinned
	return nil
}

// startCall replaces the pending call.
func (p *livePusher) startCall(key string, request []byte) {
	if p.pending != nil {
		p.pending.cancel()
	}
	ctx, cancel := context.WithCancel(p.ctx)
	call := &pusherCall{key: key, cancel: cancel, done: make(chan struct{})}
	p.pending = call
	target := *p.input
	go func() {
		defer close(call.done)
		defer cancel()
		call.err = p.decideOnWorker(ctx, target, request, &call.decision)
	}()
}

func (p *livePusher) decideOnWorker(ctx context.Context, target scheduler.Input, request []byte, decision *controller.Decision) error {
	reply, err := p.leaderState.requestAnalysis(ctx, scheduler.Analysis{
		ID:      fmt.Sprint("analysis-", p.leaderState.lastAnalysisID.Add(1)),
		Caller:  gateSubmitter,
		Input:   target,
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
