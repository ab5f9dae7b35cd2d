package pki

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestReplacedCertificateIsRefused(t *testing.T) {
	authority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer})
	request := Request{Role: RoleWorker, Name: "worker-0"}
	replaced := issueIdentity(t, authority, t.TempDir(), request)
	issueIdentity(t, authority, t.TempDir(), request)
	_, err := performHandshake(server.ServerTLS(RoleWorker), replaced.ClientTLS(RoleServer))
	knownbug.Expect(t, "certificates-cannot-be-revoked", err == nil, "the replaced certificate is accepted")
}
