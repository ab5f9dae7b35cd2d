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
	// leaderlessTrustTimeout is how often a server checks that its links miss no revocation.
	leaderlessTrustTimeout = 2 * time.Second
	signerCheckInterval    = time.Second
	// archiveGracePeriod lets the other running relays return their archives, because that of the first may be empty or old.
	archiveGracePeriod = 2 * time.Second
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
		polled := s.readPolledState()
		update, archive, err := s.readTrust()
		if state := document.ComputeState(update) + document.ComputeState(archive) + polled.signerSerial; err == nil && state != published {
			if err = s.publishTrust(update, archive); err == nil {
				published = state
			}
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Error("cannot apply the revoked certificates", "error", err)
		}
		s.waitForTrustChange(ctx, changed, polled)
	}
}

// polledState holds the inputs of an update whose changes no subscription reports.
type polledState struct {
	signerSerial string
	needsArchive bool
}

func (s *Service) readPolledState() polledState {
	state := polledState{signerSerial: s.identity.Subject().Serial}
	_ = s.ledger.ReadUnrecovered(func(view *ledger.View) error { // readTrust gets the error too.
		state.needsArchive = view.NeedsArchive()
		return nil
	})
	return state
}

// waitForTrustChange returns once changed has a value, polled is outdated, or ctx ends.
func (s *Service) waitForTrustChange(ctx context.Context, changed <-chan struct{}, polled polledState) {
	for s.readPolledState() == polled {
		select {
		case <-changed:
			return
		case <-ctx.Done():
			return
		case <-time.After(signerCheckInterval):
		}
	}
}

// readTrust omits the revoked tokens that have expired from archive.
func (s *Service) readTrust() (update trustlink.Update, archive ledger.CredentialArchive, err error) {
	err = s.ledger.ReadUnrecovered(func(view *ledger.View) error {
		update.Revocations, update.NeedsArchive, archive.Certificates = readRevocations(view), view.NeedsArchive(), view.ListRevocations()
		archive.TokenIDs = view.ListUnknownRevokedTokens()
		for _, token := range view.ListTokens() {
			if token.Revoked && !token.IsExpired(time.Now()) {
				archive.TokenIDs = append(archive.TokenIDs, token.ID)
			}
		}
		if len(archive.TokenIDs) > 0 {
			archive.Operators = view.ListPermanentOperators()
		}
		for _, content := range view.ListIssuers() {
			issuer, err := pki.ParseIssuer(content)
			if err != nil {
				return err
			}
			update.Issuers, archive.Issuers = append(update.Issuers, issuer.GetCertificate()), append(archive.Issuers, issuer.EncodeCertificate())
		}
		return nil
	})
	return update, archive, err
}

func (s *Service) publishTrust(update trustlink.Update, archive ledger.CredentialArchive) (err error) {
	// No agent connects to a server, so a server trusts no issuer.
	if err := s.identity.AddTrust(pki.Trust{Revocations: update.Revocations}); err != nil {
		return err
	}
	if ofRelays := slices.DeleteFunc(slices.Clone(update.Revocations), func(r pki.Revocation) bool { return r.Host != "" }); len(ofRelays) > 0 {
		update.ForAgents, err = s.identity.SignRevocations(ofRelays)
	}
	if err == nil && len(archive.Certificates)+len(archive.TokenIDs)+len(archive.Issuers) > 0 {
		update.ForRestore, err = s.identity.SignRevocations(archive)
	}
	s.feed.latest.Store(&update)
	s.feed.changes.NotifyAll()
	return err
}

// RepeatRevocations commits what the ledger lacks of the signed archive that a relay or a worker returns on conn. That of a new relay is empty.
func (s *Service) RepeatRevocations(conn *link.Conn) {
	defer time.AfterFunc(trustlink.EnrollmentTimeout, conn.Close).Stop()
	signed, err := trustlink.ReceiveDocument[[]byte](conn)
	if err != nil {
		return
	}
	var archive ledger.CredentialArchive
	var refusal *api.Error
	if len(signed) > 0 {
		if err := s.identity.VerifyRevocations(signed, &archive); err != nil {
			archive, refusal = ledger.CredentialArchive{}, api.Errorf(api.CodeInvalidInput, "%v", err)
		}
	}
	peer, _ := pki.PeerIdentity(conn.ConnectionState())
	if err = s.ledger.RepeatRevocations(conn.Context(), archive); err == nil && peer.Role == pki.RoleRelay {
		err = s.confirmArchive(conn.Context())
	}
	if err != nil {
		refusal = api.Errorf(api.CodeUnavailable, "%v", err)
	}
	trustlink.SendDocument(conn, refusal)
}

func (s *Service) confirmArchive(ctx context.Context) error {
	var needsArchive, isRestored bool
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		needsArchive, isRestored = view.NeedsArchive(), view.AwaitsRevocations()
		return nil
	})
	if err != nil || !needsArchive {
		return err
	}
	if isRestored {
		time.Sleep(archiveGracePeriod)
	}
	// The relay may have given up on a slow disk, and each of its retries would wait again.
	return s.ledger.CallWithTimeout(context.WithoutCancel(ctx), s.ledger.ConfirmArchive)
}

// SendTrust sends each update on conn, until the link fails, the server drains, or its replica may lack a revocation.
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
			if !s.ledger.HasLeaderContact() {
				return
			}
		case <-conn.Context().Done():
			return
		case <-s.ledger.Draining:
			return
		}
	}
}
