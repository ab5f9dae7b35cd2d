package ledger_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
