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
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	// renewalSerialDigits is the number of trailing hexadecimal digits in which the serial numbers of one enrolled key differ.
	renewalSerialDigits = 12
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

// ParseIssuer reads a result of GenerateIssuer or of Issuer.EncodeCertificate.
func ParseIssuer(content []byte) (Issuer, error) {
	if block, rest := pem.Decode(content); block != nil && len(rest) == 0 {
		leaf, err := x509.ParseCertificate(block.Bytes)
		return Issuer{tls.Certificate{Leaf: leaf}}, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	return Issuer{keyPair}, err
}

// EncodeCertificate returns the issuer without its key, as a prefix of the result of GenerateIssuer.
func (i Issuer) EncodeCertificate() []byte { return encodeCertificate(i.keyPair.Leaf) }

// HasKey is false for an issuer that can only verify its certificates.
func (i Issuer) HasKey() bool { return i.keyPair.PrivateKey != nil }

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
	digest := computeKeyDigest(request.RawSubjectPublicKeyInfo)
	return SigningRequest{Host: request.Subject.CommonName, KeyDigest: digest, publicKey: request.PublicKey}, request.CheckSignature()
}

// getSerialPrefix returns what an enrolled certificate's serial number shares with those of its renewals. So each of them identifies the key.
func getSerialPrefix(serial string) string { return serial[:max(0, len(serial)-renewalSerialDigits)] }

// CertifyAgent returns the DER certificate of request's host in service, and its subject.
// renewedSerial is that of the key's latest certificate, or empty for a new enrollment.
func (i Issuer) CertifyAgent(request SigningRequest, service, renewedSerial string) ([]byte, Peer, error) {
	template := newTemplate(Request{Role: RoleAgent, Name: string(RoleAgent), Hosts: []string{request.Host}, Services: []string{service}})
	if renewedSerial != "" {
		var suffix [renewalSerialDigits / 2]byte
		_, _ = rand.Read(suffix[:]) // It never fails.
		template.SerialNumber, _ = new(big.Int).SetString(fmt.Sprintf("%s%x", getSerialPrefix(renewedSerial), suffix), 16)
	}
	leaf, err := certifyKey(template, EnrolledValidity, request.publicKey, &i.keyPair)
	if err != nil {
		return nil, Peer{}, err
	}
	return leaf.Raw, parseSubject(leaf), nil
}

// VerifyAgent returns the subject of a DER certificate, if it is an unexpired one of the issuer for the key and the host of request in service.
func (i Issuer) VerifyAgent(certificate []byte, request SigningRequest, service string) (subject Peer, isValid bool) {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil || leaf.CheckSignatureFrom(i.keyPair.Leaf) != nil {
		return subject, false
	}
	subject = parseSubject(leaf)
	return subject, computeKeyDigest(leaf.RawSubjectPublicKeyInfo) == request.KeyDigest && time.Now().Before(subject.NotAfter) &&
		slices.Equal(subject.Hosts, []string{request.Host}) && slices.Equal(subject.Services, []string{service})
}

func computeKeyDigest(publicKeyInfo []byte) string {
	return fmt.Sprintf("%x", sha256.Sum256(publicKeyInfo))
}

// IsUnknownIssuerAlert reports whether err is a peer's TLS alert unknown_ca, whose type package tls does not export.
func IsUnknownIssuerAlert(err error) bool {
	const unknownAuthority = tls.AlertError(48)
	return err != nil && strings.Contains(err.Error(), "remote error: "+unknownAuthority.Error())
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

// EnrollmentKey is an agent's private key.
type EnrollmentKey struct{ *ecdsa.PrivateKey }

func readEnrollmentKey(path string) (EnrollmentKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return EnrollmentKey{}, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // Another block is a certificate.
		if key, isECDSA := parsed.(*ecdsa.PrivateKey); isECDSA {
			return EnrollmentKey{key}, nil
		}
	}
	return EnrollmentKey{}, fmt.Errorf("%s holds no ECDSA key", path)
}

// ReadCertifiedKey returns the key of the directory's certificate, which only a renewal may use.
func (e Enrollee) ReadCertifiedKey() (EnrollmentKey, error) {
	return readEnrollmentKey(filepath.Join(string(e), IdentityFile))
}

// ReadCertificate returns the DER certificate of the directory, or nil.
func (e Enrollee) ReadCertificate() []byte {
	certificates, err := readAuthorities(filepath.Join(string(e), IdentityFile))
	if err != nil {
		return nil
	}
	return certificates.certificates[0].Raw
}

// EnsureUncertifiedKey returns the key for a new enrollment. That is never the certified key, of which revoked copies may exist.
func (e Enrollee) EnsureUncertifiedKey() (EnrollmentKey, error) {
	key, err := readEnrollmentKey(filepath.Join(string(e), EnrollmentKeyFile))
	certified, certifiedError := e.ReadCertifiedKey()
	if errors.Is(err, os.ErrNotExist) || err == nil && certifiedError == nil && key.Equal(certified.PrivateKey) {
		return e.GenerateKey()
	}
	return key, err
}

// GenerateKey replaces EnrollmentKeyFile.
func (e Enrollee) GenerateKey() (EnrollmentKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return EnrollmentKey{}, err
	}
	content, err := encodeKey(key)
	if err == nil {
		err = durable.WriteFile(filepath.Join(string(e), EnrollmentKeyFile), content, 0o600)
	}
	return EnrollmentKey{key}, err
}

// NewSigningRequest returns the input of ParseSigningRequest.
func (k EnrollmentKey) NewSigningRequest(host string) ([]byte, error) {
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: host}}, k.PrivateKey)
}

// SaveCertificate writes IdentityFile with key and its DER certificate.
func (e Enrollee) SaveCertificate(key EnrollmentKey, certificate []byte) error {
	encodedKey, err := encodeKey(key.PrivateKey)
	if err != nil {
		return err
	}
	content := append(encodeCertificate(&x509.Certificate{Raw: certificate}), encodedKey...)
	if _, err := tls.X509KeyPair(content, content); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(string(e), IdentityFile), content, 0o600)
}
