package gate

import (
	"bufio"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertNamesTheWorkersThatItWaitsFor(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.completeChange("set: {mode: first}")
	c.completeChange("set: {threads: 9}")
	workers := c.ListProcesses(pki.RoleWorker)
	for _, worker := range workers {
		worker.Kill()
	}
	command := c.newMember("ann", "--role", "operator").newCommand("rollout", "revert", id)
	command.Stderr = nil
	lines := bufio.NewScanner(testsupport.RequireValue(command.StderrPipe()))
	testsupport.RequireNoError(t, command.Start())
	isNamed := make(chan bool, 1)
	go func() {
		for lines.Scan() && !strings.Contains(lines.Text(), "no worker") {
		}
		isNamed <- strings.Contains(lines.Text(), "no worker")
	}()
	c.waitUntil("the command names the cause", func() bool { return len(isNamed) > 0 })
	testsupport.AssertEqual(t, "the cause is named", <-isNamed, true)
	testsupport.RequireNoError(t, workers[0].Start())
	testsupport.RequireNoError(t, command.Wait())
	c.waitForStatus(id, api.RolloutReverted)
}
