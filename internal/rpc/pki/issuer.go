package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kobaltline/twin/internal/base/durable"
)

const (
	// IssuerName is the name of every online issuer.
	IssuerName = "twin agent issuer"
	// EnrolledValidity is short, because a host's name is reserved for as long.
	EnrolledValidity = 48 * time.Hour
	// EnrollmentKeyFile holds an enrolling agent's key. It is written before the first request, so that a retry has the same key.
	EnrollmentKeyFile = "enrollment-key.pem"
)

// Issuer signs agents' certificates on a server. The offline authority cannot sign a subordinate, so it is a root of its own, which processes learn from Trust.
type Issuer struct{ keyPair tls.Certificate }

// GenerateIssuer returns the PEM of a new issuer's certificate and key.
func GenerateIssuer() ([]byte, error) {
	keyPair, err := signCertificate(newAuthorityTemplate(IssuerName), authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	key, err := encodeKey(keyPair.PrivateKey)
	return append(encodeCertificate(keyPair.Leaf), key...), err
}

// ParseIssuer reads a result of GenerateIssuer.
func ParseIssuer(content []byte) (Issuer, error) {
	keyPair, err := tls.X509KeyPair(content, content)
	return Issuer{keyPair}, err
}

// GetCertificate returns the issuer's entry of Trust.Issuers.
func (i Issuer) GetCertificate() []byte { return i.keyPair.Leaf.Raw }

// Subject returns the subject of the issuer's own certificate.
func (i Issuer) Subject() Peer { return parseSubject(i.keyPair.Leaf) }

// SigningRequest proves that an agent has a key.
type SigningRequest struct {
	Host string
	// KeyDigest is the hexadecimal SHA-256 of the public key.
	KeyDigest string
	publicKey any
}

// ParseSigningRequest verifies a DER request of PKCS #10.
func ParseSigningRequest(encoded []byte) (SigningRequest, error) {
	request, err := x509.ParseCertificateRequest(encoded)
	if err != nil {
		return SigningRequest{}, err
	}
	digest := fmt.Sprintf("%x", sha256.Sum256(request.RawSubjectPublicKeyInfo))
	return SigningRequest{Host: request.Subject.CommonName, KeyDigest: digest, publicKey: request.PublicKey}, request.CheckSignature()
}

// CertifyAgent returns the DER certificate of request's host in service, and its subject.
func (i Issuer) CertifyAgent(request SigningRequest, service string) ([]byte, Peer, error) {
	template := newTemplate(Request{Role: RoleAgent, Name: string(RoleAgent), Hosts: []string{request.Host}, Services: []string{service}})
	leaf, err := certifyKey(template, EnrolledValidity, request.publicKey, &i.keyPair)
	if err != nil {
		return nil, Peer{}, err
	}
	return leaf.Raw, parseSubject(leaf), nil
}

// IsRenewedInTime reports whether the certificate is an enrolled one whose agent has not yet missed its renewal for long.
func (p Peer) IsRenewedInTime() bool {
	return p.IsEnrolled && time.Until(p.NotAfter) > EnrolledValidity/2
}

// ReadSubject returns the subject of the first certificate in a PEM file, or of a credentials directory.
func ReadSubject(path string) (Peer, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, IdentityFile)
	}
	certificates, err := readAuthorities(path)
	if err != nil {
		return Peer{}, err
	}
	return parseSubject(certificates.certificates[0]), nil
}

// Enrollee is the credentials directory of an agent that gets its certificate from the online issuer. At first it has only CAFile.
type Enrollee string

// NewDialerConfig returns that of a client without a certificate, which accepts only relays.
func (e Enrollee) NewDialerConfig() (*tls.Config, error) {
	authorities, err := readAuthorities(filepath.Join(string(e), CAFile))
	return newDialerConfig(func() *authoritySet { return authorities }, []Role{RoleRelay}), err
}

// NewSigningRequest returns the input of ParseSigningRequest, and generates the key if there is none.
func (e Enrollee) NewSigningRequest(host string) ([]byte, error) {
	content, err := e.ensureKey()
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM key", EnrollmentKeyFile)
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: host}}, key)
}

func (e Enrollee) ensureKey() ([]byte, error) {
	path := filepath.Join(string(e), EnrollmentKeyFile)
	content, err := os.ReadFile(path)
	if !errors.Is(err, os.ErrNotExist) {
		return content, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err == nil {
		content, err = encodeKey(key)
	}
	if err != nil {
		return nil, err
	}
	return content, durable.WriteFile(path, content, 0o600)
}

// SaveCertificate writes IdentityFile with a DER certificate of the key.
func (e Enrollee) SaveCertificate(certificate []byte) error {
	key, err := e.ensureKey()
	if err != nil {
		return err
	}
	content := append(encodeCertificate(&x509.Certificate{Raw: certificate}), key...)
	if _, err := tls.X509KeyPair(content, content); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(string(e), IdentityFile), content, 0o600)
}
