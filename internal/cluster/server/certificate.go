package server

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"net/http"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const defaultEnrollmentTokenValidity, maxEnrollmentTokenValidity = spec.Hour, 24 * spec.Hour

func (s *Server) createEnrollmentToken(r *http.Request) (document api.Token, err error) {
	request, err := decodeBody[api.EnrollmentTokenRequest](r)
	if err != nil {
		return document, err
	}
	validity, caller := cmp.Or(request.Validity, defaultEnrollmentTokenValidity), getCaller(r)
	if validity < 0 || validity > maxEnrollmentTokenValidity {
		return document, api.Errorf(api.CodeInvalidInput, "validity %v must be between 0 and %v", validity, maxEnrollmentTokenValidity)
	}
	if request.Service == "" || rollout.ValidateMember(rollout.Member{Name: "host", Service: request.Service}) != nil {
		return document, api.Errorf(api.CodeInvalidInput, "%.200q is not the name of a service", request.Service)
	}
	rules, err := s.ledger.ReadRules()
	if err = cmp.Or(err, rules.CheckOwner(access.GetCaller(r.Context()), "enroll agents", []string{request.Service})); err != nil {
		return document, err
	}
	err = s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
		if _, _, err := s.trust.EnsureIssuer(ctx); err != nil { // The relays then know the issuer before its first certificate.
			return err
		}
		origin := ledger.TokenOrigin{Service: request.Service, CreatedBy: caller.Name}
		token, secret, err := s.ledger.CreateToken(ctx, getRequestID(r), "enroll "+request.Service, ledger.RoleEnroller, validity.Standard(), origin)
		document = describeToken(token)
		document.Token = secret
		return err
	})
	return document, err
}

const maxRevokedNameBytes = 512

// serveTrustLink runs serve on an accepted link of package trustlink, and closes that afterwards.
func (s *Server) serveTrustLink(serve func(*link.Conn)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := link.AcceptHTTP(w, r, trustlink.Config)
		if err != nil {
			writeError(w, api.Errorf(api.CodeInvalidInput, "%v", err))
			return
		}
		defer conn.FlushAndClose()
		serve(conn)
	})
}

func (l *leaderState) revokeCertificate(r *http.Request) (api.Revocation, error) {
	request, err := decodeBody[api.Revocation](r)
	if err != nil {
		return request, err
	}
	if request.Serial != "" {
		serial, isValid := new(big.Int).SetString(strings.ReplaceAll(request.Serial, ":", ""), 16)
		if !isValid {
			return request, api.Errorf(api.CodeInvalidInput, "serial %.80q is not hexadecimal", request.Serial)
		}
		request.Serial = serial.Text(16)
	}
	var selectors []string
	for field, value := range map[string]string{"serial number": request.Serial, "name": request.Name, "host": request.Host} {
		if value != "" {
			selectors = append(selectors, fmt.Sprintf("%s %q", field, value))
		}
	}
	if len(selectors) != 1 || len(selectors[0]) > maxRevokedNameBytes {
		return request, api.Errorf(api.CodeInvalidInput, "the request needs exactly one of serial, name and host, of under %d bytes", maxRevokedNameBytes)
	}
	if request.Time = time.Now(); l.config.Identity.Subject().IsRevoked(pki.Revocation(request)) {
		return request, api.Errorf(api.CodeConflict, "the leader %s uses that certificate: give each server that does a new one, and revoke the old one's file or serial number", l.config.Address)
	}
	err = l.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
		stored, err := l.ledger.RevokeCertificate(ctx, getRequestID(r), ledger.CertificateRevocation(request), getCaller(r).Name, selectors[0])
		request = api.Revocation(stored)
		return err
	})
	return request, err
}
