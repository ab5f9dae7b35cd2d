package ledger

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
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

func TestAdoptionOfAPushedKeyKeepsTheReplacedValueAndTheTimeOfTheEdit(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`)
	f.pushValue("mode", "1")
	f.wallTime = f.wallTime.Add(time.Hour)
	editedAt := f.wallTime
	f.writeFile(f.hosts[0], `{"mode":2}`)
	f.pollHosts()
	f.wallTime = f.wallTime.Add(time.Hour)
	f.adoptDrift()
	config, _ := f.readHostConfigs()
	adopted := config.Committed[0]
	testsupport.AssertEqual(t, "time since the edit", adopted.GetAppliedAt().Sub(editedAt).Round(time.Hour), 0)
	var replaced []rollout.Value
	for _, edit := range readState(f.stateMachine, func(view *View) []RolloutEdit { return view.ListRolloutEdits(FormatAdoptionID(adopted.Sequence)) }) {
		replaced = append(replaced, edit.Replaced[0].Value)
	}
	testsupport.AssertEqual(t, "replaced values", replaced, []rollout.Value{"1"})
}

func TestTimeOfAnEditOutlastsARolloutButNoCorrection(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`, `{"mode":0}`)
	f.pushValue("mode", "1")
	for _, h := range f.hosts {
		f.writeFile(h, `{"mode":0}`)
	}
	f.pollHosts()
	f.writeFile(f.hosts[1], `{"mode":1}`)
	f.pollHosts()
	f.pushValue("mode", "2")
	_, hosts := f.readHostConfigs()
	hasTime := []bool{hosts[0].Keys["mode"].EditedUnixMilli != 0, hosts[1].Keys["mode"].EditedUnixMilli != 0}
	testsupport.AssertEqual(t, "has a time", hasTime, []bool{true, false})
}
