package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// getAdmission makes the checks of a start that need no rehearsal. It changes nothing.
func (l *leaderState) getAdmission(r *http.Request) (*api.Admission, error) {
	return l.describeAdmission(r.Context(), r.PathValue("id"))
}

func (l *leaderState) describeAdmission(ctx context.Context, rehearsalID string) (*api.Admission, error) {
	admission := &api.Admission{}
	attempt, err := l.newStartAttempt(ctx, api.RolloutRequest{Rehearsal: rehearsalID})
	if err == nil {
		err = attempt.checkAdmission(ctx, admission)
	}
	if errors.Is(err, ledger.ErrGateRefused) || api.HasCode(err, api.CodeGateRefused) {
		admission.Refusal, err = err.Error(), nil
	}
	if err == nil {
		err = l.ledger.ReadLocal(func(view *ledger.View) error {
			addActiveRollout(view, rehearsalID, admission)
			return nil
		})
	}
	supersededStates := map[string]string{}
	for _, superseded := range admission.Superseded {
		supersededStates[superseded.ID] = superseded.State
	}
	admission.State = computeState(admission.ApprovalScope, supersededStates)
	return admission, err
}

// addActiveRollout makes an unfinished rollout of the rehearsed change the first reason against a start.
func addActiveRollout(view *ledger.View, rehearsalID string, admission *api.Admission) {
	rehearsal, _ := view.GetRehearsal(rehearsalID)
	for _, open := range view.ListOpenRollouts() {
		if open.ChangeDigest == rehearsal.Change && !open.HasEnded() {
			active := summarizeRollout(view, &open)
			admission.ActiveRollout, admission.NeedsApproval = &active, false
			refusal := fmt.Sprintf("this change already has rollout %s, which is %s", active.ID, active.Phase)
			admission.Refusal = strings.TrimSuffix(refusal+"; "+admission.Refusal, "; ")
		}
	}
}

func (a *startAttempt) checkAdmission(ctx context.Context, admission *api.Admission) error {
	recording, err := a.resolveStart(ctx)
	if err != nil {
		return err
	}
	return a.ledger.ReadLocal(func(view *ledger.View) error {
		if err := a.listApprovalReasons(view, recording); err != nil {
			return err
		}
		if err := a.addApprovalScope(view, recording, admission); err != nil {
			return err
		}
		if err := a.checkSavedFailures(view); err != nil {
			return err
		}
		admission.ApprovalKey = a.start.ApprovalKey
		described := view.DescribeAdmission(a.start, time.Now())
		admission.NeedsApproval, admission.LockingRollouts = described.NeedsApproval, described.LockingRollouts
		admission.Approval = (*api.Approval)(described.Approval)
		for _, id := range described.LockingRollouts {
			locking, _ := view.GetRollout(id)
			admission.Superseded = append(admission.Superseded, summarizeRollout(view, &locking))
		}
		if len(a.start.Drift) > 0 {
			withoutDrift := a.start
			admission.Drift, withoutDrift.Drift = a.start.Drift, nil
			if err := view.CheckAdmission(&withoutDrift, time.Now()); err != nil {
				admission.RefusalWithoutDrift = err.Error()
			}
		}
		return view.CheckAdmission(&a.start, time.Now())
	})
}

// checkSavedFailures refuses if an earlier start has rehearsed the change on the current config, and it has failed there.
func (a *startAttempt) checkSavedFailures(view *ledger.View) error {
	definition := &a.start.Definition
	policy, err := a.readPolicy(view)
	if err != nil {
		return err
	}
	saved := view.GetVerdicts(definition.ChangeDigest, definition.Snapshot)
	if !slices.ContainsFunc(policy.required, func(scenario encodedScenario) bool { return saved[scenario.Digest].Result == ledger.ResultFail }) {
		return nil
	}
	return fmt.Errorf("with the current config and the newest recording, %w",
		view.CheckRequiredVerdicts(definition.ChangeDigest, definition.Snapshot, getBuiltInReferences()))
}

// addApprovalScope lists every harm, unverified key, drift and lack of evidence that an approval would allow, and their services.
// The lines hold no elapsed time, because Admission.State is their digest.
func (a *startAttempt) addApprovalScope(view *ledger.View, recording *rollout.Recording, admission *api.Admission) error {
	var lines []string
	policy, err := a.readPolicy(view)
	if err != nil {
		return err
	}
	verdicts, unverified, err := a.readEvidence(view, policy.required)
	services := slices.Concat(access.ListRiskedServices(a.change, unverified), a.start.Definition.UnmonitoredServices, slices.Collect(maps.Keys(a.start.Drift)))
	addLines := func(prefix string, texts ...string) {
		for _, text := range texts {
			lines = append(lines, prefix+text)
		}
	}
	addLines("Harm to ", report.ListAcceptances(a.change.Accept, verdicts)...)
	addLines("An unverified key of ", report.ListUnverified(unverified)...)
	addLines("Stages without request signals of ", a.start.Definition.UnmonitoredServices...)
	directory := a.newHostDirectory(view, recording)
	for _, service := range slices.Sorted(maps.Keys(a.start.Drift)) {
		var differences api.HostDifferences
		directory.compareHosts(service, &differences)
		prefix := fmt.Sprintf("A push over the drift of %s: ", service)
		for _, host := range differences.Drift {
			addLines(prefix, host.String())
		}
		if omittedCount := differences.DriftCount - len(differences.Drift); omittedCount > 0 {
			addLines(prefix, fmt.Sprintf("%d further hosts", omittedCount))
		}
	}
	if latest, _ := view.GetLatestRecording(); time.Since(latest.RecordingEnd) > policy.MaxSnapshotAge.Standard() {
		lines = append(lines, fmt.Sprintf("A start although the recording is stale: it ended at %s, and max_snapshot_age is %v",
			latest.RecordingEnd.Format(time.RFC3339), policy.MaxSnapshotAge))
		services = append(services, access.ListChangedServices(a.change)...)
	}
	slices.Sort(services)
	admission.ApprovalScope, admission.ApprovalServices = lines, slices.Compact(services)
	return err
}

// readEvidence returns the change's verdicts for the required scenarios, and the unverified keys of those and of the rollback scenario.
// They are those on the snapshot of the start if it has all of them, and otherwise those of the rehearsal.
func (a *startAttempt) readEvidence(view *ledger.View, required scenarioSet) (verdicts []verdict.Verdict, unverified []verdict.UnverifiedKey, err error) {
	saved := view.GetVerdicts(a.start.Definition.ChangeDigest, a.start.Definition.Snapshot)
	if slices.ContainsFunc(required, func(scenario encodedScenario) bool { return saved[scenario.Digest].Result != ledger.ResultPass }) {
		saved = view.GetVerdicts(a.start.Definition.ChangeDigest, a.rehearsedSnapshotID)
	}
	decodeVerdict := func(digest string) (decoded verdict.Verdict) {
		if stored, found := saved[digest]; found {
			err = cmp.Or(err, json.Unmarshal(stored.Canonical, &decoded))
		}
		return decoded
	}
	for index := range required {
		verdicts = append(verdicts, decodeVerdict(required[index].Digest))
	}
	unverified = verdict.Assess(verdicts).Unverified
	if part := decodeVerdict(getRollbackScenario().Digest).Assessment; part != nil {
		for _, key := range part.Unverified {
			if !slices.Contains(unverified, key) {
				unverified = append(unverified, key)
			}
		}
	}
	return verdicts, unverified, err
}
