package distributed

import (
	"context"
	"slices"
	"sync"
)

// exclusiveSlot is a lock whose waiters get it in order of priority, and then of arrival. The zero value is free.
type exclusiveSlot struct {
	mutex sync.Mutex
	// requests starts with the holder.
	requests []*slotRequest
}

type slotRequest struct {
	priority int
	granted  chan struct{}
}

// ReserveMemory keeps every run with Settings.IsExclusive from this worker until release is called. It waits for its turn among them.
func (n *Node) ReserveMemory(ctx context.Context, priority int) (release func(), _ error) {
	return n.exclusiveSlot.acquire(ctx, priority)
}

func (s *exclusiveSlot) acquire(ctx context.Context, priority int) (release func(), _ error) {
	request := &slotRequest{priority, make(chan struct{})}
	s.addRequest(request)
	release = func() { s.removeRequest(request) }
	select {
	case <-request.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, context.Cause(ctx)
	}
}

func (s *exclusiveSlot) addRequest(request *slotRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.requests)
	for index > 1 && s.requests[index-1].priority > request.priority {
		index--
	}
	s.requests = slices.Insert(s.requests, index, request)
	if index == 0 {
		close(request.granted)
	}
}

func (s *exclusiveSlot) removeRequest(request *slotRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.requests, request)
	s.requests = slices.Delete(s.requests, index, index+1)
	if index == 0 && len(s.requests) > 0 {
		close(s.requests[0].granted)
	}
}
