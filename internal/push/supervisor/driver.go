package supervisor

import (
	"context"
	"errors"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	invitationInterval = time.Second
	// checkpointInterval bounds the part of a bake that a failover repeats.
	checkpointInterval = 5 * time.Second
	// releaseDelay outlasts every permit that was granted before an abort.
	releaseDelay = rollout.PermitLifetime + time.Second
)

type observation struct {
	rollout.Observation
	isHalted bool
}

// driver performs the I/O of one rollout's planner. It has its own goroutine, so that a
// pusher process that hangs delays no other rollout.
type driver struct {
	supervisor *Supervisor
	// observations holds the newest observation. Only the supervisor uses submitted.
	observations chan *observation
	submitted    *observation

	planner *rollout.Planner
	// The times are monotonic readings.
	steppedAt, savedAt, invitedAt, abortedAt time.Time
	invitedStage                             int
}

func newDriver(supervisor *Supervisor) *driver {
	return &driver{supervisor: supervisor, observations: make(chan *observation, 1), steppedAt: time.Now(), savedAt: time.Now()}
}

// submitObservation replaces an observation that the driver has not taken yet.
func (d *driver) submitObservation(current *observation) {
	select {
	case <-d.observations:
	default:
	}
	d.submitted = current
	d.observations <- current
}

func (d *driver) run(ctx context.Context) {
	pusher := &snapshotPusher{ctx: ctx, supervisor: d.supervisor}
	defer pusher.close()
	for {
		select {
		case <-ctx.Done():
			return
		case current, isOpen := <-d.observations:
			if !isOpen {
				return
			}
			if d.planner == nil {
				pusher.snapshotID, d.planner = current.Rollout.Snapshot, rollout.NewPlanner(pusher, current.Rollout)
			}
			if err := d.stepRollout(ctx, current); err != nil && !errors.Is(err, ledger.ErrConflict) && ctx.Err() == nil {
				d.supervisor.Hub.logger.Warn("cannot advance a rollout", "rollout", current.Rollout.ID, "error", err)
			}
		}
	}
}

// stepRollout plans one step. The rollout's clock stands still while it is halted.
func (d *driver) stepRollout(ctx context.Context, current *observation) error {
	r, elapsed := current.Rollout, time.Since(d.steppedAt).Truncate(time.Millisecond)
	d.steppedAt = d.steppedAt.Add(elapsed)
	if r.HasEnded() && !r.IsCatchingUp {
		return d.releaseBudget(ctx, r)
	}
	if d.abortedAt = (time.Time{}); current.isHalted {
		return nil
	}
	d.inviteUnconfirmed(current)
	proposal := d.planner.PlanStep(elapsed.Milliseconds(), &current.Observation)
	if proposal.Action != rollout.ActionWait {
		waitingFor, err := d.submitAction(ctx, r, proposal)
		if errors.Is(err, ledger.ErrGateRefused) {
			waitingFor = "the gate: " + err.Error()
		}
		if waitingFor == "" {
			return err
		}
		proposal = d.planner.ConvertToWait(proposal, waitingFor)
	}
	if proposal.WaitingFor == r.WaitingFor && time.Since(d.savedAt) < checkpointInterval {
		return nil
	}
	return d.submitProposal(ctx, r, proposal)
}

func (d *driver) submitAction(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) (waitingFor string, err error) {
	if r.NeedsVerdicts(&proposal) {
		return d.supervisor.Gate.SubmitStage(ctx, r, proposal)
	}
	return "", d.submitProposal(ctx, r, proposal)
}

func (d *driver) submitProposal(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) error {
	hub := d.supervisor.Hub
	if err := hub.ledger.AdvanceRollout(ctx, proposal, ledger.RehearsedMix{}, d.supervisor.BuiltIn); err != nil {
		return err
	}
	if d.savedAt = time.Now(); proposal.Action != rollout.ActionWait {
		hub.logger.Info("rollout advanced", "rollout", r.ID, "action", proposal.Action, "stage", proposal.ExpectedStage,
			"new_hosts", len(proposal.Hosts), "reversing", r.IsReversing, "reason", proposal.Reason)
	}
	return nil
}

// releaseBudget frees the stage of an aborted rollout once its permits have expired.
func (d *driver) releaseBudget(ctx context.Context, r *rollout.Rollout) error {
	if d.abortedAt.IsZero() {
		d.abortedAt = time.Now()
	}
	if time.Since(d.abortedAt) < releaseDelay {
		return nil
	}
	return d.submitProposal(ctx, r, rollout.Proposal{Rollout: r.ID, Action: rollout.ActionFinish, ExpectedStage: r.CountStages(), ExpectedRevision: r.Revision})
}

// inviteUnconfirmed prompts the current stage's hosts until they confirm it.
func (d *driver) inviteUnconfirmed(current *observation) {
	stage := current.Rollout.CountStages() - 1
	if stage == d.invitedStage && time.Since(d.invitedAt) < invitationInterval {
		return
	}
	var hosts []string
	for name, record := range current.Records {
		if current.Rollout.IsPermitted(&record) {
			hosts = append(hosts, name)
		}
	}
	d.supervisor.Hub.Presence.inviteHosts(current.Rollout.ID, stage, hosts)
	d.invitedStage, d.invitedAt = stage, time.Now()
}
