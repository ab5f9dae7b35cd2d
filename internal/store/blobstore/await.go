package blobstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// arrivalTimeout is how long a request waits for a chunk whose upload may be under way.
const arrivalTimeout = 2 * time.Second

// arrivalTable tells waiting requests that a chunk was stored. Its zero value is ready to use.
type arrivalTable struct {
	mutex   sync.Mutex
	waiters map[string][]chan []byte
}

// subscribe returns a channel that receives the chunk when it is stored, until unsubscribe is called.
func (t *arrivalTable) subscribe(digest string) (arrival chan []byte, unsubscribe func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiters == nil {
		t.waiters = map[string][]chan []byte{}
	}
	arrival = make(chan []byte, 1)
	t.waiters[digest] = append(t.waiters[digest], arrival)
	return arrival, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.waiters[digest] = slices.DeleteFunc(t.waiters[digest], func(waiter chan []byte) bool { return waiter == arrival })
		if len(t.waiters[digest]) == 0 {
			delete(t.waiters, digest)
		}
	}
}

func (t *arrivalTable) publish(digest string, data []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, waiter := range t.waiters[digest] {
		waiter <- data
	}
	delete(t.waiters, digest)
}

// awaitLocal is GetLocal, but waits up to arrivalTimeout for a missing chunk.
func (s *Store) awaitLocal(ctx context.Context, digest string) ([]byte, error) {
	arrival, unsubscribe := s.arrivals.subscribe(digest)
	defer unsubscribe()
	data, err := s.GetLocal(digest)
	if errors.Is(err, ErrNotFound) {
		select {
		case data = <-arrival:
			return data, nil
		case <-ctx.Done():
		case <-time.After(arrivalTimeout):
		}
	}
	return data, err
}

// Await is Get for a chunk that may still be on its way to this server or to a peer. Concurrent
// calls share one download. The caller must not modify the result.
func (s *Store) Await(ctx context.Context, digest string) ([]byte, error) {
	arrival, unsubscribe := s.arrivals.subscribe(digest)
	defer unsubscribe()
	data, err := s.GetLocal(digest)
	if !errors.Is(err, ErrNotFound) {
		return data, err
	}
	download := s.downloads.DoChan(digest, func() (any, error) { return s.awaitPeers(context.WithoutCancel(ctx), digest) })
	for timeout := time.After(arrivalTimeout); download != nil || timeout != nil; {
		select {
		case data = <-arrival:
			return data, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			timeout = nil
		case result := <-download:
			if download, err = nil, selectReadError(err, result.Err); err == nil {
				return result.Val.([]byte), nil
			}
		}
	}
	return nil, err
}

// awaitPeers copies a chunk from the peer that receives it, unless this server receives it first.
func (s *Store) awaitPeers(ctx context.Context, digest string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if _, err := s.awaitLocal(ctx, digest); err == nil {
			cancel()
		}
	}()
	return s.copyChunk(ctx, awaitPath, digest)
}
