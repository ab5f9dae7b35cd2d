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
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	approvalLifetime = 24 * time.Hour
	maxReasonBytes   = 2000
)

// startAttempt gathers what one request to start a rollout needs. Only the ledger decides whether that suffices.
type startAttempt struct {
	*leaderState
	request api.RolloutRequest
	change  *spec.Change
	// rehearsedEdits are those that the rehearsal's result shows, on rehearsedSnapshotID.
	rehearsedEdits      mix.Edits
	rehearsedSnapshotID string
	start               ledger.RolloutStart
	// checkState refuses a conditional request whose state has changed.
	checkState func() error
	// rehearse provides the verdicts that the start lacks.
	rehearse func(context.Context, gateRehearsal) (ids []string, err error)
}

func (l *leaderState) startRollout(r *http.Request) (api.Rollout, error) {
	request, err := decodeBody[api.RolloutRequest](r)
	if err != nil {
		return api.Rollout{}, err
	}
	ctx, id := r.Context(), getKeyDigest(r)[:rehearsalIDLength]
	previous, err := l.describeRollout(ctx, id, false)
	if err == nil && (previous.Rehearsal != request.Rehearsal || request.DryRun) {
		return api.Rollout{}, api.Errorf(api.CodeConflict, "the %s was already used for rollout %s", api.RequestIDHeader, id)
	}
	if !errors.Is(err, ledger.ErrNotFound) {
		return previous, err
	}
	a, err := l.newStartAttempt(ctx, request)
	if err != nil {
		return api.Rollout{}, err
	}
	a.checkState = func() error { return l.checkAdmissionState(r, request.Rehearsal) }
	if err := a.checkState(); err != nil {
		return api.Rollout{}, err
	}
	a.start.Definition.ID, a.start.Definition.StartedBy = id, getCaller(r).Name
	a.start.IsProposer = getCaller(r).Role != ledger.RoleOperator
	// A conflict means that the recording or the committed config changed during the rehearsal.
	err = a.passGate(ctx)
	for errors.Is(err, ledger.ErrConflict) {
		err = a.passGate(ctx)
	}
	if err != nil {
		return api.Rollout{}, err
	}
	definition := &a.start.Definition
	if !request.DryRun {
		l.logger.Info("rollout started", "rollout", id, "rehearsal", definition.Rehearsal, "snapshot", definition.Snapshot, "caller", definition.StartedBy)
		return l.describeRollout(ctx, id, false)
	}
	return api.Rollout{Stages: []api.RolloutStage{}, RolloutSummary: api.RolloutSummary{
		Direction: api.DirectionForward, Rehearsal: request.Rehearsal, Change: definition.ChangeDigest, ChangeName: definition.ChangeName,
		Snapshot: definition.Snapshot, Halts: []api.Halt{},
	}}, nil
}

// newStartAttempt reads a passed rehearsal, and refuses any other.
func (l *leaderState) newStartAttempt(ctx context.Context, request api.RolloutRequest) (*startAttempt, error) {
	a := &startAttempt{leaderState: l, rehearse: l.runGateRehearsal, request: request}
	var record *rehearsalRecord
	err := l.readLedger(ctx, func(view *ledger.View) (err error) {
		record, err = readRehearsal(view, request.Rehearsal)
		if err == nil {
			a.change, err = record.decodeChange()
		}
		if err != nil {
			return err
		}
		err = cmp.Or(a.checkIntendedChange(ctx, view, record), view.CheckRehearsal(record.ID, record.Change, getBuiltInReferences()))
		if _, isStored := view.GetSnapshot(record.Snapshot); err == nil && !isStored {
			return api.Errorf(api.CodeGateRefused, "snapshot %.12s was deleted; rehearse again", record.Snapshot)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	rehearsed, err := l.topologies.getTopology(ctx, record.Snapshot)
	if err != nil {
		return nil, err
	}
	// The ledger cannot check this, because every release must apply an entry in the same way.
	if err := snapshot.CheckModelVersion(rehearsed.ID, rehearsed.Manifest.ModelVersion, "the cluster"); err != nil {
		return nil, api.Errorf(api.CodeGateRefused, "rehearsal %s has verdicts of model version %d; rehearse its change again",
			record.ID, rehearsed.Manifest.ModelVersion)
	}
	a.rehearsedSnapshotID = rehearsed.ID
	a.rehearsedEdits, err = l.resolveEdits(ctx, rehearsed, a.change)
	a.start = ledger.RolloutStart{
		Definition: rollout.Definition{Rehearsal: record.ID, ChangeDigest: record.Change},
		BuiltIn:    getBuiltInReferences(), Supersede: request.Supersede, SupersedeOnly: request.SupersedeOnly,
	}
	a.start.ApprovalKey = a.rehearsedEdits.ComputeApprovalKey(record.Change)
	return a, err
}

// checkIntendedChange refuses unless the caller's digest is that of the rehearsed change, or of its file.
// The file has secret values where the change has references, and may leave its envelope to the policy.
func (a *startAttempt) checkIntendedChange(ctx context.Context, view *ledger.View, record *rehearsalRecord) error {
	policy, err := a.readPolicy(view)
	if err != nil || a.request.Change == "" || a.request.Change == record.Change {
		return err
	}
	if err := authorizeReferences(ctx, view, a.change); err != nil {
		return err
	}
	file := mapValues(a.change, func(key string, value spec.Value) spec.Value {
		unsealed, _ := unsealValue(view, key, value) // The start refuses an unknown reference.
		return unsealed
	})
	if file.Order, err = unsealOrder(view, file.Order); err != nil {
		return err
	}
	if file.RemoveFit().Digest() == a.request.Change {
		return nil
	}
	pinned := a.change.Envelope
	for _, stated := range []spec.Envelope{pinned, {CPUCost: pinned.CPUCost}, {StartupTime: pinned.StartupTime}, {}} {
		file.Envelope = stated
		completed := spec.Envelope{
			CPUCost: cmp.Or(stated.CPUCost, policy.Envelope.CPUCost), StartupTime: cmp.Or(stated.StartupTime, policy.Envelope.StartupTime),
		}
		if (stated == pinned || completed == pinned) && file.Digest() == a.request.Change {
			return nil
		}
	}
	return api.Errorf(api.CodeGateRefused, "change %.12s has no verdicts in rehearsal %s, which is of change %.12s: it was edited since; rehearse it again",
		a.request.Change, record.ID, record.Change)
}

// passGate rehearses the change on the committed config and the newest recording, and asks the ledger.
func (a *startAttempt) passGate(ctx context.Context) error {
	recording, err := a.resolveStart(ctx)
	if err != nil {
		return err
	}
	err = a.readLedger(ctx, func(view *ledger.View) error {
		return cmp.Or(a.listApprovalReasons(view, recording), view.CheckEscapedKeys(a.start.Edits), view.CheckAdmission(&a.start, time.Now()))
	})
	if err != nil {
		return err
	}
	definition := &a.start.Definition
	rehearsals, err := a.rehearse(ctx, gateRehearsal{
		change: a.change, snapshotID: definition.Snapshot, submitter: definition.StartedBy, attempt: definition.ID, needsRollback: true,
	})
	if err == nil {
		err = a.readLedger(ctx, func(view *ledger.View) error {
			return cmp.Or(a.listApprovalReasons(view, recording), view.CheckEscapedKeys(a.start.Edits), view.CheckStart(&a.start, time.Now()))
		})
	}
	if _, isInvalid := errors.AsType[*spec.InputError](err); isInvalid {
		return api.Errorf(api.CodeGateRefused, "with the current config and the newest recording, %v", err)
	}
	if errors.Is(err, ledger.ErrGateRefused) && len(rehearsals) > 0 {
		return api.Errorf(api.CodeGateRefused, "rehearsal %s, with the current config and the newest recording: %v", strings.Join(rehearsals, " and "), err)
	}
	if err == nil && a.request.Supersede {
		err = a.checkState() // A superseded rollout may have been halted or reversed during the rehearsal.
	}
	if err != nil || a.request.DryRun {
		return err
	}
	return a.callLedger(ctx, func(ctx context.Context) error { return a.ledger.StartRollout(ctx, a.start) })
}

// resolveStart fixes what the rollout pushes, which must be what the rehearsal showed.
func (a *startAttempt) resolveStart(ctx context.Context) (*rollout.Recording, error) {
	pinned, recording, err := a.readCurrentFleet(ctx)
	if err != nil {
		return nil, err
	}
	edits := slices.Clone(a.rehearsedEdits)
	if pinned.ID != a.rehearsedSnapshotID {
		edits, err = a.resolveEdits(ctx, pinned.Snapshot, a.change)
	}
	if _, isInvalid := errors.AsType[*spec.InputError](err); err != nil && !isInvalid {
		return nil, err
	}
	if err = cmp.Or(err, a.rehearsedEdits.CheckUnchanged(&pinned.Config, edits)); err != nil {
		return nil, api.Errorf(api.CodeGateRefused, "the config has changed since rehearsal %s: %v; rehearse the change again", a.request.Rehearsal, err)
	}
	a.start.CommittedRevision = pinned.revision
	// signalPolicy stays nil while the ledger cannot store UnmonitoredServices.
	var signalPolicy *decodedPolicy
	err = a.readLedger(ctx, func(view *ledger.View) error {
		for index := range edits {
			if err := unsealEdit(view, &edits[index].Setting); err != nil {
				return err
			}
		}
		if view.HasVersion3() {
			edits.AddStatedValues(&pinned.Fleet, a.change)
		}
		a.start.Edits = edits.GroupServices()
		if view.HasVersion3() {
			a.start.Definition.IsUnmodelled = isUnmodelledChange(&pinned.Config, a.change)
			a.start.Definition.AcceptedServices = mix.ListAcceptedServices(&pinned.Fleet, a.change.Accept, a.start.Edits)
		}
		policy, err := a.readPolicy(view)
		if err = cmp.Or(err, a.defineLayout(view, &pinned.Config), a.checkNotRepeated(view), checkControllerZones(view, &pinned.Config, a.start.Edits)); err != nil {
			return err
		}
		if view.HasVersion4() {
			signalPolicy = policy
		}
		return supervisor.DefineRollout(&a.start, a.change, pinned.Snapshot, &policy.Policy)
	})
	if err == nil && signalPolicy != nil {
		a.start.Definition.UnmonitoredServices = a.hub.ListUnmonitoredServices(ctx, &signalPolicy.Policy, a.start.Definition.Services)
	}
	return recording, err
}

// unsealEdit gives a secret setting its real new value. Its old value is only a placeholder, which no host may get.
func unsealEdit(view *ledger.View, setting *rollout.Setting) error {
	if !setting.IsSecret {
		if mix.IsSecretReference(setting.Old.Decode()) {
			setting.Old = rollout.NewValue(spec.RedactedValue)
		}
		return nil
	}
	setting.Old = ""
	if setting.Value == "" {
		return nil
	}
	value, err := unsealValue(view, setting.Key, setting.Value.Decode())
	setting.Value = rollout.NewValue(value)
	return err
}

// listApprovalReasons fills in what the start needs approved. Unverified keys are known once all its verdicts pass.
func (a *startAttempt) listApprovalReasons(view *ledger.View, recording *rollout.Recording) error {
	a.start.ApprovalReasons, a.start.Drift = nil, map[string]string{}
	if len(a.change.Accept) > 0 {
		a.start.ApprovalReasons = []string{report.DescribeAcceptanceRisk(a.change.Accept[0])}
	}
	directory := a.newHostDirectory(view, recording)
	for _, service := range a.start.Definition.Services {
		var differences api.HostDifferences
		directory.compareHosts(service, &differences)
		if differences.DriftCount > 0 {
			a.start.Drift[service] = differences.Drift[0].String()
		}
	}
	policy, err := a.readPolicy(view)
	var verdicts []verdict.Verdict
	saved := view.GetVerdicts(a.start.Definition.ChangeDigest, a.start.Definition.Snapshot)
	for _, required := range policy.required {
		var decoded verdict.Verdict
		if saved[required.Digest].Result != ledger.ResultPass {
			return err
		}
		err = cmp.Or(err, json.Unmarshal(saved[required.Digest].Canonical, &decoded))
		verdicts = append(verdicts, decoded)
	}
	unverified := verdict.Assess(verdicts).Unverified
	// The policy may omit the rollback scenario, which then exercises no key for the others.
	if rollback := saved[getRollbackScenario().Digest]; rollback.Result == ledger.ResultPass {
		var decoded verdict.Verdict
		if err = cmp.Or(err, json.Unmarshal(rollback.Canonical, &decoded)); decoded.Assessment != nil {
			unverified = append(unverified, decoded.Assessment.Unverified...)
		}
	}
	if len(unverified) > 0 {
		first := unverified[0]
		a.start.ApprovalReasons = append(a.start.ApprovalReasons, fmt.Sprintf("key %s of %s is unverified: %s", first.Key, first.Service, strings.TrimSuffix(first.Reason, ".")))
	}
	return err
}

func (l *leaderState) approveRehearsal(r *http.Request) (api.Approval, error) {
	request, err := decodeBody[api.ApprovalRequest](r)
	if err != nil {
		return api.Approval{}, err
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > maxReasonBytes {
		return api.Approval{}, api.Errorf(api.CodeInvalidInput, "reason must have 1 to %d bytes", maxReasonBytes)
	}
	a, err := l.newStartAttempt(r.Context(), api.RolloutRequest{Rehearsal: r.PathValue("id")})
	if err != nil {
		return api.Approval{}, err
	}
	recording, err := a.resolveStart(r.Context())
	if err == nil {
		err = l.readLedger(r.Context(), func(view *ledger.View) error { return a.listApprovalReasons(view, recording) })
	}
	if err != nil {
		return api.Approval{}, err
	}
	driftedServices := slices.Sorted(maps.Keys(a.start.Drift))
	for _, service := range driftedServices {
		if request.DriftOnly != nil && !slices.Contains(request.DriftOnly, service) {
			return api.Approval{}, api.Errorf(api.CodeGateRefused, "this would now also cover the drift of %s: %s", service, a.start.Drift[service])
		}
	}
	approval := rollout.Approval{
		Rehearsal: a.request.Rehearsal, Reason: request.Reason, ApprovedBy: getCaller(r).Name,
		ExpiresAt: time.Now().Add(approvalLifetime).UTC(), DriftedServices: driftedServices,
		UnmonitoredServices: a.start.Definition.UnmonitoredServices,
	}
	err = l.callLedger(r.Context(), func(ctx context.Context) (err error) {
		approval, err = l.ledger.ApproveChange(ctx, getRequestID(r), a.start.ApprovalKey, approval)
		return err
	})
	return api.Approval(approval), err
}
