package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// Revocation ends certificates. It has one of Serial, Name and Host. The Serial of an enrolled certificate ends all those of its key.
type Revocation struct {
	Serial string `json:"serial,omitempty"`
	Name   string `json:"name,omitempty"`
	Host   string `json:"host,omitempty"`
	// Time spares the certificates of Name or Host that are issued later.
	Time time.Time `json:"time"`
}

// Trust is what the servers add to the CA file of every process.
type Trust struct {
	// Issuers holds the DER certificates of the online issuers.
	Issuers     [][]byte     `json:"issuers,omitempty"`
	Revocations []Revocation `json:"revocations,omitempty"`
}

// trustTable only grows, so a server with an old replica takes nothing back.
type trustTable struct {
	mutex   sync.RWMutex
	issuers []*x509.Certificate
	// revocationTimes has keys without a Time.
	revocationTimes map[Revocation]time.Time
	// serialPrefixes holds the getSerialPrefix of each revoked serial number.
	serialPrefixes map[string]bool
	// additions is nil, or receives a value after revocationTimes has changed.
	additions chan struct{}
}

// AddTrust applies trust to later handshakes at once, and to open connections within a second.
func (i *Identity) AddTrust(trust Trust) error {
	t := &i.trust
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addRevocations(trust.Revocations)
	for _, encoded := range trust.Issuers {
		issuer, err := x509.ParseCertificate(encoded)
		if err != nil || issuer.Subject.CommonName != IssuerName {
			return errors.Join(err, fmt.Errorf("an issuer needs the name %q", IssuerName))
		}
		if !slices.ContainsFunc(t.issuers, issuer.Equal) {
			t.issuers = append(t.issuers, issuer)
		}
	}
	return nil
}

func (t *trustTable) addRevocations(revocations []Revocation) {
	if t.revocationTimes == nil {
		t.revocationTimes, t.serialPrefixes = map[Revocation]time.Time{}, map[string]bool{}
	}
	for _, revocation := range revocations {
		key := Revocation{Serial: revocation.Serial, Name: revocation.Name, Host: revocation.Host}
		if revocation.Time.After(t.revocationTimes[key]) {
			t.revocationTimes[key] = revocation.Time
			if prefix := getSerialPrefix(key.Serial); prefix != "" {
				t.serialPrefixes[prefix] = true
			}
			wakeup.Send(t.additions)
		}
	}
}

// IsRevoked reports whether one of revocations ends the certificate.
func (p Peer) IsRevoked(revocations ...Revocation) bool {
	var table trustTable
	table.addRevocations(revocations)
	return table.isRevoked(p)
}

func (t *trustTable) isRevoked(peer Peer) bool {
	isEarlier := func(key Revocation) bool {
		revokedAt, found := t.revocationTimes[key]
		return found && (key.Serial != "" || !peer.IssuedAt.After(revokedAt))
	}
	if peer.IsEnrolled && t.serialPrefixes[getSerialPrefix(peer.Serial)] {
		return true
	}
	return len(t.revocationTimes) > 0 && (isEarlier(Revocation{Serial: peer.Serial}) || isEarlier(Revocation{Name: peer.Name}) ||
		slices.ContainsFunc(peer.Hosts, func(host string) bool { return isEarlier(Revocation{Host: host}) }))
}

func (t *trustTable) addIssuers(authorities *x509.CertPool) *x509.CertPool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if len(t.issuers) == 0 {
		return authorities
	}
	pool := authorities.Clone()
	for _, issuer := range t.issuers {
		pool.AddCert(issuer)
	}
	return pool
}

// checkChain takes the subjects of a verified certificate and of its authority, or none. The online issuer's key is on
// the servers, so it certifies nothing but one host of one service.
func (t *trustTable) checkChain(subjects []Peer) error {
	if len(subjects) == 0 {
		return nil
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	peer := subjects[0]
	isSingleAgent := peer.Role == RoleAgent && len(peer.Hosts) == 1 && peer.Hosts[0] != AllHosts && len(peer.Services) == 1
	if peer.IsEnrolled && !isSingleAgent {
		return fmt.Errorf("certificate %q of the online issuer is not that of one host of one service", peer.Name)
	}
	if t.isRevoked(peer) || peer.IsEnrolled && t.isRevoked(subjects[1]) {
		return fmt.Errorf("certificate %q with the serial number %s is revoked", peer.Name, peer.Serial)
	}
	return nil
}

// signedRevocations lets a relay pass on what a server has said, without being able to revoke the other relays.
type signedRevocations struct {
	Payload     []byte `json:"payload"`
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

func (s *signedRevocations) computeDigest() []byte {
	digest := sha256.Sum256(append([]byte("twin revocations\n"), s.Payload...))
	return digest[:]
}

// SignRevocations returns the input of VerifyRevocations, and for a slice of Revocation that of AddSignedRevocations. The identity must be a server's.
func (i *Identity) SignRevocations(revocations any) (encoded []byte, err error) {
	keyPair := i.keyPair.getValue()
	key, isECDSA := keyPair.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, errors.New("the certificate has no ECDSA key")
	}
	signed := signedRevocations{Certificate: keyPair.Leaf.Raw}
	if signed.Payload, err = json.Marshal(revocations); err == nil {
		signed.Signature, err = ecdsa.SignASN1(rand.Reader, key, signed.computeDigest())
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(signed)
}

// AddSignedRevocations is AddTrust for a result of SignRevocations from any source.
func (i *Identity) AddSignedRevocations(encoded []byte) error {
	var trust Trust
	if err := i.VerifyRevocations(encoded, &trust.Revocations); err != nil {
		return err
	}
	return i.AddTrust(trust)
}

// VerifyRevocations decodes a result of SignRevocations into revocations, if a server with a valid certificate has signed it.
func (i *Identity) VerifyRevocations(encoded []byte, revocations any) error {
	var signed signedRevocations
	if err := json.Unmarshal(encoded, &signed); err != nil {
		return err
	}
	signer, err := x509.ParseCertificate(signed.Certificate)
	if err != nil {
		return err
	}
	chains, err := signer.Verify(x509.VerifyOptions{Roots: i.authorities.getValue().pool})
	if err != nil {
		return err
	}
	if key, isECDSA := signer.PublicKey.(*ecdsa.PublicKey); !isECDSA || !ecdsa.VerifyASN1(key, signed.computeDigest(), signed.Signature) {
		return errors.New("the signature of the revocations is invalid")
	}
	subjects := []Peer{parseSubject(signer), parseSubject(chains[0][len(chains[0])-1])}
	return errors.Join(checkRole(signer, []Role{RoleServer}), i.trust.checkChain(subjects), json.Unmarshal(signed.Payload, revocations))
}
