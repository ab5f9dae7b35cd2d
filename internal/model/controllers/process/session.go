package process

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

// maxUnverifiedBytes bounds the requests and replies that a session retains per
// role, once the verifier's initial delay has elapsed.
const maxUnverifiedBytes = 256 << 10

// backend holds the processes of one program.
type backend struct {
	deciders *pool
	verifier verifier
	cache    decisionCache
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
	var callsByRole [controller.RoleCount][]*sim.Call
	for index := range calls {
		call := &calls[index]
		if call.Endpoint >= controller.RoleCount || s.endpoints[call.Endpoint].backend == nil {
			return fmt.Errorf("endpoint %d has no controller process", call.Endpoint)
		}
		callsByRole[call.Endpoint] = append(callsByRole[call.Endpoint], call)
	}
	for role, roleCalls := range callsByRole {
		if err := s.answerCalls(&s.endpoints[role], roleCalls); err != nil {
			return err
		}
	}
	return nil
}

// answerCalls answers calls from the cache or from a process, and records the
// decisions that still need verification.
func (s *Session) answerCalls(endpoint *endpoint, calls []*sim.Call) error {
	var records []decisionRecord
	var missedCalls []*sim.Call
	for _, call := range calls {
		decision := endpoint.backend.cache.getDecision(call.Request)
		if decision == nil {
			missedCalls = append(missedCalls, call)
			continue
		}
		call.Reply = decision.validReply
		if !decision.isVerified.Load() {
			records = append(records, decisionRecord{call.Request, decision})
		}
	}
	if len(missedCalls) > 0 {
		newRecords, err := s.callProcess(endpoint.backend, missedCalls)
		if err != nil {
			return err
		}
		records = append(records, newRecords...)
	}
	if len(records) == 0 {
		return nil
	}
	return s.recordDecisions(endpoint, records)
}

// callProcess obtains, validates and caches the reply of each call.
func (s *Session) callProcess(backend *backend, calls []*sim.Call) ([]decisionRecord, error) {
	requests := make([][]byte, len(calls))
	for index, call := range calls {
		requests[index] = call.Request
	}
	replies, err := backend.deciders.exchange(s.ctx, requests, &s.cpuTime)
	if err != nil {
		return nil, err
	}
	var validator controllers.Validator
	var parsed controller.Decision
	program, records := backend.deciders.program, make([]decisionRecord, len(calls))
	for index, call := range calls {
		reply := bytes.Clone(replies[index]) // A cache entry must not retain the frame.
		errorMessage, err := wire.ParseDecision(reply, &parsed)
		if err != nil {
			return nil, program.newFault(FaultProtocol, "decision %.80q: %v", reply, err)
		}
		call.Reply = reply
		if err := validator.CheckDecision(program.role, call.Request, &parsed); err != nil && errorMessage == "" {
			call.Reply = wire.AppendDecisionError(nil, err.Error())
		}
		records[index] = decisionRecord{call.Request, &cachedDecision{reply: reply, validReply: call.Reply}}
		backend.cache.addDecision(call.Request, records[index].cachedDecision)
	}
	return records, nil
}

func (s *Session) recordDecisions(endpoint *endpoint, records []decisionRecord) error {
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	endpoint.unverified = append(endpoint.unverified, records...)
	for _, record := range records {
		endpoint.unverifiedBytes += len(record.request) + len(record.reply)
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
	if endpoint.verifyError == nil && endpoint.backend != nil {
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
