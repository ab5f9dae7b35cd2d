package worker

import (
	"context"
	"errors"
	"sync"
)

var errSuperseded = errors.New("the leader has named another snapshot to preload")

// preloadState tracks the latest Preload that is not download-only. The zero value has none.
type preloadState struct {
	mutex      sync.Mutex
	snapshotID string
	hasEnded   bool
	ctx        context.Context
	cancel     context.CancelCauseFunc
}

// startPreload returns the context of a preload, and ends that of another snapshot with errSuperseded.
func (p *preloadState) startPreload(parent context.Context, snapshotID string) context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx == nil || p.snapshotID != snapshotID {
		if p.ctx != nil {
			p.cancel(errSuperseded)
		}
		p.snapshotID, p.hasEnded = snapshotID, false
		p.ctx, p.cancel = context.WithCancelCause(parent)
	}
	return p.ctx
}

// finishPreload records the end of the preload that has ctx, unless it is superseded.
func (p *preloadState) finishPreload(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasEnded = p.hasEnded || ctx == p.ctx
}

// getEndedID returns the snapshot of the latest preload if that has ended, or else the empty string.
func (p *preloadState) getEndedID() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasEnded {
		return ""
	}
	return p.snapshotID
}

// sharedCalls executes concurrent calls with the same key once. The zero value is ready to use.
type sharedCalls[T any] struct {
	mutex sync.Mutex
	calls map[string]*sharedCall[T]
}

// sharedCall is one execution. value and err may be read once done is closed.
type sharedCall[T any] struct {
	waiterCount int
	cancel      context.CancelCauseFunc
	done        chan struct{}
	value       T
	err         error
}

// waitForCall returns the result of execute, which runs under parent. It outlives its callers, unless the last one
// leaves with errSuperseded.
func (s *sharedCalls[T]) waitForCall(ctx, parent context.Context, key string, execute func(context.Context) (T, error)) (value T, _ error) {
	call := s.joinCall(parent, key, execute)
	select {
	case <-call.done:
		return call.value, call.err
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call.waiterCount--
	if call.waiterCount == 0 && errors.Is(context.Cause(ctx), errSuperseded) {
		s.removeCall(key, call)
	}
	return value, context.Cause(ctx)
}

func (s *sharedCalls[T]) joinCall(parent context.Context, key string, execute func(context.Context) (T, error)) *sharedCall[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.calls[key]; running != nil {
		running.waiterCount++
		return running
	}
	ctx, cancel := context.WithCancelCause(parent)
	call := &sharedCall[T]{waiterCount: 1, cancel: cancel, done: make(chan struct{})}
	if s.calls == nil {
		s.calls = map[string]*sharedCall[T]{}
	}
	s.calls[key] = call
	go func() {
		defer close(call.done)
		call.value, call.err = execute(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removeCall(key, call)
	}()
	return call
}

// removeCall ends the context of call. The caller holds the mutex.
func (s *sharedCalls[T]) removeCall(key string, call *sharedCall[T]) {
	call.cancel(errSuperseded)
	if s.calls[key] == call {
		delete(s.calls, key)
	}
}
