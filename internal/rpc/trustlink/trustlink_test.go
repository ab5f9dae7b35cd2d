package trustlink_test

import (
	"net/http"
	"testing"

	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestHeartbeatsDoNotEndTheLink(t *testing.T) {
	credentials, listener := transporttest.IssueCredentials(t), transporttest.Listen(t)
	server := &http.Server{TLSConfig: transporttest.LoadIdentity(t, credentials[pki.RoleServer]).ServerTLS(pki.RoleWorker)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := testsupport.RequireValue(link.AcceptHTTP(w, r, trustlink.Config))
		defer conn.FlushAndClose()
		conn.Send(nil)
		conn.Send(nil)
		trustlink.SendDocument(conn, "after the heartbeats")
	})
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()
	tlsConfig := transporttest.LoadIdentity(t, credentials[pki.RoleWorker]).ClientTLS(pki.RoleServer)
	conn := testsupport.RequireValue(link.DialHTTP(t.Context(), listener.Addr().String(), trustlink.WorkerPath, tlsConfig, trustlink.Config))
	defer conn.Close()
	testsupport.AssertEqual(t, "document", testsupport.RequireValue(trustlink.ReceiveDocument[string](conn)), "after the heartbeats")
}
