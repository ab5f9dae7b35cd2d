package legacy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// The files version1_*.go apply the rollout entries of version1, which this release never proposes. A log can
// still hold some that other replicas have applied, so these rules and records must never change. They share
// no type that a later version extends.

// Tables that only version1 has.
const (
	tableEndIndex         Table = 'E'
	tableUnconfirmedIndex Table = 'U'
	tableMultipliedValues Table = 'V'
)

const anyRolloutEndPrefix = "any" + keySeparator

var errRefusedInVersion1 = schema.NewRefusal(schema.ErrGateRefused, "the rules of ledger version 1 refuse the command")

// Version1Handlers takes precedence over Handlers for an entry of version 1.
var Version1Handlers = map[string]Handler{
	"start_rollout":   newVersion1Handler((*Transaction).startRolloutV1),
	"advance_rollout": newVersion1Handler((*Transaction).advanceRolloutV1),
	"report_hosts":    newVersion1Handler((*Transaction).reportHostsV1),
	"abort_rollout":   newVersion1Handler((*Transaction).abortRolloutV1),
	"revert_rollout":  newVersion1Handler((*Transaction).revertRolloutV1),
}

func newVersion1Handler[Input any](apply func(*Transaction, Input) (isAccepted bool)) Handler {
	return newHandler(func(tx *Transaction, input Input) (none struct{}, err error) {
		if !apply(tx, input) {
			err = errRefusedInVersion1
		}
		return none, err
	})
}

type changeV1 struct {
	Name string `json:"name,omitempty"`
	// Services is "all" or a list of names.
	Services json.RawMessage            `json:"services"`
	Set      map[string]json.RawMessage `json:"set,omitempty"`
	Multiply map[string]json.RawMessage `json:"multiply,omitempty"`
	Rollout  []spec.Stage               `json:"rollout,omitempty"`
}

// listServices returns nil for a fleet-wide change.
func (c *changeV1) listServices() (names []string) {
	_ = json.Unmarshal(c.Services, &names)
	return names
}

func (c *changeV1) listKeys() []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(c.Set)), maps.Keys(c.Multiply))
}

func (c *changeV1) listStages() []spec.Stage {
	if len(c.Rollout) > 0 {
		return c.Rollout
	}
	var stages []spec.Stage
	for _, budget := range []spec.Budget{{Hosts: 1}, {Fraction: spec.One / 100}, {Fraction: spec.One / 10}, {Fraction: spec.One / 4}} {
		stages = append(stages, spec.Stage{Budget: budget, Bake: 10 * spec.Minute})
	}
	return stages
}

func (c *changeV1) sharesKey(other *changeV1) bool {
	intersects := func(a, b []string) bool {
		return slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
	}
	services, otherServices := c.listServices(), other.listServices()
	return intersects(c.listKeys(), other.listKeys()) && (services == nil || otherServices == nil || intersects(services, otherServices))
}

type definitionV1 struct {
	ID        string          `json:"id"`
	Rehearsal string          `json:"rehearsal"`
	StartedBy string          `json:"started_by"`
	Change    changeV1        `json:"change"`
	Snapshot  string          `json:"snapshot"`
	Pusher    json.RawMessage `json:"pusher"`
}

type rolloutV1 struct {
	definitionV1
	ChangeDigest       string          `json:"change_digest"`
	Sequence           uint64          `json:"sequence"`
	StartedAt          time.Time       `json:"started_at"`
	Revision           uint64          `json:"revision"`
	IsReversing        bool            `json:"reversing,omitempty"`
	Reason             string          `json:"reason,omitempty"`
	WaitingFor         string          `json:"waiting_for,omitempty"`
	ForwardStageCount  int             `json:"forward_stage_count"`
	ReverseStageCount  int             `json:"reverse_stage_count"`
	Charged            map[string]int  `json:"charged,omitempty"`
	TargetHostCount    int             `json:"target_host_count"`
	UpdatedHostCount   int             `json:"updated_host_count"`
	UnhealthyHostCount int             `json:"unhealthy_host_count"`
	Checkpoint         json.RawMessage `json:"checkpoint"`
	Outcome            Outcome         `json:"outcome,omitempty"`
	EndedAt            time.Time       `json:"ended_at,omitzero"`
	EndSequence        uint64          `json:"end_sequence,omitempty"`
	CompletedAt        time.Time       `json:"completed_at,omitzero"`
}

// rolloutEndV1 is an entry of tableEndIndex, which sorts later ends first.
type rolloutEndV1 struct {
	ID       string    `json:"id"`
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
}

func (r *rolloutV1) countStages() int { return r.ForwardStageCount + r.ReverseStageCount }

func (r *rolloutV1) listEndKeys() []string {
	suffix := formatIndexKey(r.EndSequence)
	keys := []string{anyRolloutEndPrefix + suffix}
	services := r.Change.listServices()
	if services == nil {
		keys = append(keys, "fleet"+keySeparator+suffix)
	}
	for _, service := range services {
		keys = append(keys, "service/"+service+keySeparator+suffix)
	}
	return keys
}

func (tx *Transaction) getRolloutV1(id string) (*rolloutV1, bool) {
	r, found := getRecord[rolloutV1](tx.View, TableRollouts, id)
	return &r, found
}

func (tx *Transaction) listOpenRolloutsV1() (open []*rolloutV1) {
	for id := range scanRecords[string](tx.View, TableOpenRolloutIndex, "") {
		r, _ := tx.getRolloutV1(id)
		open = append(open, r)
	}
	return open
}

// listActiveRolloutsV1 returns the rollouts that are under way or ended after cutoff.
func (tx *Transaction) listActiveRolloutsV1(cutoff time.Time) []*rolloutV1 {
	active := slices.DeleteFunc(tx.listOpenRolloutsV1(), func(r *rolloutV1) bool { return r.Outcome != "" })
	for end := range scanRecords[rolloutEndV1](tx.View, tableEndIndex, anyRolloutEndPrefix) {
		if end.Time.Before(cutoff) {
			break
		}
		r, _ := tx.getRolloutV1(end.ID)
		active = append(active, r)
	}
	return active
}

func (tx *Transaction) listStoppingHaltsV1(r *rolloutV1) []schema.HaltRecord {
	return tx.ListStoppingHalts(&Rollout{Definition: Definition{ID: r.ID}, IsReversing: r.IsReversing})
}

func (tx *Transaction) putRolloutV1(r *rolloutV1) {
	r.Revision++
	tx.putRecord(TableRollouts, r.ID, r)
	if r.Outcome != "" && len(r.Charged) == 0 {
		tx.batch.Delete(TableOpenRolloutIndex, r.ID)
	} else {
		tx.putRecord(TableOpenRolloutIndex, r.ID, r.ID)
	}
}

func (tx *Transaction) endRolloutV1(r *rolloutV1, outcome Outcome) {
	r.Outcome, r.WaitingFor, r.EndedAt, r.EndSequence = outcome, "", tx.now, tx.advanceSequence("rollout_ends")
	for previous := range scanRecords[rolloutEndV1](tx.View, tableEndIndex, anyRolloutEndPrefix) {
		if previous.Time.After(r.EndedAt) {
			r.EndedAt = previous.Time
		}
		break
	}
	if outcome == OutcomeComplete {
		r.CompletedAt = r.EndedAt
	} else {
		tx.ClearOwnHalts(r.ID)
	}
	for _, key := range r.listEndKeys() {
		tx.putRecord(tableEndIndex, key, rolloutEndV1{r.ID, r.EndSequence, r.EndedAt})
	}
}

type startInputV1 struct {
	Definition       definitionV1               `json:"definition"`
	MultipliedValues map[string]json.RawMessage `json:"multiplied_values"`
	TargetHostCount  int                        `json:"target_host_count"`
	BuiltIn          schema.BuiltInScenarios    `json:"built_in"`
}

func (tx *Transaction) startRolloutV1(start startInputV1) bool {
	if _, isRetry := tx.getRolloutV1(start.Definition.ID); isRetry {
		return true
	}
	// The proposer took the change from the rehearsal, so it has that digest.
	change := tx.GetRehearsedChange(start.Definition.Rehearsal)
	r := &rolloutV1{
		definitionV1: start.Definition, ChangeDigest: change, TargetHostCount: start.TargetHostCount, StartedAt: tx.now,
		Checkpoint: json.RawMessage(`{"now":0,"stage_count":0,"confirmed_count":0,"stage_started_at":0,"applied_at":0}`),
	}
	if !tx.isStartAdmittedV1(r, start.BuiltIn) {
		return false
	}
	r.Sequence = tx.advanceSequence(rolloutSequenceCounter)
	for service, values := range start.MultipliedValues {
		tx.putRecord(tableMultipliedValues, r.ID+keySeparator+service, values)
	}
	tx.putRecord(tableRolloutIndex, formatIndexKey(r.Sequence), r.ID)
	tx.putRolloutV1(r)
	return true
}

func (tx *Transaction) isStartAdmittedV1(r *rolloutV1, builtIn schema.BuiltInScenarios) bool {
	snapshot, found := tx.GetSnapshot(r.Snapshot)
	isStale := tx.now.Sub(snapshot.RecordingEnd) > tx.GetLimits().MaxSnapshotAge.Standard()
	isLocked := slices.ContainsFunc(tx.listOpenRolloutsV1(), func(other *rolloutV1) bool {
		return other.Outcome == "" && r.Change.sharesKey(&other.Change)
	})
	err := cmp.Or(
		schema.CheckIdentifiers("rollout ID", r.ID),
		tx.CheckRehearsal(r.Rehearsal, r.ChangeDigest, builtIn),
		tx.CheckRequiredVerdicts(r.ChangeDigest, r.Snapshot, builtIn),
		tx.CheckVerdicts(r.ChangeDigest, r.Snapshot, []schema.ScenarioReference{builtIn.Rollback}),
	)
	return err == nil && found && !isStale && !isLocked && len(tx.listStoppingHaltsV1(r)) == 0 && tx.hasPendingChangesV1(snapshot, r.ChangeDigest)
}

// hasPendingChangesV1 reports whether snapshot pins exactly the rollouts that its recording does not reflect.
func (tx *Transaction) hasPendingChangesV1(snapshot Snapshot, change string) bool {
	recording, hasParent := tx.GetSnapshot(snapshot.Parent)
	if !hasParent {
		recording = snapshot
	}
	cutoff := slices.MinFunc([]time.Time{recording.RecordingEnd, recording.CreatedAt}, time.Time.Compare)
	active := tx.listActiveRolloutsV1(cutoff)
	slices.SortFunc(active, func(a, b *rolloutV1) int { return cmp.Compare(b.Sequence, a.Sequence) })
	var pending []string
	for _, other := range active {
		if other.IsReversing && !other.CompletedAt.IsZero() && other.CompletedAt.Before(cutoff) {
			return false
		}
		isPushedLater := other.ChangeDigest == change || slices.Contains(pending, other.ChangeDigest)
		isSuperseded := other.Outcome == OutcomeAborted && (other.countStages() == 0 || isPushedLater)
		if other.Outcome != OutcomeReverted && !isSuperseded {
			pending = append(pending, other.ChangeDigest)
		}
	}
	slices.Reverse(pending)
	return slices.Equal(pending, snapshot.PendingChanges)
}

func (tx *Transaction) abortRolloutV1(intervention Intervention) bool {
	r, found := tx.getRolloutV1(intervention.Rollout)
	if !found || r.Outcome != "" {
		return r.Outcome == OutcomeAborted
	}
	if len(tx.listUnconfirmedHostsV1(r)) == 0 {
		r.Charged = nil
	}
	r.Reason = fmt.Sprint("aborted by ", intervention.Operator)
	tx.endRolloutV1(r, OutcomeAborted)
	tx.putRolloutV1(r)
	return true
}

func (tx *Transaction) revertRolloutV1(intervention Intervention) bool {
	r, found := tx.getRolloutV1(intervention.Rollout)
	if !found || r.Outcome == OutcomeReverted {
		return found
	}
	if r.Outcome != "" {
		for _, other := range tx.listActiveRolloutsV1(r.EndedAt) {
			isLater := other.Outcome == "" || other.Sequence > r.Sequence && other.Outcome != OutcomeReverted
			if isLater && r.Change.sharesKey(&other.Change) {
				return false
			}
		}
		for _, key := range r.listEndKeys() {
			tx.batch.Delete(tableEndIndex, key)
		}
		r.Outcome, r.EndedAt, r.EndSequence = "", time.Time{}, 0
	}
	if !r.IsReversing {
		r.IsReversing, r.Reason, r.WaitingFor = true, "reverted by "+intervention.Operator, ""
	}
	for _, halt := range tx.listStoppingHaltsV1(r) {
		if slices.Contains(intervention.Halts, halt.ID) {
			halt.RevertedRollouts = append(halt.RevertedRollouts, r.ID)
			tx.PutHalt(halt)
		}
	}
	tx.putRolloutV1(r)
	return true
}
