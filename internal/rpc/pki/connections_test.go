package pki

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/test/testsupport"
)

// openConnection returns the server's side of a connection that stays open until the test ends.
func openConnection(t *testing.T, server, client *Identity) *tls.Conn {
	listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := NewClientConn(testsupport.RequireValue(net.Dial("tcp", listener.Addr().String())), client.ClientTLS(RoleServer))
	accepted := tls.Server(testsupport.RequireValue(listener.Accept()), server.ServerTLS())
	t.Cleanup(func() { _ = errors.Join(dialed.Close(), accepted.Close()) })
	go func() { _ = dialed.Handshake() }()
	testsupport.RequireNoError(t, accepted.Handshake())
	return accepted
}

func TestConnectionClosesWhenACertificateExpires(t *testing.T) {
	t.Parallel()
	const validity = 8 * time.Second
	authority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer})
	worker := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleWorker})
	valid := openConnection(t, server, worker)
	expiringClient := openConnection(t, server, issueIdentity(t, authority, t.TempDir(), Request{Role: RoleRelay, Validity: validity}))
	if expiring := server.ListExpiring(time.Now().Add(RenewalPeriod)); len(expiring) != 1 || expiring[0].Role != RoleRelay {
		t.Errorf("expiring certificates = %+v; expected the relay's", expiring)
	}
	expiringServer := openConnection(t, issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer, Validity: validity}), worker)
	testsupport.WaitUntil(t, "both connections close", func() bool {
		return !isOpen(expiringClient.NetConn()) && !isOpen(expiringServer.NetConn())
	})
	testsupport.AssertEqual(t, "the valid connection is open", isOpen(valid.NetConn()), true)
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	oldAuthority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	newAuthority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	bundle := append(oldAuthority.EncodeCertificate(), newAuthority.EncodeCertificate()...)
	directory := t.TempDir()
	server := issueIdentity(t, oldAuthority, directory, Request{Role: RoleServer})
	oldWorker := issueIdentity(t, oldAuthority, t.TempDir(), Request{Role: RoleWorker})
	newWorker := issueIdentity(t, newAuthority, t.TempDir(), Request{Role: RoleWorker})
	for _, identity := range []*Identity{server, oldWorker, newWorker} {
		testsupport.RequireNoError(t, durable.WriteFile(identity.authorities.path, bundle, 0o600))
	}
	oldConnection, newConnection := openConnection(t, server, oldWorker), openConnection(t, server, newWorker)

	issueIdentity(t, newAuthority, directory, Request{Role: RoleServer})
	testsupport.RequireValue(performHandshake(server.ServerTLS(), oldWorker.ClientTLS(RoleServer)))

	testsupport.RequireNoError(t, durable.WriteFile(server.authorities.path, newAuthority.EncodeCertificate(), 0o600))
	testsupport.WaitUntil(t, "the old worker's connection closes", func() bool { return !isOpen(oldConnection.NetConn()) })
	testsupport.AssertEqual(t, "the new worker's connection is open", isOpen(newConnection.NetConn()), true)
	if _, err := performHandshake(server.ServerTLS(), oldWorker.ClientTLS(RoleServer)); err == nil {
		t.Error("the server accepts a certificate of the replaced authority")
	}
}

func waitUntilPeerCloses(t *testing.T, accepted *tls.Conn) {
	t.Helper()
	testsupport.RequireNoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read: %v; expected the dialer to close the connection", err)
	}
}

func TestDialerClosesTheConnectionOfARemovedAuthority(t *testing.T) {
	t.Parallel()
	oldAuthority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	newAuthority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	server := issueIdentity(t, oldAuthority, t.TempDir(), Request{Role: RoleServer})
	worker := issueIdentity(t, oldAuthority, t.TempDir(), Request{Role: RoleWorker})
	accepted := openConnection(t, server, worker)
	testsupport.RequireNoError(t, durable.WriteFile(worker.authorities.path, newAuthority.EncodeCertificate(), 0o600))
	waitUntilPeerCloses(t, accepted)
}

func TestDialerReconnectsAfterItsExpiringCertificateIsRenewed(t *testing.T) {
	t.Parallel()
	authority, directory := testsupport.RequireValue(CreateAuthority(t.TempDir())), t.TempDir()
	server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer})
	worker := issueIdentity(t, authority, directory, Request{Role: RoleWorker, Validity: time.Hour})
	accepted := openConnection(t, server, worker)
	testsupport.RequireNoError(t, authority.RenewIfExpiring(directory))
	waitUntilPeerCloses(t, accepted)
}
