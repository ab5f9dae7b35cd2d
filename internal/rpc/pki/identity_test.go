package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func issueIdentity(t *testing.T, authority *Authority, directory string, request Request) *Identity {
	t.Helper()
	if err := authority.Issue(directory, request); err != nil {
		t.Fatal(err)
	}
	return testsupport.RequireValue(Load(directory))
}

// performHandshake returns the client as the server sees it.
func performHandshake(serverConfig, clientConfig *tls.Config) (Peer, error) {
	listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := tls.Client(testsupport.RequireValue(net.Dial("tcp", listener.Addr().String())), clientConfig)
	defer client.Close()
	server := tls.Server(testsupport.RequireValue(listener.Accept()), serverConfig)
	defer server.Close()
	clientError := make(chan error, 1)
	go func() { clientError <- client.Handshake() }()
	err := errors.Join(server.Handshake(), <-clientError)
	peer, _ := PeerIdentity(server.ConnectionState())
	return peer, err
}

func TestHandshakeChecksAuthorityRoleAndExpiry(t *testing.T) {
	authority, foreignAuthority := testsupport.RequireValue(CreateAuthority(t.TempDir())), testsupport.RequireValue(CreateAuthority(t.TempDir()))
	server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer})
	worker := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleWorker})
	expired := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer, Validity: -time.Hour})
	foreign := issueIdentity(t, foreignAuthority, t.TempDir(), Request{Role: RoleServer})
	foreign.authorities.path = server.authorities.path
	tokenClient := testsupport.RequireValue(NewTokenClientTLS(authority.EncodeCertificate()))
	for name, test := range map[string]struct {
		server, client *tls.Config
		isAccepted     bool
	}{
		"expected roles":          {server.ServerTLS(RoleWorker), worker.ClientTLS(RoleServer), true},
		"optional certificate":    {server.ServerTLS(), tokenClient, true},
		"missing certificate":     {server.ServerTLS(RoleWorker), tokenClient, false},
		"wrong client role":       {server.ServerTLS(RoleRelay), worker.ClientTLS(RoleServer), false},
		"worker acting as server": {worker.ServerTLS(), tokenClient, false},
		"expired server":          {expired.ServerTLS(), tokenClient, false},
		"foreign server":          {foreign.ServerTLS(), tokenClient, false},
		"foreign client":          {server.ServerTLS(), foreign.ClientTLS(RoleServer), false},
	} {
		if _, err := performHandshake(test.server, test.client); (err == nil) != test.isAccepted {
			t.Errorf("%s: error = %v; expected acceptance = %v", name, err, test.isAccepted)
		}
	}
}

func TestRenewalAppliesToTheNextHandshake(t *testing.T) {
	authority, directory := testsupport.RequireValue(CreateAuthority(t.TempDir())), t.TempDir()
	server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer}).ServerTLS()
	client := issueIdentity(t, authority, directory, Request{Role: RoleAgent, Hosts: []string{"old"}}).ClientTLS(RoleServer)
	issueIdentity(t, authority, directory, Request{Role: RoleAgent, Hosts: []string{"web 1:9100"}})
	peer := testsupport.RequireValue(performHandshake(server, client))
	if !peer.CoversHost("web 1:9100") || peer.CoversHost("old") {
		t.Errorf("peer = %+v; expected the renewed host list", peer)
	}
}

func TestCreateAuthorityNeverReplacesOne(t *testing.T) {
	directory := t.TempDir()
	original := testsupport.RequireValue(CreateAuthority(directory))
	if _, err := CreateAuthority(directory); !errors.Is(err, os.ErrExist) {
		t.Errorf("error = %v; expected os.ErrExist", err)
	}
	if !testsupport.RequireValue(LoadAuthority(directory)).keyPair.Leaf.Equal(original.keyPair.Leaf) {
		t.Error("the stored authority changed")
	}
}

func TestNewCertificateIsValidOnASlowClock(t *testing.T) {
	authority, directory := testsupport.RequireValue(CreateAuthority(t.TempDir())), t.TempDir()
	testsupport.RequireNoError(t, authority.Issue(directory, Request{Role: RoleRelay}))
	roots := x509.NewCertPool()
	roots.AddCert(authority.keyPair.Leaf)
	leaf := testsupport.RequireValue(readKeyPair(filepath.Join(directory, IdentityFile))).Leaf
	_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: time.Unix(60, 0)})
	testsupport.RequireNoError(t, err)
}
