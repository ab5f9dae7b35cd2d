package agent

import (
	"errors"
	"os"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHaltIsConfirmedOnAFullDiskAndLoggedOnceThereIsSpace(t *testing.T) {
	config := newConfig(t)
	a := testsupport.RequireValue(Open(config))
	defer a.Close()
	logFile, group := a.events.file, a.groups[0]
	a.events.file = testsupport.RequireValue(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	testsupport.RequireNoError(t, group.handleMessage(0, &twinv1.RelayMessage{Notice: &twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h"}}}))
	testsupport.RequireValue(a.stepHosts())
	testsupport.AssertEqual(t, "confirmed halts", group.presences[0].GetHalts(), []string{"h"})
	testsupport.AssertEqual(t, "ignores permits", a.isEventLogFull.Load(), true)

	err := a.events.file.Close()
	a.events.file = logFile
	_, stepError := a.stepHosts()
	testsupport.RequireNoError(t, errors.Join(err, stepError))
	testsupport.AssertEqual(t, "logged halt", testsupport.RequireValue(ReadEvents(config.DataDirectory))[0].Halt, "h")
	testsupport.AssertEqual(t, "ignores permits afterwards", a.isEventLogFull.Load(), false)
}
