package pushsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// restoreAndWait returns once every connected agent has reported to the restored ledger.
func (f fleet) restoreAndWait() {
	f.restoreBackup()
	f.advanceTime(2 * pollInterval)
}

// replaceHosts terminates the named hosts, and adds one with the given image for each of addedNames.
func (f fleet) replaceHosts(names, addedNames []string, image string) {
	for _, name := range names {
		f.removeHost(f.findAgent(name))
	}
	for _, name := range addedNames {
		f.addWebHost(name, image)
	}
	f.waitUntilIdle()
}

func (f fleet) adoptAndResume() {
	f.t.Helper()
	testsupport.RequireNoError(f.t, f.adoptDrift("web"))
	f.resumeRollout("")
}

func TestHostsAreTheTruthAfterARestore(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"resume-after-restore-rewrites-replaced-hosts": func(t *testing.T) {
			f := newFleet(t, "mode=good", 3)
			f.pushValues("A", "mode=bad", atOnce)
			f.createBackup()
			f.revertRollouts("A")
			f.replaceHosts([]string{"h0", "h1"}, []string{"n0", "n1"}, "mode=good")
			f.findAgent("h2").reimage(parseDocument("mode=good"))
			f.waitUntilIdle()
			f.restoreAndWait()
			f.resumeRollout("")
			f.requireFiles("mode=good")
			f.requireDriftedHosts("h2 n0 n1")
		},
		"resume-after-restore-rewrites-host-without-keys": func(t *testing.T) {
			f := newFleet(t, "mode=image", 1)
			f.pushValues("A", "mode=first", atOnce)
			f.createBackup()
			testsupport.RequireNoError(t, f.releasePath("web", "mode"))
			f.replaceHosts([]string{"h0"}, []string{"n0"}, "mode=image")
			f.restoreAndWait()
			f.resumeRollout("")
			f.requireFiles("mode=image")
			f.requireDriftedHosts("n0")
		},
		"host-that-is-new-since-the-restore-joins": func(t *testing.T) {
			f := newFleet(t, "mode=image", 4)
			f.pushValues("A", "mode=first", atOnce)
			f.createBackup()
			f.pushValues("L", "mode=lost", atOnce)
			f.setHostsConnected(false, "h2")
			f.restoreAndWait()
			f.addWebHost("new", "mode=image")
			f.findAgent("h2").reimage(parseDocument("mode=image"))
			f.setHostsConnected(true, "h2")
			f.advanceTime(5)
			f.requireDriftedHosts("h0 h1 h3")
			f.adoptAndResume()
			f.requireFiles("mode=lost")
		},
	})
}

func TestAdoptionEndsTheDriftOfARestore(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"adoption-after-restore-keeps-old-default": func(t *testing.T) {
			f := newFleet(t, "mode=image", 5)
			f.pushValues("A", "mode=first", atOnce)
			f.storeRecording(nil)
			f.createBackup()
			f.pushValues("L", "mode=lost", atOnce)
			f.replaceHosts([]string{"h1", "h2", "h3", "h4"}, []string{"n0", "n1"}, "mode=image")
			f.restoreAndWait()
			f.adoptAndResume()
			f.addWebHost("later", "mode=image")
			f.requireFiles("mode=lost")
		},
		"restore-hides-value-of-released-key": func(t *testing.T) {
			f := newFleet(t, "mode=old size=old", 3)
			f.pushValues("A", "mode=first size=first", atOnce)
			testsupport.RequireNoError(t, f.releasePath("web", "mode"))
			testsupport.RequireNoError(t, f.releasePath("web", "size"))
			f.advanceTime(2 * pollInterval)
			f.loseRollout("L", "mode=lost")
			f.advanceTime(2 * pollInterval)
			drift := f.getState().ListDrift("web")
			testsupport.AssertEqual(t, "differences", len(drift), 3)
			for _, difference := range drift {
				testsupport.AssertEqual(t, "value of "+difference.Host, difference.From, `"lost"`)
			}
		},
		"restore-blocks-reverts-without-drift": func(t *testing.T) {
			for _, lost := range []struct{ values, given, drifted string }{{"mode=new", "mode=new", ""}, {"mode", "mode=old", "h0 h1"}} {
				f := newFleet(t, "mode=old", 2)
				f.pushValues("A", "size=new", atOnce)
				f.loseRollout("L", lost.values)
				f.storeRecording(map[string]plan.RecordedService{"web": {Given: newValues(lost.given)}})
				f.advanceTime(5)
				f.requireDriftedHosts(lost.drifted)
				f.adoptAndResume()
				f.revertRollouts("A")
			}
		},
	})
}

func TestRolloutsOfABackupOverwriteNoLostValue(t *testing.T) {
	runCases(t, map[string]func(*testing.T){
		"restore-reverses-completed-rollout": func(t *testing.T) {
			f := prepareBackup(t, false)
			f.replaceHosts([]string{"h0"}, nil, "")
			f.restoreAndWait()
			f.resumeRollout("")
			f.requireFiles("mode=new")
			f.requireStatus("A", plan.StatusComplete)
		},
		"hosts-of-lost-stages-are-judged": func(t *testing.T) {
			f := prepareBackup(t, false)
			f.restoreAndWait()
			f.resumeRollout("")
			f.advanceTime(1)
			f.failsHealthCheck = func(a *agent) bool { return a.Name == "h1" && a.file["mode"] == "new" }
			f.requireFiles("mode=old")
		},
		"resumed-rollout-overwrites-lost-value": func(t *testing.T) {
			f := prepareBackup(t, false)
			f.pushValues("L", "mode=lost", atOnce)
			f.restoreAndWait()
			f.resumeRollout("")
			f.requireFiles("mode=lost")
			testsupport.RequireNoError(t, f.abortRollout("A"))
			f.adoptAndResume()
			f.requireFiles("mode=lost")
			f.requireDriftedHosts("")
		},
		"revert-after-restore-skips-queued-start": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.startValues("A", "size=first", serial)
			for _, change := range []checker.Change{newChange("B", "mode=new size=second", atOnce, ""), newChange("C", "size=third", atOnce, "")} {
				testsupport.RequireNoError(t, f.queueRollout(change, plan.Request{WaitsForLocks: true}))
			}
			f.createBackup()
			testsupport.RequireNoError(t, f.abortRollout("C"))
			f.requireFiles("mode=new size=second")
			f.restoreAndWait()
			testsupport.RequireError(t, f.revertRollout("B"), plan.ErrRefused)
			testsupport.RequireNoError(t, f.revertRollout("C"))
		},
	})
}

// changeFleet makes one random change, and waits until twin is idle.
func (f fleet) changeFleet(random *rand.Rand) {
	key, a := []string{"mode", "size", "db.port"}[random.IntN(3)], f.agents[random.IntN(len(f.agents))]
	const image = "mode=image size=image"
	switch random.IntN(10) {
	case 0, 1, 2:
		f.startValues(f.allocateName("rollout-"), key+"="+f.allocateName("pushed-"), atOnce)
	case 3:
		f.startChange(newChange(f.allocateName("rollout-"), key, atOnce, zones[0]))
	case 4:
		if ids := slices.DeleteFunc(slices.Clone(f.rolloutIDs), func(id string) bool { return id == "running" }); len(ids) > 0 {
			_ = f.revertRollout(ids[len(ids)-1-random.IntN(min(2, len(ids)))])
		}
	case 5:
		f.replaceHosts([]string{a.Name}, []string{f.allocateName("host-")}, image)
	case 6:
		a.reimage(parseDocument(image))
	case 7:
		a.editFile(key, f.allocateName("edited-"))
	case 8:
		_ = f.adoptDrift("web")
	case 9:
		_ = f.releasePath("web", key)
	}
	f.waitUntilIdle()
}

func (f fleet) listFiles() map[string]checker.Document {
	files := map[string]checker.Document{}
	for _, a := range f.agents {
		files[a.Name] = maps.Clone(a.file)
	}
	return files
}

func TestRestoreOfARandomHistoryChangesNoFile(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFleet(t, "mode=image size=image", 4), rand.New(rand.NewPCG(seed, 1))
			for step := range 12 {
				if f.changeFleet(random); step == 4 {
					// No later change touches the key of a rollout that runs at the backup, so its repetition must write nothing.
					if seed%3 == 0 {
						f.startValues("running", "db.user=new", serial)
						f.advanceTime(random.IntN(12))
					}
					f.createBackup()
					f.waitUntilIdle()
				}
			}
			expected := f.listFiles()
			f.restoreAndWait()
			if seed%2 == 0 {
				f.resumeRollout("")
				f.waitUntilIdle()
			}
			f.adoptAndResume()
			f.waitUntilIdle()
			testsupport.AssertEqual(t, "files", f.listFiles(), expected)
			isInFleet := func(difference plan.Difference) bool { return f.findAgent(difference.Host) != nil }
			if remaining := slices.Concat(f.getState().ListDrift("web"), f.getState().ListBehind("web")); slices.ContainsFunc(remaining, isInFleet) {
				t.Errorf("differences after the adoption: %v", remaining)
			}
		})
	}
}
