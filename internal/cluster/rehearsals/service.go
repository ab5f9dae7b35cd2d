// Package rehearsals validates and accepts the rehearsals of users and of the gate, and describes, lists and cancels them.
package rehearsals

import (
	"log/slog"

	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/secrets"
	"github.com/kobaltline/twin/internal/push/recordstore"
)

// Config holds the dependencies of a Service.
type Config struct {
	Ledger     *replica.Replica
	Catalog    *catalog.Catalog
	Secrets    *secrets.Sealer
	Push       *recordstore.Store
	Dispatcher *dispatch.Dispatcher
	Logger     *slog.Logger
}

// Service serves one term of the leader.
type Service struct {
	ledger     *replica.Replica
	catalog    *catalog.Catalog
	secrets    *secrets.Sealer
	push       *recordstore.Store
	dispatcher *dispatch.Dispatcher
	logger     *slog.Logger
}

// New starts no goroutine.
func New(config Config) *Service {
	return &Service{
		ledger: config.Ledger, catalog: config.Catalog, secrets: config.Secrets, push: config.Push, dispatcher: config.Dispatcher,
		logger: config.Logger,
	}
}
