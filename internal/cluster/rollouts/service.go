// Package rollouts describes rollouts and the current config, and applies an operator's commands to them.
package rollouts

import (
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/blobstore"
)

// Config holds the dependencies of a Service.
type Config struct {
	Ledger  *replica.Replica
	Catalog *catalog.Catalog
	Blobs   *blobstore.Store
	Push    *recordstore.Store
	Hub     *supervisor.Hub
	// IsLeader reports whether this server leads.
	IsLeader func() bool
}

// Service works on every server.
type Service struct {
	ledger   *replica.Replica
	catalog  *catalog.Catalog
	blobs    *blobstore.Store
	push     *recordstore.Store
	hub      *supervisor.Hub
	isLeader func() bool

	differences differenceCache
}

// New starts no goroutine.
func New(config Config) *Service {
	return &Service{
		ledger: config.Ledger, catalog: config.Catalog, blobs: config.Blobs, push: config.Push, hub: config.Hub,
		isLeader: config.IsLeader,
	}
}
