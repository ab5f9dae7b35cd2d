// Package recordstore gives the goroutines of one server their access to the records of the live push.
package recordstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxRetryDelay bounds the random delay after a conflict, which keeps concurrent commands from conflicting again.
const maxRetryDelay = 20 * time.Millisecond

// Store is one server's access to the live push: a records.Mirror that follows the ledger. It is safe for concurrent use.
//
// A callback has exclusive access to the mirror, and delays permits and rollbacks while it runs. It must not block, call the Store,
// or keep the mirror or its State. It may keep records, which are never modified.
type Store struct {
	ledger         *ledger.Ledger
	builtIn        ledger.BuiltInScenarios
	maxReverseBake time.Duration

	mutex     sync.Mutex
	mirror    *records.Mirror
	recording plan.Recording
	presences map[string]HostPresence
}

// HostPresence is a server's view of the agent that names Service.
type HostPresence struct {
	Service  string
	Presence plan.Presence
}

// New returns the store of the server with the given replica.
func New(replica *ledger.Ledger, builtIn ledger.BuiltInScenarios, maxReverseBake time.Duration) *Store {
	return &Store{ledger: replica, builtIn: builtIn, maxReverseBake: maxReverseBake, mirror: records.NewMirror(maxReverseBake), presences: map[string]HostPresence{}}
}

// Run syncs the mirror after each change of the ledger until ctx ends, so that no request has to load a backlog.
func (s *Store) Run(ctx context.Context) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TablePushRecords)
	defer unsubscribe()
	for {
		// The next reader reports an error.
		_ = s.ReadLocal(func(*ledger.View, *records.Mirror) error { return nil })
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// SetRecording replaces the newest recording.
func (s *Store) SetRecording(recording plan.Recording) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recording = recording
	s.mirror.State.SetRecording(recording)
}

// SetPresences replaces the presences of the hosts in changes.
func (s *Store) SetPresences(changes map[string]HostPresence) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for host, named := range changes {
		if s.presences[host] = named; named.Presence == plan.PresenceAbsent {
			delete(s.presences, host)
		}
		s.mirror.State.SetPresence(host, named.Service, named.Presence)
	}
}

// ReadLocal calls read with the local replica's view, which may be stale, and with the mirror of that view.
func (s *Store) ReadLocal(read func(*ledger.View, *records.Mirror) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var readError error
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		previous := s.mirror.State
		if err := s.mirror.Sync(view); err != nil {
			return err
		}
		if s.mirror.State != previous {
			s.mirror.State.SetRecording(s.recording)
			for host, named := range s.presences {
				s.mirror.State.SetPresence(host, named.Service, named.Presence)
			}
		}
		readError = read(view, s.mirror)
		return nil
	})
	if err != nil {
		s.mirror = records.NewMirror(s.maxReverseBake)
		return err
	}
	return readError
}

// Read is ReadLocal with a view that includes every command acknowledged before the call.
func (s *Store) Read(ctx context.Context, read func(*ledger.View, *records.Mirror) error) error {
	if err := s.ledger.Read(ctx, func(*ledger.View) error { return nil }); err != nil {
		return err
	}
	return s.ReadLocal(read)
}

// CommitDecision calls decide with an empty decision and commits the result, unless that is still empty. After a conflict with
// another decision it calls decide again. It returns the committed decision, or nil if an earlier call with requestID has committed.
func (s *Store) CommitDecision(ctx context.Context, requestID string, decide func(*ledger.View, *records.Mirror, *plan.Decision) error) (*plan.Decision, error) {
	for {
		var decision *plan.Decision
		var command ledger.Decision
		needsMigration := false
		err := s.Read(ctx, func(view *ledger.View, mirror *records.Mirror) (err error) {
			if isDecided, err := view.FindDecision(requestID); isDecided {
				return err
			}
			if needsMigration = !view.HasPushRecords(); needsMigration {
				return nil
			}
			decision = mirror.State.BeginDecision(time.Now())
			if err = decide(view, mirror, decision); err == nil {
				command, err = mirror.EncodeDecision(decision, s.builtIn)
			}
			return err
		})
		if err == nil && needsMigration {
			// With version 4 on every server, the leader migrates within the lifetime of a permit.
			if err := s.ledger.RequireVersion4(ctx); err != nil {
				return nil, err
			}
			time.Sleep(maxRetryDelay)
			continue
		}
		if err != nil || decision == nil || decision.IsEmpty() {
			return decision, err
		}
		if err := s.ledger.CommitDecision(ctx, requestID, command); !errors.Is(err, ledger.ErrConflict) {
			return decision, err
		}
		time.Sleep(rand.N(maxRetryDelay))
	}
}
