package ledger

import (
	"encoding/json"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/legacy"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCommittedConfigIsRefusedUntilRolloutsOfVersion1AreMigrated(t *testing.T) {
	c := newMixedCluster(t, func(_ int, tx *transaction) {
		const record = `{"id": "a", "sequence": 1, "outcome": "complete", "checkpoint": {}, "change": {"services": ["api"], "set": {"label": 1}}}`
		tx.putRecord('N', formatIndexKey(1), "a")
		tx.putRecord(legacy.TableRollouts, "a", json.RawMessage(record))
	})
	first, _, older := c.startCurrentRelease(0), c.startCurrentRelease(1), c.startOlderRelease(2, version1)
	testsupport.RequireError(t, first.RequireCommittedConfig(c.ctx), ErrUpgradePending)
	testsupport.RequireNoError(t, older.Close())
	c.startCurrentRelease(2)
	testsupport.WaitUntil(t, "the committed config is available", func() bool { return first.RequireCommittedConfig(c.ctx) == nil })
	c.readView(first, func(view *View) {
		testsupport.AssertEqual(t, "committed setting count", len(view.OpenLegacy().GetServiceConfig("api").Committed), 1)
	})
}
