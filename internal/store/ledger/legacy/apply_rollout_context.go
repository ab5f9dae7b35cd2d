package legacy

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// computeContextDigest returns a digest of the values that the platform and the services of a rollout have in the
// keys that it does not replace. A revert returns to the config at the rollout's start only if the digest is unchanged.
func (v *View) computeContextDigest(rolloutID string) string {
	edits, digest := v.ListRolloutEdits(rolloutID), sha256.New()
	if len(edits) == 0 || edits[0].Service != "" {
		edits = slices.Insert(edits, 0, RolloutEdit{})
	} else {
		edits = v.addUneditedServices(edits)
	}
	for _, edit := range edits {
		config := v.GetServiceConfig(edit.Service)
		fmt.Fprintf(digest, "%q %q\n", edit.Service, config.DescribeOtherSettings(edit.Settings))
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:16])
}

// addUneditedServices appends an empty edit for each further service with pushed values. Any of them may depend on the platform's.
func (v *View) addUneditedServices(edits []RolloutEdit) []RolloutEdit {
	services := maps.Collect(v.ScanCommitted())
	for service := range v.ScanLayers() {
		services[service] = nil
	}
	for _, edit := range edits {
		delete(services, edit.Service)
	}
	for _, service := range slices.Sorted(maps.Keys(services)) {
		if config := v.GetServiceConfig(service); len(config.DescribeOtherSettings(nil)) > 0 {
			edits = append(edits, RolloutEdit{Service: service})
		}
	}
	return edits
}

// hasContextChanged reports whether the revert of the completed rollout r may give a config that its start did not see.
func (v *View) hasContextChanged(r *Rollout) bool {
	if r.ContextDigest != "" {
		return r.ContextDigest != v.computeContextDigest(r.ID)
	}
	// The rollout started before version3, so any adoption and any rollout that has acted since its start counts.
	for event := range v.ScanHistory("") {
		if event.Kind == schema.EventStarted && event.Rollout == r.ID {
			break
		}
		service, _, _ := strings.Cut(event.Detail, ": ")
		if event.Kind == schema.EventAdopted && (service == "" || len(r.Services) == 0 || r.SharesService([]string{service})) {
			return true
		}
	}
	hasActedLater := func(other Rollout) bool {
		sharesService := len(r.Services) == 0 || len(other.Services) == 0 || slices.ContainsFunc(other.Services, func(service string) bool {
			_, found := slices.BinarySearch(r.Services, service)
			return found
		})
		hasEndedLater := other.EndSequence > r.EndSequence || other.ID != r.ID && other.EndedAt.After(r.StartedAt)
		return sharesService && (hasEndedLater || !other.HasEnded() && other.CountStages() > 0)
	}
	for other := range scanRecords[Rollout](v, TableRollouts, "") {
		if hasActedLater(other) {
			return true
		}
	}
	return false
}

// markDependentRollouts sets MinCatchUpEnd and MinRevertSequence of the other rollouts of the services of reverted, which has not been reopened yet.
func (tx *Transaction) markDependentRollouts(reverted *Rollout) {
	var dependents []Rollout
	firstSequence := cmp.Or(reverted.FirstRevertedSequence, reverted.Sequence)
	for id := range scanRecords[string](tx.View, tableRolloutIndex, "") {
		r, _ := tx.GetRollout(id)
		if r.Sequence <= firstSequence {
			break
		}
		// An earlier rollout depends on reverted only if a previous revert has joined the two.
		isJoined := r.Outcome == OutcomeComplete && r.MinCatchUpEnd >= reverted.EndSequence
		if id != reverted.ID && reverted.SharesService(r.Services) && (r.Sequence > reverted.Sequence || isJoined) {
			dependents = append(dependents, r)
		}
	}
	for _, r := range dependents {
		if r.Sequence > reverted.Sequence && (r.SharesKey(reverted.Keys) || reverted.IsRevertRehearsed) {
			r.MinRevertSequence = min(cmp.Or(r.MinRevertSequence, r.Sequence), reverted.Sequence)
		}
		if !r.IsReversing && reverted.Outcome == OutcomeComplete {
			r.MinCatchUpEnd = tx.getCounter("rollout_ends")
			r.FirstRevertedSequence = min(cmp.Or(r.FirstRevertedSequence, firstSequence), firstSequence)
		}
		tx.putRecord(TableRollouts, r.ID, r)
	}
}
