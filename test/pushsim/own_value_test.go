package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestRulesOfEditsThatTheStartHasNotSeen(t *testing.T) {
	for name, prepare := range map[string]func(f fleet){
		"released-while-away": func(f fleet) {
			f.pushValues("A", "mode=first", atOnce)
			f.setHostsConnected(false, "h2")
			testsupport.RequireNoError(f.t, f.releasePath("web", "mode"))
			f.editHosts("mode", "old", "h0", "h1")
			f.advanceTime(pollInterval)
		},
		"managed-after-a-revert": func(f fleet) {
			f.pushValues("A", "mode=first", atOnce)
			f.revertRollouts("A")
			f.setHostsConnected(false, "h2")
		},
	} {
		for _, edit := range []string{"mode=own", ""} {
			t.Run(name+"/"+edit, func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, "mode=old", 3)
				prepare(f)
				f.editHosts("mode", parseDocument(edit)["mode"], "h2")
				f.startValues("B", "mode=second", serial)
				f.connectAgents()
				f.requireFiles("mode=second")
				f.revertRollouts("B")
				f.requireFiles("mode=old", "h2", edit)
				f.requireDriftedHosts("")
			})
		}
	}
}

func TestRevertRestoresAScalarThatReplacedAMappingDuringTheRollout(t *testing.T) {
	f := newFleet(t, "db.host=old db.user=old", 3)
	f.startValues("A", "db=new", serial)
	f.waitForHolders("db=new", 1)
	f.editHosts("db", "own", "h2")
	f.requireFiles("db=new")
	f.revertRollouts("A")
	f.requireFiles("db.host=old db.user=old", "h2", "db=own")
}

func TestNewHostLosesARevertedMemberOfAKeyThatDiffersOnEveryHost(t *testing.T) {
	f := newFleet(t, "", 3)
	f.pushValues("A", "db.pool=reverted", atOnce)
	f.revertRollouts("A")
	for _, a := range f.agents {
		f.editHosts("db", a.Name, a.Name)
	}
	f.pushValues("B", "db=new", atOnce)
	f.revertRollouts("B")
	f.addWebHost("new", "db.pool=reverted")
	f.requireFiles("", "h0", "db=h0", "h1", "db=h1", "h2", "db=h2")
}
