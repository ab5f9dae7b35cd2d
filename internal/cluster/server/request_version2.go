package server

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// version2Route is a route whose outcome ledger version 2 stored under the idempotency key alone, without the request.
type version2Route struct {
	commandKind string
	// hasActed reports whether the request's effect is that of the stored output, or is otherwise in the ledger.
	hasActed func(r *http.Request, view *ledger.View, output json.RawMessage) bool
}

// version2Routes is keyed by the route's pattern.
var version2Routes = map[string]version2Route{
	"DELETE /v1/tokens/{id}":           {"revoke_tokens", hasRevoked},
	"PUT /v1/policy":                   {"set_policy", hasAppliedPolicy},
	"POST /v1/rehearsals/{id}/approve": {"approve", hasApproved},
	"POST /v1/rollouts/resume":         {"resume", hasResumed},
	"POST /v1/rollouts/{id}/resume":    {"resume", hasResumed},
	"POST /v1/rollouts/{id}/abort":     {"abort_rollout", hasAborted},
	"POST /v1/rollouts/{id}/revert":    {"revert_rollout", hasReverted},
}

// checkVersion2Key reports whether the key of r has an outcome of ledger version 2, and returns an error if that is another request's success.
func checkVersion2Key(r *http.Request, view *ledger.View) (found bool, err error) {
	route, isStored := version2Routes[r.Pattern]
	if !isStored {
		return false, nil
	}
	output, found, refusal := view.FindVersion2Outcome(route.commandKind, getKeyDigest(r))
	if found && refusal == nil && !route.hasActed(r, view, output) {
		return true, newReusedKeyError(r)
	}
	return found, nil
}

func hasRevoked(r *http.Request, _ *ledger.View, output json.RawMessage) bool {
	var revoked []ledger.Token
	isOther := func(token ledger.Token) bool { return token.ID != r.PathValue("id") && token.Name != r.PathValue("id") }
	return json.Unmarshal(output, &revoked) == nil && !slices.ContainsFunc(revoked, isOther)
}

func hasAppliedPolicy(r *http.Request, _ *ledger.View, output json.RawMessage) bool {
	var stored struct {
		Document spec.Policy `json:"document"`
	}
	requested, err := decodeBody[spec.Policy](r)
	if err != nil || json.Unmarshal(output, &stored) != nil {
		return false
	}
	first, _ := json.Marshal(stored.Document) // Decoded policies always encode.
	second, _ := json.Marshal(requested)
	return slices.Equal(first, second)
}

func hasApproved(r *http.Request, _ *ledger.View, output json.RawMessage) bool {
	var approval ledger.Approval
	return json.Unmarshal(output, &approval) == nil && approval.Rehearsal == r.PathValue("id")
}

func hasResumed(r *http.Request, view *ledger.View, _ json.RawMessage) bool {
	intervention, err := decodeIntervention(r)
	return err == nil && !slices.ContainsFunc(intervention.Halts, func(id string) bool {
		halt, found := view.GetHalt(id)
		return !found || halt.Rollout == intervention.Rollout && !halt.IsCleared
	})
}

func hasAborted(r *http.Request, view *ledger.View, _ json.RawMessage) bool {
	target, err := records.ReadRollout(view, r.PathValue("id"))
	isAbort := func(event ledger.Event) bool { return event.Kind == ledger.EventAborted }
	return err == nil && (target.Status == plan.StatusAborted || slices.ContainsFunc(slices.Collect(view.ScanHistory(target.ID)), isAbort))
}

func hasReverted(r *http.Request, view *ledger.View, _ json.RawMessage) bool {
	target, err := records.ReadRollout(view, r.PathValue("id"))
	return err == nil && target.IsReversed
}
