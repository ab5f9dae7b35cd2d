package pushsim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

var restoreSeedCount = flag.Int("restore-seeds", 30, "number of random histories with two restores")

func TestErasedAgentThatReportsFirstAfterARestoreKeepsItsLostWrite(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=first", atOnce)
	f.createBackup()
	f.pushValues("L", "mode=lost", atOnce)
	f.setHostsConnected(false, "h0", "h1", "h2")
	f.restoreAndWait()
	f.findAgent("h0").eraseDataDirectory()
	for _, names := range [][]string{{"h0"}, {"h1", "h2"}} {
		f.setHostsConnected(true, names...)
		f.advanceTime(2 * pollInterval)
	}
	f.resumeRollout("")
	f.requireFiles("mode=lost")
	f.requireDriftedHosts("h0 h1 h2")
}

func TestHostThatCatchesUpAfterTheBackupKeepsItsOwnValue(t *testing.T) {
	for _, own := range []string{"mode=old", "mode=own", ""} {
		f := newFleet(t, "mode=old", 4)
		f.findAgent("h0").reimage(parseDocument(own))
		f.advanceTime(2 * pollInterval)
		f.setHostsConnected(false, "h0")
		f.pushValues("A", "mode=new", atOnce)
		f.createBackup()
		f.setHostsConnected(true, "h0")
		f.requireFiles("mode=new")
		f.restoreAndWait()
		f.resumeRollout("")
		f.requireDriftedHosts("")
		f.revertRollouts("A")
		f.requireFiles("mode=old", "h0", own)
	}
}

func TestLostWriteInAKeyThatTheHostHadNotReportedIsDrift(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	f.setHostsConnected(false, "h0")
	f.pushValues("A", "mode=new", atOnce)
	f.createBackup()
	f.setHostsConnected(true, "h0")
	f.pushValues("L", "mode=lost", atOnce)
	f.restoreAndWait()
	f.resumeRollout("")
	f.requireFiles("mode=lost")
	f.requireDriftedHosts("h0 h1 h2 h3")
}

// changeFleetWithAbsences is changeFleet, with hosts that are away for one change, and with removals of a mapping.
func (f fleet) changeFleetWithAbsences(random *rand.Rand, changeCount int) {
	for range changeCount {
		absent := f.agents[random.IntN(len(f.agents))]
		absent.setConnected(random.IntN(3) > 0)
		if random.IntN(8) == 0 {
			f.startValues(f.allocateName("rollout-"), "db", atOnce)
			f.waitUntilIdle()
		} else {
			f.changeFleet(random)
		}
		if random.IntN(4) == 0 && f.backup == nil {
			f.createBackup()
		}
		if f.findAgent(absent.Name) != nil {
			absent.setConnected(true)
		}
		f.waitUntilIdle()
	}
}

func TestRepeatedRestoresOfARandomHistoryLoseNoValue(t *testing.T) {
	seeds := []uint64{34, 130, 161, 169, 202, 207} // Each has shown a bug.
	for seed := range uint64(*restoreSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(seeds))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFleet(t, "mode=image size=image db.port=image db.user=image", 4), rand.New(rand.NewPCG(seed, 2))
			var expected map[string]checker.Document
			for range 2 {
				if f.changeFleetWithAbsences(random, 4); f.backup == nil {
					f.createBackup()
				}
				f.changeFleetWithAbsences(random, 4)
				expected = f.listFiles()
				f.restoreAndWait()
				f.resumeRollout("")
				f.waitUntilIdle()
				testsupport.AssertEqual(t, "files after the resume", f.listFiles(), expected)
				f.adoptAndResume()
				f.waitUntilIdle()
				testsupport.AssertEqual(t, "files after the adoption", f.listFiles(), expected)
				if random.IntN(2) == 0 {
					f.backup = nil
				}
			}
			f.startValues("last", []string{"mode=last", "size", "db", "db.port=last"}[random.IntN(4)], serial)
			f.advanceTime(random.IntN(30))
			_ = f.abortRollout("last") // It may have ended.
			f.revertRollouts("last")
			testsupport.AssertEqual(t, "files after an abort and a revert", f.listFiles(), expected)
		})
	}
}

func TestHostThatMissesAnAdoptionAfterARestoreGetsItsValue(t *testing.T) {
	for _, hasLostValue := range []bool{false, true} {
		f := newFleet(t, "mode=old", 4)
		f.pushValues("A", "mode=first", atOnce)
		f.createBackup()
		f.setHostsConnected(hasLostValue, "h0")
		f.pushValues("L", "mode=lost", atOnce)
		f.setHostsConnected(false, "h0")
		f.restoreAndWait()
		f.adoptAndResume()
		f.setHostsConnected(true, "h0")
		f.waitUntilIdle()
		f.requireFiles("mode=lost")
		f.requireDriftedHosts("")
	}
}
