package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// verdictPollInterval bounds the time in which a step notices a failed verdict of a rehearsal that still runs.
const verdictPollInterval = time.Second

const invalidChangeAdvice = "; rehearse the change again and start it with --supersede, or revert the rollout"

// stepFailure says why a step must not be taken.
type stepFailure struct{ error }

// rehearseStep gets the verdicts that a step of the gate needs. It returns once ctx ends.
func (l *leaderState) rehearseStep(ctx context.Context, rehearsal gate.Rehearsal) gate.Result {
	var evidence []plan.Rehearsed
	var err error
	switch rehearsal.Step.Kind {
	case plan.StepStart:
		return l.rehearseStart(ctx, rehearsal.Step.Rollout)
	case plan.StepRevert:
		evidence, err = l.rehearseRevert(ctx, &rehearsal)
	case plan.StepCatchUp:
		evidence, err = l.rehearseCatchUp(ctx, &rehearsal)
	default:
		evidence, err = l.rehearseStage(ctx, &rehearsal)
	}
	_, hasFailed := errors.AsType[stepFailure](err)
	_, isInvalid := errors.AsType[*spec.InputError](err)
	switch isForward := rehearsal.Step.Kind == plan.StepStage || rehearsal.Step.Kind == plan.StepCommit; {
	case err == nil:
		return gate.Result{Evidence: evidence}
	case isInvalid && isForward:
		return gate.Result{Failure: err.Error() + invalidChangeAdvice, IsFinal: true}
	case hasFailed || isInvalid:
		return gate.Result{Failure: err.Error()}
	}
	if ctx.Err() == nil {
		l.logger.Warn("a step of the gate has no verdicts", "step", rehearsal.Step.Kind, "rollout", rehearsal.Step.Rollout, "error", err)
	}
	return gate.Result{Obstacle: err.Error()}
}

// readRolloutChange returns the change of a rollout, under the digest of its verdicts. An older release may have computed another one.
func (s *Server) readRolloutChange(details records.Details) (change *spec.Change, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := readRehearsal(view, details.Rehearsal)
		if err == nil {
			change, err = record.decodeChange()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(details.FasterStages) > 0 {
		return change.WithStages(details.FasterStages), nil
	}
	return change.WithDigest(details.ChangeDigest), nil
}

// rehearseStage gets the verdicts of a rollout's own change on the mixes of a stage or a commit.
func (l *leaderState) rehearseStage(ctx context.Context, rehearsal *gate.Rehearsal) ([]plan.Rehearsed, error) {
	details := records.DecodeDetails(rehearsal.Mixes[0].Rollout)
	change, err := l.readRolloutChange(details)
	if err != nil {
		return nil, err
	}
	recordingID, err := l.selectStageRecording(ctx, rehearsal.Mixes[0].Rollout, rehearsal.Recording)
	if err != nil {
		return nil, err
	}
	var needed []gateRehearsal
	mixes := rehearsal.Mixes
	if rehearsal.Step.Kind == plan.StepCommit {
		mixes = mix.AddSharedMix(mixes)
	}
	for index := range mixes {
		required := &mixes[index]
		pinned, err := l.pinMix(ctx, recordingID, func(recording *snapshot.Snapshot) (snapshot.Mix, error) {
			if !required.IsLive || rehearsal.Step.Kind == plan.StepCommit {
				if control, isOfStart := mix.FindStartControl(recording, required); isOfStart {
					return control, nil
				}
			}
			built, err := mix.BuildStage(&recording.Fleet, rehearsal.Step, required)
			built.LacksApproval = details.Approval == nil || details.IsVerified
			return built, err
		})
		if err != nil {
			return nil, err
		}
		needed = append(needed, gateRehearsal{change: change, snapshotID: pinned.ID, submitter: gateSubmitter, isIncident: required.Rollout.Incident != nil})
	}
	return l.collectEvidence(ctx, needed...)
}

// rehearseCatchUp gives the hosts of a catch-up the values that they lack, with the `accept` entries and the widest envelope of their rollouts.
func (l *leaderState) rehearseCatchUp(ctx context.Context, rehearsal *gate.Rehearsal) ([]plan.Rehearsed, error) {
	var sources []*plan.Rollout
	var policy *decodedPolicy
	err := l.ledger.ReadLocal(func(view *ledger.View) (err error) {
		for _, source := range rehearsal.Step.Writes[0].Sources {
			if record, _ := records.ReadRollout(view, source.Rollout); record != nil && !source.IsReverse {
				sources = append(sources, record)
			}
		}
		policy, err = l.readPolicy(view)
		return err
	})
	if err != nil {
		return nil, err
	}
	var difference mix.Difference
	pinned, err := l.pinMix(ctx, rehearsal.Recording, func(recording *snapshot.Snapshot) (_ snapshot.Mix, err error) {
		difference, err = mix.BuildCatchUp(&recording.Fleet, rehearsal.Step, &rehearsal.Mixes[0])
		return difference.Mix, err
	})
	if err != nil {
		return nil, err
	}
	var originals []*spec.Change
	change := difference.Change
	change.Name = "catch-up"
	for index, source := range sources {
		if index == 0 {
			change.Name, change.Rollout = "catch-up of rollout "+source.ID, source.Plan
		}
		// An unreadable change must not keep hosts behind.
		if original, err := l.readRolloutChange(records.DecodeDetails(source)); err == nil {
			originals, change.Accept = append(originals, original), append(change.Accept, selectAcceptances(&pinned.Fleet, original)...)
		}
	}
	change = pinned.Config.PinEnvelope(mix.AddWidestEnvelope(&pinned.Config, change, originals), policy.Envelope)
	return l.collectEvidence(ctx, gateRehearsal{change: change, snapshotID: pinned.ID, submitter: gateSubmitter})
}

// selectAcceptances returns the `accept` entries of change that apply to a service of fleet.
func selectAcceptances(fleet *snapshot.Fleet, change *spec.Change) []spec.Acceptance {
	return slices.DeleteFunc(slices.Clone(change.Accept), func(acceptance spec.Acceptance) bool {
		_, isRecorded := fleet.FindService(acceptance.Service)
		return acceptance.Service != "" && !isRecorded
	})
}

// collectEvidence rehearses all of needed side by side. It returns a stepFailure as soon as one has a failed verdict.
// The rehearsals run to their end in any case: a later attempt finds their verdicts, and the report of a failed one explains it.
func (l *leaderState) collectEvidence(ctx context.Context, needed ...gateRehearsal) (evidence []plan.Rehearsed, err error) {
	attempt, ids := rand.Text(), make([][]string, len(needed))
	for index, current := range needed {
		rehearsed := plan.Rehearsed{Change: current.change.Digest(), Snapshot: current.snapshotID}
		if current.attempt = attempt; !slices.Contains(evidence, rehearsed) {
			evidence = append(evidence, rehearsed)
			if ids[index], err = l.submitGateRehearsal(ctx, current); err != nil {
				return nil, err
			}
		}
	}
	for index, current := range needed {
		if err = l.waitForVerdicts(ctx, current, ids[index]); err != nil {
			break
		}
	}
	return evidence, err
}

// waitForVerdicts returns nil once all required verdicts pass. ids names the rehearsals that get the missing ones.
func (l *leaderState) waitForVerdicts(ctx context.Context, needed gateRehearsal, ids []string) error {
	for {
		pollContext, cancel := context.WithTimeout(ctx, verdictPollInterval)
		for _, id := range ids {
			l.waitForRehearsal(pollContext, id, maxScenarioCount)
		}
		hasEnded := pollContext.Err() == nil
		cancel()
		if err := cmp.Or(ctx.Err(), l.term.Err()); err != nil {
			return err
		}
		err := l.readLedger(ctx, func(view *ledger.View) error { return l.checkStepVerdicts(view, needed, ids) })
		if _, hasFailed := errors.AsType[stepFailure](err); hasFailed || hasEnded {
			return err
		}
	}
}

// checkStepVerdicts returns a stepFailure for a failed verdict, an alarm or a quarantine, and another error for a missing verdict.
func (l *leaderState) checkStepVerdicts(view *ledger.View, needed gateRehearsal, ids []string) error {
	digest := needed.change.Digest()
	policy, err := l.readPolicy(view)
	if err != nil {
		return err
	}
	if err := view.CheckUpgradedControllers(needed.change.ListControllerDigests()); err != nil {
		return stepFailure{err}
	}
	if err = view.CheckRequiredVerdicts(digest, needed.snapshotID, getBuiltInReferences()); err == nil {
		return nil
	}
	if len(ids) > 0 {
		err = fmt.Errorf("%w (rehearsal %s)", err, strings.Join(ids, " and "))
	}
	saved := view.RemoveSuspects(view.GetVerdicts(digest, needed.snapshotID))
	hasResult := func(result string) bool {
		return slices.ContainsFunc(policy.required, func(required encodedScenario) bool { return saved[required.Digest].Result == result })
	}
	if hasResult(ledger.ResultFail) || !hasResult("") || len(view.ListAlarms(digest)) > 0 {
		return stepFailure{err}
	}
	return err
}
