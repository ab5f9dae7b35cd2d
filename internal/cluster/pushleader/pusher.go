package pushleader

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// livePusher is the pusher that a rollout was rehearsed with: the one that its change installs, or else its
// snapshot's. A worker runs an executable, so that none runs on a machine with a server's credentials.
type livePusher struct {
	// ctx is the rollout's; controller.Pusher's method does not take one.
	ctx       context.Context
	service   *Service
	rolloutID string
	onAnswer  func()
	// target is nil until a call has loaded it.
	target *pusherTarget
	// pending is the call whose result Decide has yet to return, or nil.
	pending *pusherCall
}

// pusherTarget is the input with which a worker finds a rollout's pusher.
type pusherTarget struct {
	scheduler.Input
	isStock bool
}

// pusherCall is one decision on a worker. The fields after done may be read once that is closed.
type pusherCall struct {
	// key holds what a later input must share for the decision to apply to it.
	key      string
	cancel   context.CancelFunc
	done     chan struct{}
	target   *pusherTarget
	decision controller.Decision
	err      error
}

func (s *Service) openPusher(ctx context.Context, rolloutID string, onAnswer func()) controller.Pusher {
	return &livePusher{ctx: ctx, service: s, rolloutID: rolloutID, onAnswer: onAnswer}
}

// Decide implements controller.Pusher. It does not block, and returns gate.ErrPusherPending instead.
func (p *livePusher) Decide(input *controller.PusherInput, decision *controller.Decision) error {
	if p.target != nil && p.target.isStock {
		return pusher.Controller{}.Decide(input, decision)
	}
	if key := formatPusherKey(input); p.pending == nil || p.pending.key != key {
		p.startCall(key, wire.Pusher.AppendInput(nil, input))
	}
	select {
	case <-p.pending.done:
	default:
		return gate.ErrPusherPending
	}
	call := p.pending
	if p.pending, p.target = nil, nil; call.err != nil {
		return call.err // The target's snapshot may be a copy that was pruned.
	}
	if p.target = call.target; p.target.isStock {
		return p.Decide(input, decision)
	}
	*decision = call.decision
	return nil
}

// formatPusherKey omits the time and the host counts, which the gate applies to a decision again.
func formatPusherKey(input *controller.PusherInput) string {
	observed := input.Observation.Rollout
	key := fmt.Appendln(nil, input.State, observed.StagesStarted, observed.AppliedAt)
	for _, group := range observed.Groups {
		key = fmt.Appendln(key, group.Service, group.Zone)
	}
	return string(key)
}

func (p *livePusher) loadTarget(ctx context.Context) (*pusherTarget, error) {
	change, topology, err := p.service.loadRolloutRehearsal(ctx, p.rolloutID)
	if err != nil {
		return nil, err
	}
	if topology == nil {
		return nil, fmt.Errorf("the snapshot of rollout %s is deleted", p.rolloutID)
	}
	_, isPinned := topology.Config.UpgradeControllers(change).Controllers[spec.Pusher]
	if isPinned && topology.Manifest.ModelVersion < snapshot.ModelVersion {
		// Workers refuse the snapshot of a rollout that an older release has started.
		if topology, err = p.service.catalog.DeriveSnapshot(ctx, topology, topology.Mix); err != nil {
			return nil, err
		}
	}
	target := &pusherTarget{dispatch.NewInput(topology), !isPinned}
	if len(change.Controllers) > 0 {
		target.ChangeDigest = change.Digest()
		target.ChangeJSON, err = json.Marshal(spec.Change{Services: spec.ServiceSet{Group: spec.GroupAll}, Controllers: change.Controllers})
	}
	return target, err
}

// startCall replaces the pending call.
func (p *livePusher) startCall(key string, request []byte) {
	if p.pending != nil {
		p.pending.cancel()
	}
	ctx, cancel := context.WithCancel(p.ctx)
	call := &pusherCall{key: key, cancel: cancel, done: make(chan struct{}), target: p.target}
	p.pending = call
	go func() {
		defer p.onAnswer()
		defer close(call.done)
		defer cancel()
		if call.target == nil {
			call.target, call.err = p.loadTarget(ctx)
		}
		if call.err == nil && !call.target.isStock {
			call.err = p.decideOnWorker(ctx, call.target.Input, request, &call.decision)
		}
	}()
}

func (p *livePusher) decideOnWorker(ctx context.Context, target scheduler.Input, request []byte, decision *controller.Decision) error {
	reply, err := p.service.dispatcher.RequestAnalysis(ctx, scheduler.Analysis{
		ID:      p.service.dispatcher.NewAnalysisID("analysis-"),
		Caller:  schema.GateActor,
		Input:   target,
		Request: &twinv1.Analysis{PusherInput: request},
	})
	if err != nil {
		return err
	}
	if err := controllers.NewSet().Pusher.Finish(reply, decision); err != nil {
		return err
	}
	// The gate indexes with the actions' targets, so it must not rely on the worker's validation.
	return new(controllers.Validator).CheckDecision(controller.RolePusher, request, decision)
}
