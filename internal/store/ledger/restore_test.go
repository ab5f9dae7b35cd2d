package ledger_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestDirectoryOfAnEarlierRestoreIsRefused(t *testing.T) {
	c := ledgertest.Start(t, 3)
	var state bytes.Buffer
	c.Read(0, func(view *ledger.View) { testsupport.RequireNoError(t, view.WriteState(&state)) })
	restoreServers := func(count int) {
		for index := range c.Servers {
			c.StopServer(index)
		}
		for index, server := range c.Servers {
			if index < count {
				testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
				testsupport.RequireNoError(t, ledger.Restore(server.DataDirectory, bytes.NewReader(state.Bytes())))
			}
			c.StartServer(index)
		}
	}
	waitForCompletedHalt := func() (id string) {
		for index := range c.Servers {
			testsupport.WaitUntil(t, "the restore is complete", func() bool {
				c.Read(index, func(view *ledger.View) { id = view.ListHalts()[0].ID })
				return strings.Contains(id, "_")
			})
		}
		return id
	}
	waitForRefusal := func(index int, cause string) {
		testsupport.WaitUntil(t, "the directory is refused", func() bool {
			return strings.Contains(c.Servers[index].Ledger.GetStatus().WaitingFor, cause)
		})
	}
	restoreServers(3)
	firstID := waitForCompletedHalt()
	testsupport.RequireValue(c.Servers[0].Ledger.SaveHalt(ledgertest.NewContext(t), ledger.HaltRecord{ID: "a-later-halt"}))

	restoreServers(2)
	waitForRefusal(0, "restores")
	c.StopServer(2)
	directory, earlier := c.Servers[2].DataDirectory, filepath.Join(t.TempDir(), "earlier")
	testsupport.RequireNoError(t, os.Rename(directory, earlier))
	c.StartServer(2)
	secondID := waitForCompletedHalt()
	if secondID == firstID {
		t.Errorf("both restores have the halt %s, for which agents report only once", firstID)
	}

	c.StopServer(2)
	testsupport.RequireNoError(t, os.RemoveAll(directory))
	testsupport.RequireNoError(t, os.Rename(earlier, directory))
	c.StartServer(2)
	waitForRefusal(2, "another cluster")

	// A resume that was prepared before the restore's completion names the first ID.
	provisionalID, _, _ := strings.Cut(secondID, "_")
	testsupport.RequireNoError(t, c.Servers[0].Ledger.ResumeRollouts(ledgertest.NewContext(t), "", ledger.Intervention{Halts: []string{provisionalID}}))
	c.Read(0, func(view *ledger.View) { testsupport.AssertEqual(t, "halt count", len(view.ListHalts()), 0) })
}

func TestRestoreHasItsOwnTimeInsteadOfTheBackups(t *testing.T) {
	c := ledgertest.Start(t, 1)
	server := c.Servers[0]
	testsupport.RequireNoError(t, server.Ledger.RequireVersion4(ledgertest.NewContext(t)))
	backupTime := testsupport.RequireValue(server.Ledger.SaveHalt(ledgertest.NewContext(t), ledger.HaltRecord{ID: "earlier", CreatedBy: "ann"})).CreatedAt
	var state bytes.Buffer
	c.Read(0, func(view *ledger.View) { testsupport.RequireNoError(t, view.WriteState(&state)) })
	c.StopServer(0)
	testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	secret := ledger.NewTokenSecret()
	testsupport.RequireNoError(t, ledger.Restore(server.DataDirectory, &state, secret))
	c.StartServer(0)
	testsupport.WaitUntil(t, "the restore is complete", func() (isComplete bool) {
		c.Read(0, func(view *ledger.View) { isComplete = strings.Contains(view.ListHalts()[0].ID, "_") })
		return isComplete
	})

	c.Read(0, func(view *ledger.View) {
		events := slices.Collect(view.ScanHistory(""))
		token, _ := view.AuthenticateToken(secret)
		hasBackupTime := map[string]bool{}
		for name, recorded := range map[string]time.Time{"event of the restore": events[0].Time, "earlier event": events[1].Time, "token": token.CreatedAt} {
			hasBackupTime[name] = !recorded.After(backupTime)
		}
		for _, halt := range view.ListHalts() {
			hasBackupTime["halt by "+halt.CreatedBy] = !halt.CreatedAt.After(backupTime)
		}
		testsupport.AssertEqual(t, "has the backup's time", hasBackupTime, map[string]bool{
			"event of the restore": false, "token": false, "halt by the restore of a backup": false, "earlier event": true, "halt by ann": true,
		})
		testsupport.AssertEqual(t, "FollowsRestore", []bool{view.FollowsRestore(events[0]), view.FollowsRestore(events[1])}, []bool{true, false})
	})
}
