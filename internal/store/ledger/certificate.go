package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// TableTrust holds the online issuers and the revocations, under these prefixes.
const (
	TableTrust                     Table = '%'
	issuerPrefix, revocationPrefix       = "issuer/", "revocation/"
)

// tableEnrollments maps hostPrefix and a host's name to its Enrollment, and expiryPrefix with a time and that name to the same.
const (
	tableEnrollments         Table = '&'
	hostPrefix, expiryPrefix       = "host/", "expiry/"
)

// EventCertificateRevoked is the kind of a revocation's event.
const EventCertificateRevoked EventKind = "certificate_revoked"

// CertificateRevocation has the fields of pki.Revocation.
type CertificateRevocation struct {
	Serial string    `json:"serial,omitempty"`
	Name   string    `json:"name,omitempty"`
	Host   string    `json:"host,omitempty"`
	Time   time.Time `json:"time"`
}

func (r CertificateRevocation) getKey() string {
	return fmt.Sprintf("%s%q %q %q", revocationPrefix, r.Serial, r.Name, r.Host)
}

// Enrollment reserves a host's name for one key, until its latest certificate expires or is revoked.
type Enrollment struct {
	Host      string    `json:"host"`
	Service   string    `json:"service"`
	KeyDigest string    `json:"key_digest"`
	Serial    string    `json:"serial"`
	IssuedAt  time.Time `json:"issued_at"`
	ExpiresAt time.Time `json:"expires_at"`
	// IssuerIndex is an index of View.ListIssuers.
	IssuerIndex int `json:"issuer_index"`
}

func (e *Enrollment) getExpiryKey() string {
	return fmt.Sprintf("%s%020d%s", expiryPrefix, e.ExpiresAt.Unix(), e.Host)
}

type addIssuerInput struct {
	Index   int    `json:"index"`
	Content []byte `json:"content"`
}

type revokeCertificateInput struct {
	CertificateRevocation
	Event Event `json:"event"`
}

type saveEnrollmentInput struct {
	Enrollment
	// PreviousSerial and RevocationCount are those on which the proposer has decided.
	PreviousSerial  string `json:"previous_serial,omitempty"`
	RevocationCount uint64 `json:"revocation_count"`
}

const revocationCounter = "revocations"

var (
	addIssuerCommand         = defineCommand("add_issuer", version4, applyAddIssuer)
	revokeCertificateCommand = defineCommand("revoke_certificate", version4, applyRevokeCertificate)
	saveEnrollmentCommand    = defineCommand("save_enrollment", version4, applySaveEnrollment)
)

// AddIssuer stores an issuer's certificate and key at index, unless there is one.
func (l *Ledger) AddIssuer(ctx context.Context, index int, content []byte) error {
	_, err := addIssuerCommand.executeIdempotent(ctx, l, addIssuerInput{index, content})
	return err
}

func applyAddIssuer(tx *transaction, input addIssuerInput) (none struct{}, err error) {
	if input.Index == len(tx.ListIssuers()) {
		tx.putRecord(TableTrust, fmt.Sprintf("%s%010d", issuerPrefix, input.Index), input.Content)
	}
	return none, nil
}

// ListIssuers returns the contents of AddIssuer, the oldest first. They hold private keys.
func (v *View) ListIssuers() [][]byte {
	return slices.Collect(scanRecords[[]byte](v, TableTrust, issuerPrefix))
}

// RevokeCertificate stores revocation with the time of its commit, and returns it.
func (l *Ledger) RevokeCertificate(ctx context.Context, requestID string, revocation CertificateRevocation, actor, detail string) (CertificateRevocation, error) {
	event := Event{Kind: EventCertificateRevoked, Actor: actor, Detail: detail}
	return revokeCertificateCommand.execute(ctx, l, requestID, revokeCertificateInput{revocation, event})
}

func applyRevokeCertificate(tx *transaction, input revokeCertificateInput) (CertificateRevocation, error) {
	revocation := input.CertificateRevocation
	revocation.Time = tx.now
	// The clock of the server that has signed may be ahead.
	if enrollment, found := tx.GetEnrollment(revocation.Host); found && enrollment.IssuedAt.After(revocation.Time) {
		revocation.Time = enrollment.IssuedAt
	}
	tx.incrementCounter(revocationCounter)
	tx.putRecord(TableTrust, revocation.getKey(), revocation)
	tx.recordEvent(input.Event)
	return revocation, nil
}

// ListRevocations returns the latest revocation of each serial number, name and host.
func (v *View) ListRevocations() []CertificateRevocation {
	return slices.Collect(scanRecords[CertificateRevocation](v, TableTrust, revocationPrefix))
}

// CountRevocations returns how many have been committed.
func (v *View) CountRevocations() uint64 { return v.getCounter(revocationCounter) }

// SaveEnrollment refuses with ErrConflict if the host's enrollment or the revocations have changed since the proposer read them.
func (l *Ledger) SaveEnrollment(ctx context.Context, enrollment Enrollment, previousSerial string, revocationCount uint64) error {
	_, err := saveEnrollmentCommand.executeIdempotent(ctx, l, saveEnrollmentInput{enrollment, previousSerial, revocationCount})
	return err
}

func applySaveEnrollment(tx *transaction, input saveEnrollmentInput) (none struct{}, err error) {
	previous, found := tx.GetEnrollment(input.Host)
	if previous.Serial != input.Serial && (previous.Serial != input.PreviousSerial || tx.CountRevocations() != input.RevocationCount) {
		return none, newRefusal(ErrConflict, "the enrollment of host %q has changed", input.Host)
	}
	if found {
		tx.batch.Delete(tableEnrollments, previous.getExpiryKey())
	}
	// Each enrollment removes two expired ones, so the table stays as large as the fleet.
	var expired []Enrollment
	for enrollment := range scanRecords[Enrollment](tx.View, tableEnrollments, expiryPrefix) {
		if len(expired) == 2 || enrollment.ExpiresAt.After(tx.now) {
			break
		}
		expired = append(expired, enrollment)
	}
	for _, enrollment := range expired {
		tx.batch.Delete(tableEnrollments, enrollment.getExpiryKey())
		tx.batch.Delete(tableEnrollments, hostPrefix+enrollment.Host)
	}
	tx.putRecord(tableEnrollments, hostPrefix+input.Host, input.Enrollment)
	tx.putRecord(tableEnrollments, input.getExpiryKey(), input.Enrollment)
	return none, nil
}

// GetEnrollment returns a host's latest enrollment, which may have expired.
func (v *View) GetEnrollment(host string) (Enrollment, bool) {
	return getRecord[Enrollment](v, tableEnrollments, hostPrefix+host)
}
