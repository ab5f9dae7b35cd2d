package pushsim

import (
	"os"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRollbackRestoresADottedNameAfterTheAgentsDataWasErased(t *testing.T) {
	f := newFleet(t, "", 0)
	f.isUnchecked = true // The checker's documents have no dotted names.
	a := f.addWebHost("h0", "")
	testsupport.RequireNoError(t, os.WriteFile(a.path, []byte("loggers:\n  example.org: info\n  app: debug\n"), 0o600))
	f.advanceTime(5)
	f.pushValues("A", "loggers.example.org=", atOnce)
	a.eraseDataDirectory()
	f.advanceTime(2 * pollInterval)
	f.revertRollouts("A")
	var file struct{ Loggers map[string]any }
	testsupport.RequireNoError(t, yaml.Unmarshal(testsupport.RequireValue(os.ReadFile(a.path)), &file))
	testsupport.AssertEqual(t, "number of loggers", len(file.Loggers), 2)
	knownbug.Expect(t, "erased-agent-data-nests-dotted-name", file.Loggers["example"] != nil, "example.org returned as the member org of example")
}

func TestMovedHostGetsItsOwnValueBackAfterTheAgentsDataWasErased(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=first", atOnce)
	a := f.findAgent("h0")
	a.eraseDataDirectory()
	f.advanceTime(2 * pollInterval)
	f.pushValues("B", "mode=second", atOnce)
	a.moveToService("api")
	f.advanceTime(4 * pollInterval)
	value := a.readValues([]string{"mode"})["mode"]
	if value != `"first"` {
		testsupport.AssertEqual(t, "mode", value, `"old"`)
	}
	knownbug.Expect(t, "erased-agent-data-restores-pushed-value", value == `"first"`, "the moved host has the value of rollout A")
}
