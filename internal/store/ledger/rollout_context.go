package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// computeContextDigest returns a digest of the values that the platform and the services of a rollout have in the
// keys that it does not replace. A revert returns to the config at the rollout's start only if the digest is unchanged.
func (v *View) computeContextDigest(rolloutID string) string {
	edits, digest := v.ListRolloutEdits(rolloutID), sha256.New()
	if len(edits) == 0 || edits[0].Service != "" {
		edits = slices.Insert(edits, 0, RolloutEdit{})
	}
	for _, edit := range edits {
		config := v.GetServiceConfig(edit.Service)
		fmt.Fprintf(digest, "%q %q\n", edit.Service, config.DescribeOtherSettings(edit.Settings))
	}
	return fmt.Sprintf("%x", digest.Sum(nil)[:16])
}

// hasContextChanged reports whether the revert of the completed rollout r may give a config that its start did not see.
func (v *View) hasContextChanged(r *rollout.Rollout) bool {
	if r.ContextDigest != "" {
		return r.ContextDigest != v.computeContextDigest(r.ID)
	}
	// The rollout started before version3, so any rollout that has acted since its end counts.
	hasActedLater := func(other rollout.Rollout) bool {
		sharesService := slices.ContainsFunc(other.Services, func(service string) bool {
			_, found := slices.BinarySearch(r.Services, service)
			return found
		})
		return sharesService && (other.EndSequence > r.EndSequence || !other.HasEnded() && other.CountStages() > 0)
	}
	for other := range scanRecords[rollout.Rollout](v, TableRollouts, "") {
		if hasActedLater(other) {
			return true
		}
	}
	return false
}
