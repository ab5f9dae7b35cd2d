package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestARevocationEndsOnlyTheEarlierCertificatesThatItNames(t *testing.T) {
	t.Parallel()
	authority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	request := Request{Role: RoleWorker, Name: "worker-0", Hosts: []string{"host"}}
	leaked := issueIdentity(t, authority, t.TempDir(), request)
	revokedAt := time.Now()
	time.Sleep(2 * time.Millisecond)
	reissued, other := issueIdentity(t, authority, t.TempDir(), request), issueIdentity(t, authority, t.TempDir(), Request{Role: RoleWorker, Name: "worker-1"})
	for _, revocation := range []Revocation{{Serial: leaked.Subject().Serial}, {Name: "worker-0"}, {Host: "host"}} {
		server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer})
		accepted := openConnection(t, server, leaked)
		revocation.Time = revokedAt
		testsupport.RequireNoError(t, server.AddTrust(Trust{Revocations: []Revocation{revocation}}))
		testsupport.RequireNoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
		if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("after %+v, a read gives %v; expected the listener to close the connection", revocation, err)
		}
		for _, client := range []*Identity{leaked, reissued, other} {
			if _, err := performHandshake(server.ServerTLS(RoleWorker), client.ClientTLS(RoleServer)); (err != nil) != (client == leaked) {
				t.Errorf("after %+v, the handshake of %+v gives %v", revocation, client.Subject(), err)
			}
		}
	}
}

func TestTheOnlineIssuerCertifiesOnlyOneHostOfOneService(t *testing.T) {
	authority, issuer := testsupport.RequireValue(CreateAuthority(t.TempDir())), testsupport.RequireValue(ParseIssuer(testsupport.RequireValue(GenerateIssuer())))
	listener := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleRelay})
	connect := func(request Request) error {
		directory := t.TempDir()
		testsupport.RequireNoError(t, (&Authority{issuer.keyPair}).Issue(directory, request))
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, CAFile), authority.EncodeCertificate(), 0o600))
		_, err := performHandshake(listener.ServerTLS(), testsupport.RequireValue(Load(directory)).ClientTLS(RoleRelay))
		return err
	}
	valid := Request{Role: RoleAgent, Hosts: []string{"host"}, Services: []string{"web"}}
	testsupport.AssertEqual(t, "refusal of an unknown issuer", connect(valid) != nil, true)
	testsupport.RequireNoError(t, listener.AddTrust(Trust{Issuers: [][]byte{issuer.GetCertificate()}}))
	testsupport.RequireNoError(t, connect(valid))
	for _, request := range []Request{
		{Role: RoleServer, Hosts: valid.Hosts, Services: valid.Services}, {Role: RoleAgent, Hosts: []string{AllHosts}, Services: valid.Services},
		{Role: RoleAgent, Hosts: []string{"host", "other"}, Services: valid.Services}, {Role: RoleAgent, Hosts: valid.Hosts},
	} {
		if connect(request) == nil {
			t.Errorf("the listener accepts %+v", request)
		}
	}
	testsupport.RequireNoError(t, listener.AddTrust(Trust{Revocations: []Revocation{{Serial: issuer.Subject().Serial, Time: time.Now()}}}))
	testsupport.AssertEqual(t, "refusal of a revoked issuer", connect(valid) != nil, true)
}

func TestASerialNumberRevokesTheRenewalsOfItsKeyOnly(t *testing.T) {
	issuer, key := testsupport.RequireValue(ParseIssuer(testsupport.RequireValue(GenerateIssuer()))), testsupport.RequireValue(Enrollee(t.TempDir()).GenerateKey())
	request := testsupport.RequireValue(ParseSigningRequest(testsupport.RequireValue(key.NewSigningRequest("host"))))
	certifyKey := func(renewedSerial string) Peer {
		_, subject, err := issuer.CertifyAgent(request, "web", renewedSerial)
		testsupport.RequireNoError(t, err)
		return subject
	}
	first := certifyKey("")
	second := certifyKey(first.Serial)
	third, unrelated := certifyKey(second.Serial), certifyKey("")
	revocation := Revocation{Serial: second.Serial, Time: time.Now()}
	testsupport.AssertEqual(t, "equal serial numbers", first.Serial == second.Serial, false)
	testsupport.AssertEqual(t, "revoked certificates",
		[]bool{first.IsRevoked(revocation), third.IsRevoked(revocation), unrelated.IsRevoked(revocation)}, []bool{true, true, false})
}

func TestOnlyAServerSignsRevocations(t *testing.T) {
	authority := testsupport.RequireValue(CreateAuthority(t.TempDir()))
	relay, agent := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleRelay, Name: "relay"}), issueIdentity(t, authority, t.TempDir(), Request{Role: RoleAgent})
	foreignServer := issueIdentity(t, testsupport.RequireValue(CreateAuthority(t.TempDir())), t.TempDir(), Request{Role: RoleServer})
	server := issueIdentity(t, authority, t.TempDir(), Request{Role: RoleServer})
	for _, signer := range []*Identity{relay, foreignServer, server} {
		err := agent.AddSignedRevocations(testsupport.RequireValue(signer.SignRevocations([]Revocation{{Name: "relay", Time: time.Now()}})))
		dialer := agent.ClientTLS(RoleRelay)
		bound := testsupport.RequireValue(dialer.GetConfigForClient(&tls.ClientHelloInfo{}))
		dialer.VerifyConnection = bound.VerifyConnection
		_, handshakeError := performHandshake(relay.ServerTLS(RoleAgent), dialer)
		testsupport.AssertEqual(t, "acceptance and effect", []bool{err == nil, handshakeError != nil}, []bool{signer == server, signer == server})
	}
}
