package trust

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// leaderlessTrustTimeout is how long a server without a leader keeps a link that could miss a revocation.
	leaderlessTrustTimeout = 2 * time.Second
	signerCheckInterval    = time.Second
)

// trustFeed holds what this server's replica says about certificates.
type trustFeed struct {
	latest  atomic.Pointer[trustlink.Update]
	changes wakeup.Broadcast
}

func readRevocations(view *ledger.View) (revocations []pki.Revocation) {
	for _, stored := range view.ListRevocations() {
		revocations = append(revocations, pki.Revocation(stored))
	}
	return revocations
}

// FollowTrust applies the replica's revocations to this server, and publishes them, until ctx ends. It signs them again
// after a renewal of the server's certificate, because agents ignore a list whose signer has expired or is revoked.
func (s *Service) FollowTrust(ctx context.Context) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TableTrust, ledger.TableTokens)
	defer unsubscribe()
	for published := ""; ctx.Err() == nil; {
		update, tokenIDs, err := s.readTrust()
		signerSerial := s.identity.Subject().Serial
		if state := document.ComputeState(update.Trust) + document.ComputeState(tokenIDs) + signerSerial; err == nil && state != published {
			if err = s.publishTrust(update, tokenIDs); err == nil {
				published = state
			}
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Error("cannot apply the revoked certificates", "error", err)
		}
		s.waitForTrustChange(ctx, changed, signerSerial)
	}
}

// waitForTrustChange returns once changed has a value, the server's certificate no longer has signerSerial, or ctx ends.
func (s *Service) waitForTrustChange(ctx context.Context, changed <-chan struct{}, signerSerial string) {
	for s.identity.Subject().Serial == signerSerial {
		select {
		case <-changed:
			return
		case <-ctx.Done():
			return
		case <-time.After(signerCheckInterval):
		}
	}
}

// readTrust also returns the revoked tokens that have not expired.
func (s *Service) readTrust() (update trustlink.Update, tokenIDs []string, err error) {
	err = s.ledger.ReadUnrecovered(func(view *ledger.View) error {
		update.Revocations = readRevocations(view)
		for _, token := range view.ListTokens() {
			if token.Revoked && !token.IsExpired(time.Now()) {
				tokenIDs = append(tokenIDs, token.ID)
			}
		}
		for _, content := range view.ListIssuers() {
			issuer, err := pki.ParseIssuer(content)
			if err != nil {
				return err
			}
			update.Issuers = append(update.Issuers, issuer.GetCertificate())
		}
		return nil
	})
	return update, tokenIDs, err
}

func (s *Service) publishTrust(update trustlink.Update, tokenIDs []string) (err error) {
	// No agent connects to a server, so a server trusts no issuer.
	if err := s.identity.AddTrust(pki.Trust{Revocations: update.Revocations}); err != nil {
		return err
	}
	if ofRelays := slices.DeleteFunc(slices.Clone(update.Revocations), func(r pki.Revocation) bool { return r.Host != "" }); len(ofRelays) > 0 {
		update.ForAgents, err = s.identity.SignRevocations(ofRelays)
	}
	if err == nil && len(update.Revocations)+len(tokenIDs) > 0 {
		update.ForRestore, err = s.identity.SignRevocations(trustlink.RevokedCredentials{Certificates: update.Revocations, TokenIDs: tokenIDs})
	}
	s.feed.latest.Store(&update)
	s.feed.changes.NotifyAll()
	return err
}

// RepeatRevocations commits what the ledger lacks of the signed list that a relay returns on conn.
func (s *Service) RepeatRevocations(conn *link.Conn) {
	defer time.AfterFunc(trustlink.EnrollmentTimeout, conn.Close).Stop()
	signed, err := trustlink.ReceiveDocument[[]byte](conn)
	if err != nil {
		return
	}
	var revoked trustlink.RevokedCredentials
	if err := s.identity.VerifyRevocations(signed, &revoked); err != nil {
		trustlink.SendDocument(conn, api.Errorf(api.CodeInvalidInput, "%v", err))
		return
	}
	var certificates []ledger.CertificateRevocation
	for _, revocation := range revoked.Certificates {
		certificates = append(certificates, ledger.CertificateRevocation(revocation))
	}
	var refusal *api.Error
	if err := s.ledger.RepeatRevocations(conn.Context(), certificates, revoked.TokenIDs); err != nil {
		refusal = api.Errorf(api.CodeUnavailable, "%v", err)
	}
	trustlink.SendDocument(conn, refusal)
}

// SendTrust sends each update on conn, until the link fails, the server drains or it has no leader.
func (s *Service) SendTrust(conn *link.Conn) {
	go func() {
		_, err := trustlink.ReceiveDocument[struct{}](conn) // The peer sends only heartbeats.
		conn.Fail(fmt.Errorf("the link for revocations has ended: %w", err))
	}()
	ticker := time.NewTicker(leaderlessTrustTimeout)
	defer ticker.Stop()
	for sent := (*trustlink.Update)(nil); ; {
		changed := s.feed.changes.Subscribe()
		if latest := s.feed.latest.Load(); latest != sent {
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
		case <-s.ledger.Draining:
			return
		}
	}
}
