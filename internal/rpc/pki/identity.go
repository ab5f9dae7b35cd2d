package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// AllHosts in Request.Hosts authorizes a stand-in agent for every host.
const AllHosts = "*"

// Identity holds one process's credentials. Each TLS handshake uses the current
// content of the credentials directory, so a renewal needs no restart.
type Identity struct {
	keyPair     watchedFile[*tls.Certificate]
	authorities watchedFile[*authoritySet]
	open        connectionTable
	trust       trustTable
}

// Peer is the subject of a verified certificate.
type Peer struct {
	Role     Role
	Name     string
	Hosts    []string // sorted
	Services []string
	NotAfter time.Time
	// IssuedAt is zero for a certificate of release 0.4.0 or earlier.
	IssuedAt time.Time
	// Serial is hexadecimal.
	Serial string
	// IsEnrolled is true for a certificate of the online issuer.
	IsEnrolled bool
}

// Load reads a credentials directory that Authority.Issue wrote.
func Load(directory string) (*Identity, error) {
	identity := &Identity{
		keyPair:     watchedFile[*tls.Certificate]{path: filepath.Join(directory, IdentityFile), read: readKeyPair},
		authorities: watchedFile[*authoritySet]{path: filepath.Join(directory, CAFile), read: readAuthorities},
	}
	return identity, cmp.Or(identity.authorities.reloadValue(), identity.keyPair.reloadValue())
}

// Subject returns the subject of the identity's own certificate.
func (i *Identity) Subject() Peer { return parseSubject(i.keyPair.getValue().Leaf) }

// ServerTLS returns a listener configuration. With no clientRoles a client
// certificate is optional, and handlers authorize with PeerIdentity; otherwise
// the handshake requires a certificate with one of the roles.
// A connection is closed when one of its certificates expires or is revoked, or its authority is replaced.
func (i *Identity) ServerTLS(clientRoles ...Role) *tls.Config {
	// A resumed session would not present the current certificates.
	config := &tls.Config{MinVersion: tls.VersionTLS13, ClientAuth: tls.VerifyClientCertIfGiven, SessionTicketsDisabled: true}
	if len(clientRoles) > 0 {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return i.newHandshakeConfig(config, hello.Conn, clientRoles), nil
	}
	return config
}

func (i *Identity) newHandshakeConfig(base *tls.Config, socket net.Conn, clientRoles []Role) *tls.Config {
	keyPair := i.keyPair.getValue()
	config := base.Clone()
	config.Certificates = []tls.Certificate{*keyPair}
	config.ClientCAs = i.trust.addIssuers(i.authorities.getValue().pool)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		connection := trackedConnection{socket: socket, notAfter: keyPair.Leaf.NotAfter}
		if len(state.VerifiedChains) > 0 {
			chain := state.VerifiedChains[0]
			if err := checkRole(chain[0], clientRoles); err != nil && len(clientRoles) > 0 {
				return err
			}
			connection.setChain(chain)
			if err := i.trust.checkChain(connection.subjects); err != nil {
				return err
			}
			connection.peer = connection.subjects[0]
			if chain[0].NotAfter.Before(connection.notAfter) {
				connection.notAfter = chain[0].NotAfter
			}
		}
		i.trackConnection(connection)
		return nil
	}
	return config
}

// ClientTLS returns a dialer configuration that presents the identity and accepts
// only a peer with one of expectedRoles. Use it with NewClientConn.
func (i *Identity) ClientTLS(expectedRoles ...Role) *tls.Config {
	config := newDialerConfig(i.authorities.getValue, expectedRoles)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.keyPair.getValue(), nil }
	// crypto/tls calls GetConfigForClient only on a server. NewClientConn calls it to pass the socket.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		keyPair := i.keyPair.getValue()
		return &tls.Config{
			MinVersion:           tls.VersionTLS13,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return keyPair, nil },
			VerifyConnection: func(state tls.ConnectionState) error {
				chain, err := verifyServer(state, i.authorities.getValue(), config.Time(), expectedRoles)
				if err != nil {
					return err
				}
				connection := newDialedConnection(hello.Conn, keyPair.Leaf, chain)
				if err = i.trust.checkChain(connection.subjects); err == nil {
					i.trackConnection(connection)
				}
				return err
			},
		}, nil
	}
	return config
}

// NewClientConn is tls.Client. If config is a clone of a ClientTLS, the connection is closed when one of
// its certificates expires or its authority is replaced. NewClientConn modifies config.
func NewClientConn(socket net.Conn, config *tls.Config) *tls.Conn {
	if config.GetConfigForClient != nil {
		if bound, err := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: socket}); err == nil {
			config.GetClientCertificate, config.VerifyConnection = bound.GetClientCertificate, bound.VerifyConnection
		}
	}
	return tls.Client(socket, config)
}

// NewTokenClientTLS returns the dialer configuration of a client that has no
// certificate. It accepts only servers of the authority in authorityPEM.
func NewTokenClientTLS(authorityPEM []byte) (*tls.Config, error) {
	authorities, err := parseAuthorities(authorityPEM)
	if err != nil {
		return nil, err
	}
	return newDialerConfig(func() *authoritySet { return authorities }, []Role{RoleServer}), nil
}

func newDialerConfig(getAuthorities func() *authoritySet, expectedRoles []Role) *tls.Config {
	// VerifyConnection verifies the chain, and the role instead of the host name.
	config := &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, Time: time.Now}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := verifyServer(state, getAuthorities(), config.Time(), expectedRoles)
		return err
	}
	return config
}

// verifyServer returns the chain of the dialed peer's certificate.
func verifyServer(state tls.ConnectionState, authorities *authoritySet, now time.Time, expectedRoles []Role) ([]*x509.Certificate, error) {
	leaf := state.PeerCertificates[0]
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: authorities.pool, CurrentTime: now})
	if err != nil {
		return nil, err
	}
	return chains[0], checkRole(leaf, expectedRoles)
}

// PeerIdentity returns the verified client of an accepted connection, or false
// if the client sent no certificate.
func PeerIdentity(state tls.ConnectionState) (Peer, bool) {
	if len(state.VerifiedChains) == 0 {
		return Peer{}, false
	}
	return parseSubject(state.VerifiedChains[0][0]), true
}

// CoversHost reports whether the peer is an agent that may act for host.
func (p Peer) CoversHost(host string) bool {
	_, isListed := slices.BinarySearch(p.Hosts, host)
	if p.IsEnrolled {
		return p.Role == RoleAgent && isListed
	}
	// The further services of a machine are hosts with the names MACHINE/NAME.
	machine, _, _ := strings.Cut(host, "/")
	_, isMachineListed := slices.BinarySearch(p.Hosts, machine)
	_, hasWildcard := slices.BinarySearch(p.Hosts, AllHosts)
	return p.Role == RoleAgent && (isListed || isMachineListed || hasWildcard)
}

// CoversService reports whether the peer may name service. The empty name is that of a spare.
func (p Peer) CoversService(service string) bool {
	return len(p.Services) == 0 || service == "" || slices.Contains(p.Services, service)
}

func parseSubject(certificate *x509.Certificate) Peer {
	peer := Peer{
		Role: Role(strings.Join(certificate.Subject.OrganizationalUnit, ",")),
		Name: certificate.Subject.CommonName, NotAfter: certificate.NotAfter,
		Serial: certificate.SerialNumber.Text(16), IsEnrolled: certificate.Issuer.CommonName == IssuerName,
	}
	for _, uri := range certificate.URIs {
		switch name := strings.TrimPrefix(uri.Path, "/"); uri.Scheme {
		case hostURIScheme:
			peer.Hosts = append(peer.Hosts, name)
		case serviceURIScheme:
			peer.Services = append(peer.Services, name)
		case issuedURIScheme:
			milliseconds, _ := strconv.ParseInt(name, 10, 64) // A malformed time counts as the earliest.
			peer.IssuedAt = time.UnixMilli(milliseconds)
		}
	}
	slices.Sort(peer.Hosts)
	return peer
}

func checkRole(certificate *x509.Certificate, expectedRoles []Role) error {
	if peer := parseSubject(certificate); !slices.Contains(expectedRoles, peer.Role) {
		return fmt.Errorf("certificate %q has role %q; expected one of %q", peer.Name, peer.Role, expectedRoles)
	}
	return nil
}
