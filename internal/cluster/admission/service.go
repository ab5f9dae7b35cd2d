// Package admission decides whether a rehearsed change may start: it checks its verdicts, approvals, owners, locks and halts.
// An edit of a Kubernetes object is admitted by the same checks.
package admission

import (
	"log/slog"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/reviews"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Config holds the dependencies of a Service.
type Config struct {
	Ledger     *replica.Replica
	Catalog    *catalog.Catalog
	Push       *recordstore.Store
	Hub        *supervisor.Hub
	Dispatcher *dispatch.Dispatcher
	Rehearsals *rehearsals.Service
	Rollouts   *rollouts.Service
	Logger     *slog.Logger
}

// Service serves one term of the leader.
type Service struct {
	ledger     *replica.Replica
	catalog    *catalog.Catalog
	push       *recordstore.Store
	hub        *supervisor.Hub
	dispatcher *dispatch.Dispatcher
	rehearsals *rehearsals.Service
	rollouts   *rollouts.Service
	logger     *slog.Logger

	unverifiedKeys *lru.Cache[evidenceKey, []verdict.UnverifiedKey]
	reviewIndex    reviews.Index
	retryQueue     reviews.RetryQueue
	// admissionMutex serializes the commits of admitted Kubernetes edits that the model has keys for.
	admissionMutex sync.Mutex
	approvalMutex  sync.Mutex
}

// New starts no goroutine.
func New(config Config) *Service {
	return &Service{
		ledger: config.Ledger, catalog: config.Catalog, push: config.Push, hub: config.Hub, dispatcher: config.Dispatcher,
		rehearsals: config.Rehearsals, rollouts: config.Rollouts, logger: config.Logger,
		unverifiedKeys: newUnverifiedKeyCache(),
	}
}
