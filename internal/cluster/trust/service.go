// Package trust distributes revoked certificates and the agents' issuers to the other nodes, and enrolls agents.
package trust

import (
	"log/slog"

	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// Config holds the dependencies of a Service.
type Config struct {
	Ledger   *replica.Replica
	Catalog  *catalog.Catalog
	Hub      *supervisor.Hub
	Identity *pki.Identity
	Logger   *slog.Logger
}

// Service works on every server.
type Service struct {
	ledger   *replica.Replica
	catalog  *catalog.Catalog
	hub      *supervisor.Hub
	identity *pki.Identity
	logger   *slog.Logger

	feed trustFeed
}

// New starts no goroutine.
func New(config Config) *Service {
	return &Service{
		ledger: config.Ledger, catalog: config.Catalog, hub: config.Hub, identity: config.Identity, logger: config.Logger,
	}
}
