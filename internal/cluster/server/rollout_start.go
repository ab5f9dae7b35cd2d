package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const rollbackScenarioName = "rollback"

var getRollbackScenario = sync.OnceValue(func() encodedScenario {
	builtIn := getBuiltInScenarios()
	return builtIn[slices.IndexFunc(builtIn, func(candidate encodedScenario) bool { return candidate.Name == rollbackScenarioName })]
})

var getBuiltInReferences = sync.OnceValue(func() (references ledger.BuiltInScenarios) {
	references.Rollback = ledger.ScenarioReference{Name: rollbackScenarioName, Digest: getRollbackScenario().Digest}
	for _, builtIn := range getBuiltInScenarios() {
		references.Required = append(references.Required, ledger.ScenarioReference{Name: builtIn.Name, Digest: builtIn.Digest})
	}
	return references
})

// startAttempt gathers the verdicts that one request to start a rollout needs. Only the
// ledger decides whether they suffice.
type startAttempt struct {
	*coordinator
	request    api.RolloutRequest
	definition rollout.Definition
	// topology is the snapshot that definition names.
	topology *snapshot.Snapshot
	// rehearsals are the IDs of the rehearsals that the attempt ran on topology.
	rehearsals []string
}

func (c *coordinator) startRollout(r *http.Request) (api.Rollout, error) {
	request, err := decodeBody[api.RolloutRequest](r)
	if err != nil {
		return api.Rollout{}, err
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(c.term, cancel)()
	a := &startAttempt{coordinator: c, request: request}
	a.definition = rollout.Definition{ID: getRequestID(r)[:rehearsalIDLength], Rehearsal: request.Rehearsal, StartedBy: getCaller(r).Name}
	isRetry, err := a.admitRequest(ctx)
	if err == nil && !isRetry {
		err = a.passGate(ctx)
	}
	if err != nil {
		return api.Rollout{}, err
	}
	if !request.DryRun {
		return c.describeRollout(ctx, a.definition.ID, false)
	}
	return api.Rollout{Stages: []api.RolloutStage{}, RolloutSummary: api.RolloutSummary{
		Direction: api.DirectionForward, Rehearsal: request.Rehearsal, Change: a.definition.Change.Digest(), ChangeName: a.definition.Change.Name,
		Snapshot: a.definition.Snapshot, Halts: []api.Halt{},
	}}, nil
}

// admitRequest reads the rehearsal's change and snapshot, and refuses at once what no further
// rehearsal can admit.
func (a *startAttempt) admitRequest(ctx context.Context) (isRetry bool, err error) {
	err = a.readLedger(ctx, func(view *ledger.View) error {
		if previous, found := view.GetRollout(a.definition.ID); found {
			if isRetry = true; previous.Rehearsal != a.request.Rehearsal || a.request.DryRun {
				return api.Errorf(api.CodeConflict, "the %s was already used for rollout %s", api.RequestIDHeader, previous.ID)
			}
			return nil
		}
		record, err := readRehearsal(view, a.request.Rehearsal)
		if err != nil {
			return err
		}
		if a.request.Change != "" && a.request.Change != record.Change {
			return api.Errorf(api.CodeGateRefused, "change %.12s has no verdicts in rehearsal %s, which is of change %.12s: it was edited since; rehearse it again",
				a.request.Change, record.ID, record.Change)
		}
		if err := a.definition.Change.UnmarshalJSON(record.request.Change); err != nil {
			return api.Errorf(api.CodeInternal, "decode the change of rehearsal %s: %v", record.ID, err)
		}
		a.definition.Snapshot = record.Snapshot
		return view.CheckAdmission(&a.definition, getBuiltInReferences(), time.Now())
	})
	if err != nil || isRetry {
		return isRetry, err
	}
	if a.topology, err = a.topologies.getTopology(ctx, a.definition.Snapshot); err != nil {
		return false, err
	}
	// The ledger cannot check this, because every release must apply an entry in the same way.
	if err := snapshot.CheckModelVersion(a.definition.Snapshot, a.topology.Manifest.ModelVersion, "the cluster"); err != nil {
		return false, api.Errorf(api.CodeGateRefused, "the change of rehearsal %s must be rehearsed again: %v", a.request.Rehearsal, err)
	}
	return false, nil
}

// passGate rehearses the change with the pending ones until the ledger accepts or refuses the start.
func (a *startAttempt) passGate(ctx context.Context) error {
	if !a.request.DryRun {
		ahead, remove := a.starts.addStart(a.definition.Change)
		defer remove()
		if err := a.waitForTurn(ctx, ahead); err != nil {
			return err
		}
	}
	for {
		err := a.rehearseWithPending(ctx, nil)
		if err == nil {
			err = a.submitStart(ctx)
		}
		_, isInvalidTogether := errors.AsType[*spec.InputError](err)
		if isInvalidTogether || errors.Is(err, ledger.ErrGateRefused) {
			return api.Errorf(api.CodeGateRefused, "%s%v", a.describeContext(), err)
		}
		if !errors.Is(err, ledger.ErrConflict) {
			return err
		}
	}
}

// waitForTurn rehearses on the assumption that the starts ahead succeed. If they do, the
// verdicts are saved by the time that they are needed.
func (a *startAttempt) waitForTurn(ctx context.Context, ahead []*queuedStart) error {
	if len(ahead) > 0 {
		if err := a.rehearseWithPending(ctx, ahead); err != nil {
			a.logger.Info("speculative rehearsal failed", "rollout", a.definition.ID, "error", err)
		}
	}
	for _, entry := range ahead {
		select {
		case <-entry.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// describeContext returns the start of a refusal: what the change was rehearsed with, and where.
func (a *startAttempt) describeContext() (description string) {
	var names []string
	for _, pending := range a.topology.PendingChanges {
		names = append(names, strings.TrimSpace(fmt.Sprintf("%s %.12s", pending.Name, pending.Digest())))
	}
	if len(a.rehearsals) > 0 {
		description = fmt.Sprintf("rehearsal %s: ", strings.Join(a.rehearsals, " and "))
	}
	if len(names) > 0 {
		description += fmt.Sprintf("together with the pending changes (%s), ", strings.Join(names, ", "))
	}
	return description
}

// rehearseWithPending derives the snapshot whose pending changes are the unreflected rollouts
// and the starts ahead, and waits for the verdicts that it lacks.
func (a *startAttempt) rehearseWithPending(ctx context.Context, ahead []*queuedStart) error {
	var changes []spec.Change
	err := a.readLedger(ctx, func(view *ledger.View) error {
		pending, err := view.ListPendingRollouts(a.definition.Snapshot, a.definition.Change.Digest())
		for _, other := range pending {
			changes = append(changes, other.Change)
		}
		for _, entry := range ahead {
			digest := entry.change.Digest()
			if !slices.ContainsFunc(pending, func(other rollout.Rollout) bool { return other.ChangeDigest == digest }) {
				changes = append(changes, entry.change)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := a.deriveSnapshot(ctx, changes); err != nil {
		return err
	}
	return a.rehearseMissing(ctx)
}

func (a *startAttempt) deriveSnapshot(ctx context.Context, pending []spec.Change) error {
	if slices.EqualFunc(pending, a.topology.PendingChanges, func(x, y spec.Change) bool { return x.Digest() == y.Digest() }) {
		return nil
	}
	derived, err := a.topology.Derive(pending)
	if err != nil {
		return err
	}
	if err := a.blobs.Put(derived.ID, derived.Chunks()[derived.ID]); err != nil {
		return err
	}
	if _, err := a.storeSnapshot(ctx, derived.ID, a.definition.StartedBy); err != nil {
		return err
	}
	a.topology, a.definition.Snapshot, a.rehearsals = derived, derived.ID, nil
	return nil
}

// listMissing returns the scenarios without a verdict. The rollback scenario is a group of
// its own if the policy omits it, because the policy may use its name for another one.
func (a *startAttempt) listMissing(view *ledger.View) (groups []scenarioSet, err error) {
	policy, err := a.readPolicy(view)
	if err != nil {
		return nil, err
	}
	groups = []scenarioSet{slices.Clone(policy.required)}
	if _, isRequired := policy.required.findDigest(getRollbackScenario().Digest); !isRequired {
		groups = append(groups, scenarioSet{getRollbackScenario()})
	}
	change := a.definition.Change.Digest()
	for index, group := range groups {
		groups[index] = slices.DeleteFunc(group, func(required encodedScenario) bool {
			_, isSaved := view.GetVerdict(ledger.VerdictKey{Change: change, Snapshot: a.definition.Snapshot, Scenario: required.Digest})
			return isSaved
		})
	}
	return slices.DeleteFunc(groups, func(group scenarioSet) bool { return len(group) == 0 }), nil
}

func (a *startAttempt) rehearseMissing(ctx context.Context) error {
	var groups []scenarioSet
	err := a.readLedger(ctx, func(view *ledger.View) (err error) {
		groups, err = a.listMissing(view)
		return err
	})
	if err != nil {
		return err
	}
	for _, group := range groups {
		request := api.RehearsalRequest{Change: &a.definition.Change, Snapshot: a.definition.Snapshot, Priority: api.PriorityUrgent}
		// A retry of the request under a new leader finds the same rehearsal.
		key := a.definition.ID + a.definition.Change.Digest() + a.definition.Snapshot
		for _, missing := range group {
			request.Scenarios, key = append(request.Scenarios, missing.definition), key+missing.Digest
		}
		id := fmt.Sprintf("%x", sha256.Sum256([]byte(key)))[:rehearsalIDLength]
		if err := a.acceptRehearsal(ctx, id, a.definition.StartedBy, request); err != nil {
			return err
		}
		a.rehearsals = append(a.rehearsals, id)
	}
	for _, id := range a.rehearsals {
		a.waitForRehearsal(ctx, id, maxScenarioCount)
	}
	return ctx.Err()
}

func (a *startAttempt) submitStart(ctx context.Context) error {
	start, err := supervisor.ResolveStart(ctx, a.definition, a.topology)
	if err != nil {
		return err
	}
	if start.BuiltIn = getBuiltInReferences(); a.request.DryRun {
		return a.readLedger(ctx, func(view *ledger.View) error { return view.CheckStart(&a.definition, start.BuiltIn, time.Now()) })
	}
	if err := a.callLedger(ctx, func(ctx context.Context) error { return a.ledger.StartRollout(ctx, start) }); err != nil {
		return err
	}
	a.logger.Info("rollout started", "rollout", a.definition.ID, "rehearsal", a.definition.Rehearsal, "snapshot", a.definition.Snapshot, "caller", a.definition.StartedBy)
	return nil
}
