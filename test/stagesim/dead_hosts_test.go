package stagesim

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestFixCompletesBesideHostsThatWereDeadBeforeTheOutage(t *testing.T) {
	f := startOutage(t, 12, 500)
	repairHost, deadHosts := f.onApply, map[string]bool{"api8": true, "api9": true, "api10": true, "api11": true}
	f.onApply = func(host string) {
		if !deadHosts[host] {
			repairHost(host)
		}
	}
	f.runFor(6000)
	isHeld := f.Rollout.Status != plan.StatusComplete
	if isHeld && !strings.Contains(f.describeState(), "does not reverse") {
		t.Fatal(f.describeState())
	}
	knownbug.Expect(t, "dead-hosts-hold-fix", isHeld, "a fix that has repaired all but the dead hosts does not complete")
}
