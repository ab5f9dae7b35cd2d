package gate

import (
	"os"
	"path/filepath"
	"testing"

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
