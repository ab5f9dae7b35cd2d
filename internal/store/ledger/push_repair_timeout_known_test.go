package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestReimagedHostGetsTheRepairTimeoutOfAControllerNested(t *testing.T) {
	// Release a6dcb8e wrote a controller's repair.startup_timeout nested, like any application key.
	const nestedFile = `{"repair":{"startup_timeout":"10m"}}`
	f := newFileFleet(t, nil, `{"repair":{"startup_timeout":"5m"}}`, `{"repair":{"startup_timeout":"5m"}}`)
	f.recording.Config = testsupport.RequireValue(spec.ParseFleetConfig("",
		[]byte("controllers: {repair: {executable: ./repair, settings: {repair.startup_timeout: 5m}}}")))
	f.pushValue("repair.startup_timeout", `"10m"`)
	reimaged := f.hosts[0]
	f.writeFile(reimaged, "{}")
	reimaged.eraseAgent()
	f.assertState(f.hosts[1], nestedFile, "")
	knownbug.Expect(t, "reimaged-host-gets-flat-repair-timeout", reimaged.readFile() == `{"repair.startup_timeout":"10m"}`,
		"api-0 has the flat name repair.startup_timeout, and api-1 the nested one")
}
