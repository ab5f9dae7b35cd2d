package mix

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertRehearsesNoOldValueThatTheModelCannotRead(t *testing.T) {
	edit := ledger.RolloutEdit{Service: "web", Settings: []rollout.Setting{{Key: "live_before_ready", Value: `"strict"`, Old: `"lax"`}}}
	testsupport.AssertEqual(t, "restored settings", listRestoredSettings(&spec.FleetConfig{}, edit), []rollout.Setting{{Key: "live_before_ready"}})
}
