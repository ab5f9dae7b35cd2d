package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// serveRevert involves the leader only if the revert must be rehearsed. Any other needs nothing but a ledger majority.
func (s *Server) serveRevert(w http.ResponseWriter, r *http.Request) {
	var reverted *rollout.Rollout
	var restoredControllers []string
	requestID, isRetry, needsVerdicts := getRequestID(r), false, false
	err := s.readLedger(r.Context(), func(view *ledger.View) (err error) {
		if isRetry, err = view.FindRevert(requestID); isRetry {
			return err
		}
		reverted, err = view.FindRollout(r.PathValue("id"))
		if err != nil || reverted.IsReversing {
			return err
		}
		lost := s.findLostWrites(view, reverted)
		if lost.Key != "" {
			return api.Errorf(api.CodeGateRefused, "a rollout after the restored backup has since changed key %s on host %s; "+
				"abort this rollout if it is unfinished, and push the old values with a change", lost.Key, lost.Host)
		}
		if reverted.Outcome == rollout.OutcomeComplete {
			restoredControllers = view.ListRestoredControllers(reverted.ID)
			needsVerdicts, err = view.CheckRevert(reverted)
			needsVerdicts = needsVerdicts || lost.HasOtherKey || s.isLaterRevertPending(view, reverted) || s.addOmissions(view, reverted, mix.Configs{}).NeedsRehearsal
		}
		return err
	})
	if err == nil {
		err = s.checkControllersStored(r.Context(), restoredControllers)
	}
	switch {
	case err != nil:
		writeError(w, err)
	case isRetry:
		serveJSON(s.getRollout).ServeHTTP(w, r)
	case needsVerdicts || reverted.Outcome == rollout.OutcomeComplete && (s.hasGivenConfigChanged(r.Context(), reverted) || s.hasConnectedServiceChanged(r.Context(), reverted)):
		serveOnLeader(s, (*leaderState).revertWithRehearsal).ServeHTTP(w, r)
	default:
		s.serveIntervention(s.commitRevert).ServeHTTP(w, r)
	}
}

// findLostWrites returns the rollout.LostWrites of r's recorded and connected hosts.
func (s *Server) findLostWrites(view *ledger.View, r *rollout.Rollout) rollout.LostWrites {
	if !view.IsRestored() {
		return rollout.LostWrites{}
	}
	directory := s.newHostDirectory(view, s.getRecording())
	var hosts []rollout.HostConfig
	for _, service := range r.Services {
		hosts = append(hosts, directory.listHosts(service)...)
	}
	return rollout.FindLostWrites(view, directory.recording, r, hosts)
}

// isLaterRevertPending reports whether a connected host of r's services still has a value of a later rollout that was reverted.
// A disconnected host gets both reverts in a safe order.
func (s *Server) isLaterRevertPending(view *ledger.View, r *rollout.Rollout) bool {
	connected, heldRollouts := s.hub.Presence.Connected(), map[string]bool{}
	for _, service := range r.Services {
		for _, member := range connected.ListMembers(service) {
			host, _ := view.GetHostConfig(member.Name)
			for _, state := range host.Keys {
				heldRollouts[state.Rollout] = true
			}
		}
	}
	for id := range heldRollouts {
		if later, found := view.GetRollout(id); found && later.IsReversing && later.Sequence > r.Sequence {
			return true
		}
	}
	return false
}

// commitRevert succeeds even if the expiry fails, which the next recording repeats.
func (s *Server) commitRevert(ctx context.Context, requestID string, intervention ledger.Intervention) error {
	if err := s.ledger.RevertRollout(ctx, requestID, intervention); err != nil {
		return err
	}
	if err := s.expireRestoredCorrections(ctx, intervention.Rollout); err != nil {
		s.logger.Warn("cannot expire the corrections that a revert restored", "rollout", intervention.Rollout, "error", err)
	}
	return nil
}

// checkControllersStored refuses to put an executable in force that an older release has collected,
// because no rehearsal could run afterwards.
func (s *Server) checkControllersStored(ctx context.Context, digests []string) error {
	for _, digest := range digests {
		if _, err := s.blobs.Get(ctx, digest); errors.Is(err, blobstore.ErrLost) {
			return api.Errorf(api.CodeGateRefused, "no server has the earlier controller executable %s; rehearse a change with it to upload it again", digest)
		} else if err != nil {
			return api.Errorf(api.CodeUnavailable, "read the earlier controller executable: %v", err)
		}
	}
	return nil
}

func (l *leaderState) revertWithRehearsal(r *http.Request) (api.Rollout, error) {
	intervention, err := decodeIntervention(r)
	if err != nil {
		return api.Rollout{}, err
	}
	requestID := getRequestID(r)
	err = repeatRevert(func(repeatCount int) error { return l.attemptRevert(r.Context(), requestID, intervention, repeatCount) })
	if err != nil {
		return api.Rollout{}, err
	}
	return l.getRollout(r)
}

// heldValueChangeError is the result of heldValues.describeChange that voided the verdicts of a revert.
type heldValueChangeError string

func (e heldValueChangeError) Error() string { return string(e) }

// repeatRevert calls attempt until its verdicts are current. Other pushes and other hosts are no reason for a refusal:
// only one value that changes more than maxRepeatCount times is. repeatCount counts the changes of held values.
func repeatRevert(attempt func(repeatCount int) error) error {
	changeCounts, repeatCount := map[heldValueChangeError]int{}, 0
	for {
		err := attempt(repeatCount)
		if change, isChange := errors.AsType[heldValueChangeError](err); isChange {
			repeatCount++
			if changeCounts[change]++; changeCounts[change] > maxRepeatCount {
				return api.Errorf(api.CodeGateRefused, "%s, and during %d earlier ones; repeat the revert once that value is stable", change, maxRepeatCount)
			}
		} else if !errors.Is(err, ledger.ErrRevertNeedsVerdicts) { // The ledger asks again after a change of the mix or the policy.
			return err
		}
	}
}

// attemptRevert takes the next turn of the stages, so that they cannot keep invalidating its rehearsal.
func (l *leaderState) attemptRevert(ctx context.Context, requestID string, intervention ledger.Intervention, repeatCount int) error {
	if err := l.stages.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.stages.turn.Release(1)
	if err := l.requireRecording(ctx); err != nil {
		return err
	}
	var stage mix.Stage
	var omittedRollouts []string
	var held heldValues
	var variants []mix.Stage
	var mixRevision uint64
	var policyRevision *uint64
	err := l.readLedger(ctx, func(view *ledger.View) error {
		reverted, _ := view.GetRollout(intervention.Rollout)
		stage.Restored, stage.RevertedRollout = view.GetRestoredConfigs(reverted.ID), reverted.ID
		omittedRollouts = l.addOmissions(view, &reverted, stage.Restored).Rollouts
		held = l.readHeldValues(view, stage)
		variants, mixRevision = l.listVariants(view, stage, held, true), view.MixRevision()
		if policy, _ := view.GetPolicy(); view.HasVersion3() {
			policyRevision = &policy.Revision
		}
		return nil
	})
	if err != nil {
		return err
	}
	rehearsal, err := l.rehearseRevertVariants(ctx, requestID, intervention, variants)
	if err != nil {
		return err
	}
	if change, err := l.describeHeldValueChange(stage, held, repeatCount); change != "" || err != nil {
		return cmp.Or(err, error(heldValueChangeError(change)))
	}
	intervention.Rehearsed = &ledger.RehearsedRevert{
		RehearsedMix: ledger.RehearsedMix{Snapshot: rehearsal.pinned.ID, MixRevision: mixRevision},
		Change:       rehearsal.inverse.Digest(), BuiltIn: getBuiltInReferences(), OmittedRollouts: omittedRollouts, PolicyRevision: policyRevision,
	}
	err = l.callLedger(ctx, func(ctx context.Context) error {
		return l.commitRevert(ctx, requestID, intervention)
	})
	if errors.Is(err, ledger.ErrGateRefused) {
		for _, id := range rehearsal.ids {
			err = fmt.Errorf("%w (rehearsal %s)", err, id)
		}
		return api.Errorf(api.CodeGateRefused, "later changes may depend on rollout %s, so its revert was rehearsed: %v", intervention.Rollout, err)
	}
	return err
}

// rehearseRevertVariants returns the first rehearsal that lacks a passing verdict, or else that of the first variant.
func (l *leaderState) rehearseRevertVariants(ctx context.Context, requestID string, intervention ledger.Intervention, variants []mix.Stage) (first revertRehearsal, err error) {
	for index, variant := range variants {
		rehearsal, err := l.rehearseRevert(ctx, requestID, intervention, variant)
		if err != nil {
			return rehearsal, err
		}
		hasPassed := false
		err = l.readLedger(ctx, func(view *ledger.View) error {
			hasPassed = view.CheckRequiredVerdicts(rehearsal.inverse.Digest(), rehearsal.pinned.ID, getBuiltInReferences()) == nil
			return nil
		})
		if !hasPassed {
			return rehearsal, err
		}
		if index == 0 {
			first = rehearsal
		}
	}
	return first, nil
}

// addOmissions adds the rollout.Omissions of r's recorded and connected hosts to restored, and returns them.
// A recorded host stands in for each that the recording lacks.
func (s *Server) addOmissions(view *ledger.View, r *rollout.Rollout, restored mix.Configs) rollout.Omissions {
	recording, connected := s.getRecording(), s.hub.Presence.Connected()
	var hosts []rollout.HostConfig
	for _, service := range r.Services {
		newMembers := slices.DeleteFunc(slices.Clone(connected.ListMembers(service)), func(member rollout.Member) bool { return recording.HasMember(member.Name) })
		for _, member := range slices.Concat(recording.ListMembers(service), newMembers) {
			if host, _ := view.GetHostConfig(member.Name); host.Service == service {
				hosts = append(hosts, host)
			}
		}
	}
	omissions := rollout.PlanOmissions(view, recording, r, hosts)
	for index, host := range hosts {
		name, recorded := host.Name, recording.ListMembers(host.Service)
		if !recording.HasMember(name) && len(recorded) > 0 {
			name = recorded[index%len(recorded)].Name
		}
		if settings := omissions.Settings[host.Name]; len(settings) > 0 {
			config := restored[host.Service]
			config.Layers = append(config.Layers, rollout.Layer{Settings: settings, Hosts: map[string]int64{name: 1}})
			restored[host.Service] = config
		}
	}
	return omissions
}
