package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAdoptedValueHasATimeOnlyIfTheLedgerSawItsEdit(t *testing.T) {
	f := newFileFleet(t, spec.Settings{"edited": "1", "misstated": "1"}, `{"edited":1,"misstated":2}`)
	f.pollHosts()
	f.writeFile(f.hosts[0], `{"edited":2,"misstated":2}`)
	f.adoptDrift()
	config, _ := f.readHostConfigs()
	hasTime := map[string]bool{}
	for _, setting := range config.Committed {
		hasTime[setting.Key] = !setting.GetAppliedAt().IsZero()
	}
	testsupport.AssertEqual(t, "has a time", hasTime, map[string]bool{"edited": true, "misstated": false})
}
