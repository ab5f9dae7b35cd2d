package process

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

// maxUnverifiedBytes bounds the requests and replies that a session retains per
// role, once the verifier's initial delay has elapsed.
const maxUnverifiedBytes = 256 << 10

// backend holds the processes of one program.
type backend struct {
	deciders *pool
	verifier verifier
}

func newBackend(program *program) *backend {
	return &backend{deciders: newPool(program), verifier: verifier{pool: newPool(program)}}
}

func (b *backend) close() {
	b.deciders.close()
	b.verifier.pool.close()
}

// Session answers the controller calls of one run. It implements sim.Caller,
// where an endpoint is a controller.Role, and is safe for concurrent use.
type Session struct {
	// ctx is the run's context; sim.Caller's methods do not take one.
	ctx       context.Context
	endpoints [controller.RoleCount]endpoint
	cpuTime   atomic.Int64
	releases  []func()
}

// endpoint is a session's state for one role.
type endpoint struct {
	// backend is nil if the role is linked.
	backend *backend

	// mutex is held during verification, so that no Verify call returns while
	// another goroutine is still repeating earlier decisions.
	mutex           sync.Mutex
	unverified      []decisionRecord
	unverifiedBytes int
	// verifyError is the first failed verification; later ones return it too.
	verifyError error
}

// CallBatch sets the reply of every call. A decision that violates the contract
// becomes an error reply, which counts only if the engine commits it. A
// process that crashes, hangs or writes invalid output yields a *Fault.
func (s *Session) CallBatch(calls []sim.Call) error {
	var requests [controller.RoleCount][][]byte
	for index, call := range calls {
		if call.Endpoint >= controller.RoleCount || s.endpoints[call.Endpoint].backend == nil {
			return fmt.Errorf("endpoint %d has no controller process", call.Endpoint)
		}
		if requests[call.Endpoint] == nil {
			requests[call.Endpoint] = make([][]byte, 0, len(calls)-index)
		}
		requests[call.Endpoint] = append(requests[call.Endpoint], call.Request)
	}
	var replies [controller.RoleCount][][]byte
	for role := range requests {
		if len(requests[role]) == 0 {
			continue
		}
		var err error
		if replies[role], err = s.decideBatch(controller.Role(role), requests[role]); err != nil {
			return err
		}
	}
	for index := range calls {
		remaining := &replies[calls[index].Endpoint]
		calls[index].Reply, *remaining = (*remaining)[0], (*remaining)[1:]
	}
	return nil
}

// decideBatch obtains, records and validates one reply per request.
func (s *Session) decideBatch(role controller.Role, requests [][]byte) ([][]byte, error) {
	endpoint := &s.endpoints[role]
	replies, err := endpoint.backend.deciders.exchange(s.ctx, requests, &s.cpuTime)
	if err != nil {
		return nil, err
	}
	if err := s.recordDecisions(endpoint, requests, replies); err != nil {
		return nil, err
	}
	var validator controllers.Validator
	var decision controller.Decision
	for index, reply := range replies {
		errorMessage, err := wire.ParseDecision(reply, &decision)
		if err != nil {
			return nil, endpoint.backend.deciders.program.newFault(FaultProtocol, "decision %.80q: %v", reply, err)
		}
		if errorMessage != "" {
			continue
		}
		if err := validator.CheckDecision(role, requests[index], &decision); err != nil {
			replies[index] = wire.AppendDecisionError(nil, err.Error())
		}
	}
	return replies, nil
}

func (s *Session) recordDecisions(endpoint *endpoint, requests, replies [][]byte) error {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	for index, request := range requests {
		endpoint.unverified = append(endpoint.unverified, decisionRecord{request, replies[index]})
		endpoint.unverifiedBytes += len(request) + len(replies[index])
	}
	if endpoint.backend.verifier.getRemainingDelay() > 0 || endpoint.unverifiedBytes < maxUnverifiedBytes {
		return endpoint.verifyError
	}
	return s.verifyEndpoint(endpoint)
}

// Verify repeats every decision made so far in a second process. No result or
// checkpoint of the run may be used before Verify has returned nil.
func (s *Session) Verify() error {
	for role := range s.endpoints {
		endpoint := &s.endpoints[role]
		endpoint.mutex.Lock()
		err := s.verifyEndpoint(endpoint)
		endpoint.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyEndpoint requires endpoint.mutex.
func (s *Session) verifyEndpoint(endpoint *endpoint) error {
	if endpoint.verifyError == nil && len(endpoint.unverified) > 0 {
		endpoint.verifyError = endpoint.backend.verifier.verifyRecords(s.ctx, endpoint.unverified, &s.cpuTime)
	}
	clear(endpoint.unverified)
	endpoint.unverified, endpoint.unverifiedBytes = endpoint.unverified[:0], 0
	return endpoint.verifyError
}

// CPUTime returns the CPU time that controller processes have used for this
// session, including their startup and verification.
func (s *Session) CPUTime() time.Duration { return time.Duration(s.cpuTime.Load()) }

// Close returns the session's processes to the host.
func (s *Session) Close() {
	for _, release := range s.releases {
		release()
	}
	s.releases = nil
}
