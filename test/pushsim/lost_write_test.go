package pushsim

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// loseRollout pushes values, and restores the backup from before that.
func (f fleet) loseRollout(id, values string) {
	f.createBackup()
	f.pushValues(id, values, atOnce)
	f.restoreBackup()
	f.advanceTime(2 * pollInterval)
	f.resumeRollout("")
}

// The checker judges no final file after a restore, so these cases do.
func TestRulesOfLostWrites(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"revert-of-a-push-over-a-lost-write-restores-it": func(t *testing.T) {
			for _, value := range []string{"third", "lost", "first"} {
				for _, holderCount := range []int{1, 4} {
					t.Run(fmt.Sprint(value, " on ", holderCount), func(t *testing.T) {
						f := newFleet(t, "mode=old", 4)
						f.pushValues("A", "mode=first", atOnce)
						f.loseRollout("L", "mode=lost")
						f.startValues("B", "mode="+value+" size=new", serial)
						if f.waitForHolders("size=new", holderCount); holderCount == 4 {
							f.waitUntilIdle()
						}
						f.revertRollouts("B")
						f.requireFiles("mode=lost")
					})
				}
			}
		},
		"revert-overwrites-no-lost-write": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.pushValues("A", "mode=first", atOnce)
			f.loseRollout("L", "mode=lost")
			f.requireRefusedRevert("A")
			f.requireFiles("mode=lost")
		},
		"lost-write-outlasts-later-rollouts-and-an-absence": func(t *testing.T) {
			f := newFleet(t, "db.port=old db.user=old", 4)
			f.loseRollout("L", "db.port=lost db.user=lost")
			f.pushValues("A", "db.port=first", atOnce)
			f.pushValues("B", "db.user=second", atOnce)
			f.setHostsConnected(false, "h3")
			f.revertRollouts("B", "A")
			f.connectAgents()
			f.requireFiles("db.port=lost db.user=lost")
		},
		"lost-write-outlasts-a-second-restore": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.pushValues("A", "mode=first", atOnce)
			f.loseRollout("L", "mode=lost")
			f.startValues("B", "mode=third", serial)
			f.createBackup()
			f.waitForHolders("mode=third", 3)
			f.restoreBackup()
			f.advanceTime(2 * pollInterval)
			f.revertRollouts("B")
			f.requireFiles("mode=lost")
		},
		"repeating-lost-reverts-writes-no-reverted-value": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.pushValues("A", "mode=first", atOnce)
			f.pushValues("B", "mode=second", atOnce)
			f.createBackup()
			f.revertRollouts("B", "A")
			f.restoreBackup()
			f.advanceTime(2 * pollInterval)
			since := f.now
			for _, id := range []string{"B", "A"} {
				if err := f.revertRollout(id); err != nil {
					testsupport.RequireError(t, err, plan.ErrRefused)
				}
				f.waitUntilIdle()
			}
			f.resumeRollout("")
			f.requireFiles("mode=old")
			testsupport.AssertEqual(t, "times of writes", f.listWriteTimes(since, ""), nil)
		},
	})
}

// returnToOldDisk pushes two values of mode, and gives h0 the file and the agent's data from between them.
func (f fleet) returnToOldDisk() {
	f.pushValues("A", "mode=first", atOnce)
	a := f.findAgent("h0")
	oldState := proto.CloneOf(a.stored)
	f.pushValues("B", "mode=second", atOnce)
	a.editFile("mode", "first")
	a.stored = oldState
	a.restart()
	f.advanceTime(5)
	f.requireDriftedHosts("h0")
}

func TestHostWithAnOldDiskBlocksNoRevertWithoutARestore(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.returnToOldDisk()
	f.pushValues("C", "size=new", atOnce)
	f.revertRollouts("C")
	f.requireFiles("mode=second", "h0", "mode=first")
}

func TestOldDiskBlocksNoRevertAfterAnEarlierRestore(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.createBackup()
	f.restoreAndWait()
	f.resumeRollout("")
	f.returnToOldDisk()
	f.pushValues("C", "size=new", atOnce)
	f.revertRollouts("C")
	f.requireFiles("mode=second", "h0", "mode=first")
}

func TestOldDiskAtARestoreBlocksARevertUntilItsDriftEnds(t *testing.T) {
	for value, endDrift := range map[string]func(f fleet){
		"second": func(f fleet) { f.editHosts("mode", "second", "h0") },
		"first":  func(f fleet) { testsupport.RequireNoError(f.t, f.adoptDrift("web")) },
	} {
		f := newFleet(t, "mode=old", 3)
		f.returnToOldDisk()
		f.createBackup()
		f.restoreAndWait()
		f.resumeRollout("")
		f.pushValues("C", "size=new", atOnce)
		f.requireRefusedRevert("C")
		endDrift(f)
		f.revertRollouts("C")
		f.requireFiles("mode=second", "h0", "mode="+value)
	}
}

func TestRevertGivesASecretWithinAValueOnlyToAVerifiedHost(t *testing.T) {
	const original = "args=--password=1"
	f := newFleet(t, original, 2)
	f.pushValues("A", "args=-v", atOnce)
	f.addWebHost("new", "args=-v").UnverifiedSince = 0
	f.addHost(checker.Host{Name: "controller", Service: "web", IsController: true}, parseDocument("args=-v"))
	f.advanceTime(5)
	f.revertRollouts("A")
	f.addWebHost("later", "").UnverifiedSince = 0
	f.requireFiles(original, "new controller", "args=-v", "later", "")
	f.storeRecording(nil)
	f.requireFiles(original, "controller", "args=-v")
}
