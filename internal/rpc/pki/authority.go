// Package pki creates the cluster's certificate authority and the credentials
// of its processes, and builds their TLS configurations. A peer is identified by
// the authority's signature and the role in its certificate, not by host name.
package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/internal/base/durable"
)

// Role is what a certificate authorizes its holder to do.
type Role string

// Process roles.
const (
	RoleServer Role = "server"
	RoleWorker Role = "worker"
	RoleRelay  Role = "relay"
	RoleAgent  Role = "agent"
)

// File names in an authority or credentials directory. A certificate and its key
// share one file, so that a renewal replaces both in one rename.
const (
	CAFile        = "ca.pem"
	IdentityFile  = "identity.pem"
	AuthorityFile = "authority.pem"
	// ReplacedCAFile holds the previous CAFile after another authority issued into the directory. No process reads it.
	ReplacedCAFile = "ca.pem.replaced"
)

const (
	// DefaultValidity is the lifetime of a certificate whose request gives none.
	DefaultValidity = 365 * 24 * time.Hour
	// RenewalPeriod is how long before its expiry a certificate is reported.
	RenewalPeriod     = 30 * 24 * time.Hour
	authorityValidity = 20 * DefaultValidity
	hostURIScheme     = "twin-host"
	serviceURIScheme  = "twin-service"
	// issuedURIScheme has the Unix milliseconds of the signature, because NotBefore is 1970 for machines with slow clocks.
	issuedURIScheme = "twin-issued"
)

// Authority signs certificates.
type Authority struct{ keyPair tls.Certificate }

// Request describes a certificate to issue.
type Request struct {
	Role Role
	Name string
	// Addresses are DNS names and IP addresses, for browsers and curl.
	Addresses []string
	// Hosts are the fleet hosts for which an agent speaks; AllHosts is a wildcard.
	Hosts []string
	// Services are those whose secrets the agent gets before a recording lists its host.
	Services []string
	Validity time.Duration
}

// CreateAuthority writes a new authority to directory. It never replaces one.
func CreateAuthority(directory string) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(directory, AuthorityFile)); err == nil {
		return nil, fmt.Errorf("certificate authority in %s: %w", directory, os.ErrExist)
	}
	keyPair, err := signCertificate(newAuthorityTemplate("twin certificate authority"), authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	authority := &Authority{keyPair}
	return authority, authority.writeKeyPair(directory, AuthorityFile, keyPair)
}

func newAuthorityTemplate(name string) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true}
}

// LoadAuthority reads the authority in directory.
func LoadAuthority(directory string) (*Authority, error) {
	keyPair, err := readKeyPair(filepath.Join(directory, AuthorityFile))
	if err != nil {
		return nil, err
	}
	return &Authority{*keyPair}, nil
}

// Issue writes a credentials directory for Load. Issuing into the directory of a
// running process renews its certificate.
func (a *Authority) Issue(directory string, request Request) error {
	keyPair, err := signCertificate(newTemplate(request), cmp.Or(request.Validity, DefaultValidity), &a.keyPair)
	if err != nil {
		return err
	}
	return a.writeKeyPair(directory, IdentityFile, keyPair)
}

func newTemplate(request Request) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: request.Name, OrganizationalUnit: []string{string(request.Role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, address := range request.Addresses {
		if ip := net.ParseIP(address); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, address)
		}
	}
	for _, host := range request.Hosts {
		template.URIs = append(template.URIs, &url.URL{Scheme: hostURIScheme, Path: "/" + host})
	}
	for _, service := range request.Services {
		template.URIs = append(template.URIs, &url.URL{Scheme: serviceURIScheme, Path: "/" + service})
	}
	return template
}

// RenewIfExpiring issues the certificate in directory again, with the same subject and addresses,
// if this authority signed it and it expires within RenewalPeriod.
func (a *Authority) RenewIfExpiring(directory string) error {
	keyPair, err := readKeyPair(filepath.Join(directory, IdentityFile))
	if err != nil {
		return err
	}
	leaf := keyPair.Leaf
	if isIssuer := leaf.CheckSignatureFrom(a.keyPair.Leaf) == nil; !isIssuer || time.Until(leaf.NotAfter) > RenewalPeriod {
		return nil
	}
	subject := parseSubject(leaf)
	request := Request{Role: subject.Role, Name: subject.Name, Hosts: subject.Hosts, Services: subject.Services, Addresses: leaf.DNSNames}
	for _, address := range leaf.IPAddresses {
		request.Addresses = append(request.Addresses, address.String())
	}
	return a.Issue(directory, request)
}

// signCertificate generates a key and certifies it; a nil signer self-signs.
func signCertificate(template *x509.Certificate, validity time.Duration, signer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	leaf, err := certifyKey(template, validity, &key.PublicKey, signer)
	return tls.Certificate{Leaf: leaf, PrivateKey: key}, err
}

func certifyKey(template *x509.Certificate, validity time.Duration, publicKey any, signer *tls.Certificate) (*x509.Certificate, error) {
	// A machine with a slow clock must accept the certificate.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(validity)
	template.URIs = append(template.URIs, &url.URL{Scheme: issuedURIScheme, Path: fmt.Sprint("/", time.Now().UnixMilli())})
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, publicKey, signer.PrivateKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

func encodeKey(key any) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}

func (a *Authority) writeKeyPair(directory, fileName string, keyPair tls.Certificate) error {
	key, err := encodeKey(keyPair.PrivateKey)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(vfs.Default, directory, 0o700); err != nil {
		return err
	}
	if err := a.ensureTrusted(filepath.Join(directory, CAFile)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, fileName), append(encodeCertificate(keyPair.Leaf), key...), 0o600)
}

// ensureTrusted writes the CA file at path, unless it already lists the authority:
// during a replacement it also lists another, which peers still use. Other content is kept as ReplacedCAFile.
func (a *Authority) ensureTrusted(path string) error {
	content, err := os.ReadFile(path)
	if err == nil {
		if listed, err := parseAuthorities(content); err == nil && listed.contains(a.keyPair.Leaf) {
			return nil
		}
		err = durable.WriteFile(filepath.Join(filepath.Dir(path), ReplacedCAFile), content, 0o644)
	}
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	return durable.WriteFile(path, a.EncodeCertificate(), 0o644)
}

// EncodeCertificate returns the authority's public certificate in PEM.
func (a *Authority) EncodeCertificate() []byte { return encodeCertificate(a.keyPair.Leaf) }

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

func readKeyPair(path string) (*tls.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &keyPair, nil
}
