package pushsim

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/migration"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

var stoppedHistoriesPath = flag.String("stopped-histories", "testdata/stopped-histories.jsonl.gz", "output of testdata/record_stopped_histories.sh")

// stoppedHistory is a random history of ledger version 3 with the hosts api-0, api-1 and so on, which alternate between two zones.
// The expected files are by host index. A model without any logic of the live push has predicted them.
type stoppedHistory struct {
	Seed     uint64
	Defaults spec.Settings
	Entries  [][]byte
	Hosts    []struct {
		Instance, File string
		Held           map[string]*twinv1.HeldValue
	}
	// Expected holds the files once all hosts have returned, all halts are cleared and all rollouts have ended.
	Expected []checker.Document
	// Reverts holds the rollouts from the last to the first, with the files after each revert.
	Reverts []struct {
		ID       string
		Expected []checker.Document
	}
}

func TestStoppedRandomHistoriesContinueAfterTheMigration(t *testing.T) {
	file := testsupport.RequireValue(os.Open(*stoppedHistoriesPath))
	defer file.Close()
	for decoder := json.NewDecoder(testsupport.RequireValue(gzip.NewReader(file))); decoder.More(); {
		var stopped stoppedHistory
		testsupport.RequireNoError(t, decoder.Decode(&stopped))
		for _, omitsEndedRollouts := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d/omitted=%t", stopped.Seed, omitsEndedRollouts), func(t *testing.T) {
				t.Parallel()
				f := migrateStoppedHistory(t, &stopped, omitsEndedRollouts)
				f.advanceTime(2 * pollInterval)
				for _, id := range f.listHaltedRollouts() {
					f.resumeRollout(id)
				}
				f.requireDocuments("after the migration", stopped.Expected)
				for _, revert := range stopped.Reverts {
					testsupport.RequireNoError(t, f.revertRollout(revert.ID))
					f.requireDocuments("after the revert of "+revert.ID, revert.Expected)
				}
			})
		}
	}
}

func migrateStoppedHistory(t *testing.T, stopped *stoppedHistory, omitsEndedRollouts bool) fleet {
	f := fleet{newWorld(t, stopped.Seed, false, map[string]string{"web": "a", "api": "a", "": "a"})}
	f.isUnchecked = true
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("\n" + f.formatLog())
		}
	})
	testsupport.RequireNoError(t, f.store.Close())
	f.openStore(storage.Options{Directory: "/ledger", FS: vfs.NewMem()})
	for _, entry := range stopped.Entries {
		testsupport.RequireValue(ledger.ApplyEntry(f.store, entry))
	}
	f.requireCommand("upgrade_version4", struct{}{})
	f.applyPolicy(checker.Limits{MaxStageHosts: 10, MaxActiveHosts: 20, MaxServicePercent: 100, Scenarios: []string{"zone-loss"}})
	var given []revision.Leaf
	for key, value := range stopped.Defaults {
		given = append(given, revision.Leaf{Path: revision.Path(key), Value: revision.Value(value)})
	}
	f.storeRecording(map[string]plan.RecordedService{"api": {Given: revision.NewValues(given...)}})
	f.startServers()
	recording := &rollout.Recording{ID: "recording", Config: spec.FleetConfig{Defaults: stopped.Defaults}}
	for index, host := range stopped.Hosts {
		member := rollout.Member{Name: fmt.Sprint("api-", index), Service: "api", Zone: fmt.Sprint("zone-", index%2)}
		recording.AddMember(member)
		a := f.addHost(checker.Host{Name: member.Name, Service: member.Service, Zone: member.Zone}, testsupport.RequireValue(checker.ParseDocument([]byte(host.File))))
		a.path = filepath.Join(f.directory, a.Name+".json")
		testsupport.RequireNoError(t, os.WriteFile(a.path, []byte(host.File), 0o600))
		a.stored = &twinv1.HostState{Values: host.Held}
		a.restart()
	}
	mirror := records.NewMirror(records.DefaultMaxReverseBake)
	decision := mirror.State.BeginDecision(f.getWallTime())
	f.readLedger(func(view *ledger.View) {
		testsupport.AssertEqual(t, "overrides", testsupport.RequireValue(migration.Convert(view, recording, decision)), nil)
	})
	for id, converted := range decision.Rollouts {
		f.statuses[id] = converted.Status
		f.check.RecordRequest(checker.Change{ID: id, Plan: serial})
		// The migration of a long history omits the ended rollouts, until their reverts.
		if omitsEndedRollouts && !converted.Status.IsOpen() {
			delete(decision.Rollouts, id)
		}
	}
	f.migratedRecording = recording
	// A new leader repeats the staged parts, and every server reads between them.
	parts := testsupport.RequireValue(mirror.EncodeDecision(decision, builtIn)).SplitFirst(1000)
	for _, part := range slices.Concat(parts[:len(parts)/2], parts) {
		testsupport.AssertEqual(t, "hosts before the last part", len(f.getState().ListHosts("api")), 0)
		f.requireCommand("commit_decision", part)
	}
	return f
}

// requireDocuments waits until no stage runs, and requires the files by host index, without drift and without a host that is behind.
func (f fleet) requireDocuments(description string, expected []checker.Document) {
	f.t.Helper()
	f.waitUntilIdle()
	for index, a := range f.agents {
		if !maps.Equal(a.file, expected[index]) {
			f.t.Fatalf("%s, host %s has %v; expected %v", description, a.Name, a.file, expected[index])
		}
	}
	if drift, behind := f.getState().ListDrift("api"), f.getState().ListBehind("api"); len(drift)+len(behind) > 0 {
		f.t.Fatalf("%s, the files are as expected, with the drift %v and the missing values %v", description, drift, behind)
	}
}
