package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// AllHosts in Request.Hosts authorizes a stand-in agent for every host.
const AllHosts = "*"

// Identity holds one process's credentials. Each TLS handshake uses the current
// content of the credentials directory, so a renewal needs no restart.
type Identity struct {
	path  string
	roots *x509.CertPool

	mutex    sync.Mutex
	keyPair  *tls.Certificate
	fileInfo os.FileInfo
}

// Peer is the subject of a verified certificate.
type Peer struct {
	Role     Role
	Name     string
	Hosts    []string // sorted
	NotAfter time.Time
}

// Load reads a credentials directory that Authority.Issue wrote.
func Load(directory string) (*Identity, error) {
	authorityPEM, err := os.ReadFile(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, err
	}
	identity := &Identity{path: filepath.Join(directory, IdentityFile)}
	if identity.roots, err = parseRoots(authorityPEM); err != nil {
		return nil, err
	}
	return identity, identity.reloadKeyPair()
}

func (i *Identity) reloadKeyPair() error {
	fileInfo, err := os.Stat(i.path)
	if err != nil {
		return err
	}
	if i.fileInfo != nil && os.SameFile(fileInfo, i.fileInfo) && fileInfo.ModTime().Equal(i.fileInfo.ModTime()) {
		return nil
	}
	keyPair, err := readKeyPair(i.path)
	if err == nil {
		i.keyPair, i.fileInfo = keyPair, fileInfo
	}
	return err
}

func (i *Identity) getKeyPair() *tls.Certificate {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if err := i.reloadKeyPair(); err != nil {
		slog.Warn("certificate reload failed; the previous certificate stays in use", "error", err)
	}
	return i.keyPair
}

// GetSubject returns the subject of the identity's own certificate.
func (i *Identity) GetSubject() Peer { return parseSubject(i.getKeyPair().Leaf) }

// ServerTLS returns a listener configuration. With no clientRoles a client
// certificate is optional, and handlers authorize with PeerIdentity; otherwise
// the handshake requires a certificate with one of the roles.
func (i *Identity) ServerTLS(clientRoles ...Role) *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, ClientCAs: i.roots, ClientAuth: tls.VerifyClientCertIfGiven,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.getKeyPair(), nil },
	}
	if len(clientRoles) > 0 {
		config.ClientAuth = tls.RequireAndVerifyClientCert
		config.VerifyConnection = func(state tls.ConnectionState) error { return checkRole(state.PeerCertificates[0], clientRoles) }
	}
	return config
}

// ClientTLS returns a dialer configuration that presents the identity and accepts
// only a peer with one of expectedRoles.
func (i *Identity) ClientTLS(expectedRoles ...Role) *tls.Config {
	config := newDialerConfig(i.roots, expectedRoles)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.getKeyPair(), nil }
	return config
}

// NewTokenClientTLS returns the dialer configuration of a client that has no
// certificate. It accepts only servers of the authority in authorityPEM.
func NewTokenClientTLS(authorityPEM []byte) (*tls.Config, error) {
	roots, err := parseRoots(authorityPEM)
	if err != nil {
		return nil, err
	}
	return newDialerConfig(roots, []Role{RoleServer}), nil
}

func newDialerConfig(roots *x509.CertPool, expectedRoles []Role) *tls.Config {
	// VerifyConnection verifies the chain, and the role instead of the host name.
	config := &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, Time: time.Now}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: config.Time()}); err != nil {
			return err
		}
		return checkRole(leaf, expectedRoles)
	}
	return config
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
	_, hasWildcard := slices.BinarySearch(p.Hosts, AllHosts)
	return p.Role == RoleAgent && (isListed || hasWildcard)
}

func parseSubject(certificate *x509.Certificate) Peer {
	peer := Peer{
		Role: Role(strings.Join(certificate.Subject.OrganizationalUnit, ",")),
		Name: certificate.Subject.CommonName, NotAfter: certificate.NotAfter,
	}
	for _, uri := range certificate.URIs {
		if uri.Scheme == hostURIScheme {
			peer.Hosts = append(peer.Hosts, strings.TrimPrefix(uri.Path, "/"))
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

func parseRoots(authorityPEM []byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	return roots, nil
}
