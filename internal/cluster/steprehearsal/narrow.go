package steprehearsal

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// narrowEnvelope follows the failure of needed, the rehearsals of a stage or a commit. A fit has its envelope on all hosts of one recording,
// and a stage on some hosts of another, which can be worse. It returns the evidence for the widest narrower envelope that passes,
// or else failure with the reason why no such envelope may replace the rollout's.
func (s *Service) narrowEnvelope(ctx context.Context, rehearsal *gate.Rehearsal, needed []rehearsals.GateRehearsal, failure error) (result gate.Result, err error) {
	rollout, start := rehearsal.Mixes[0].Rollout, needed[0]
	// Only the verdicts on the snapshot of the start say whether an envelope needs an approval.
	start.SnapshotID = rollout.Snapshot
	if !slices.ContainsFunc(needed, func(other rehearsals.GateRehearsal) bool { return other.SnapshotID == start.SnapshotID }) {
		needed = append(needed, start)
	}
	search := envelopeSearch{Service: s, start: start, mixes: needed, attempt: rand.Text()}
	narrower, err := search.findNarrower(ctx)
	if narrower == nil {
		return result, cmp.Or(err, failure)
	}
	if err := mix.CheckNarrowing(start.Change, narrower, rehearsal.Measurements); err != nil {
		return result, fmt.Errorf("%w; %w", failure, err)
	}
	for index := range needed {
		needed[index].Change, needed[index].NeedsRollback = narrower, needed[index].SnapshotID == start.SnapshotID
	}
	if result.Evidence, err = s.collectEvidence(ctx, needed...); err != nil {
		return result, err
	}

	details, isCovered := records.DecodeDetails(rollout), false
	details.Narrowed = &spec.Envelopes{Envelope: narrower.Envelope, ServiceEnvelopes: narrower.ServiceEnvelopes}
	if err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		isCovered, err = s.admissions.CoversVariant(view, start.SnapshotID, details.ChangeDigest, narrower.Digest())
		return err
	}); err != nil {
		return result, err
	}
	if !isCovered {
		return result, fmt.Errorf("%w; it passes with `%v`, which needs an approval: state that in the change, rehearse it, and start it with --supersede",
			failure, details.Narrowed)
	}
	result.Narrowing = &plan.Narrowing{Details: details.Encode(), Description: details.Narrowed.String()}
	return result, nil
}

// envelopeSearch gives fitting.Narrow the required scenarios on several snapshots. Its scenario indexes count through those of each of mixes in turn.
type envelopeSearch struct {
	*Service
	// start has the snapshot of the rollout's start, as one of mixes does. All have the change that has failed.
	start    rehearsals.GateRehearsal
	mixes    []rehearsals.GateRehearsal
	required scenarioset.Set
	attempt  string
}

// findNarrower returns nil for a change with an alarm, which another digest must not evade.
func (e *envelopeSearch) findNarrower(ctx context.Context) (*spec.Change, error) {
	var policyEnvelope spec.Envelope
	var hasAlarm bool
	topology, topologyError := e.catalog.GetTopology(ctx, e.start.SnapshotID)
	err := e.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		policy, err := e.ledger.ReadPolicy(view)
		if err == nil {
			e.required, policyEnvelope, hasAlarm = policy.Required, policy.Envelope, len(view.ListAlarms(e.start.Change.Digest())) > 0
		}
		return err
	})
	if err := errors.Join(topologyError, err); err != nil || hasAlarm {
		return nil, err
	}
	return fitting.Narrow(fitting.Input{
		Fleet: &topology.Fleet, Change: e.start.Change, Modes: make([]spec.ChangeMode, len(e.mixes)*len(e.required)),
		Evaluate: func(request fitting.Request) (verdicts []*verdict.Verdict, err error) {
			if err = e.runProbes(ctx, request); err == nil {
				err = e.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
					verdicts, err = e.readVerdicts(view, request)
					return err
				})
			}
			return verdicts, err
		},
	}, policyEnvelope)
}

// runProbes rehearses request on all of its snapshots side by side, and waits for the ends.
func (e *envelopeSearch) runProbes(ctx context.Context, request fitting.Request) error {
	candidates := slices.Clone(e.mixes)
	for _, index := range request.ScenarioIndexes {
		candidate := &candidates[index/len(e.required)]
		candidate.Change, candidate.Attempt, candidate.Probes = request.Change, e.attempt, append(candidate.Probes, e.required[index%len(e.required)])
	}
	var ids []string
	for _, candidate := range candidates {
		if len(candidate.Probes) > 0 {
			submitted, err := e.rehearsals.SubmitGateRehearsal(ctx, candidate)
			if ids = append(ids, submitted...); err != nil {
				return err
			}
		}
	}
	return e.dispatcher.WaitForRehearsals(ctx, ids...)
}

// readVerdicts counts a pass at the start as a failure if it exceeds a margin that the rollout's envelope is within. It would need an approval.
func (e *envelopeSearch) readVerdicts(view *ledger.View, request fitting.Request) (verdicts []*verdict.Verdict, err error) {
	started, savedByMix := view.GetVerdicts(e.start.Change.Digest(), e.start.SnapshotID), make([]map[string]ledger.Verdict, len(e.mixes))
	for index := range e.mixes {
		savedByMix[index] = view.GetVerdicts(request.Change.Digest(), e.mixes[index].SnapshotID)
	}
	for _, index := range request.ScenarioIndexes {
		mixIndex, required := index/len(e.required), &e.required[index%len(e.required)]
		result, err := decodeVerdict(savedByMix[mixIndex], required)
		if err != nil {
			return nil, err
		}
		if e.mixes[mixIndex].SnapshotID == e.start.SnapshotID && fitting.ExceedsMargin(*result) {
			if wider, err := decodeVerdict(started, required); err == nil && !fitting.ExceedsMargin(*wider) {
				result.Result = verdict.Fail
			}
		}
		verdicts = append(verdicts, result)
	}
	return verdicts, nil
}

func decodeVerdict(saved map[string]ledger.Verdict, required *scenarioset.Scenario) (decoded *verdict.Verdict, err error) {
	encoded := saved[required.Digest].Canonical
	if encoded == nil {
		return nil, fmt.Errorf("the search for a narrower envelope has no verdict of scenario %s", required.Name)
	}
	err = json.Unmarshal(encoded, &decoded)
	return decoded, err
}
