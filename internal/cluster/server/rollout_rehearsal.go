package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	rollbackScenarioName = "rollback"
	// gateSubmitter submits the rehearsals of stages, and creates derived snapshots.
	gateSubmitter = "the gate"
)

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

// gateRehearsal describes the verdicts that a start, a stage or a revert needs.
type gateRehearsal struct {
	change     *spec.Change
	snapshotID string
	submitter  string
	// attempt is part of the rehearsals' IDs. A retry with the same one, also under a new leader, finds the same rehearsals.
	attempt       string
	needsRollback bool
	isIncident    bool
}

// selectPriority gives the gate only a submitter's fair share for the steps that no person waits for, because they can fill all cores.
func (g *gateRehearsal) selectPriority() api.Priority {
	if g.submitter == gateSubmitter && !g.isIncident {
		return api.PriorityNormal
	}
	return selectGatePriority(g.isIncident)
}

// submitGateRehearsal starts rehearsals of the scenarios that have no verdict yet, and returns their IDs.
func (l *leaderState) submitGateRehearsal(ctx context.Context, needed gateRehearsal) (ids []string, err error) {
	digest := needed.change.Digest()
	var groups []scenarioSet
	err = l.readLedger(ctx, func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		if err != nil {
			return err
		}
		// The rollback scenario is a group of its own if the policy omits it, because the policy may use its name.
		groups = []scenarioSet{policy.required}
		if _, isRequired := policy.required.findDigest(getRollbackScenario().Digest); needed.needsRollback && !isRequired {
			groups = append(groups, scenarioSet{getRollbackScenario()})
		}
		saved := view.RemoveSuspects(view.GetVerdicts(digest, needed.snapshotID))
		groups = slices.DeleteFunc(groups, func(group scenarioSet) bool {
			return !slices.ContainsFunc(group, func(required encodedScenario) bool { return saved[required.Digest].Result == "" })
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := l.checkEnvelopeIsPinned(ctx, needed); err != nil {
			return nil, err
		}
		sealed, err := l.sealStoredChange(ctx, needed.snapshotID, needed.change)
		if err != nil {
			return nil, err
		}
		request := api.RehearsalRequest{Change: sealed, Snapshot: needed.snapshotID, Priority: needed.selectPriority()}
		key := needed.attempt + digest + needed.snapshotID
		for _, required := range group {
			request.Scenarios, key = append(request.Scenarios, required.definition), key+required.Digest
		}
		id := fmt.Sprintf("%x", sha256.Sum256([]byte(key)))[:rehearsalIDLength]
		if err := l.acceptRehearsal(ctx, id, needed.submitter, request); err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// checkEnvelopeIsPinned refuses a change with a key that has become opaque since it was submitted. An envelope
// would give the change another digest, and its live stages would not enforce it.
func (l *leaderState) checkEnvelopeIsPinned(ctx context.Context, needed gateRehearsal) error {
	topology, err := l.topologies.getTopology(ctx, needed.snapshotID)
	if err != nil {
		return err
	}
	keys, envelope := topology.Config.ListOpaqueKeys(needed.change), needed.change.Envelope
	if len(keys) == 0 || envelope.CPUCost != 0 && envelope.StartupTime != 0 {
		return nil
	}
	return api.Errorf(api.CodeGateRefused, "the newest fleet.yaml no longer declares key %s, and the change was rehearsed without "+
		"an envelope for it: declare the key again, or rehearse the change again and start it with --supersede", keys[0])
}

// runGateRehearsal is submitGateRehearsal that also waits for the rehearsals to end.
func (l *leaderState) runGateRehearsal(ctx context.Context, needed gateRehearsal) (ids []string, err error) {
	ids, err = l.submitGateRehearsal(ctx, needed)
	return ids, cmp.Or(l.waitForRehearsals(ctx, ids...), err)
}

// waitForRehearsals returns an error if ctx or the leader's term has ended.
func (l *leaderState) waitForRehearsals(ctx context.Context, ids ...string) error {
	for _, id := range ids {
		l.waitForRehearsal(ctx, id, maxScenarioCount)
	}
	if l.term.Err() != nil {
		return api.Errorf(api.CodeUnavailable, "server %s no longer leads", l.config.Address)
	}
	return ctx.Err()
}

func (r *rehearsalRecord) decodeChange() (*spec.Change, error) {
	change := &spec.Change{}
	if err := change.UnmarshalStored(r.request.Change); err != nil {
		return nil, api.Errorf(api.CodeInternal, "decode the change of rehearsal %s: %v", r.ID, err)
	}
	return change, nil
}
