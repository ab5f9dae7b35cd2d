package server

import (
	"context"

	"github.com/kobaltline/twin/internal/cluster/admission"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/pushleader"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/searches"
	"github.com/kobaltline/twin/internal/cluster/secrets"
	"github.com/kobaltline/twin/internal/cluster/steprehearsal"
	"github.com/kobaltline/twin/internal/cluster/webhook"
)

// leaderState holds the services of one term of leadership.
type leaderState struct {
	*Server
	term       *replica.Term
	dispatcher *dispatch.Dispatcher
	rehearsals *rehearsals.Service
	admissions *admission.Service
	livePush   *pushleader.Service
	searches   *searches.Service
}

// newLeaderState returns the services of the term that ends with ctx.
func newLeaderState(ctx context.Context, s *Server) *leaderState {
	l := &leaderState{Server: s, term: s.ledger.BeginTerm(ctx, s.logger)}
	l.dispatcher = dispatch.New(dispatch.Config{
		Term: l.term, Ledger: s.ledger, Catalog: s.catalog, Blobs: s.blobs, Hub: s.hub, Logger: s.logger,
		Metrics: s.metrics.dispatch, SeenWorkers: &s.seenWorkers, AuditInterval: s.config.AuditInterval, QueueCapacity: s.config.QueueCapacity,
	})
	l.rehearsals = rehearsals.New(rehearsals.Config{
		Ledger: s.ledger, Catalog: s.catalog, Secrets: secrets.NewSealer(s.ledger, s.catalog), Push: s.push, Dispatcher: l.dispatcher, Logger: s.logger,
	})
	l.admissions = admission.New(admission.Config{
		Ledger: s.ledger, Catalog: s.catalog, Push: s.push, Hub: s.hub, Dispatcher: l.dispatcher, Rehearsals: l.rehearsals, Rollouts: s.rollouts, Logger: s.logger,
	})
	steps := steprehearsal.New(steprehearsal.Config{
		Term: l.term, Ledger: s.ledger, Catalog: s.catalog, Push: s.push, Dispatcher: l.dispatcher,
		Rehearsals: l.rehearsals, Rollouts: s.rollouts, Admissions: l.admissions, Logger: s.logger,
	})
	l.livePush = pushleader.New(pushleader.Config{
		Term: l.term, Ledger: s.ledger, Catalog: s.catalog, Hub: s.hub, Dispatcher: l.dispatcher, Rollouts: s.rollouts, Steps: steps, Logger: s.logger,
	})
	l.searches = searches.New(searches.Config{
		Term: l.term, Ledger: s.ledger, Catalog: s.catalog, Dispatcher: l.dispatcher, Rehearsals: l.rehearsals, Logger: s.logger,
	})
	return l
}

// run returns when the term has ended.
func (l *leaderState) run() {
	defer l.term.Wait()
	if l.dispatcher.Start() != nil {
		return
	}
	l.leaderState.Store(l)
	l.leaderChanges.NotifyAll()
	defer l.leaderState.Store(nil)
	l.livePush.Start()
	l.term.Go(webhook.New(webhook.Config{Term: l.term, Ledger: l.ledger, Logger: l.logger, Receiver: l.config.Webhook}).Run)
	l.term.Go(l.searches.FollowSearches)
	<-l.term.Done()
}
