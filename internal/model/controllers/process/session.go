package process

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/table"
	"github.com/kobaltline/twin/internal/sim"
)

// Session answers the controller calls of one run. It implements sim.Caller,
// where an endpoint is a controller.Role, and is safe for concurrent use.
type Session struct {
	// ctx is the run's context; sim.Caller's methods do not take one.
	ctx context.Context
	// backends has nil for a linked role.
	backends [controller.RoleCount]*backend
	// privateTables is nil unless DisableReuse was called.
	privateTables *[controller.RoleCount]table.Table
	cpuTime       atomic.Int64
	releases      []func()
}

// DisableReuse makes the processes decide again what other sessions have decided. It must precede the first call.
func (s *Session) DisableReuse() {
	s.privateTables = new([controller.RoleCount]table.Table)
	for role := range s.privateTables {
		s.privateTables[role].MaxSlotCount = table.DefaultSlotCount / 4
	}
}

func (s *Session) getTransitions(b *backend) *table.Table {
	if s.privateTables != nil {
		return &s.privateTables[b.role]
	}
	return &b.transitions
}

// NewControllerSet returns the controllers with which the session's run is built.
func (s *Session) NewControllerSet() *controllers.Set {
	var processes [controller.RoleCount]*spec.ControllerProcess
	for role, backend := range s.backends {
		if backend != nil {
			processes[role] = &backend.declaration
		}
	}
	return controllers.NewProcessSet(processes)
}

// CallBatch sets the reply of every call. A decision that violates the contract
// becomes an error reply, which counts only if the engine commits it. A
// process that crashes, hangs or writes invalid output yields a *Fault. No request is retained.
func (s *Session) CallBatch(calls []sim.Call) error {
	var isCalled [controller.RoleCount]bool
	for _, call := range calls {
		if call.Endpoint >= controller.RoleCount || s.backends[call.Endpoint] == nil {
			return fmt.Errorf("endpoint %d has no controller process", call.Endpoint)
		}
		isCalled[call.Endpoint] = true
	}
	for role, backend := range s.backends {
		if !isCalled[role] {
			continue
		}
		if err := backend.answerCalls(s, calls); err != nil {
			return backend.attributeError(err)
		}
	}
	return nil
}

// Verify returns once every decision that the session may have used has been repeated in a second
// process. No result or checkpoint of the run may be used before Verify has returned nil.
func (s *Session) Verify() error {
	for _, backend := range s.backends {
		if backend == nil {
			continue
		}
		if err := backend.verifier.verifyAll(s); err != nil {
			return backend.attributeError(err)
		}
	}
	return nil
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
