package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Term is one term in which this server leads. Its context ends with the term.
type Term struct {
	context.Context
	ledger     *Replica
	logger     *slog.Logger
	background sync.WaitGroup
}

// BeginTerm returns the term that ends with ctx.
func (r *Replica) BeginTerm(ctx context.Context, logger *slog.Logger) *Term {
	return &Term{Context: ctx, ledger: r, logger: logger}
}

// Go runs task, which must return when the term ends, in a goroutine.
func (t *Term) Go(task func()) { t.background.Go(task) }

// Wait returns once all tasks of Go have returned.
func (t *Term) Wait() { t.background.Wait() }

// CheckLeading returns an error once the term has ended.
func (t *Term) CheckLeading() error {
	if t.Err() != nil {
		return api.Errorf(api.CodeUnavailable, "server %s no longer leads", t.ledger.Address)
	}
	return nil
}

// RetryDelay is the time between two attempts of a failed ledger call.
const RetryDelay = 50 * time.Millisecond

// WatchTable calls reconcile at once and after every change of table, until the term ends.
func (t *Term) WatchTable(table ledger.Table, reconcile func() error) {
	changed, unsubscribe := t.ledger.Subscribe(table)
	defer unsubscribe()
	for t.Err() == nil {
		_ = t.RetryCall(func(context.Context) error { return reconcile() })
		select {
		case <-changed:
		case <-t.Done():
		}
	}
}

// RetryCall repeats an idempotent call until it succeeds, the ledger refuses it, or the term ends.
// An attempt has no timeout, because repeating proposals would add load to a slow ledger.
func (t *Term) RetryCall(call func(context.Context) error) error {
	for {
		err := call(t)
		if _, isRefusal := errors.AsType[*ledger.RefusalError](err); err == nil || isRefusal || t.Err() != nil {
			return err
		}
		t.logger.Warn("ledger call failed; retrying", "error", err)
		time.Sleep(RetryDelay)
	}
}
