package trust

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// EnsureIssuer returns the newest issuer, and first adds one if there is none, it is revoked, or a restore has lost its key.
func (s *Service) EnsureIssuer(ctx context.Context) (issuer pki.Issuer, index int, err error) {
	for {
		isUsable := false
		err = s.ledger.Read(ctx, func(view *ledger.View) (err error) {
			issuers := view.ListIssuers()
			if index = len(issuers) - 1; index >= 0 {
				issuer, err = pki.ParseIssuer(issuers[index])
				isUsable = err == nil && issuer.HasKey() && !issuer.Subject().IsRevoked(readRevocations(view)...)
			}
			return err
		})
		if err != nil || isUsable {
			return issuer, index, err
		}
		content, err := pki.GenerateIssuer()
		if err == nil {
			err = s.ledger.AddIssuer(ctx, index+1, content)
		}
		if err != nil {
			return issuer, index, err
		}
	}
}

// AnswerEnrollment answers the one request that a relay forwards on conn.
func (s *Service) AnswerEnrollment(conn *link.Conn) {
	defer time.AfterFunc(trustlink.EnrollmentTimeout, conn.Close).Stop()
	request, err := trustlink.ReceiveDocument[trustlink.EnrollmentRequest](conn)
	if err != nil {
		return
	}
	var response trustlink.EnrollmentResponse
	err = s.ledger.CallWithTimeout(conn.Context(), func(ctx context.Context) (err error) {
		response.Certificate, err = s.enrollAgent(ctx, request)
		return err
	})
	if errors.Is(err, ledger.ErrConflict) { // The agent's retry is judged on the new state.
		err = api.Errorf(api.CodeUnavailable, "%v", err)
	}
	if err != nil {
		response = trustlink.EnrollmentResponse{Error: api.ConvertError(err)}
	}
	trustlink.SendDocument(conn, response)
}

// enrollAgent renews the certificate of a host's key, or reserves the host's name for that key under a token.
func (s *Service) enrollAgent(ctx context.Context, request trustlink.EnrollmentRequest) ([]byte, error) {
	signing, err := pki.ParseSigningRequest(request.SigningRequest)
	if err == nil && signing.Host == pki.AllHosts {
		err = errors.New("an enrolled certificate is for one host")
	}
	if err = cmp.Or(err, rollout.ValidateMember(rollout.Member{Name: signing.Host, Service: request.Service})); err != nil {
		return nil, api.Errorf(api.CodeInvalidInput, "the request for host %.200q is invalid: %v", signing.Host, err)
	}
	var previous ledger.Enrollment
	var recording ledger.Snapshot
	var revocationCount uint64
	var isReserved bool
	var renewedSerial string
	err = s.ledger.Read(ctx, func(view *ledger.View) error {
		if view.AwaitsRevocations() {
			return ledger.ErrAwaitingRevocations
		}
		previous, _ = view.GetEnrollment(signing.Host)
		recording, _ = view.GetLatestRecording()
		revocationCount, isReserved = view.CountRevocations(), isEnrollmentValid(view, previous)
		if previous.KeyDigest == signing.KeyDigest {
			if renewedSerial = previous.Serial; isReserved && previous.Service == request.Service {
				return nil
			}
		}
		// Only a ledger that a restore has replaced can have issued a later certificate than the recorded one.
		if subject, isValid := verifyCertificate(view, request, signing); isValid && subject.IssuedAt.After(previous.IssuedAt) {
			isReserved, renewedSerial = true, subject.Serial
			return nil
		}
		return checkEnrollmentToken(view, request, previous, signing, isReserved)
	})
	if err == nil && !isReserved {
		err = s.checkNameIsFree(ctx, recording.ID, signing.Host, request.Service)
	}
	if err != nil {
		return nil, err
	}
	issuer, issuerIndex, err := s.EnsureIssuer(ctx)
	if err != nil {
		return nil, err
	}
	certificate, subject, err := issuer.CertifyAgent(signing, request.Service, renewedSerial)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidInput, "certify the key: %v", err)
	}
	err = s.ledger.SaveEnrollment(ctx, ledger.Enrollment{
		Host: signing.Host, Service: request.Service, KeyDigest: signing.KeyDigest, IssuerIndex: issuerIndex,
		Serial: subject.Serial, IssuedAt: subject.IssuedAt.UTC(), ExpiresAt: subject.NotAfter,
	}, previous.Serial, revocationCount)
	if err == nil && !isReserved {
		s.logger.Info("agent enrolled", "host", signing.Host, "service", request.Service, "serial", subject.Serial)
	}
	return certificate, err
}

// verifyCertificate returns the subject of request.Certificate, if that is valid for the key, the host and the service of the request.
func verifyCertificate(view *ledger.View, request trustlink.EnrollmentRequest, signing pki.SigningRequest) (pki.Peer, bool) {
	for _, content := range view.ListIssuers() {
		issuer, err := pki.ParseIssuer(content)
		if err != nil {
			continue
		}
		if subject, isValid := issuer.VerifyAgent(request.Certificate, signing, request.Service); isValid {
			revocations := readRevocations(view)
			return subject, !issuer.Subject().IsRevoked(revocations...) && !subject.IsRevoked(revocations...)
		}
	}
	return pki.Peer{}, false
}

// getSubject returns that of the latest certificate of enrollment.
func getSubject(enrollment ledger.Enrollment) pki.Peer {
	return pki.Peer{Name: string(pki.RoleAgent), Hosts: []string{enrollment.Host}, Serial: enrollment.Serial, IssuedAt: enrollment.IssuedAt, IsEnrolled: true}
}

func isEnrollmentValid(view *ledger.View, enrollment ledger.Enrollment) bool {
	if !time.Now().Before(enrollment.ExpiresAt) {
		return false
	}
	revocations := readRevocations(view)
	issuer, err := pki.ParseIssuer(view.ListIssuers()[enrollment.IssuerIndex])
	return err == nil && !issuer.Subject().IsRevoked(revocations...) && !getSubject(enrollment).IsRevoked(revocations...)
}

func checkEnrollmentToken(view *ledger.View, request trustlink.EnrollmentRequest, previous ledger.Enrollment, signing pki.SigningRequest, isReserved bool) error {
	token, isValid := view.AuthenticateToken(request.Token)
	switch {
	case !isValid || token.Role != ledger.RoleEnroller || token.IsExpired(time.Now()):
		return api.Errorf(api.CodeUnauthenticated, "host %q needs a valid token from `twin certificate token`", signing.Host)
	case token.Service != request.Service:
		return api.Errorf(api.CodeForbidden, "the token is for service %q, not %q", token.Service, request.Service)
	case isReserved:
		return api.Errorf(api.CodeForbidden, "host %q is enrolled with another key or service until %s; `twin certificate revoke --host` frees its name",
			signing.Host, previous.ExpiresAt.Format(time.RFC3339))
	}
	// A machine whose key has leaked may still have its token.
	revocations := readRevocations(view)
	laterRevocations := slices.DeleteFunc(slices.Clone(revocations), func(revocation pki.Revocation) bool { return revocation.Time.Before(token.CreatedAt) })
	if (pki.Peer{Hosts: []string{signing.Host}, Serial: previous.Serial, IsEnrolled: true}).IsRevoked(laterRevocations...) {
		return api.Errorf(api.CodeForbidden, "host %q was revoked after the token's creation, so it needs a new token", signing.Host)
	}
	if previous.KeyDigest == signing.KeyDigest && getSubject(previous).IsRevoked(revocations...) {
		return api.Errorf(trustlink.CodeRevokedKey, "the key of host %q is revoked; delete %s in its credentials directory", signing.Host, pki.EnrollmentKeyFile)
	}
	return nil
}

// checkNameIsFree protects the hosts whose certificates are the offline authority's, and the names MACHINE/NAME of other machines.
func (s *Service) checkNameIsFree(ctx context.Context, recordingID, host, service string) error {
	if s.hub.Presence.IsConnected(host) {
		return api.Errorf(api.CodeForbidden, "an agent with the name %q is connected", host)
	}
	services, err := s.listRecordedServices(ctx, recordingID, host)
	if err != nil {
		return err
	}
	for _, recorded := range services {
		if recorded != service {
			return api.Errorf(api.CodeForbidden, "the latest recording lists host %q in service %q", host, recorded)
		}
	}
	if len(services) == 0 && strings.Contains(host, "/") {
		return api.Errorf(api.CodeForbidden, "host %q has a slash, so it can enroll only if the latest recording lists it in service %q", host, service)
	}
	return nil
}

// listRecordedServices returns those that have host in the last sample of a recording. An empty recordingID has none.
func (s *Service) listRecordedServices(ctx context.Context, recordingID, host string) (services []string, err error) {
	if recordingID == "" {
		return nil, nil
	}
	topology, err := s.catalog.GetTopology(ctx, recordingID)
	if err != nil {
		return nil, err
	}
	for index := range topology.Services {
		recorded := &topology.Services[index]
		slot, found := slices.BinarySearchFunc(recorded.Slots, host, func(slot snapshot.Slot, name string) int { return strings.Compare(slot.Name, name) })
		if found && recorded.Slots[slot].LastSample == topology.SampleCount-1 {
			services = append(services, recorded.Name)
		}
	}
	return services, nil
}
