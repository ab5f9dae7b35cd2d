package replication

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// subscriptions maps notification channels to the tables that they watch.
type subscriptions struct {
	mutex  sync.Mutex
	tables map[chan struct{}][]storage.Table
}

// Subscribe returns a channel that receives a value after one of tables changes on this replica,
// and after its state, term or leader changes. Notifications coalesce.
func (n *Node) Subscribe(tables []storage.Table) (changed <-chan struct{}, unsubscribe func()) {
	s := &n.subscriptions
	channel := make(chan struct{}, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tables == nil {
		s.tables = map[chan struct{}][]storage.Table{}
	}
	s.tables[channel] = tables
	return channel, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.tables, channel)
	}
}

func (s *subscriptions) notify(changed *storage.TableSet, notifyAll bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for channel, tables := range s.tables {
		if notifyAll || slices.ContainsFunc(tables, func(table storage.Table) bool { return changed[table] }) {
			wakeup.Send(channel)
		}
	}
}
