package relay

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
)

// Anyone who reaches a relay can ask to enroll, and each request costs a server a handshake.
const enrollmentsPerSecond, enrollmentBurst = 100, 500

func newEnrollmentLimiter() *rate.Limiter {
	return rate.NewLimiter(enrollmentsPerSecond, enrollmentBurst)
}

// publishRevocations passes a server's list on to the agents, which then leave a revoked relay.
func (r *Relay) publishRevocations(update trustlink.Update) {
	r.haltMutex.Lock()
	isNew := len(update.ForAgents) > 0 && !bytes.Equal(r.revocations, update.ForAgents)
	if isNew {
		r.revocations = update.ForAgents
	}
	r.haltMutex.Unlock()
	if !isNew {
		return
	}
	r.haltMutex.RLock()
	defer r.haltMutex.RUnlock()
	for agent := range r.connections {
		agent.conn.SendMessage(&twinv1.RelayMessage{Revocations: update.ForAgents, Isolation: r.getIsolation()})
	}
}

// serveEnrollment passes the one request of a link without a certificate on to a server.
func (r *Relay) serveEnrollment(ctx context.Context, conn *link.Conn) error {
	defer conn.FlushAndClose()
	defer time.AfterFunc(2*trustlink.EnrollmentTimeout, conn.Close).Stop()
	request, err := trustlink.ReceiveDocument[trustlink.EnrollmentRequest](conn)
	if err != nil {
		return err
	}
	response := trustlink.EnrollmentResponse{Error: api.Errorf(api.CodeOverloaded, "too many agents enroll at once")}
	if r.enrollmentLimiter.Allow() {
		response = trustlink.ExchangeEnrollment(ctx, r.config.Servers, func(ctx context.Context, address string) (*link.Conn, error) {
			return link.DialHTTP(ctx, address, trustlink.EnrollmentPath, r.config.Identity.ClientTLS(pki.RoleServer), trustlink.Config)
		}, request)
	}
	trustlink.SendDocument(conn, response)
	return nil
}
