package server

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/fakeworker"
)

func TestManyWorkersDrainABacklogAcrossALeaderChange(t *testing.T) {
	const machineCount, changeCount = 30, 150
	c := startRehearsalCluster(t, 3, Config{})
	identity := c.issueIdentity(t.TempDir(), pki.Request{Role: pki.RoleWorker, Name: "worker"})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		fakeworker.Run(ctx, fakeworker.Config{
			Servers: c.clientConfig.Servers, Identity: identity, Logger: slog.New(slog.DiscardHandler),
			MachineCount: machineCount, Speed: 5,
		})
	})
	var ids []string
	for index := range changeCount {
		request := newRequest(index + 1)
		request.ChangeFile.Text += fmt.Sprint("name: load-", index)
		if ids = append(ids, c.submitRehearsal(request)); index == changeCount*2/3 {
			c.findLeader().stop()
		}
	}
	for _, id := range ids {
		testsupport.AssertEqual(t, "verdict count", len(c.waitForStatus(id, api.StatusFail).Verdicts), 3)
	}
	c.waitUntil("all workers are connected and the queue is empty", func() bool {
		status := c.getStatus()
		return len(status.Workers) == machineCount && status.QueueDepth == 0
	})
}
