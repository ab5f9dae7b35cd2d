// Package recordstore gives the goroutines of one server their access to the records of the live push.
package recordstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxAttemptCount       = 3
	migrationPollInterval = 20 * time.Millisecond
)

const presencePollInterval = 100 * time.Millisecond

// ErrContended means that a decision has not been committed. The leader can commit it, because its Store also orders the gate's decisions.
var ErrContended = errors.New("the decision conflicts with those of another server")

// Store is one server's access to the live push: a records.Mirror that follows the ledger. It is safe for concurrent use.
//
// A callback has exclusive access to the mirror, and delays permits and rollbacks while it runs. It must not block, call the Store,
// or keep the mirror or its State. It may keep records, which are never modified.
type Store struct {
	// LoadRecording, unless it is nil, precedes each attempt of CommitDecision. It returns the ID of the ledger's latest recording,
	// once it has passed that to SetRecording or has found it unreadable. Set it before the first use of the Store.
	LoadRecording func(context.Context) (id string, err error)

	ledger         *ledger.Ledger
	builtIn        ledger.BuiltInScenarios
	maxReverseBake time.Duration
	// decisionLock holds a value from the planning of a decision until its commit.
	decisionLock chan struct{}

	mutex     sync.Mutex
	mirror    *records.Mirror
	recording plan.Recording
	presences map[string]HostPresence
	// firstPresenceAt is the time of the first SetPresences.
	firstPresenceAt time.Time
}

// HostPresence is a server's view of the agent that names Service.
type HostPresence struct {
	Service  string
	Presence plan.Presence
}

// New returns the store of the server with the given replica.
func New(replica *ledger.Ledger, builtIn ledger.BuiltInScenarios, maxReverseBake time.Duration) *Store {
	return &Store{
		ledger: replica, builtIn: builtIn, maxReverseBake: maxReverseBake, decisionLock: make(chan struct{}, 1),
		mirror: records.NewMirror(maxReverseBake), presences: map[string]HostPresence{},
	}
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
	if s.firstPresenceAt.IsZero() {
		s.firstPresenceAt = time.Now()
	}
	for host, named := range changes {
		if s.presences[host] = named; named.Presence == plan.PresenceAbsent {
			delete(s.presences, host)
		}
		s.mirror.State.SetPresence(host, named.Service, named.Presence)
	}
}

// WaitForPresences returns once plan.State.IsInFleet is certain for the hosts of services, or timeout after the first SetPresences.
// A new server takes every host with a record for a reconnecting one, also those that were terminated long ago.
func (s *Store) WaitForPresences(ctx context.Context, timeout time.Duration, services ...string) error {
	for calledAt := time.Now(); ; {
		isUncertain := false
		err := s.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
			isUncertain = time.Since(cmp.Or(s.firstPresenceAt, calledAt)) < timeout && slices.ContainsFunc(services, func(service string) bool {
				return slices.ContainsFunc(mirror.State.ListHosts(service), func(host *plan.Host) bool {
					isReconnecting := s.firstPresenceAt.IsZero() || s.presences[host.Name].Presence == plan.PresenceReconnecting
					return isReconnecting && !s.recording.Hosts[host.Name] && !host.IsController
				})
			})
			return nil
		})
		if err != nil || !isUncertain {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(presencePollInterval):
		}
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

// LockDecisions excludes this server's other decisions until unlock is called. Callers get the lock in order of arrival, so a
// decision that takes long to compute does not conflict with the gate's forever. It fails only if ctx ends.
func (s *Store) LockDecisions(ctx context.Context) (unlock func(), err error) {
	select {
	case s.decisionLock <- struct{}{}:
		return func() { <-s.decisionLock }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Decider adds a command's effects to an empty decision. It may be called more than once.
type Decider func(*ledger.View, *records.Mirror, *plan.Decision) error

// CommitDecision commits what decide has decided, unless an earlier call with requestID has committed. It commits an empty decision only
// with a requestID, whose retry must not act on a later state. The ledger checks the policy revision and the recording that decide has had.
// callTimeout bounds each call of the ledger. After maxAttemptCount conflicts with the decisions of other servers it returns ErrContended.
func (s *Store) CommitDecision(ctx context.Context, requestID string, callTimeout time.Duration, decide Decider) error {
	for range maxAttemptCount {
		if err := s.waitForMigration(ctx, callTimeout); err != nil {
			return err
		}
		if hasConflict, err := s.attemptDecision(ctx, requestID, callTimeout, decide); !hasConflict {
			return err
		}
	}
	return ErrContended
}

// waitForMigration returns once the local replica has the push records and every command acknowledged before the call.
func (s *Store) waitForMigration(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		isMigrated := false
		err := s.ledger.Read(ctx, func(view *ledger.View) error {
			isMigrated = view.HasPushRecords()
			return nil
		})
		if err != nil || isMigrated {
			return err
		}
		// With version 4 on every server, the leader migrates within the lifetime of a permit.
		if err := s.ledger.RequireVersion4(ctx); err != nil {
			return err
		}
		time.Sleep(migrationPollInterval)
	}
}

func (s *Store) attemptDecision(ctx context.Context, requestID string, timeout time.Duration, decide Decider) (hasConflict bool, err error) {
	premises := &ledger.Premises{}
	if s.LoadRecording != nil {
		if premises.Recording, err = s.LoadRecording(ctx); err != nil {
			return false, err
		}
	}
	unlock, err := s.LockDecisions(ctx)
	if err != nil {
		return false, err
	}
	defer unlock()
	var command ledger.Decision
	hasEffects := false
	err = s.ReadLocal(func(view *ledger.View, mirror *records.Mirror) (err error) {
		if isDecided, err := view.FindDecision(requestID); isDecided {
			return err
		}
		decision := mirror.State.BeginDecision(time.Now())
		if err := decide(view, mirror, decision); err != nil || decision.IsEmpty() && requestID == "" {
			return err
		}
		hasEffects, premises.PolicyRevision = true, view.GetPolicyRevision()
		command, err = mirror.EncodeDecision(decision, s.builtIn)
		return err
	})
	if err != nil || !hasEffects {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	command.Premises = premises
	err = s.ledger.CommitDecision(ctx, requestID, command)
	return errors.Is(err, ledger.ErrConflict) || errors.Is(err, ledger.ErrOutdated), err
}
