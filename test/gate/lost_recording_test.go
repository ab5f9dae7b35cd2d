package gate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertWorksWithoutTheRecording(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, host := c.pushCanary("set: {mode: canary}")
	lost, server := c.storeRecording(fleetConfig), c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(t, os.Remove(filepath.Join(server.DataDirectory, "blobs", "v1", "chunks", lost)))
	testsupport.RequireNoError(t, server.Start())
	c.waitForAgents()
	c.revertRollout(id)
	c.waitForValue("mode", "", host)
}

func TestVerdictsAreReadableWithoutTheRecording(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	saved := c.rehearseChange("services: [api], set: {mode: hidden}", fastPlan)
	lost, server := c.storeRecording(fleetConfig), c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(t, os.Remove(filepath.Join(server.DataDirectory, "blobs", "v1", "chunks", lost)))
	testsupport.RequireNoError(t, server.Start())
	shown := testsupport.RequireValue(c.Client.WaitForRehearsal(t.Context(), saved.ID, nil))
	testsupport.AssertEqual(t, "result", shown.Verdicts[0].Result, saved.Verdicts[0].Result)
	testsupport.AssertEqual(t, "value that the lost recording may declare as secret", shown.Edits[0].New, spec.RedactedValue)
}
