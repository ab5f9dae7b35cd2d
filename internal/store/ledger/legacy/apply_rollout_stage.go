package legacy

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

type advanceRolloutInput struct {
	Proposal Proposal                `json:"proposal"`
	BuiltIn  schema.BuiltInScenarios `json:"built_in,omitzero"`
	// Mix has the verdicts of a forward stage.
	Mix RehearsedMix `json:"mix,omitzero"`
}

func applyAdvanceRollout(tx *Transaction, input advanceRolloutInput) (none struct{}, err error) {
	proposal := &input.Proposal
	r, err := tx.FindRollout(proposal.Rollout)
	if err != nil {
		return none, err
	}
	isAllowed := !r.HasEnded() || proposal.Action == ActionFinish || r.IsCatchingUp && proposal.Action != ActionReverse
	isAllowed = isAllowed || r.KeepsShare && proposal.Action == ActionWait
	if r.CountStages() != proposal.ExpectedStage || r.Revision != proposal.ExpectedRevision || !isAllowed {
		return none, schema.NewRefusal(schema.ErrConflict, "the proposal for stage %d and revision %d of rollout %s is out of date", proposal.ExpectedStage, proposal.ExpectedRevision, r.ID)
	}
	r.Checkpoint, r.WaitingFor = proposal.Checkpoint, proposal.WaitingFor
	if r.HasEnded() && proposal.Action == ActionFinish {
		tx.releaseStage(r)
		return none, nil
	}
	switch proposal.Action {
	case ActionWait:
		tx.putRecord(TableRollouts, r.ID, r)
		return none, nil
	case ActionRelease:
		tx.releaseBudgets(r)
	case ActionReverse:
		r.IsReversing, r.Reason = true, proposal.Reason
		tx.RecordEvent(schema.Event{Kind: schema.EventReversed, Rollout: r.ID, Detail: r.Reason})
	case ActionStage:
		err = tx.startStage(r, &input)
	case ActionFinish:
		err = tx.finishRollout(r, &input)
	default:
		err = schema.NewRefusal(schema.ErrInvalid, "action %.80q is unknown", proposal.Action)
	}
	tx.putRollout(r)
	return none, err
}

// releaseStage frees the budgets that an ended rollout holds. A host that has not confirmed a catch-up
// stage needs another one.
func (tx *Transaction) releaseStage(r *Rollout) {
	if r.IsCatchingUp {
		for _, record := range tx.listUnconfirmedHosts(r) {
			record.Status = HostBehind
			tx.putRolloutHost(r.ID, record)
		}
	}
	tx.releaseBudgets(r)
	r.IsCatchingUp, r.CatchUpBake, r.WaitingFor = false, 0, ""
	r.MergedRollouts, r.OverlappingRollouts, r.CatchUpBudget = nil, nil, 0
	tx.putRollout(r)
}

// releaseBudgets frees the budgets of the current stage, which then permits nothing.
func (tx *Transaction) releaseBudgets(r *Rollout) {
	key := formatStageKey(r.ID, r.CountStages()-1)
	if stage, found := getRecord[Stage](tx.View, tableStages, key); found && len(r.Charged) > 0 {
		stage.ReleasedAt = tx.now
		tx.putRecord(tableStages, key, stage)
	}
	r.Charged = nil
}

// listUnconfirmedHosts returns the hosts that may have applied a stage without confirming it.
// Each stage lists them again, so the current one has them all.
func (v *View) listUnconfirmedHosts(r *Rollout) (records []HostRecord) {
	for _, host := range v.ListStageHosts(r.ID, r.CountStages()-1) {
		if record, _ := v.GetRolloutHost(r.ID, host); record.Status == HostListed {
			records = append(records, record)
		}
	}
	return records
}

// closeStage checks the halts and that a forward proposal knows the current membership, releases
// the departed hosts, and returns the other unconfirmed ones.
func (tx *Transaction) closeStage(r *Rollout, proposal *Proposal) (unconfirmed []HostRecord, err error) {
	if latest, _ := tx.getLatestRecording(); latest.ID != proposal.Recording && !r.IsReversing {
		return nil, schema.NewRefusal(schema.ErrConflict, "the proposal uses the membership of recording %.12q; the latest is %.12q", proposal.Recording, latest.ID)
	}
	for _, record := range tx.listUnconfirmedHosts(r) {
		if _, hasDeparted := slices.BinarySearch(proposal.Departed, record.Name); hasDeparted {
			record.Status = HostDeparted
			tx.putRolloutHost(r.ID, record)
		} else {
			unconfirmed = append(unconfirmed, record)
		}
	}
	return unconfirmed, tx.checkNotHalted(r)
}

func (tx *Transaction) startStage(r *Rollout, input *advanceRolloutInput) error {
	proposal := &input.Proposal
	listed, err := tx.closeStage(r, proposal)
	_, policyError := tx.ListRequiredScenarios(input.BuiltIn)
	policy := tx.GetLimits()
	if err = cmp.Or(err, policyError, tx.CheckCatchUpVerdicts(r, input.BuiltIn)); err != nil {
		return err
	}
	if r.NeedsVerdicts(proposal) {
		if err := tx.admitForwardStage(r, input.Mix, input.BuiltIn); err != nil {
			return err
		}
	}
	budget, err := tx.chargeUnconfirmed(r, &policy, proposal, listed)
	if err != nil {
		return err
	}
	for _, record := range listed {
		tx.listHost(r, record)
	}
	for _, member := range proposal.Hosts {
		record, _ := tx.GetRolloutHost(r.ID, member.Name)
		if schema.CheckIdentifiers("host", member.Name) != nil || record.Status == "" && (r.HasEnded() || !r.TargetsHost(member)) || !record.NeedsStage(r.IsReversing) {
			return schema.NewRefusal(schema.ErrInvalid, "host %.80q is not eligible for stage %d of rollout %s", member.Name, r.CountStages(), r.ID)
		}
		if err := budget.ChargeHost(member.Service); err != nil {
			return schema.NewRefusal(schema.ErrGateRefused, "stage %d cannot list host %s: %v", r.CountStages(), member.Name, err)
		}
		record.Member = member
		tx.listHost(r, record)
		listed = append(listed, record)
	}
	if len(listed) == 0 {
		return schema.NewRefusal(schema.ErrInvalid, "stage %d of rollout %s has no hosts", r.CountStages(), r.ID)
	}
	tx.updateLayerHosts(r.ID, listed, !r.IsReversing)
	tx.recordStage(r, budget, listed, input.Mix.Snapshot)
	if r.HasEnded() && tx.HasVersion3() {
		tx.recordOverlaps(r)
	}
	return nil
}

// recordOverlaps links r, which the caller stores, with each rollout that has an open catch-up stage and changes a service of r's stage.
func (tx *Transaction) recordOverlaps(r *Rollout) {
	isCharged := func(service string) bool { return r.Charged[service] > 0 }
	for _, other := range tx.ListOpenRollouts() {
		if other.ID == r.ID || !other.IsCatchingUp || !other.Checkpoint.IsStageOpen || !slices.ContainsFunc(other.Services, isCharged) {
			continue
		}
		if !slices.Contains(r.OverlappingRollouts, other.ID) {
			r.OverlappingRollouts = append(slices.Clip(r.OverlappingRollouts), other.ID)
		}
		if !slices.Contains(other.OverlappingRollouts, r.ID) {
			other.OverlappingRollouts = append(slices.Clip(other.OverlappingRollouts), r.ID)
			tx.putRollout(&other)
		}
	}
}

// chargeUnconfirmed returns the next stage's budget. Hosts that are still charged keep their
// share; those that an abort released must fit again.
func (v *View) chargeUnconfirmed(r *Rollout, policy *spec.Policy, proposal *Proposal, unconfirmed []HostRecord) (*Budget, error) {
	if len(r.Charged) > 0 {
		return NewBudget(r, policy, proposal, v.ListOpenRollouts(), unconfirmed), nil
	}
	budget := NewBudget(r, policy, proposal, v.ListOpenRollouts(), nil)
	for _, record := range unconfirmed {
		if err := budget.ChargeHost(record.Service); err != nil {
			return nil, schema.NewRefusal(schema.ErrGateRefused, "stage %d cannot list host %s again: %v", r.CountStages(), record.Name, err)
		}
	}
	return budget, nil
}

// listHost records that r's next stage lists a host.
func (tx *Transaction) listHost(r *Rollout, record HostRecord) {
	record.Status, record.IsReverse = HostListed, r.IsReversing
	record.Stage, record.ListedAt = r.CountStages(), tx.now
	tx.putRolloutHost(r.ID, record)
}

func (tx *Transaction) recordStage(r *Rollout, budget *Budget, listed []HostRecord, snapshotID string) {
	r.Charged, r.TargetHostCount = map[string]int{}, budget.TargetHostCount
	names := make([]string, len(listed))
	for index, record := range listed {
		names[index] = record.Name
		r.Charged[record.Service]++
	}
	slices.Sort(names)
	key := formatStageKey(r.ID, r.CountStages())
	tx.putRecord(tableStageHosts, key, names)
	tx.putRecord(tableStages, key, Stage{
		Index: r.CountStages(), IsReverse: r.IsReversing, Budget: budget.StageHosts, HostCount: len(names), Bake: budget.Bake, StartedAt: tx.now,
		IsCatchUp: r.HasEnded(), Snapshot: snapshotID,
	})
	if r.IsReversing {
		r.ReverseStageCount++
	} else {
		r.ForwardStageCount++
	}
}

func (tx *Transaction) finishRollout(r *Rollout, input *advanceRolloutInput) error {
	unconfirmed, err := tx.closeStage(r, &input.Proposal)
	if err != nil {
		return err
	}
	if len(unconfirmed) > 0 {
		return schema.NewRefusal(schema.ErrGateRefused, "%d hosts have not confirmed the last stage of rollout %s", len(unconfirmed), r.ID)
	}
	if r.NeedsVerdicts(&input.Proposal) && tx.HasVersion3() {
		if err := tx.admitForwardStage(r, input.Mix, input.BuiltIn); err != nil {
			return err
		}
	}
	r.Charged = nil
	if r.IsReversing {
		tx.endRollout(r, OutcomeReverted, "")
	} else {
		tx.endRollout(r, OutcomeComplete, "")
	}
	return nil
}
