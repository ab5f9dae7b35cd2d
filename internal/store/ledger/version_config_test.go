package ledger

import (
	"encoding/json"
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCommittedConfigIsRefusedUntilRolloutsOfVersion1AreMigrated(t *testing.T) {
	c := newMixedCluster(t, func(_ int, tx *transaction) {
		r := newRolloutV1("a", rollout.OutcomeComplete, "")
		r.Sequence, r.Checkpoint = tx.advanceSequence(rolloutSequenceCounter), json.RawMessage("{}")
		r.Change = changeV1{Services: json.RawMessage(`["api"]`), Set: map[string]json.RawMessage{"label": json.RawMessage("1")}}
		tx.putRecord(tableRolloutIndex, formatIndexKey(r.Sequence), r.ID)
		tx.putRolloutV1(&r)
	})
	first, _, older := c.startCurrentRelease(0), c.startCurrentRelease(1), c.startOlderRelease(2, version1)
	testsupport.RequireError(t, first.RequireCommittedConfig(c.ctx), ErrUpgradePending)
	testsupport.RequireNoError(t, older.Close())
	c.startCurrentRelease(2)
	testsupport.WaitUntil(t, "the committed config is available", func() bool { return first.RequireCommittedConfig(c.ctx) == nil })
	c.readView(first, func(view *View) {
		testsupport.AssertEqual(t, "committed setting count", len(view.GetServiceConfig("api").Committed), 1)
	})
}
