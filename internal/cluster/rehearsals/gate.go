package rehearsals

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

func selectGatePriority(isIncident bool) api.Priority {
	if isIncident {
		return api.PriorityIncident
	}
	return api.PriorityUrgent
}

// normalizeGateRequest is NormalizeRequest that also accepts api.PriorityIncident.
func normalizeGateRequest(request *api.RehearsalRequest) error {
	if request.Priority == api.PriorityIncident {
		request.Priority = api.PriorityUrgent
		defer func() { request.Priority = api.PriorityIncident }()
	}
	return NormalizeRequest(request)
}

// GateRehearsal describes the verdicts that a start, a stage or a revert needs.
type GateRehearsal struct {
	Change     *spec.Change
	SnapshotID string
	Submitter  string
	// Probes, unless it is empty, replaces the required scenarios.
	Probes scenarioset.Set
	// Attempt is part of the rehearsals' IDs. A retry with the same one, also under a new leader, finds the same rehearsals.
	Attempt       string
	NeedsRollback bool
	IsIncident    bool
	// ApprovedRisks holds those for which the rehearsal of a start asks nobody again.
	ApprovedRisks []ledger.Risk
}

// selectPriority gives the gate only a submitter's fair share for the steps that no person waits for, because they can fill all cores.
func (g *GateRehearsal) selectPriority() api.Priority {
	if g.Submitter == schema.GateActor && !g.IsIncident {
		return api.PriorityNormal
	}
	return selectGatePriority(g.IsIncident)
}

// SubmitGateRehearsal starts rehearsals of the scenarios that have no verdict yet, and returns their IDs.
func (s *Service) SubmitGateRehearsal(ctx context.Context, needed GateRehearsal) (ids []string, err error) {
	digest := needed.Change.Digest()
	var groups []scenarioset.Set
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
		if err != nil {
			return err
		}
		// The rollback scenario is a group of its own if the policy omits it, because the policy may use its name.
		if groups = []scenarioset.Set{policy.Required}; len(needed.Probes) > 0 {
			groups[0] = needed.Probes
		}
		if _, isRequired := policy.Required.FindDigest(scenarioset.GetRollback().Digest); needed.NeedsRollback && !isRequired {
			groups = append(groups, scenarioset.Set{scenarioset.GetRollback()})
		}
		saved := view.RemoveSuspects(view.GetVerdicts(digest, needed.SnapshotID))
		groups = slices.DeleteFunc(groups, func(group scenarioset.Set) bool {
			return !slices.ContainsFunc(group, func(required scenarioset.Scenario) bool { return saved[required.Digest].Result == "" })
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := s.checkEnvelopeIsPinned(ctx, needed); err != nil {
			return nil, err
		}
		sealed, err := s.secrets.SealStoredChange(ctx, needed.SnapshotID, needed.Change)
		if err != nil {
			return nil, err
		}
		request := api.RehearsalRequest{Change: sealed, Snapshot: needed.SnapshotID, Priority: needed.selectPriority()}
		key := needed.Attempt + digest + needed.SnapshotID
		for _, required := range group {
			request.Scenarios, key = append(request.Scenarios, required.Definition), key+required.Digest
		}
		id := fmt.Sprintf("%x", sha256.Sum256([]byte(key)))[:rehearsalrecord.IDLength]
		if err := s.acceptRehearsal(ctx, id, needed, request); err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// checkEnvelopeIsPinned refuses a change with a key that has become opaque since it was submitted. An envelope
// would give the change another digest, and its live stages would not enforce it.
func (s *Service) checkEnvelopeIsPinned(ctx context.Context, needed GateRehearsal) error {
	topology, err := s.catalog.GetTopology(ctx, needed.SnapshotID)
	if err != nil {
		return err
	}
	keys, envelope := topology.Config.ListOpaqueKeys(needed.Change), needed.Change.Envelope
	if len(keys) == 0 || envelope.CPUCost != 0 && envelope.StartupTime != 0 {
		return nil
	}
	return api.Errorf(api.CodeGateRefused, "the newest fleet.yaml no longer declares key %s, and the change was rehearsed without "+
		"an envelope for it: declare the key again, or rehearse the change again and start it with --supersede", keys[0])
}

// RunGateRehearsal is SubmitGateRehearsal that also waits for the rehearsals to end.
func (s *Service) RunGateRehearsal(ctx context.Context, needed GateRehearsal) (ids []string, err error) {
	ids, err = s.SubmitGateRehearsal(ctx, needed)
	return ids, cmp.Or(s.dispatcher.WaitForRehearsals(ctx, ids...), err)
}

// SubmitRefit submits the change of needed as its author stated it, so that twin fits it again. Rehearsal id gets the submitter
// and the teams of previous, because they decide who may approve it, and its bindings.
func (s *Service) SubmitRefit(ctx context.Context, id string, previous *rehearsalrecord.Record, needed GateRehearsal) error {
	sealed, err := s.secrets.SealStoredChange(ctx, needed.SnapshotID, needed.Change)
	if err != nil {
		return err
	}
	request := api.RehearsalRequest{Change: sealed.RemoveFit(), Snapshot: needed.SnapshotID, Priority: selectGatePriority(needed.IsIncident)}
	if err := normalizeGateRequest(&request); err != nil {
		return err
	}
	refit := submission{
		RehearsalRequest: request, isSealed: true, canFit: true, teams: previous.Submission.Teams, reviewed: &previous.Submission, statedChange: previous.StatedChange,
	}
	return s.acceptNormalizedRehearsal(ctx, id, previous.Submitter, refit)
}
