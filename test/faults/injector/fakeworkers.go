package injector

import (
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// replaceWorkersByFakes changes the arguments of the stopped nodes.
func (c *Cluster) replaceWorkersByFakes() {
	for _, server := range c.listNodes(pki.RoleServer) {
		server.Argv = append(server.Argv, "--queue-capacity=1024")
	}
	for _, worker := range c.listNodes(pki.RoleWorker) {
		worker.Argv = []string{
			c.options.FakeWorkerExecutable, "--credentials", c.Directory.CredentialsPath(pki.RoleWorker),
			"--servers", strings.Join(c.Client.ListServers(), ","),
			"--machines", strconv.Itoa(c.options.FakeMachineCount),
		}
	}
	// WaitUntilReady would wait for the addresses of the replaced workers.
	c.Processes = slices.DeleteFunc(c.Processes, func(process *localcluster.Process) bool { return process.Role == pki.RoleWorker })
}
