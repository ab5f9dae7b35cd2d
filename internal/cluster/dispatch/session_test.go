package dispatch

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestLeaderWritesToAWorkerWhoseHeartbeatsAreDelayed(t *testing.T) {
	identity, listener := transporttest.LoadIdentity(t, transporttest.IssueCredentials(t)[pki.RoleWorker]), transporttest.Listen(t)
	config, tlsConfig := link.Config{Protocol: "test/1", Timeout: time.Minute}, identity.ServerTLS(pki.RoleWorker)
	tlsConfig.NextProtos = []string{config.Protocol}
	go func() {
		conn := testsupport.RequireValue(link.Accept(t.Context(), testsupport.RequireValue(listener.Accept()), tlsConfig, config))
		now := time.Now()
		d := &Dispatcher{sessions: map[scheduler.SessionID]*workerSession{1: {conn: conn, flushedAt: now}}}
		d.sendMessages(now.Add(workerlink.WorkerSessionConfig.Timeout/2), nil)
		conn.FlushAndClose()
	}()
	conn := testsupport.RequireValue(link.Dial(t.Context(), listener.Addr().String(), identity.ClientTLS(pki.RoleWorker), config))
	defer conn.Close()
	_, err := conn.Receive()
	testsupport.RequireNoError(t, err)
}
