package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

// tableHaltableRollouts holds the IDs of the rollouts whose values a permit may deliver or withdraw.
const tableHaltableRollouts Table = 'm'

// maxDecisionBytes bounds the uncompressed records of one decision.
const maxDecisionBytes = 512 << 20

// ErrNeedsVerdicts refuses a decision whose evidence lacks a passing verdict of a required scenario.
var ErrNeedsVerdicts = &RefusalError{Code: "needs_verdicts", Message: "the decision needs passing verdicts"}

var recordListDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecisionBytes))

// Decision is one atomic change of the live push. The ledger checks its versions, premises, verdicts, halts and host counts, and knows no other rule.
type Decision struct {
	Expected []RecordVersion `json:"expected"`
	Records  RecordList      `json:"records"`
	Premises *Premises       `json:"premises,omitempty"`
	// IsStaged only stores Records as a part of the first decision, which follows and makes them count.
	IsStaged bool `json:"staged,omitempty"`
	// Evidence is nil if the decision needs no verdict.
	Evidence *Evidence `json:"evidence,omitempty"`
	// Directions holds those in which no halt may be in force.
	Directions []Direction `json:"directions,omitempty"`
	// ReleasedStages no longer count against the policy's limits, also for Charge.
	ReleasedStages []string `json:"released_stages,omitempty"`
	// Charge is nil unless the decision starts a stage.
	Charge *Charge `json:"charge,omitempty"`
	// OpenedRollouts can be halted from now on. The halts of ClosedRollouts are cleared, and only those that are also opened can get new ones.
	OpenedRollouts []string `json:"opened_rollouts,omitempty"`
	ClosedRollouts []string `json:"closed_rollouts,omitempty"`
	// UnfinishedRollouts keep their snapshots, and have the fleet-wide halts in their history, until they are among EndedRollouts.
	UnfinishedRollouts []UnfinishedRollout `json:"unfinished_rollouts,omitempty"`
	EndedRollouts      []string            `json:"ended_rollouts,omitempty"`
	// NeededControllers holds the digests of executables that outlast their snapshots from now on.
	NeededControllers []string `json:"needed_controllers,omitempty"`
	// ConsumedApprovals holds the keys of the approvals that no further start may use.
	ConsumedApprovals []string `json:"consumed_approvals,omitempty"`
	// OverriddenHalts no longer stop the reverse direction of their Rollout. GateHalts are new.
	OverriddenHalts []HaltReference `json:"overridden_halts,omitempty"`
	GateHalts       []HaltReference `json:"gate_halts,omitempty"`
	// IncidentHalts stop neither direction of their Rollout from now on.
	IncidentHalts []HaltReference `json:"incident_halts,omitempty"`
	// Resume, unless it is nil, has the effect of ResumeRollouts. It needs version5.
	Resume *Intervention `json:"resume,omitempty"`
	Events []Event       `json:"events,omitempty"`
}

// RecordList is compressed in a command, because a fleet-wide decision writes a similar record for each service.
type RecordList []Record

// Evidence names the rehearsals that must have a passing verdict for each scenario of the policy.
type Evidence struct {
	Rehearsed []Rehearsed      `json:"rehearsed"`
	BuiltIn   BuiltInScenarios `json:"built_in"`
	// NeedsRollback also requires BuiltIn.Rollback.
	NeedsRollback bool `json:"needs_rollback,omitempty"`
}

// Rehearsed names the verdicts of one change on one snapshot.
type Rehearsed struct {
	Change   string `json:"change"`
	Snapshot string `json:"snapshot"`
}

// Direction is the delivery or the withdrawal of a rollout's values. Only a fleet-wide halt stops the empty Rollout.
type Direction struct {
	Rollout   string `json:"rollout,omitempty"`
	IsReverse bool   `json:"reverse,omitempty"`
}

// HaltReference pairs a halt's ID with a rollout's.
type HaltReference struct {
	Halt    string `json:"halt"`
	Rollout string `json:"rollout"`
	// Cause is the detail of a new halt's event.
	Cause string `json:"cause,omitempty"`
}

// SplitFirst divides the ledger's first decision into staged ones with about maxBytes of records each, and a last one that makes all count.
// The last one has the first record, and expects only the first version.
func (d Decision) SplitFirst(maxBytes int) (parts []Decision) {
	remaining, byteCount := d.Records[1:], 0
	for end := 0; end < len(remaining); end++ {
		if byteCount += len(remaining[end].Data); byteCount > maxBytes {
			parts = append(parts, Decision{Records: remaining[:end+1], IsStaged: true})
			remaining, byteCount, end = remaining[end+1:], 0, -1
		}
	}
	d.Records, d.Expected = slices.Concat(d.Records[:1], remaining), d.Expected[:1]
	return append(parts, d)
}

// MarshalJSON encodes the list as compressed JSON.
func (l RecordList) MarshalJSON() ([]byte, error) {
	encoded, err := json.Marshal([]Record(l))
	if err != nil {
		return nil, err
	}
	if len(encoded) > maxDecisionBytes {
		return nil, &sizeError{len(encoded), maxDecisionBytes}
	}
	return json.Marshal(batchEncoder.EncodeAll(encoded, nil))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (l *RecordList) UnmarshalJSON(data []byte) error {
	compressed, err := decodeInput[[]byte](data)
	if err != nil {
		return err
	}
	encoded, err := recordListDecoder.DecodeAll(compressed, nil)
	if err == nil {
		*l, err = decodeInput[[]Record](encoded)
	}
	return err
}

var commitDecisionCommand = defineCommand("commit_decision", version4, applyCommitDecision)

// CommitDecision applies decision, or refuses it with ErrConflict for a version, ErrOutdated, ErrNeedsVerdicts, or ErrGateRefused for a halt
// or a host count. A retry with the same requestID returns the first success.
func (l *Ledger) CommitDecision(ctx context.Context, requestID string, decision Decision) error {
	decision.Premises = l.selectPremises(decision.Premises)
	_, err := commitDecisionCommand.execute(ctx, l, requestID, decision)
	return err
}

func applyCommitDecision(tx *transaction, decision Decision) (none struct{}, err error) {
	for _, expected := range decision.Expected {
		if err := tx.checkVersion(expected); err != nil {
			return none, err
		}
	}
	if err := cmp.Or(checkRecordKeys(decision.Records), tx.checkPremises(decision.Premises), tx.checkDirections(decision.Directions), tx.checkEvidence(&decision)); err != nil {
		return none, err
	}
	if decision.IsStaged {
		if tx.HasPushRecords() {
			return none, newRefusal(ErrConflict, "records can be staged only before the first decision")
		}
		_, err = tx.putDecidedRecords(decision.Records)
		return none, err
	}
	for _, stage := range decision.ReleasedStages {
		tx.releaseCharge(stage)
	}
	if decision.Charge != nil {
		if err := tx.addCharge(decision.Charge); err != nil {
			return none, err
		}
	}
	keys, err := tx.putDecidedRecords(decision.Records)
	if err != nil {
		return none, err
	}
	tx.recordPushChanges(keys)
	for _, event := range decision.Events {
		if tx.recordEvent(event); event.Kind == EventStarted && decision.Premises != nil {
			tx.indexApprovals(event.Rollout, decision.Premises)
		}
	}
	return none, cmp.Or(tx.updateRollouts(&decision), tx.updateHalts(&decision))
}

func (v *View) checkDirections(directions []Direction) error {
	for _, halt := range v.ListHalts() {
		for _, direction := range directions {
			if halt.StopsRollout(direction.Rollout, direction.IsReverse) {
				return newRefusal(ErrGateRefused, "halt %s is in force until `twin rollout resume %s`", halt.ID, cmp.Or(halt.Rollout, "--all"))
			}
		}
	}
	return nil
}

func (v *View) checkEvidence(decision *Decision) error {
	evidence := decision.Evidence
	if evidence == nil && (decision.Charge == nil || decision.Charge.IsReverse) {
		return nil
	}
	if evidence == nil || len(evidence.Rehearsed) == 0 {
		return newRefusal(ErrNeedsVerdicts, "the decision names no rehearsal")
	}
	required, err := v.listRequiredScenarios(evidence.BuiltIn)
	if evidence.NeedsRollback {
		required = append(required, evidence.BuiltIn.Rollback)
	}
	for _, rehearsed := range evidence.Rehearsed {
		err = cmp.Or(err, v.checkVerdicts(rehearsed.Change, rehearsed.Snapshot, required))
	}
	if err != nil {
		return newRefusal(ErrNeedsVerdicts, "%v", err)
	}
	return nil
}

func (v *View) isHaltable(rolloutID string) bool {
	_, found := v.reader.Get(tableHaltableRollouts, rolloutID)
	if found || !v.HasPushRecords() {
		return found || v.OpenLegacy().IsHaltable(rolloutID)
	}
	// Hosts also catch up with the complete rollouts that the migration has omitted.
	old, _ := v.OpenLegacy().GetRollout(rolloutID)
	return v.HasVersion5() && old.Outcome == legacy.OutcomeComplete
}

func (tx *transaction) updateHalts(decision *Decision) error {
	if decision.Resume != nil {
		if _, err := applyResume(tx, *decision.Resume); err != nil {
			return err
		}
	}
	for _, id := range decision.ClosedRollouts {
		if err := checkIdentifiers("rollout ID", id); err != nil {
			return err
		}
		tx.batch.Delete(tableHaltableRollouts, id)
		tx.clearOwnHalts(id)
	}
	for _, id := range decision.OpenedRollouts {
		tx.putRecord(tableHaltableRollouts, id, id)
	}
	for _, reference := range decision.OverriddenHalts {
		if halt, found := tx.GetHalt(reference.Halt); found && !slices.Contains(halt.RevertedRollouts, reference.Rollout) {
			halt.RevertedRollouts = append(halt.RevertedRollouts, reference.Rollout)
			tx.putHalt(halt)
		}
	}
	for _, reference := range decision.IncidentHalts {
		halt, found := tx.GetHalt(reference.Halt)
		if !found || halt.Rollout != "" || tx.isRestoreHalt(halt) {
			return newRefusal(ErrGateRefused, "no incident is exempt from halt %.80q", reference.Halt)
		}
		halt.IncidentRollouts = append(halt.IncidentRollouts, reference.Rollout)
		tx.putHalt(halt)
	}
	for _, reference := range decision.GateHalts {
		halt, _ := tx.GetHalt(reference.Halt)
		halt.ID, halt.Rollout, halt.CreatedBy = reference.Halt, reference.Rollout, gateActor
		if _, err := tx.recordHalt(halt, reference.Cause); err != nil {
			return err
		}
	}
	return nil
}
