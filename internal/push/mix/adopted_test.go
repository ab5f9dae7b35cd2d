package mix

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestValueThatARecordingReflectsIsNoDrift(t *testing.T) {
	push := snapshot.Push{Hosts: []string{"web-0"}}
	testsupport.AssertEqual(t, "unreflected value may be drift", mayBeDrift(push), true)
	push.AppliedUnixMilli = 1
	testsupport.AssertEqual(t, "reflected value may be drift", mayBeDrift(push), false)
}
