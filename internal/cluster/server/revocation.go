package server

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxRevokedNameBytes = 512
	// leaderlessTrustTimeout is how long a server without a leader keeps a link that could miss a revocation.
	leaderlessTrustTimeout = 2 * time.Second
)

// trustFeed holds what this server's replica says about certificates.
type trustFeed struct {
	latest  atomic.Pointer[trustlink.Update]
	changes broadcast
}

func readRevocations(view *ledger.View) (revocations []pki.Revocation) {
	for _, stored := range view.ListRevocations() {
		revocations = append(revocations, pki.Revocation(stored))
	}
	return revocations
}

// followTrust applies the replica's revocations to this server, and publishes them, until ctx ends.
func (s *Server) followTrust(ctx context.Context) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TableTrust)
	defer unsubscribe()
	for published := ""; ctx.Err() == nil; {
		update, err := s.readTrust()
		if state := document.ComputeState(update.Trust); err == nil && state != published {
			if err = s.publishTrust(update); err == nil {
				published = state
			}
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Error("cannot apply the revoked certificates", "error", err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Server) readTrust() (update trustlink.Update, err error) {
	err = s.ledger.ReadUnrecovered(func(view *ledger.View) error {
		update.Revocations = readRevocations(view)
		for _, content := range view.ListIssuers() {
			issuer, err := pki.ParseIssuer(content)
			if err != nil {
				return err
			}
			update.Issuers = append(update.Issuers, issuer.GetCertificate())
		}
		return nil
	})
	return update, err
}

func (s *Server) publishTrust(update trustlink.Update) (err error) {
	// No agent connects to a server, so a server trusts no issuer.
	if err := s.config.Identity.AddTrust(pki.Trust{Revocations: update.Revocations}); err != nil {
		return err
	}
	if ofRelays := slices.DeleteFunc(slices.Clone(update.Revocations), func(r pki.Revocation) bool { return r.Host != "" }); len(ofRelays) > 0 {
		update.ForAgents, err = s.config.Identity.SignRevocations(ofRelays)
	}
	s.trust.latest.Store(&update)
	s.trust.changes.notifyAll()
	return err
}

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

func (s *Server) sendTrust(conn *link.Conn) {
	go func() {
		_, err := trustlink.ReceiveDocument[struct{}](conn) // The peer sends only heartbeats.
		conn.Fail(fmt.Errorf("the link for revocations has ended: %w", err))
	}()
	ticker := time.NewTicker(leaderlessTrustTimeout)
	defer ticker.Stop()
	for sent := (*trustlink.Update)(nil); ; {
		changed := s.trust.changes.subscribe()
		if latest := s.trust.latest.Load(); latest != sent {
			trustlink.SendDocument(conn, latest)
			sent = latest
		}
		select {
		case <-changed:
		case <-ticker.C:
			if s.ledger.GetStatus().Leader == "" {
				return
			}
		case <-conn.Context().Done():
			return
		case <-s.draining:
			return
		}
	}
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
	err = l.callLedger(r.Context(), func(ctx context.Context) error {
		stored, err := l.ledger.RevokeCertificate(ctx, getRequestID(r), ledger.CertificateRevocation(request), getCaller(r).Name, selectors[0])
		request = api.Revocation(stored)
		return err
	})
	return request, err
}
