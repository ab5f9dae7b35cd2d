package trustlink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

const (
	// EnrollmentHelloName is the ALPN name for which a relay accepts a link without a certificate, and answers one EnrollmentRequest on it.
	EnrollmentHelloName = "twin-enroll/1"
	// EnrollmentTimeout bounds one attempt.
	EnrollmentTimeout = 5 * time.Second

	// CodeRevokedKey refuses the enrollment of a key that was revoked.
	CodeRevokedKey = api.CodeConflict

	maxEnrollmentDelay   = 30 * time.Second
	renewalCheckInterval = 10 * time.Minute
	// issuerRefusalDelay is the shortest time for which a relay must refuse the issuer. One that has just started knows none.
	issuerRefusalDelay = 5 * time.Second
)

// EnrollmentRequest asks for an agent's certificate.
type EnrollmentRequest struct {
	// SigningRequest is the input of pki.ParseSigningRequest.
	SigningRequest []byte `json:"signing_request"`
	Service        string `json:"service"`
	// Token is not needed for the key of a valid certificate.
	Token string `json:"token,omitempty"`
	// Certificate is the agent's current one, in DER. It proves an enrollment that a restored ledger lacks.
	Certificate []byte `json:"certificate,omitempty"`
}

// EnrollmentResponse has a DER certificate or an error.
type EnrollmentResponse struct {
	Certificate []byte     `json:"certificate,omitempty"`
	Error       *api.Error `json:"error,omitempty"`
}

// ExchangeEnrollment tries each of addresses from a random one, until one gives a certificate or a final refusal.
func ExchangeEnrollment(ctx context.Context, addresses []string, dial func(context.Context, string) (*link.Conn, error), request EnrollmentRequest) EnrollmentResponse {
	var response EnrollmentResponse
	for _, index := range rand.Perm(len(addresses)) {
		conn, err := dial(ctx, addresses[index])
		if err == nil {
			timer := time.AfterFunc(EnrollmentTimeout, conn.Close)
			SendDocument(conn, request)
			response, err = ReceiveDocument[EnrollmentResponse](conn)
			timer.Stop()
			conn.Close()
		}
		if err != nil {
			response.Error = api.Errorf(api.CodeUnavailable, "%s: %v", addresses[index], err)
		}
		if response.Error == nil || !isTransient(response.Error) {
			break
		}
	}
	return response
}

func isTransient(err error) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return isRefusal && (refusal.Code == api.CodeUnavailable || refusal.Code == api.CodeOverloaded)
}

// Enrollment keeps the certificate of one host's agent valid.
type Enrollment struct {
	CredentialsDirectory string
	// TokenPath is read for each attempt. It may be empty, or name no file, while the certificate is valid.
	TokenPath     string
	Host, Service string
	Relays        []string
	Logger        *slog.Logger
	// IssuerRefusals is nil, or receives a value whenever a relay does not know the issuer of the certificate.
	IssuerRefusals <-chan struct{}
	// isFresh is true if this process has got the certificate.
	isFresh bool
}

// requestCertificate renews the certified key without a token. If the servers refuse that, it enrolls another key with the token.
func (e *Enrollment) requestCertificate(ctx context.Context) error {
	enrollee := pki.Enrollee(e.CredentialsDirectory)
	if key, err := enrollee.ReadCertifiedKey(); err == nil {
		if err = e.certifyKey(ctx, key, ""); !api.HasCode(err, api.CodeUnauthenticated) || e.TokenPath == "" {
			return err
		}
	}
	token, err := os.ReadFile(e.TokenPath)
	if err != nil {
		return api.Errorf(api.CodeUnauthenticated, "read the enrollment token: %v", err)
	}
	// The stored key is revoked if the answer to its enrollment was lost before the host's revocation.
	for _, getKey := range []func() (pki.EnrollmentKey, error){enrollee.EnsureUncertifiedKey, enrollee.GenerateKey} {
		key, keyError := getKey()
		if keyError != nil {
			return api.Errorf(api.CodeInvalidInput, "write a key to the credentials directory: %v", keyError)
		}
		if err = e.certifyKey(ctx, key, strings.TrimSpace(string(token))); !api.HasCode(err, CodeRevokedKey) {
			break
		}
	}
	return err
}

func (e *Enrollment) certifyKey(ctx context.Context, key pki.EnrollmentKey, token string) error {
	enrollee := pki.Enrollee(e.CredentialsDirectory)
	tlsConfig, err := enrollee.NewDialerConfig()
	if err != nil {
		return api.Errorf(api.CodeInvalidInput, "the credentials directory needs the cluster's %s: %v", pki.CAFile, err)
	}
	request := EnrollmentRequest{Service: e.Service, Token: token, Certificate: enrollee.ReadCertificate()}
	if request.SigningRequest, err = key.NewSigningRequest(e.Host); err != nil {
		return api.Errorf(api.CodeInvalidInput, "sign the request for host %.200q: %v", e.Host, err)
	}
	config := pushlink.AgentConfig
	config.HelloNames = []string{EnrollmentHelloName}
	response := ExchangeEnrollment(ctx, e.Relays, func(ctx context.Context, address string) (*link.Conn, error) {
		return link.Dial(ctx, address, tlsConfig, config)
	}, request)
	if response.Error != nil {
		return response.Error
	}
	return enrollee.SaveCertificate(key, response.Certificate)
}

// EnsureCertificate returns once the directory has an unexpired certificate, which covers e.Host in e.Service if it is an enrolled one.
// It waits for the relays and the servers.
func (e *Enrollment) EnsureCertificate(ctx context.Context) error {
	subject, err := pki.ReadSubject(e.CredentialsDirectory)
	if err == nil && time.Now().Before(subject.NotAfter) && (!subject.IsEnrolled || subject.CoversHost(e.Host) && subject.CoversService(e.Service)) {
		return nil
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxEnrollmentDelay) {
		err := e.requestCertificate(ctx)
		if e.isFresh = err == nil; !isTransient(err) {
			return err
		}
		e.Logger.Warn("cannot enroll yet", "error", err)
		select {
		case <-ctx.Done():
			return fmt.Errorf("enroll: %w", err)
		case <-time.After(delay/2 + rand.N(delay)):
		}
	}
}

// RenewUntilDone renews an enrolled certificate at the agent's start, after each quarter of its validity, and if the relays
// do not know its issuer, which a restore may have lost. It leaves any other alone.
func (e *Enrollment) RenewUntilDone(ctx context.Context) {
	refusalDelay, retryDelay := issuerRefusalDelay, EnrollmentTimeout
	for isDue := !e.isFresh; ctx.Err() == nil; {
		subject, err := pki.ReadSubject(e.CredentialsDirectory)
		needsRenewal := isDue || time.Until(subject.NotAfter) < pki.EnrolledValidity*3/4
		if err == nil && subject.IsEnrolled && needsRenewal {
			err = e.requestCertificate(ctx)
		}
		if err != nil && ctx.Err() == nil {
			e.Logger.Warn("cannot renew the certificate", "error", err, "expiry", subject.NotAfter)
		}
		checkInterval := renewalCheckInterval
		if isTransient(err) {
			checkInterval, retryDelay = retryDelay, min(2*retryDelay, renewalCheckInterval)
		}
		if isDue = e.waitForLastingRefusal(ctx, refusalDelay, checkInterval); isDue {
			refusalDelay = min(2*refusalDelay, maxEnrollmentDelay)
		} else {
			isDue, refusalDelay = isTransient(err), issuerRefusalDelay
		}
	}
}

// waitForLastingRefusal returns true once the relays have refused the issuer for one to two times delay, and false after about checkInterval.
func (e *Enrollment) waitForLastingRefusal(ctx context.Context, delay, checkInterval time.Duration) bool {
	timeout, duration := time.After(checkInterval/2+rand.N(checkInterval)), delay+rand.N(delay)
	for firstAt, lastAt := (time.Time{}), (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return false
		case <-e.IssuerRefusals:
		}
		if time.Since(lastAt) > issuerRefusalDelay {
			firstAt = time.Now()
		}
		if lastAt = time.Now(); lastAt.Sub(firstAt) >= duration {
			return true
		}
	}
}
