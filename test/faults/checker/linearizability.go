package checker

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/faults/history"
)

const linearizabilityTimeout = 5 * time.Minute

// operationKind is an operation on a ledger object, whose state is a string and initially empty.
type operationKind string

const (
	operationRead  operationKind = "read"
	operationWrite operationKind = "write"
	// operationAdd and operationRemove treat the state as a sorted, space-separated set.
	operationAdd    operationKind = "add"
	operationRemove operationKind = "remove"
	// operationObserve reads a write-once object that the cluster may write at any time.
	operationObserve operationKind = "observe"
)

type ledgerOperation struct {
	kind     operationKind
	value    string
	exchange *history.Exchange
}

var ledgerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) { return input.(ledgerOperation).applyTo(state.(string)) },
}

func (o ledgerOperation) applyTo(state string) (isLegal bool, nextState string) {
	switch o.kind {
	case operationWrite:
		return true, o.value
	case operationAdd:
		return true, encodeSet(append(strings.Fields(state), o.value))
	case operationRemove:
		return true, encodeSet(slices.DeleteFunc(strings.Fields(state), func(element string) bool { return element == o.value }))
	case operationObserve:
		return state == "" || state == o.value, o.value
	default:
		return state == o.value, state
	}
}

func encodeSet(elements []string) string {
	slices.Sort(elements)
	return strings.Join(slices.Compact(elements), " ")
}

// ledgerObjects holds the operations of each object by its name.
type ledgerObjects map[string][]porcupine.Operation

// addOperation ignores a refused write. A write without a definite reply may take effect at any later time.
func (l ledgerObjects) addOperation(object string, kind operationKind, value string, exchange *history.Exchange) {
	operation := porcupine.Operation{Input: ledgerOperation{kind, value, exchange}, Call: exchange.CallTime.UnixNano(), Return: exchange.ReturnTime.UnixNano()}
	if !exchange.IsDefinite() {
		operation.Return = math.MaxInt64
	} else if !exchange.IsSuccess() && kind != operationObserve {
		return
	}
	l[object] = append(l[object], operation)
}

func (c *checker) checkLinearizability() error {
	objects := ledgerObjects{}
	c.addPolicyOperations(objects)
	c.addTokenOperations(objects)
	c.addSnapshotOperations(objects)
	c.addRehearsalOperations(objects)
	c.addVerdictOperations(objects)
	c.addStageOperations(objects)
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		c.report.Counts["ledger operations"] += len(objects[name])
		switch porcupine.CheckOperationsTimeout(ledgerModel, objects[name], linearizabilityTimeout) {
		case porcupine.Illegal:
			c.addViolation(history.CheckLinearizability, "%s: %s", name, describeConflict(objects[name]))
		case porcupine.Unknown:
			return fmt.Errorf("the linearizability check of %s exceeded %v", name, linearizabilityTimeout)
		}
	}
	return nil
}

// describeConflict names the first operation that the longest linearization cannot include.
func describeConflict(operations []porcupine.Operation) string {
	_, details := porcupine.CheckOperationsVerbose(ledgerModel, operations, linearizabilityTimeout)
	var longest []int
	for _, linearization := range details.PartialLinearizations()[0] {
		if len(linearization) > len(longest) {
			longest = linearization
		}
	}
	state, isIncluded := "", map[int]bool{}
	for _, index := range longest {
		_, state = operations[index].Input.(ledgerOperation).applyTo(state)
		isIncluded[index] = true
	}
	var first *porcupine.Operation
	for index := range operations {
		if !isIncluded[index] && (first == nil || operations[index].Return < first.Return) {
			first = &operations[index]
		}
	}
	conflict := first.Input.(ledgerOperation)
	return fmt.Sprintf("%s %q is impossible in state %q: %v", conflict.kind, conflict.value, state, conflict.exchange)
}

// policyVersion is the field of a policy that is unique for each write.
type policyVersion struct {
	MaxSnapshotAge string `json:"max_snapshot_age"`
}

func (c *checker) addPolicyOperations(objects ledgerObjects) {
	for _, write := range c.listRequests("PUT /v1/policy") {
		objects.addOperation("policy", operationWrite, decodeDocument[policyVersion](c, write.Request).MaxSnapshotAge, write)
	}
	for _, read := range listReplies[policyVersion](c, "GET /v1/policy") {
		objects.addOperation("policy", operationRead, read.document.MaxSnapshotAge, read.Exchange)
	}
}

// addTokenOperations ignores the tokens that the workload did not create.
func (c *checker) addTokenOperations(objects ledgerObjects) {
	isCreated := map[string]bool{}
	for _, creation := range c.listRequests("POST /v1/tokens") {
		name := decodeDocument[api.TokenRequest](c, creation.Request).Name
		isCreated[name] = true
		objects.addOperation("tokens", operationAdd, name, creation)
	}
	for _, revocation := range c.listRequests("DELETE /v1/tokens/*") {
		objects.addOperation("tokens", operationRemove, revocation.GetResourceID(), revocation)
	}
	for _, read := range listReplies[api.TokenList](c, "GET /v1/tokens") {
		var names []string
		for _, token := range read.document.Tokens {
			if isCreated[token.Name] {
				names = append(names, token.Name)
			}
		}
		objects.addOperation("tokens", operationRead, encodeSet(names), read.Exchange)
	}
}

func shortenDigest(digest string) string { return fmt.Sprintf("%.16s", digest) }

// addSnapshotOperations ignores derived snapshots, which the servers create.
func (c *checker) addSnapshotOperations(objects ledgerObjects) {
	for _, creation := range c.listRequests("POST /v1/snapshots") {
		c.countIf(creation.IsSuccess(), "snapshots acknowledged")
		objects.addOperation("snapshots", operationAdd, shortenDigest(decodeDocument[api.SnapshotRequest](c, creation.Request).ID), creation)
	}
	for _, deletion := range c.listRequests("DELETE /v1/snapshots/*") {
		objects.addOperation("snapshots", operationRemove, shortenDigest(deletion.GetResourceID()), deletion)
	}
	for _, read := range listReplies[api.SnapshotList](c, "GET /v1/snapshots") {
		var ids []string
		for _, stored := range read.document.Snapshots {
			if stored.BaseID == "" {
				ids = append(ids, shortenDigest(stored.ID))
			}
		}
		objects.addOperation("snapshots", operationRead, encodeSet(ids), read.Exchange)
	}
}

// addRehearsalOperations models the acceptance and the final status of each rehearsal as write-once objects.
func (c *checker) addRehearsalOperations(objects ledgerObjects) {
	for _, read := range c.summaries {
		summary, finalStatus := read.document, ""
		if summary.Status.IsFinal() {
			finalStatus = fmt.Sprintf("%s after %v s", summary.Status, summary.ElapsedSeconds)
		}
		objects.addOperation("rehearsal "+summary.ID, operationObserve, summary.SubmittedAt.UTC().String(), read.Exchange)
		objects.addOperation("status of rehearsal "+summary.ID, operationObserve, finalStatus, read.Exchange)
	}
	for read := range c.listExchanges("GET /v1/rehearsals/*") {
		if read.Status == http.StatusNotFound {
			objects.addOperation("rehearsal "+read.GetResourceID(), operationObserve, "", read)
		}
	}
}

// addStageOperations models the start of each rollout and of each stage as a write-once object.
func (c *checker) addStageOperations(objects ledgerObjects) {
	for _, read := range c.rolloutReads {
		document := read.document
		startTime := document.StartedAt.UTC().String()
		if document.Phase == api.PhaseQueued && document.Direction == api.DirectionForward {
			objects.addOperation("request of rollout "+document.ID, operationObserve, startTime, read.Exchange)
			startTime = ""
		}
		objects.addOperation("rollout "+document.ID, operationObserve, startTime, read.Exchange)
		for index := range len(document.Stages) + 1 {
			var value string
			if index < len(document.Stages) {
				stage := document.Stages[index]
				value = fmt.Sprintln(stage.StartedAt.UTC(), stage.Direction, stage.HostCount)
			}
			objects.addOperation(fmt.Sprintf("stage %d of rollout %s", index, document.ID), operationObserve, value, read.Exchange)
		}
	}
}

// addVerdictOperations models each verdict, and its listing in each rehearsal, as a write-once object.
// Its value includes the statistics, because only they distinguish a verdict that was lost and computed again.
func (c *checker) addVerdictOperations(objects ledgerObjects) {
	for _, read := range c.rehearsals {
		document := read.document
		scope := "change " + shortenDigest(document.Change) + " on snapshot " + shortenDigest(document.Snapshot)
		if c.findRequest(document.RehearsalSummary).NoReuse {
			scope = "rehearsal " + document.ID // It shows only its own executions.
		}
		for _, saved := range document.Verdicts {
			objects.addOperation("listing of "+saved.Scenario+" in rehearsal "+document.ID, operationObserve, "listed", read.Exchange)
			encoded, _ := json.Marshal(saved)
			objects.addOperation("verdict "+saved.Scenario+" of "+scope, operationObserve, snapshot.ComputeDigest(encoded), read.Exchange)
		}
		for _, pending := range document.Pending {
			objects.addOperation("listing of "+pending.Scenario+" in rehearsal "+document.ID, operationObserve, "", read.Exchange)
			objects.addOperation("verdict "+pending.Scenario+" of "+scope, operationObserve, "", extendToEnd(read))
		}
	}
}

// extendToEnd returns the interval in which a reply's pending scenarios had no verdict. An incomplete
// rehearsal shows the verdicts that existed at its end, which was committed after the time that it states.
func extendToEnd(read reply[api.Rehearsal]) *history.Exchange {
	elapsed := time.Duration(read.document.ElapsedSeconds * float64(time.Second))
	endTime := read.document.SubmittedAt.Add(elapsed - clockTolerance)
	if read.document.Status != api.StatusIncomplete || endTime.After(read.CallTime) {
		return read.Exchange
	}
	extended := *read.Exchange
	extended.CallTime = endTime
	return &extended
}
